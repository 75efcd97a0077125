package dial

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

// windowConn discards what exceeds remainingBytes, like a sender that gets no acknowledgement.
type windowConn struct {
	net.Conn
	remainingBytes, writeCount int
}

func (c *windowConn) Write(data []byte) (int, error) {
	sentBytes, err := c.Conn.Write(data[:min(len(data), c.remainingBytes)])
	c.remainingBytes, c.writeCount = c.remainingBytes-sentBytes, c.writeCount+1
	return len(data), err
}

func TestNodeReadsEveryFrameWithinTheInitialWindow(t *testing.T) {
	const initialWindowBytes = 10 * 1448
	frameCounts := make(chan int, 1)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		frameCount := 0
		conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{protocol.SubprotocolV2}})
		for err == nil {
			_, _, err = conn.Read(context.Background())
			if err == nil {
				frameCount++
			}
		}
		frameCounts <- frameCount
	}))
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	window := &windowConn{Conn: conn, remainingBytes: 1 << 20}
	serverURL, err := url.Parse(server.URL)
	require.NoError(t, err)
	config := &tls.Config{RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
	link := &Link{dialer: NewDialer([]Interface{{}}, func() *tls.Config { return config }), server: serverURL, Endpoint: Endpoint{URL: server.URL}}
	link.setConn(window)
	require.NoError(t, link.StartTLS(t.Context()))
	require.NoError(t, link.Upgrade(t.Context(), "news", nil))

	frames := []protocol.Frame{&protocol.Heartbeat{}}
	chunk := protocol.NewChunk(0, make([]byte, 8*protocol.BlockBytes))
	for start := 0; start < len(chunk.Payload); start += protocol.BlockBytes {
		frames = append(frames, &protocol.Piece{ChunkHeader: chunk.ChunkHeader, Start: uint32(start), Data: chunk.Payload[start:][:protocol.BlockBytes]})
	}
	window.remainingBytes, window.writeCount = initialWindowBytes, 0
	require.NoError(t, link.Socket.SendFrame(frames...))
	require.Equal(t, 1, window.writeCount)
	require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	require.Equal(t, 1+initialWindowBytes/protocol.BlockBytes, <-frameCounts)
}
