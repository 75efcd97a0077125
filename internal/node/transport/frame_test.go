package transport

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
)

// rawMessage encodes to the kind and body of a frame.
type rawMessage frame

func (m *rawMessage) Route() env.Route                    { return env.Route{Kind: m.kind} }
func (m *rawMessage) AppendEncoding(buffer []byte) []byte { return append(buffer, m.body...) }
func (m *rawMessage) Decode(data []byte) error            { m.body = data; return nil }

func TestOversizedFrameIsRefusedBeforeItsBodyIsRead(t *testing.T) {
	t.Parallel()
	header := make([]byte, frameHeaderBytes)
	binary.BigEndian.PutUint32(header, env.MaxMessageBytes+1)
	reader := frameReader{source: bytes.NewReader(header)}
	_, err := reader.readFrame()
	require.ErrorIs(t, err, errMessageTooLarge)
}

// FuzzReadFrame checks that every decoded frame encodes to the bytes that it was decoded from,
// apart from unknown flags.
func FuzzReadFrame(f *testing.F) {
	seed, err := appendFrame(nil, 7, env.Envelope{RequestID: 9, IsReply: true, Message: &echoReply{"text"}})
	require.NoError(f, err)
	f.Add(bytes.Repeat(seed, 2))
	f.Add(seed[:len(seed)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := frameReader{source: bytes.NewReader(data)}
		for {
			decoded, err := reader.readFrame()
			if err != nil {
				return
			}
			encoded, err := appendFrame(nil, decoded.sequence, env.Envelope{RequestID: decoded.requestID, IsReply: decoded.isReply, Message: (*rawMessage)(&decoded)})
			require.NoError(t, err)
			encoded[frameHeaderBytes-1] |= data[frameHeaderBytes-1] &^ flagReply
			require.True(t, bytes.HasPrefix(data, encoded))
			data = data[len(encoded):]
		}
	})
}
