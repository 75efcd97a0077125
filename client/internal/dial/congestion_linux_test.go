package dial

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/covey-live/baton/internal/core/uplink"
)

func TestLinkReadsThePropertiesOfItsSocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	opened := &Link{transport: &monitoredConn{Conn: conn}}
	require.Greater(t, opened.GetTCPProperties().SegmentBytes, uplink.DefaultSegmentBytes)
	for _, algorithm := range []string{"reno", "bbr"} {
		controlSocket(conn, func(descriptor uintptr) {
			err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
		})
		if err != nil {
			t.Skipf("this process cannot select %s: %v", algorithm, err)
		}
		require.Equal(t, algorithm == "bbr", opened.GetTCPProperties().ToleratesLoss)
	}
}
