package protocol

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoredChunksMixBothVersionsOfTheHeader(t *testing.T) {
	untimed, timed := *createSampleChunk(), *createSampleChunk()
	timed.Epoch, timed.Flags, timed.Time = 1<<64-1, 1<<32-1, 1_800_000_000_000
	require.Equal(t, "00000000000003e8"+"ffffffffffffffff"+"000000003b9aca00"+"01000009"+"e3069283"+"00000002"+"ffffffff"+"000001a3185c5000",
		hex.EncodeToString(AppendChunkHeader(nil, timed.ChunkHeader)))
	decoded, err := DecodeChunks(AppendChunk(AppendChunk(AppendChunk(nil, untimed), timed), untimed))
	require.NoError(t, err)
	require.Equal(t, []Chunk{untimed, timed, untimed}, decoded)

	encoded := AppendChunkHeader(nil, timed.ChunkHeader)
	for length := range encoded {
		_, err := DecodeChunkHeader(encoded[:length])
		require.Error(t, err, "length=%d", length)
	}
}

func TestFramesOmitTheTimeOfAChunk(t *testing.T) {
	untimed, timed := createSampleChunk(), createSampleChunk()
	timed.Time = 1_800_000_000_000
	require.Equal(t, AppendFrame(nil, untimed), AppendFrame(nil, timed))
	require.Equal(t, AppendDelimitedChunkPrefix(nil, untimed.ChunkHeader), AppendDelimitedChunkPrefix(nil, timed.ChunkHeader))
	require.Equal(t, AppendFrame(nil, &Piece{untimed.ChunkHeader, 0, untimed.Payload}), AppendFrame(nil, &Piece{timed.ChunkHeader, 0, timed.Payload}))
}
