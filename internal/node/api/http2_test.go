package api

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/serverkit/connlimit"
)

type streamReply struct {
	status int
	body   io.Reader
}

// startHTTP2Server returns a function that sends a request, always on the same connection. The server allows three readers.
func startHTTP2Server(t *testing.T, handler http.HandlerFunc) (sendRequest func(path string) streamReply) {
	template := httptest.NewUnstartedServer(nil)
	template.EnableHTTP2 = true
	template.StartTLS()
	defer template.Close()
	config := template.TLS.Clone()
	config.NextProtos = ApplicationProtocols
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := (&Server{Logger: slog.Default()}).newHTTPServer(handler)
	go func() { _ = server.Serve(connlimit.New(4, 1000, nil).WrapListener(socket, config)) }() // It ends with the test.
	t.Cleanup(func() { server.Close() })
	conn, err := template.Client().Transport.(*http.Transport).NewClientConn(t.Context(), "https", socket.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return func(path string) streamReply {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+socket.Addr().String()+path, nil)
		require.NoError(t, err)
		response, err := conn.RoundTrip(request)
		require.NoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		require.Equal(t, 2, response.ProtoMajor)
		return streamReply{response.StatusCode, response.Body}
	}
}

func TestEachHTTP2RequestCountsAsAConnection(t *testing.T) {
	finish := make(chan struct{})
	sendRequest := startHTTP2Server(t, func(w http.ResponseWriter, r *http.Request) {
		err := activateConnection(r, auth.ActionRead, r.URL.Path)
		if err != nil {
			writeError(w, err)
			return
		}
		sendStreamingBody(w, r, func(body *bodyWriter) error {
			_ = body.flush() // The client checks the reply.
			select {
			case <-finish:
			case <-r.Context().Done():
			}
			return r.Context().Err()
		})
	})
	oldest, middle, newest := sendRequest("/a"), sendRequest("/a"), sendRequest("/a")
	require.Equal(t, http.StatusServiceUnavailable, sendRequest("/a").status)
	other := sendRequest("/b")
	_, err := io.ReadAll(newest.body)
	require.Error(t, err, "the other tenant replaces the newest reader")
	close(finish)
	for _, response := range []streamReply{oldest, middle, other} {
		_, err = io.ReadAll(response.body)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.status)
	}
}

func TestWriteDeadlineOfHTTP2EndsOnlyABlockedWrite(t *testing.T) {
	blockedErrs, resume := make(chan error, 1), make(chan struct{})
	sendRequest := startHTTP2Server(t, func(w http.ResponseWriter, r *http.Request) {
		controller := http.NewResponseController(w)
		err := controller.Flush()
		_ = controller.SetWriteDeadline(time.Now().Add(10 * time.Millisecond)) // It never fails.
		if r.URL.Path == "/paused" {
			<-resume
			sendStreamingBody(w, r, func(body *bodyWriter) error { body.write([]byte("media")); return body.err })
			return
		}
		for data := make([]byte, 1<<20); err == nil; {
			_, err = w.Write(data)
		}
		blockedErrs <- err
	})
	paused, blocked := sendRequest("/paused"), sendRequest("/blocked")
	require.Error(t, <-blockedErrs)
	_, err := io.ReadAll(blocked.body)
	require.Error(t, err)
	close(resume)
	body, err := io.ReadAll(paused.body)
	require.NoError(t, err)
	require.Equal(t, "media", string(body))
}

func TestTruncatedHTTP2ReplyIsReset(t *testing.T) {
	sendRequest := startHTTP2Server(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "10")
		_, _ = w.Write([]byte("media")) // The client checks the reply.
	})
	_, err := io.ReadAll(sendRequest("/").body)
	require.ErrorContains(t, err, "INTERNAL_ERROR")
}
