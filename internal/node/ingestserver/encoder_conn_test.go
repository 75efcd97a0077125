package ingestserver

import (
	"bufio"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
)

// pipeHijacker returns buffers that wrap the connection, as net/http does.
type pipeHijacker struct {
	http.ResponseWriter
	conn net.Conn
}

func (h pipeHijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return h.conn, bufio.NewReadWriter(bufio.NewReader(h.conn), bufio.NewWriter(h.conn)), nil
}

func TestWriteToAnEncoderThatDoesNotReadTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeEnd, encoderEnd := net.Pipe()
		defer encoderEnd.Close()
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
		for name, value := range map[string]string{"Connection": "Upgrade", "Upgrade": "websocket", "Sec-WebSocket-Version": "13", "Sec-WebSocket-Key": "AAAAAAAAAAAAAAAAAAAAAA=="} {
			request.Header.Set(name, value)
		}
		socket, err := websocket.Accept(&encoderHijacker{ResponseWriter: pipeHijacker{httptest.NewRecorder(), nodeEnd}}, request, nil)
		require.NoError(t, err)
		defer func() { _ = socket.CloseNow() }()

		startTime := time.Now()
		require.ErrorIs(t, socket.Write(t.Context(), websocket.MessageBinary, []byte{0}), os.ErrDeadlineExceeded)
		require.Equal(t, encoderTimeout+deadlineSlack, time.Since(startTime))
	})
}
