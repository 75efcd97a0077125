package quiclink

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// failingConn fails its first failureCount reads.
type failingConn struct {
	net.Conn
	failureCount int
}

func (*failingConn) RemoteAddr() net.Addr { return &net.UDPAddr{} }

func (c *failingConn) Read([]byte) (int, error) {
	c.failureCount--
	if c.failureCount >= 0 {
		return 0, io.EOF
	}
	return 0, nil
}

func TestFailedReadsAreRetriedWithADelay(t *testing.T) {
	const failureCount = 10
	s, err := newSocket(&failingConn{failureCount: failureCount}, nil, &congestionControl{})
	require.NoError(t, err)
	defer s.cancel()
	s.markEstablished()
	startedAt := time.Now()
	_, _, err = s.ReadFrom(nil)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(startedAt), failureCount*readRetryDelay)
}
