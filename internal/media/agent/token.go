package agent

import (
	"context"
	"crypto/subtle"
	"time"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

var errWrongToken = protocol.Errorf(protocol.CodeInvalidToken, "expected a stream key that ends in ?token= and the token of the agent's --listen URL")

// guardedListener refuses an encoder that fails authorize before it can replace the current one.
type guardedListener struct {
	media.Listener
	authorize func(media.Request) error
}

func (l guardedListener) Serve(ctx context.Context, handler media.Handler) error {
	return l.Listener.Serve(ctx, guardedHandler{handler, l.authorize})
}

func requireToken(token string) func(media.Request) error {
	return func(request media.Request) error {
		if subtle.ConstantTimeCompare([]byte(request.Token), []byte(token)) == 0 {
			return errWrongToken
		}
		return nil
	}
}

type guardedHandler struct {
	media.Handler
	authorize func(media.Request) error
}

func (h guardedHandler) OpenSink(ctx context.Context, request media.Request) (media.Sink, error) {
	err := h.authorize(request)
	if err != nil {
		return nil, err
	}
	return h.Handler.OpenSink(ctx, request)
}

// ReportDiscard implements media.DiscardReporter.
func (h guardedHandler) ReportDiscard(request media.Request, byteCount int64) {
	media.ReportDiscard(h.Handler, request, byteCount)
}

// HasBacklog implements media.BacklogMonitor.
func (h guardedHandler) HasBacklog(stoppedAt time.Time) bool {
	return media.HasBacklog(h.Handler, stoppedAt)
}
