package wire

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/quic-go/quic-go"

	"github.com/covey-live/baton/promisecheck/history"
)

// maxNodeFrameBytes is a type byte and the largest JSON body.
const maxNodeFrameBytes = 1 + 16384

// quicSocket uses upstream quic-go, unlike the client package.
type quicSocket struct {
	packets net.PacketConn
	conn    *quic.Conn
	stream  *quic.Stream
}

// DialQUIC takes the ownership of packets. dialContext bounds the handshake and Open; the caller must call Close.
func DialQUIC(dialContext context.Context, packets net.PacketConn, node net.Addr, config *tls.Config, open Fields, now func() history.Time) (*Connection, error) {
	config = config.Clone()
	config.NextProtos = []string{Version2}
	conn, err := quic.Dial(dialContext, packets, node, config, nil)
	if err != nil {
		return nil, errors.Join(err, packets.Close())
	}
	s := &quicSocket{packets: packets, conn: conn}
	defer context.AfterFunc(dialContext, s.close)()
	err = s.openStream(open)
	if err != nil {
		s.close()
		return nil, err
	}
	return newConnection(s, Version2, now), nil
}

func (s *quicSocket) openStream(open Fields) (err error) {
	s.stream, err = s.conn.OpenStream()
	if err != nil {
		return err
	}
	s.writeFrame(context.Background(), EncodeJSON(Open, open))
	reply, err := s.readFrame(context.Background())
	if err == nil && reply[0] != Opened {
		panic(fmt.Sprintf("a node's first frame has type=%d, expected %d", reply[0], Opened))
	}
	return err
}

func (s *quicSocket) readFrame(context.Context) ([]byte, error) {
	var size uint32
	err := binary.Read(s.stream, binary.BigEndian, &size)
	if err != nil {
		return nil, err
	}
	if size == 0 || size > maxNodeFrameBytes {
		panic(fmt.Sprintf("a node's frame has size=%d, expected 1 to %d", size, maxNodeFrameBytes))
	}
	frame := make([]byte, size)
	_, err = io.ReadFull(s.stream, frame)
	return frame, err
}

func (s *quicSocket) writeFrame(_ context.Context, frame []byte) {
	_, _ = s.stream.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...))
}

func (s *quicSocket) close() {
	_ = s.conn.CloseWithError(0, "")
	_ = s.packets.Close()
}
