package protocol

import (
	"bytes"
	"encoding/hex"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func createSampleUplinkFrames() []Frame {
	chunk := createSampleChunk()
	return []Frame{
		&Piece{chunk.ChunkHeader, 0, chunk.Payload},
		&Receipt{CommittedOffset: 500, AssembledOffset: 1000, IsThrottled: true, Connections: []ConnectionProgress{{0, 7}, {3, 2}}},
		&Join{"token", 2, 3, "ams/1"}, &EndAt{1200}, &Piece{ChunkHeader{Length: BlockBytes + 1}, BlockBytes, []byte("x")},
	}
}

func TestPieceAndReceiptMatchTheSpecification(t *testing.T) {
	for index, expected := range []string{
		"0d 00000000000003e8 0000000000000000 000000003b9aca00 00000009 e3069283 00000002 00000001 00000000 00000009 313233343536373839",
		"0e 00000000000001f4 00000000000003e8 01 02 00000000 00000007 00000003 00000002",
	} {
		require.Equal(t, strings.ReplaceAll(expected, " ", ""), hex.EncodeToString(AppendFrame(nil, createSampleUplinkFrames()[index])))
	}
}

func TestPieceMustBeARunOfBlocks(t *testing.T) {
	for _, c := range []struct {
		start, length uint32
		expected      Code
	}{
		{0, MaxPieceBytes, ""}, {96_000, 4001, ""}, {0, MaxPieceBytes + BlockBytes, CodeFrameTooLarge}, {0, 0, CodeMalformedFrame},
		{1, BlockBytes - 1, CodeMalformedFrame}, {0, BlockBytes - 1, CodeMalformedFrame}, {100_000, BlockBytes, CodeMalformedFrame},
		{math.MaxUint32 / BlockBytes * BlockBytes, 3296 + BlockBytes, CodeMalformedFrame},
	} {
		_, err := ReadFrame(bytes.NewReader(AppendFrame(nil, &Piece{ChunkHeader{Length: 100_001}, c.start, make([]byte, c.length)})))
		require.Equal(t, c.expected, GetCode(err), "%+v", c)
	}
}
