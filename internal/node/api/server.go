// Package api is the HTTP interface of a node. docs/http-api.md is its reference.
//
// Invariants:
//   - Every error reply of a handler is a JSON protocol.Error.
//   - Every read from and write to a client has a deadline, so a stalled client costs bounded
//     memory for a bounded time.
//   - No URL is logged, because its query may hold a token.
package api

import (
	"errors"
	"log/slog"
	"net/http"
	"net/url"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/auth/revocation"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/media/llhls"
	"github.com/covey-live/baton/internal/node/api/statuspage"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/node/ingestserver"
	"github.com/covey-live/baton/internal/node/logreader"
	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/protocol"
)

const (
	// requestReadTimeout covers the TLS handshake, and then the request, on a poor cellular link.
	requestReadTimeout = 10 * time.Second
	// replyTimeout covers a whole reply. A streaming handler extends it before each write.
	replyTimeout = 30 * time.Second
	// keepAliveTimeout exceeds the 60 s after which common load balancers close idle connections.
	keepAliveTimeout = 75 * time.Second
	// maxHeaderBytes holds a token of auth.MaxTokenBytes and a browser's headers.
	maxHeaderBytes = 16 << 10
	// maxHeaderCount bounds the memory of a request that lasts, at about 100 bytes per header.
	maxHeaderCount = 128
)

var routeMethods = []string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut, http.MethodDelete}

// Server holds what the handlers use. Its exported fields do not change once it serves requests.
type Server struct {
	Loop        *host.Loop
	Engine      *engine.Engine
	Keyring     *auth.Keyring
	Revocations *revocation.Service
	Publisher   *publish.Service
	Ingest      *ingestserver.Server
	Reader      *logreader.Reader
	HLS         *hls.Service
	LiveHLS     *llhls.Service
	Gatherer    prometheus.Gatherer
	Logger      *slog.Logger
	// HasMetricsListener moves /metrics from NewHTTPServer to NewMetricsServer.
	HasMetricsListener bool
	// CredentialOrigins may send credentials to the media routes.
	CredentialOrigins []string

	isRelease5Reached atomic.Bool
	earlyClips        earlyClipTable
}

// registerMonitoringRoutes shows metrics and the reason of a failed /readyz only to the requests that authorize accepts.
func (s *Server) registerMonitoringRoutes(mux *http.ServeMux, includesMetrics bool, authorize func(*http.Request) error) {
	addRoute(mux, "GET /healthz", handleLiveness)
	addRoute(mux, "GET /readyz", limitRequests(budget.NewCPUShare("readiness requests", monitoringCPUShare), func(w http.ResponseWriter, r *http.Request) {
		writeReadiness(w, s.CheckReadiness(), func() error { return authorize(r) })
	}))
	if !includesMetrics {
		return
	}
	handler := promhttp.HandlerFor(s.Gatherer, promhttp.HandlerOpts{DisableCompression: true})
	sendMetrics := limitRequests(budget.NewCPUShare("metrics requests", monitoringCPUShare), handler.ServeHTTP)
	addRoute(mux, "GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		err := authorize(r)
		if err != nil {
			writeError(w, err)
			return
		}
		sendMetrics(w, r)
	})
}

func (s *Server) registerRoutes(mux *http.ServeMux) {
	streamQueries := budget.New("stream status requests", maxStreamQueries)
	// A loopback address earns no exemption, because a proxy on this machine gives it to every client.
	s.registerMonitoringRoutes(mux, !s.HasMetricsListener, func(r *http.Request) error { return s.Keyring.AuthorizeMonitoring(getToken(r)) })
	addRoute(mux, "GET /v1/cluster", limitRequests(budget.New("cluster status requests", maxClusterQueries), s.handleClusterStatus))
	addRoute(mux, "GET "+MembershipPath, limitRequests(budget.New("membership requests", maxClusterQueries), s.handleMembershipProgress))
	addRoute(mux, "GET "+EraseCheckPath, limitRequests(budget.New("erase checks", maxClusterQueries), s.handleEraseCheck), "targets")
	addRoute(mux, "POST "+MembershipPath+"/{action}", s.handleMembershipChange)
	addRoute(mux, "POST /v1/revocations", s.handleRevocation)
	addRoute(mux, "GET /v1/broadcasts", limitRequests(budget.New("broadcast list requests", maxClusterQueries), s.handleListBroadcasts), "stream", "search", "from", "to", "after", "limit")
	addRoute(mux, "GET /v1/streams", limitRequests(budget.New("stream list requests", maxClusterQueries), s.handleListStreams), "after", "limit", "search", "min_backlog_ms")
	addRoute(mux, "GET /v1/streams/{name}", limitRequests(streamQueries, s.handleStreamStatus), "before", "limit")
	addRoute(mux, "GET /v1/streams/{name}/epoch", limitRequests(streamQueries, s.handleStreamEpoch))
	addRoute(mux, "DELETE /v1/streams/{name}", s.handleDeleteStream, "epoch")
	addRoute(mux, "POST /v1/streams/{name}/key", s.handleIssueKey)
	addRoute(mux, "POST /v1/streams/{name}/key/reset", s.handleResetKey, "generation")
	addRoute(mux, "POST /v1/streams/{name}/end", s.handleEndStream, "epoch")
	addRoute(mux, "POST /v1/streams/{name}/read-token", s.handleReadToken)
	addRoute(mux, "GET /v1/streams/{name}/data", separateLongReplies(s.stopAtDeletion(s.handleStreamData)), "offset", "follow", "format", "start", "start_time", "end_offset", "end_time", "live", "live_log", broadcastOffsetParameter, joinDeadlineParameter, fileVersionParameter)
	addRoute(mux, "GET /v1/streams/{name}/watch", s.handleReaderWatch, "node", "padding", "reader_id")
	// This handler checks its parameters itself, to report an error in a frame.
	mux.HandleFunc("GET /v1/streams/{name}/publish", s.handlePublish)
	// Players, CDNs and links add parameters of their own to these.
	mux.Handle("GET /v1/streams/{name}/hls/{file}", compressPlaylists(s.stopAtDeletion(s.handleHLS)))
	statuspage.RegisterRoutes(mux)
}

// addRoute registers a handler that accepts only "token" and the given query parameters.
func addRoute(mux *http.ServeMux, pattern string, handler http.HandlerFunc, parameters ...string) {
	mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		err := checkParameters(r, parameters...)
		if err != nil {
			writeError(w, err)
			return
		}
		handler(w, r)
	})
}

// NewHTTPServer returns the server of the client listener.
func (s *Server) NewHTTPServer() *http.Server {
	return s.newHTTPServer(s.addRegionHeader(s.NewHandler()))
}

// addRegionHeader lets publishers and readers avoid this region after a refusal with no_quorum.
func (s *Server) addRegionHeader(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(protocol.RegionHeader, s.Publisher.GetNode().Region)
		next.ServeHTTP(w, r)
	})
}

// NewMetricsServer returns a server for /metrics, /healthz and /readyz, which needs no token.
func (s *Server) NewMetricsServer() *http.Server {
	mux := http.NewServeMux()
	s.registerMonitoringRoutes(mux, true, func(*http.Request) error { return nil })
	return s.newHTTPServer(s.wrapRoutes(mux))
}

// newHTTPServer returns a server with the API's timeouts and limits. It speaks HTTP/2 if the TLS of its listener offers that.
func (s *Server) newHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler:        isolateStreams(handler),
		ConnContext:    attachConnection,
		ConnState:      handleConnectionState,
		HTTP2:          newHTTP2Config(),
		ReadTimeout:    requestReadTimeout,
		WriteTimeout:   replyTimeout,
		IdleTimeout:    keepAliveTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		// Clients race their dials and close the losers, so a failed handshake is routine.
		ErrorLog: slog.NewLogLogger(s.Logger.Handler(), slog.LevelDebug),
	}
}

// NewHandler returns the handler of every route.
func (s *Server) NewHandler() http.Handler {
	mux := http.NewServeMux()
	s.registerRoutes(mux)
	return s.wrapRoutes(mux)
}

func (s *Server) wrapRoutes(mux *http.ServeMux) http.Handler {
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { handleUnknownRoute(mux, w, r) })
	return s.logPanics(allowAnyOrigin(s.CredentialOrigins, limitHeaderCount(rejectMalformedQuery(mux))))
}

// logPanics reports a handler's panic as an error, because ErrorLog has the debug level.
func (s *Server) logPanics(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			cause := recover()
			if cause != nil {
				err, _ := cause.(error)
				if !errors.Is(err, http.ErrAbortHandler) {
					s.Logger.Error("handler panicked", "route", r.Pattern, "cause", cause, "stack", string(debug.Stack()))
				}
				panic(cause)
			}
		}()
		next.ServeHTTP(w, r)
	})
}

func limitHeaderCount(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		headerCount := 0
		for _, values := range r.Header {
			headerCount += len(values)
		}
		if headerCount > maxHeaderCount {
			writeJSONWithStatus(w, http.StatusRequestHeaderFieldsTooLarge, protocol.Errorf(protocol.CodeBadRequest, "the request has %d headers, above the limit of %d", headerCount, maxHeaderCount))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// rejectMalformedQuery is needed because URL.Query drops a malformed parameter, for which a
// handler would then use the default.
func rejectMalformedQuery(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, err := url.ParseQuery(r.URL.RawQuery)
		if err != nil {
			writeError(w, protocol.Errorf(protocol.CodeBadRequest, "the query is malformed: %v", err))
			return
		}
		next.ServeHTTP(w, r)
	})
}

func handleUnknownRoute(mux *http.ServeMux, w http.ResponseWriter, r *http.Request) {
	var allowedMethods []string
	for _, method := range routeMethods {
		if _, pattern := mux.Handler(&http.Request{Method: method, URL: r.URL}); pattern != "/" {
			allowedMethods = append(allowedMethods, method)
		}
	}
	if len(allowedMethods) == 0 {
		writeError(w, protocol.Errorf(protocol.CodeNotFound, "no route has the path %.200q", r.URL.Path))
		return
	}
	allowed := strings.Join(allowedMethods, ", ")
	w.Header().Set("Allow", allowed)
	writeJSONWithStatus(w, http.StatusMethodNotAllowed, protocol.Errorf(protocol.CodeBadRequest, "path %.200q does not allow method %.20q, expected %s", r.URL.Path, r.Method, allowed))
}
