package api

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/protocol"
)

// deletionCheckInterval is the time that a reply spends in writes between two checks. A fast client thus causes none.
const deletionCheckInterval = time.Second

// stopAtDeletion ends a slow reply after the deletion of its stream. The read of the next batch would
// end it too, but a slow client can take minutes for one batch.
func (s *Server) stopAtDeletion(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		next(&deletionCheckWriter{ResponseWriter: w, checkStream: func() error { return s.HLS.CheckRetention(r.Context(), r.PathValue("name"), 0) }}, r)
	}
}

// deletionCheckWriter fails once checkStream has reported protocol.CodeNotFound. No write waits for a check.
type deletionCheckWriter struct {
	http.ResponseWriter
	// checkStream returns when the request ends, at the latest.
	checkStream   func() error
	writeDuration time.Duration
	isChecking    atomic.Bool
	deletionErr   atomic.Pointer[error]
}

func (w *deletionCheckWriter) Write(data []byte) (int, error) {
	if err := w.deletionErr.Load(); err != nil {
		return 0, *err
	}
	startedAt := time.Now()
	writtenBytes, err := w.ResponseWriter.Write(data)
	w.writeDuration += time.Since(startedAt)
	if w.writeDuration >= deletionCheckInterval && w.isChecking.CompareAndSwap(false, true) {
		w.writeDuration = 0
		go w.runCheck()
	}
	return writtenBytes, err
}

func (w *deletionCheckWriter) runCheck() {
	defer w.isChecking.Store(false)
	err := w.checkStream()
	if protocol.GetCode(err) == protocol.CodeNotFound {
		w.deletionErr.Store(&err)
	}
}

// Unwrap supports http.ResponseController.
func (w *deletionCheckWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
