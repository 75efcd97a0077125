package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/tcpsocket"
)

func TestFramesHeldByARoundTripProbeAreResent(t *testing.T) {
	t.Parallel()
	const packetBytes, baseRoundTrip = 1448, 20 * time.Millisecond
	// A closed socket keeps the send state that the test sets.
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	raw, err := listener.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	for name, test := range map[string]struct {
		isProbing           bool
		unsentBytes         int
		queueDelay          time.Duration
		expectedResendCount int
	}{
		"probe":                    {true, 100_000, 0, 1},
		"no probe":                 {false, 100_000, 0, 0},
		"unsent bytes in a window": {true, 4 * packetBytes, 0, 0},
		"path with a queue":        {true, 100_000, 2 * maxQueueDelay, 0},
	} {
		c, now := &connection{socket: &batchSocket{raw: raw}}, time.Now()
		c.socket.writtenBytes.Store(200_000)
		c.stripe.SendState = tcpsocket.SendState{IsProbingRoundTrip: test.isProbing, WindowBytes: 4 * packetBytes, UnsentBytes: test.unsentBytes}
		s := &striper{
			path:    pathMonitor{baseRoundTrip: baseRoundTrip, roundTrip: baseRoundTrip + test.queueDelay, sampleTime: now},
			unacked: []*sentFrame{{connection: c, endOffset: 200_000}},
		}
		s.pollConnections([]*connection{c}, now)
		require.Len(t, s.resends, test.expectedResendCount, name)
	}
}
