package api

import (
	"net/http"

	"github.com/covey-live/baton/internal/node/budget"
)

const (
	// tokenlessCPUShare applies to each of /metrics and /readyz, which anyone may request.
	tokenlessCPUShare = 0.05
	// maxClusterQueries applies to each route that sends a message to every node or shard.
	maxClusterQueries = 8
	// maxStreamQueries allows 500 requests per second at a round trip of 120 ms.
	maxStreamQueries = 64
)

// limitRequests runs next with a slot of slots, which it releases when the reply starts. A client
// that reads slowly thus holds none.
func limitRequests(slots *budget.Budget, next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		release, err := slots.AcquireSlot(r.Context())
		if err != nil {
			writeError(w, err)
			return
		}
		defer release()
		next(releasingWriter{w, release}, r)
	}
}

type releasingWriter struct {
	http.ResponseWriter
	release func()
}

func (w releasingWriter) Write(data []byte) (int, error) {
	w.release()
	return w.ResponseWriter.Write(data)
}

// Unwrap supports http.ResponseController.
func (w releasingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
