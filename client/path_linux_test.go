package client

import (
	"context"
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
	config := Config{paths: newPaths(Config{})}
	dial := func() (opened *link, segmentBytes int) {
		opened, err := dialLink(t.Context(), config, Endpoint{URL: "https://" + silent.Addr().String()}, "", 0)
		require.NoError(t, err)
		t.Cleanup(opened.close)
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
	go func() { _ = stalled.startTLS(ctx, config) }()
	require.Eventually(t, func() bool { return config.paths[0].smallSegmentsUntil.Load() != nil }, time.Minute, 10*time.Millisecond)
	_, segmentBytes = dial()
	require.LessOrEqual(t, segmentBytes, smallSegmentBytes)
}
