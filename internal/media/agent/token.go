package agent

import (
	"context"
	"crypto/subtle"
	"time"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

var errWrongToken = protocol.Errorf(protocol.CodeInvalidToken, "expected a stream key that ends in ?token= and the token of the agent's --listen URL")

// tokenListener refuses an encoder without token before it can replace the current one.
type tokenListener struct {
	media.Listener
	token string
}

func (l tokenListener) Serve(ctx context.Context, handler media.Handler) error {
	return l.Listener.Serve(ctx, tokenHandler{handler, l.token})
}

type tokenHandler struct {
	media.Handler
	token string
}

func (h tokenHandler) OpenSink(ctx context.Context, request media.Request) (media.Sink, error) {
	if subtle.ConstantTimeCompare([]byte(request.Token), []byte(h.token)) == 0 {
		return nil, errWrongToken
	}
	return h.Handler.OpenSink(ctx, request)
}

// ReportDiscard implements media.DiscardReporter.
func (h tokenHandler) ReportDiscard(request media.Request, byteCount int64) {
	media.ReportDiscard(h.Handler, request, byteCount)
}

// HasBacklog implements media.BacklogMonitor.
func (h tokenHandler) HasBacklog(stoppedAt time.Time) bool {
	return media.HasBacklog(h.Handler, stoppedAt)
}
