package api

import (
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/covey-live/baton/protocol"
)

var (
	mediaPathPattern = regexp.MustCompile(`^/v1/streams/[^/]+/(data|hls/[^/]+)$`)
	// exposedHeaders replaces the wildcard, which a request with credentials takes for a name.
	exposedHeaders = strings.Join([]string{
		"Accept-Ranges", "Age", "Content-Range", "Date", "ETag", "Retry-After",
		protocol.StartOffsetHeader, protocol.BroadcastOffsetHeader, protocol.IncompleteHeader, protocol.CutBacklogHeader, protocol.LiveEpochHeader,
		protocol.OmittedTracksHeader,
	}, ", ")
)

// allowAnyOrigin lets any page call the API. That is safe because a browser attaches no token by itself:
// the API uses no cookies. A proxy may turn a cookie into a token, so only credentialOrigins
// may send credentials, and only to the media routes, as players do for a CDN.
func allowAnyOrigin(credentialOrigins []string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("Access-Control-Expose-Headers", "*")
		header.Set("X-Content-Type-Options", "nosniff")
		if len(credentialOrigins) > 0 && mediaPathPattern.MatchString(r.URL.EscapedPath()) {
			allowCredentials(header, r.Header.Get("Origin"), credentialOrigins)
		}
		if r.Method != http.MethodOptions {
			next.ServeHTTP(w, r)
			return
		}
		header.Add("Vary", "Access-Control-Request-Headers")
		header.Set("Access-Control-Allow-Methods", strings.Join(routeMethods, ", "))
		header["Access-Control-Allow-Headers"] = r.Header.Values("Access-Control-Request-Headers")
		header.Set("Access-Control-Max-Age", "86400")
		w.WriteHeader(http.StatusNoContent)
	})
}

// allowCredentials names a listed origin for every request, since one with credentials need not have a cookie.
func allowCredentials(header http.Header, origin string, credentialOrigins []string) {
	header.Add("Vary", "Origin")
	if slices.Contains(credentialOrigins, origin) {
		header.Set("Access-Control-Allow-Origin", origin)
		header.Set("Access-Control-Allow-Credentials", "true")
		header.Set("Access-Control-Expose-Headers", exposedHeaders)
	}
}
