package media

import (
	"context"

	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/protocol"
)

var errNoPlayer = protocol.Errorf(protocol.CodeBadRequest, "this listener accepts only publishers; read the stream from a node")

// SendFunc accepts a reader, and sends it the frames of subscription. It returns nil at the end of the
// broadcast, and if the reader closes.
type SendFunc func(ctx context.Context, subscription *feed.Subscription) error

// Player decides what readers get. It is safe for concurrent use.
type Player interface {
	// PlayStream refuses request, or calls send with a context that ends with the reader's token. It reports the result.
	PlayStream(ctx context.Context, request Request, send SendFunc) error
}

// PlayerProvider is a Handler whose listeners also serve readers.
type PlayerProvider interface{ GetPlayer() Player }

// PlayStream passes request to the Player of handler, or refuses it if there is none.
func PlayStream(ctx context.Context, handler Handler, request Request, send SendFunc) error {
	if provider, isProvider := handler.(PlayerProvider); isProvider {
		return provider.GetPlayer().PlayStream(ctx, request, send)
	}
	handler.ReportClose(request, errNoPlayer)
	return errNoPlayer
}
