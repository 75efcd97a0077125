package client

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/clock"
	"github.com/covey-live/baton/protocol"
)

// followThrough returns a following Reader that starts at server0.invalid. serve gets each connection.
func followThrough(t *testing.T, serve func(net.Conn)) *Reader {
	dial := func(context.Context, string, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		go serve(serverEnd)
		return clientEnd, nil
	}
	resolve := func(context.Context) ([]Endpoint, error) { return []Endpoint{{URL: "http://server0.invalid"}}, nil }
	reader, err := NewReader(Config{Dial: dial, Resolve: resolve}, "news", ReaderOptions{Follow: true, Timeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reader.Close()) })
	return reader
}

func delimitFrames(frames ...protocol.Frame) (encoded []byte) {
	for _, frame := range frames {
		encoded = protocol.AppendDelimitedFrame(encoded, frame)
	}
	return encoded
}

func TestReaderSendsItsRequestWithTheProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := followThrough(t, func(conn net.Conn) {
			defer conn.Close()
			requests := bufio.NewReader(conn)
			for _, expected := range []string{"/healthz", "/v1/streams/news/data"} {
				request, err := http.ReadRequest(requests)
				if err != nil || request.URL.Path != expected {
					return
				}
			}
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"+
				"HTTP/1.1 200 OK\r\nContent-Type: "+protocol.ChunksContentType+"\r\n\r\n"+string(delimitFrames(createEnding("video")...)))
		})
		text, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, "video", string(text))
	})
}

func TestReaderFollowsTheAdviceThatItsStandbyRepeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", protocol.ChunksContentType)
			switch r.Host + r.URL.Path {
			case "server0.invalid/v1/streams/news/data": // It is never silent, and never reaches its own advice to move.
				_, _ = w.Write(delimitFrames(&protocol.Advice{Node: "a/1", Standby: "http://server1.invalid", ReaderID: 7}))
				for range 200 {
					_, _ = w.Write(delimitFrames(&protocol.Heartbeat{}))
					w.(http.Flusher).Flush()
					_ = clock.Wait(r.Context(), 50*time.Millisecond)
				}
				_, _ = w.Write(delimitFrames(createEnding("stayed")...))
			case "server1.invalid/v1/streams/news/watch":
				notice := protocol.Notice{Owner: protocol.OwnerAlive}
				err := clock.Wait(r.Context(), time.Second)
				if err == nil && r.URL.Query().Get("reader_id") == "7" {
					notice.MoveTo = "http://server2.invalid"
				}
				_ = json.NewEncoder(w).Encode(notice)
			case "server2.invalid/v1/streams/news/data":
				_, _ = w.Write(delimitFrames(createEnding("moved")...))
			}
		})
		text, err := io.ReadAll(followThrough(t, func(conn net.Conn) { _ = http.Serve(&singleListener{conn: conn}, handler) }))
		require.NoError(t, err)
		require.Equal(t, "moved", string(text))
	})
}
