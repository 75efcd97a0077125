// Package quiclink is the encoder's end of a QUIC connection: one stream, paced by package ratecontrol.
// It is the only importer of apernet/quic-go, a fork whose congestion controller can be replaced.
package quiclink

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	quic "github.com/apernet/quic-go"
	"github.com/apernet/quic-go/qlogwriter"

	"github.com/covey-live/baton/protocol"
)

const (
	// Packets fit the least MTU of IPv6, 1,280 bytes, so no link that carries the handshake drops later ones.
	ipv4PacketBytes, ipv6PacketBytes = 1252, 1232
	// idleTimeout exceeds the timeouts of the ingest protocol.
	idleTimeout = 15 * time.Second
	// receiveWindowBytes only has to hold a node's control frames.
	receiveWindowBytes = 256 << 10
	// probeBytes exceeds an ack, since a node sends a new address no more than it has received from there.
	probeBytes = 100
)

var errClosedByNode = errors.New("the node closed the connection")

// Conn implements net.Conn.
type Conn struct {
	*quic.Stream
	conn       *quic.Conn
	transport  *quic.Transport
	socket     *socket
	congestion *congestionControl
	// RoundTrip is that of the handshake.
	RoundTrip time.Duration
}

// Dial takes over first, a UDP socket that is connected to the node, and completes a handshake. reopen returns
// another such socket. It is called during an outage, since the host's address may have changed.
func Dial(ctx context.Context, first net.Conn, reopen func(context.Context) (net.Conn, error), config *tls.Config) (_ *Conn, err error) {
	c := &Conn{congestion: &congestionControl{}}
	c.socket, err = newSocket(first, reopen, c.congestion)
	if err != nil {
		return nil, err
	}
	config = config.Clone()
	config.NextProtos = []string{protocol.ALPN}
	c.transport = &quic.Transport{Conn: c.socket}
	if _, isSystemSocket := c.socket.conn.(*net.UDPConn); isSystemSocket {
		c.transport.Conn = systemSocket{c.socket}
	}
	c.conn, err = c.transport.Dial(ctx, c.socket.remote, config, &quic.Config{
		MaxIdleTimeout: idleTimeout, MaxIncomingStreams: -1, MaxIncomingUniStreams: -1, InitialPacketSize: uint16(c.socket.getPacketBytes()), DisablePathMTUDiscovery: true,
		InitialStreamReceiveWindow: receiveWindowBytes, MaxStreamReceiveWindow: receiveWindowBytes, EnableDatagrams: true,
		Tracer: func(context.Context, bool, quic.ConnectionID) qlogwriter.Trace { return lossTracer{c.congestion} },
	})
	if err == nil {
		c.RoundTrip = c.socket.markEstablished()
		c.congestion.start(c.RoundTrip, c.sendProbe)
		c.conn.SetCongestionControl(c.congestion)
		c.Stream, err = c.conn.OpenStream()
	}
	if err != nil {
		err = c.socket.explainError(err)
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// sendProbe sends a datagram. The ack of its echo makes the node resend at once what an outage has
// discarded. Nothing reads the echoes, and quic-go drops them when its queue is full.
func (c *Conn) sendProbe() error {
	return cmp.Or(c.conn.Context().Err(), c.conn.SendDatagram(make([]byte, probeBytes)))
}

func (c *Conn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Stream.Read(buffer)
	closed, isClosed := errors.AsType[*quic.ApplicationError](err)
	if isClosed && closed.Remote {
		err = errClosedByNode
	}
	return byteCount, c.socket.explainError(err)
}

// Close tells the node, and discards what is not delivered.
func (c *Conn) Close() error {
	if c.conn != nil {
		_ = c.conn.CloseWithError(0, "") // It never fails.
	}
	defer c.transport.Close()
	return c.socket.Close()
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.socket.LocalAddr() }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.socket.remote }

// GetProgress returns what the node's transport has acked.
func (c *Conn) GetProgress() Progress { return c.congestion.getProgress() }

// SetBacklog reports whether the stream has bytes that wait for a connection. The gaps between writes do
// not show that on a busy host.
func (c *Conn) SetBacklog(hasBacklog bool) { c.congestion.setBacklog(hasBacklog) }

// RaiseRate starts from the rate of an earlier connection over the same link.
func (c *Conn) RaiseRate(earlier Progress) { c.congestion.raiseRate(earlier.estimate) }
