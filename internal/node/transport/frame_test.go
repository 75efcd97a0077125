package transport

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
)

func TestOversizedFrameIsRefusedBeforeItsBodyIsRead(t *testing.T) {
	t.Parallel()
	header := make([]byte, frameHeaderBytes)
	binary.BigEndian.PutUint32(header, env.MaxMessageBytes+1)
	reader := frameReader{source: bytes.NewReader(header)}
	_, err := reader.readFrame()
	require.ErrorIs(t, err, errMessageTooLarge)
}

// FuzzReadFrame checks that every decoded frame encodes to the bytes that it was decoded from.
func FuzzReadFrame(f *testing.F) {
	encoded, err := encodeFrame(nil, env.Envelope{RequestID: 9, IsReply: true, Message: &echoReply{"text"}})
	require.NoError(f, err)
	seed := append(encoded.appendHeader(nil), encoded.body...)
	f.Add(bytes.Repeat(seed, 2))
	f.Add(seed[:len(seed)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := frameReader{source: bytes.NewReader(data)}
		for {
			decoded, err := reader.readFrame()
			if err != nil {
				return
			}
			encoded := append(decoded.appendHeader(nil), decoded.body...)
			require.True(t, bytes.HasPrefix(data, encoded))
			data = data[len(encoded):]
		}
	})
}
