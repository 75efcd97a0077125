package api

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/tcpsocket"
	"github.com/covey-live/baton/internal/serverkit/connlimit"
)

// The deadline of a write covers its own bytes, and those that the socket has not sent when it starts.
func TestWriteDeadlineCoversAtMost256KiB(t *testing.T) {
	peakUnsentBytes := make(chan int, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		socket, err := connlimit.FindSocket(r.Context().Value(connectionKey{}).(net.Conn))
		assert.NoError(t, err)
		sendStreamingBody(w, r, func(body *bodyWriter) error {
			peakBytes := 0
			for range 32 {
				body.write(make([]byte, maxWriteBytes))
				state, err := tcpsocket.GetSendState(socket, false)
				assert.NoError(t, err)
				peakBytes = max(peakBytes, state.UnsentBytes)
			}
			peakUnsentBytes <- peakBytes
			return body.err
		})
	}))
	server.Config.ConnContext = attachConnection
	server.Start()
	defer server.Close()
	reply, err := server.Client().Get(server.URL)
	require.NoError(t, err)
	defer reply.Body.Close()
	for buffer := make([]byte, 16); err == nil; {
		_, err = reply.Body.Read(buffer)
	}
	require.ErrorIs(t, err, io.EOF)
	require.LessOrEqual(t, <-peakUnsentBytes+maxWriteBytes, 256<<10)
}
