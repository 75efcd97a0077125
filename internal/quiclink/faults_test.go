package quiclink

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// filteredConn passes each written packet to filter, which calls send for any packet that it forwards.
type filteredConn struct {
	net.Conn
	filter *atomic.Pointer[packetFilter]
}

type packetFilter func(packet []byte, send func([]byte))

func (c filteredConn) Write(packet []byte) (int, error) {
	if filter := c.filter.Load(); filter != nil {
		(*filter)(bytes.Clone(packet), func(forwarded []byte) { _, _ = c.Conn.Write(forwarded) })
		return len(packet), nil
	}
	return c.Conn.Write(packet)
}

// dialFiltered applies filter after the handshake and a first exchange.
func dialFiltered(t *testing.T, filter packetFilter) *Conn {
	openSocket, active := newOpener(startEchoServer(t, "127.0.0.1:0").Addr()), new(atomic.Pointer[packetFilter])
	conn := dialServer(t, func(ctx context.Context) (net.Conn, error) {
		socket, err := openSocket(ctx)
		return filteredConn{socket, active}, err
	})
	requireEcho(t, conn, 1)
	active.Store(&filter)
	return conn
}

func TestOutageIsProbedWithoutBackoffAndTheNodeEchoes(t *testing.T) {
	t.Parallel()
	// The data has 25 packets. With QUIC's backoff, 40 further ones would exceed the idle timeout.
	packetCount := 0
	conn := dialFiltered(t, func(packet []byte, send func([]byte)) {
		packetCount++
		if packetCount > 25+40 {
			send(packet)
		}
	})
	requireEcho(t, conn, 30_000)
	require.NoError(t, conn.sendProbe())
	_, err := conn.conn.ReceiveDatagram(conn.conn.Context())
	require.NoError(t, err)
}

func TestRetransmissionIsSentTwice(t *testing.T) {
	t.Parallel()
	var previous []byte
	var packetCount, repeatCount atomic.Int64
	conn := dialFiltered(t, func(packet []byte, send func([]byte)) {
		if bytes.Equal(packet, previous) {
			repeatCount.Add(1)
		}
		previous = packet
		if packetCount.Add(1)%50 != 10 {
			send(packet)
		}
	})
	for range 10 {
		requireEcho(t, conn, 50_000)
	}
	require.Positive(t, repeatCount.Load())
	require.Less(t, repeatCount.Load(), packetCount.Load()/10)
	require.False(t, conn.GetProgress().IsReordering)
}

func TestReorderingIsReported(t *testing.T) {
	t.Parallel()
	packetCount := 0
	conn := dialFiltered(t, func(packet []byte, send func([]byte)) {
		// The node discards a packet that is late by more than a round trip.
		packetCount++
		time.AfterFunc(time.Duration(80+20*(packetCount%3))*time.Millisecond, func() { send(packet) })
	})
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	for writtenBytes := 0; !conn.GetProgress().IsReordering; writtenBytes += 10_000 {
		require.Less(t, writtenBytes, 10_000_000)
		_, err := conn.Write(make([]byte, 10_000))
		require.NoError(t, err)
	}
}
