package api

import (
	"net/http"
	"sync/atomic"
)

// maxLongReplies fit into Chromium's window of 15 MiB for a connection, of which each unread one takes 6 MiB.
const maxLongReplies = 2

// longReplyCountKey is the context key of a connection's *atomic.Int32.
type longReplyCountKey struct{}

// separateLongReplies keeps the replies that a browser may stop reading, as for a paused video, from blocking its
// other requests. Their HTTP/2 connection takes no further request, so a redirect leads to a new one.
func separateLongReplies(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 2 && r.Header.Get("Sec-Fetch-Dest") != "" && r.URL.Query().Get("format") != "thumbnail" {
			w.Header().Set("Connection", "close") // net/http sends a graceful GOAWAY in its place.
			if r.Context().Value(longReplyCountKey{}).(*atomic.Int32).Add(1) > maxLongReplies {
				w.Header().Set("Cache-Control", "no-store")
				w.Header().Set("Location", "data?"+r.URL.RawQuery)
				w.WriteHeader(http.StatusTemporaryRedirect)
				return
			}
		}
		next(w, r)
	}
}
