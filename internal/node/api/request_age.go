package api

import (
	"net/http"
	"time"

	"github.com/covey-live/baton/protocol"
)

// queuedRequestWindow is how long after a stall the node may still read what waited in its sockets.
const queuedRequestWindow = time.Second

// acceptTimeKey has a *time.Time, which is the zero value after the first request of the connection.
type acceptTimeKey struct{}

func clearAcceptTimeAfter(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r)
		if acceptedAt, found := r.Context().Value(acceptTimeKey{}).(*time.Time); found {
			*acceptedAt = time.Time{}
		}
	})
}

// checkRequestIsCurrent fails if r may have waited for a stalled process, in which case its client may
// have repeated it elsewhere, and the stream may have another broadcast or key. It must follow the read of
// the state that r changes. condition names the parameter that makes such a request safe.
func (s *Server) checkRequestIsCurrent(r *http.Request, receivedAt time.Time, condition string) error {
	// The first request of a connection also waits for the TLS handshake.
	if acceptedAt, found := r.Context().Value(acceptTimeKey{}).(*time.Time); found && !acceptedAt.IsZero() {
		receivedAt = *acceptedAt
	}
	if s.Loop.HasStalledSince(receivedAt.Add(-queuedRequestWindow)) {
		return protocol.Errorf(protocol.CodeUnavailable, "the node was paused, so this request may be obsolete and was not applied: repeat it with the parameter %s", condition)
	}
	return nil
}
