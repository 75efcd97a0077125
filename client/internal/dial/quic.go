package dial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"

	"github.com/covey-live/baton/internal/quiclink"
	"github.com/covey-live/baton/protocol"
)

var errQUICNotAllowed = errors.New("QUIC needs an https server, and would bypass a proxy or a Dial function")

// AllowsQUIC reports whether a path may send UDP to endpoint.
func (d *Dialer) AllowsQUIC(endpoint Endpoint, pathIndex int) bool {
	server, err := ParseServerURL(endpoint.URL)
	return err == nil && d.paths[pathIndex].allowsQUIC(server)
}

func (p *networkPath) allowsQUIC(server *url.URL) bool {
	proxyURL, err := p.findProxy(server)
	return server.Scheme == "https" && proxyURL == nil && err == nil && (p.Dial == nil || p.DialUDP != nil)
}

// DialQUIC returns a link to the UDP port of endpoint whose node is verified. It serves only Upgrade.
func (d *Dialer) DialQUIC(ctx context.Context, endpoint Endpoint, token string, pathIndex int) (*Link, error) {
	server, err := ParseServerURL(endpoint.URL)
	if err != nil {
		return nil, err
	}
	path, address := d.paths[pathIndex], cmp.Or(endpoint.Address, getAddress(server))
	if !path.allowsQUIC(server) {
		return nil, errQUICNotAllowed
	}
	first, err := path.dialUDP(ctx, address)
	if err != nil {
		return nil, path.describeError(err)
	}
	reopen := func(ctx context.Context) (net.Conn, error) { return path.dialUDP(ctx, first.RemoteAddr().String()) }
	conn, err := quiclink.Dial(ctx, first, reopen, d.newTLSConfig(server))
	if err != nil {
		return nil, path.describeError(fmt.Errorf("QUIC to %s: %w", address, err))
	}
	opened := &Link{dialer: d, Endpoint: endpoint, server: server, Token: token, RoundTripTime: conn.RoundTrip, ConnectedAt: time.Now(), PathIndex: pathIndex, QUIC: conn}
	opened.setConn(conn)
	return opened, nil
}

func (p *networkPath) dialUDP(ctx context.Context, address string) (net.Conn, error) {
	if p.DialUDP != nil {
		return p.DialUDP(ctx, address)
	}
	return p.dialSocket(ctx, "udp", address)
}

// openQUICStream does not wait for the node, whose handshake has shown that it runs.
func (l *Link) openQUICStream(stream string, first protocol.Frame) error {
	l.Socket = &Socket{codec: &quicCodec{link: l}}
	frames := []protocol.Frame{&protocol.Open{Stream: stream, Token: l.Token}}
	if first != nil {
		frames = append(frames, first)
	}
	return l.Socket.SendFrame(frames...)
}

// quicCodec has delimited frames on one stream.
type quicCodec struct {
	link     *Link
	isOpened bool
}

func (c *quicCodec) writeFrames(buffer *[]byte, frames []protocol.Frame) error {
	*buffer = (*buffer)[:0]
	for _, frame := range frames {
		*buffer = protocol.AppendDelimitedFrame(*buffer, frame)
	}
	_, err := c.link.conn.Write(*buffer)
	return err
}

func (c *quicCodec) readFrame() (protocol.Frame, error) {
	frame, err := protocol.ReadDelimitedFrame(c.link.reader)
	if err != nil || c.isOpened {
		return frame, err
	}
	_, c.isOpened = frame.(*protocol.Opened)
	if !c.isOpened {
		return nil, protocol.Errorf(protocol.CodeMalformedFrame, "the node's first frame has type %T, expected Opened", frame)
	}
	return c.readFrame()
}

func (*quicCodec) close() {}
