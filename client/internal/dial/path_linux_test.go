package dial

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"syscall"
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
	require.Eventually(t, func() bool { return dialer.paths[0].segmentLimit.getMaxBytes() > 0 }, time.Minute, 10*time.Millisecond)
	_, segmentBytes = dial()
	require.LessOrEqual(t, segmentBytes, smallSegmentBytes)
}

// dropLargePackets returns a Control function whose socket discards the TCP segments above maxBytes.
func dropLargePackets(maxBytes uint32) func(string, string, syscall.RawConn) error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: maxBytes, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
	return func(_, _ string, socket syscall.RawConn) (err error) {
		controlError := socket.Control(func(descriptor uintptr) {
			err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
		})
		return errors.Join(controlError, err)
	}
}

// stallHandshake returns when the handshake with listener has been reported as stalled, and as lost if expectsLoss is set.
func stallHandshake(t *testing.T, dialer *Dialer, listener net.Listener, expectsLoss bool) {
	startedAt, limit := time.Now(), &dialer.paths[0].segmentLimit
	opened, err := dialer.DialLink(t.Context(), Endpoint{URL: "https://" + listener.Addr().String()}, "", 0)
	require.NoError(t, err)
	ended := make(chan error)
	go func() { ended <- opened.StartTLS(t.Context()) }()
	require.Eventually(t, func() bool {
		isLost := dialer.HasLostSegmentsSince(startedAt)
		limit.mutex.Lock()
		defer limit.mutex.Unlock()
		return limit.smallUntil.After(startedAt.Add(smallSegmentDuration+opened.getHandshakeTimeout())) && isLost == expectsLoss
	}, time.Minute, 10*time.Millisecond)
	opened.Close()
	require.Error(t, <-ended)
}

func TestOnlyLostSmallSegmentsSelectTheLeastSize(t *testing.T) {
	for name, test := range map[string]struct {
		maxPacketBytes uint32
		expectedBytes  int
	}{"small MTU": {556, minSegmentBytes}, "paused node": {math.MaxUint16, smallSegmentBytes}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := net.ListenConfig{Control: dropLargePackets(test.maxPacketBytes)}
			config.SetMultipathTCP(false) // Such a socket takes no filter.
			silent, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer silent.Close()
			dialer := NewDialer([]Interface{{}}, func() *tls.Config { return nil })
			limit := &dialer.paths[0].segmentLimit
			for _, expectedBytes := range []int{smallSegmentBytes, test.expectedBytes} {
				stallHandshake(t, dialer, silent, test.expectedBytes == minSegmentBytes)
				require.Equal(t, expectedBytes, limit.getMaxBytes())
			}
			limit.recordSuccess(smallSegmentBytes)
			require.Equal(t, smallSegmentBytes, limit.getMaxBytes())
		})
	}
}
