package api

import (
	"net/http"
	"time"
)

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
