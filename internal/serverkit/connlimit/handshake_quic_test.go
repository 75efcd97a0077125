package connlimit

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pipeListener accepts one end of a new pipe, and keeps the other in clientEnds.
type pipeListener struct {
	net.Listener
	clientEnds []net.Conn
}

func (l *pipeListener) Accept() (net.Conn, error) {
	clientEnd, nodeEnd := net.Pipe()
	l.clientEnds = append(l.clientEnds, clientEnd)
	return nodeEnd, nil
}

func TestIdleQUICConnectionsHaveALimitOfTheirOwn(t *testing.T) {
	pipes := &pipeListener{}
	listener := New(1000, 1<<20, nil).WrapQUICListener(pipes)
	for index := range 2 + maxIdleQUICConnections {
		conn, err := listener.Accept()
		require.NoError(t, err)
		defer conn.Close()
		if index == 0 {
			require.NoError(t, Activate(conn, PriorityHigh))
		}
	}
	for index, clientEnd := range pipes.clientEnds {
		expected := error(nil)
		if index == 1 {
			expected = io.ErrClosedPipe
		}
		require.Equal(t, expected, clientEnd.SetDeadline(time.Time{}), "index=%d", index)
	}
}
