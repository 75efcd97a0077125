package protocol

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

var validLiveCommands = []LiveCommand{
	{Kind: LiveStart, Offset: 1 << 40}, {Kind: LiveStop}, {Kind: LiveList},
	{Kind: LiveCopy, Headers: []ChunkHeader{NewChunk(1000, []byte("123")).ChunkHeader, NewChunk(1003, []byte("4")).ChunkHeader}},
}

func TestLiveCommandRoundTrip(t *testing.T) {
	for _, command := range validLiveCommands {
		decoded, err := DecodeLiveCommand(command.EncodeChunk(0).Payload)
		require.NoError(t, err)
		require.Equal(t, command, decoded)
	}
}

func TestMalformedLiveCommandIsRefused(t *testing.T) {
	header := appendFrameHeader(nil, NewChunk(0, []byte("1")).ChunkHeader)
	for name, payload := range map[string][]byte{
		"unknown kind":       {0},
		"short offset":       {byte(LiveStart), 1},
		"stop with a body":   {byte(LiveStop), 1},
		"partial header":     append([]byte{byte(LiveCopy)}, header[1:]...),
		"too many headers":   append([]byte{byte(LiveCopy)}, bytes.Repeat(header, MaxPendingCopies+1)...),
		"header of no chunk": append([]byte{byte(LiveCopy)}, make([]byte, ChunkHeaderBytes)...),
	} {
		_, err := DecodeLiveCommand(payload)
		require.Error(t, err, name)
	}
}

func FuzzDecodeLiveCommand(f *testing.F) {
	for _, command := range validLiveCommands {
		payload := command.EncodeChunk(0).Payload
		f.Add(payload[0], payload[1:])
	}
	f.Fuzz(func(t *testing.T, kind byte, body []byte) {
		payload := append([]byte{kind}, body...)
		command, err := DecodeLiveCommand(payload)
		if err == nil {
			require.Equal(t, payload, command.EncodeChunk(0).Payload)
		}
	})
}
