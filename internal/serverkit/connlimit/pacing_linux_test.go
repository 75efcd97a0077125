package connlimit

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// fullListener always has a connection.
type fullListener struct{ net.Listener }

func (fullListener) Accept() (net.Conn, error) { return struct{ net.Conn }{}, nil }

func TestAcceptRateFallsWithTheDelayToAMinimum(t *testing.T) {
	for delay, expectedDuration := range map[time.Duration]time.Duration{
		20 * time.Millisecond: 0, 50 * time.Millisecond: 100 * time.Millisecond, time.Hour: time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			listener, startedAt := PaceListener(fullListener{}, func() time.Duration { return delay }), time.Now()
			for range 100 {
				_, err := listener.Accept()
				require.NoError(t, err)
			}
			require.Equal(t, expectedDuration, time.Since(startedAt), "100 connections at delay=%v", delay)
		})
	}
}

// channelListener accepts the connections in its channel.
type channelListener struct {
	net.Listener
	connections chan net.Conn
}

func (l channelListener) Accept() (net.Conn, error) { return <-l.connections, nil }

func TestLateServerSkipsAnAbandonedConnection(t *testing.T) {
	socket := openListener(t, New(100, 1000, nil), nil)
	client, abandoned := openConnection(t, socket)
	_, waiting := openConnection(t, socket)
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return HasPeerClosed(abandoned) }, time.Minute, time.Millisecond)
	backlog := channelListener{connections: make(chan net.Conn, 2)}
	backlog.connections <- abandoned
	backlog.connections <- waiting
	accepted, err := PaceListener(backlog, func() time.Duration { return minPacedDelay }).Accept()
	require.NoError(t, err)
	require.Same(t, waiting, accepted)
	require.False(t, isOpen(abandoned))
}
