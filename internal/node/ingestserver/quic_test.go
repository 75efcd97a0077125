package ingestserver

import (
	"bytes"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

// inputConn supports only reads and their deadlines.
type inputConn struct {
	net.Conn
	input *bytes.Reader
}

func (c inputConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (inputConn) SetReadDeadline(time.Time) error   { return nil }

func FuzzReadOpen(f *testing.F) {
	for _, frame := range []protocol.Frame{&protocol.Open{Stream: "news", Token: "token"}, &protocol.Open{Stream: "../x"}, &protocol.Hello{}, new(protocol.NewChunk(0, []byte("a")))} {
		f.Add(protocol.AppendDelimitedFrame(nil, frame))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		open, err := readOpen(&quicSocket{conn: &encoderConn{Conn: inputConn{input: bytes.NewReader(data)}}})
		if err == nil {
			require.NoError(t, protocol.ValidateStreamName(open.Stream))
			require.Equal(t, protocol.AppendFrame(nil, &open)[0], data[4])
		}
	})
}
