// Package statuspage serves the embedded status page.
//
// The files are static and hold no cluster data: the page reads everything from the HTTP API, with
// the token that its user enters. Its content security policy allows no other host.
package statuspage

import (
	"embed"
	"net/http"
)

const contentSecurityPolicy = "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

//go:embed index.html assets
var files embed.FS

// RegisterRoutes serves the page at "/" and its files under "/assets/".
func RegisterRoutes(mux *http.ServeMux) {
	fileServer := http.FileServerFS(files)
	serveFile := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		w.Header().Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(w, r)
	}
	mux.HandleFunc("GET /{$}", serveFile)
	mux.HandleFunc("GET /assets/{file}", serveFile)
}
