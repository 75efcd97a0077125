package wire

import (
	"encoding/hex"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/promisecheck/history"
)

var (
	examplePayload = []byte("123456789")
	exampleHeader  = ChunkHeader{Offset: 1000, Timestamp: 1e9, Length: 9, Checksum: history.ComputeChecksum(examplePayload), Attempt: 2, Flags: FlagKeyframe}
)

func TestFramesMatchTheDocumentedExamples(t *testing.T) {
	page, err := os.ReadFile("../../docs/protocol.md")
	require.NoError(t, err)
	lines := strings.Split(strings.ReplaceAll(string(page), " ", ""), "\n")
	require.Contains(t, lines, hex.EncodeToString(EncodeChunk(exampleHeader, examplePayload)))
	require.Contains(t, lines, hex.EncodeToString(EncodePiece(exampleHeader, examplePayload, 0, 9)))
}

func FuzzDecodeFrame(f *testing.F) {
	f.Add(EncodeChunk(exampleHeader, examplePayload))
	f.Add(EncodeChunk(exampleHeader, []byte("123456780")))
	f.Add([]byte{Receipt, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := DecodeFrame(data)
		if err == nil && frame.Type == Chunk {
			payload := data[len(data)-int(frame.Header.Length):]
			require.Equal(t, data, EncodeChunk(frame.Header, payload))
			require.Equal(t, history.ComputeChecksum(payload), frame.Header.Checksum)
		}
	})
}
