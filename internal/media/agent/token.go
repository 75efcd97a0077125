package agent

import (
	"context"
	"crypto/subtle"
	"net/url"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

var errWrongToken = protocol.Errorf(protocol.CodeInvalidToken, "expected a stream key that ends in ?token= and the token of the agent's --listen URL")

// restrictListener applies the secret in parameters, or checkLocalAddress if there is none.
func restrictListener(listener media.Listener, parameters url.Values) media.Listener {
	switch {
	case parameters.Has("passphrase"): // The SRT handshake checks it.
		return listener
	case parameters.Has("token"):
		return restrictedListener{listener, func(request media.Request) error { return checkToken(request, parameters.Get("token")) }}
	default:
		return restrictedListener{listener, checkLocalAddress}
	}
}

func checkToken(request media.Request, expected string) error {
	if subtle.ConstantTimeCompare([]byte(request.Token), []byte(expected)) == 0 {
		return errWrongToken
	}
	return nil
}

// restrictedListener refuses an encoder that fails checkRequest before it can replace the current one.
type restrictedListener struct {
	media.Listener
	checkRequest func(media.Request) error
}

func (l restrictedListener) Serve(ctx context.Context, handler media.Handler) error {
	return l.Listener.Serve(ctx, restrictedHandler{handler, l.checkRequest})
}

type restrictedHandler struct {
	media.Handler
	checkRequest func(media.Request) error
}

func (h restrictedHandler) OpenSink(ctx context.Context, request media.Request) (media.Sink, error) {
	if err := h.checkRequest(request); err != nil {
		return nil, err
	}
	return h.Handler.OpenSink(ctx, request)
}

// ReportDiscard implements media.DiscardReporter.
func (h restrictedHandler) ReportDiscard(request media.Request, byteCount int64) {
	media.ReportDiscard(h.Handler, request, byteCount)
}

// HasBacklog implements media.BacklogMonitor.
func (h restrictedHandler) HasBacklog() bool { return media.HasBacklog(h.Handler) }
