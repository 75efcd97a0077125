package client

import (
	"context"

	"github.com/covey-live/baton/protocol"
)

// quicCodec has delimited frames on one stream.
type quicCodec struct {
	link     *link
	isOpened bool
}

// openQUICStream does not wait for the node, whose handshake has shown that it runs.
func openQUICStream(link *link, stream string, first protocol.Frame) error {
	link.socket = &socket{codec: &quicCodec{link: link}, isV2: true}
	frames := []protocol.Frame{&protocol.Open{Stream: stream, Token: link.token}}
	if first != nil {
		frames = append(frames, first)
	}
	return link.socket.sendFrame(frames...)
}

// waitForRegion sets link.region, which an upgrade response has already done.
func (l *link) waitForRegion(ctx context.Context) error {
	if l.quic == nil {
		return nil
	}
	defer l.closeOnCancel(ctx)()
	return l.socket.codec.(*quicCodec).readOpened()
}

func (c *quicCodec) writeFrames(buffer *[]byte, frames []protocol.Frame) error {
	*buffer = (*buffer)[:0]
	for _, frame := range frames {
		*buffer = protocol.AppendDelimitedFrame(*buffer, frame)
	}
	_, err := c.link.conn.Write(*buffer)
	return err
}

func (c *quicCodec) readOpened() error {
	if c.isOpened {
		return nil
	}
	frame, err := protocol.ReadDelimitedFrame(c.link.reader)
	if err != nil {
		return err
	}
	opened, isOpened := frame.(*protocol.Opened)
	if !isOpened {
		return protocol.Errorf(protocol.CodeMalformedFrame, "the node's first frame has type %T, expected Opened", frame)
	}
	c.isOpened, c.link.region = true, opened.Region
	return nil
}

func (c *quicCodec) readFrame() (protocol.Frame, error) {
	if err := c.readOpened(); err != nil {
		return nil, err
	}
	return protocol.ReadDelimitedFrame(c.link.reader)
}

func (*quicCodec) close() {}
