package dial

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestStalledHandshakeMakesSegmentsSmall(t *testing.T) {
	silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	dialer := NewDialer([]Interface{{}}, func() *tls.Config { return nil })
	dial := func() (opened *Link, segmentBytes int) {
		opened, err := dialer.DialLink(t.Context(), Endpoint{URL: "https://" + silent.Addr().String()}, "", 0)
		require.NoError(t, err)
		t.Cleanup(opened.Close)
		socket, err := opened.transport.Conn.(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		require.NoError(t, socket.Control(func(descriptor uintptr) {
			segmentBytes, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
		}))
		return opened, segmentBytes
	}
	stalled, segmentBytes := dial()
	require.Greater(t, segmentBytes, smallSegmentBytes)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _ = stalled.StartTLS(ctx) }()
	require.Eventually(t, func() bool { return dialer.paths[0].smallSegmentsUntil.Load() != nil }, time.Minute, 10*time.Millisecond)
	_, segmentBytes = dial()
	require.LessOrEqual(t, segmentBytes, smallSegmentBytes)
}
