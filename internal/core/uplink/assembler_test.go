package uplink

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

// FuzzAssembler sends blocks, whole chunks, shifted chunks and skips in the order of its input.
func FuzzAssembler(f *testing.F) {
	source := rand.NewChaCha8([32]byte{})
	var chunks []protocol.Chunk
	for offset := protocol.Offset(0); len(chunks) < 8; offset = chunks[len(chunks)-1].End() {
		payload := make([]byte, 1+len(chunks)*1700)
		_, _ = source.Read(payload)
		chunks = append(chunks, protocol.NewChunk(offset, payload))
	}
	for length := range 50 {
		steps := make([]byte, 8*length)
		_, _ = source.Read(steps)
		f.Add(steps)
	}
	f.Fuzz(func(t *testing.T, steps []byte) {
		var a Assembler
		reservationCount, hasShiftedChunk := 0, false
		for ; len(steps) >= 2; steps = steps[2:] {
			chunk, reservation := chunks[steps[0]%8], modelReservation{&reservationCount}
			var err error
			reservationCount++
			switch {
			case steps[1] == 0:
				a.SkipTo(chunk.Offset)
				reservation.Release()
			case steps[1] == 1:
				chunk.Offset, hasShiftedChunk = chunk.Offset+protocol.Offset(steps[0]), true
				fallthrough
			case steps[1] < 16:
				err = a.AddChunk(chunk, reservation)
			default:
				start := int(steps[1]) % protocol.CountBlocks(len(chunk.Payload)) * protocol.BlockBytes
				data := chunk.Payload[start:min(len(chunk.Payload), start+protocol.BlockBytes<<(steps[0]>>7))]
				err = a.AddPiece(&protocol.Piece{ChunkHeader: chunk.ChunkHeader, Start: uint32(start), Data: data}, reservation)
			}
			require.True(t, err == nil || hasShiftedChunk && protocol.GetCode(err) == protocol.CodeOffsetOverlap, "%v", err)
			for expectedOffset := a.GetNextOffset(); a.HasNextChunk(); {
				taken, reservation := a.TakeChunk()
				reservation.Release()
				require.NoError(t, taken.Verify())
				require.Equal(t, expectedOffset, taken.Offset)
				expectedOffset = taken.End()
			}
		}
		a.Close()
		require.Zero(t, reservationCount)
		require.Zero(t, a.heldBytes)
	})
}

func TestFullAssemblerStillTakesTheNextChunk(t *testing.T) {
	var a Assembler
	checkChunk := func(offset protocol.Offset) (heldBytes int, code protocol.Code) {
		_, heldBytes, err := a.CheckChunk(protocol.ChunkHeader{Offset: offset, Length: 1})
		return heldBytes, protocol.GetCode(err)
	}
	_, code := checkChunk(protocol.ReassemblyWindowBytes)
	require.Equal(t, protocol.CodeOffsetGap, code)
	for index := range protocol.ReassemblyWindowChunks {
		heldBytes, _ := checkChunk(protocol.Offset(1 + index))
		require.Equal(t, index, heldBytes)
		require.NoError(t, a.AddChunk(protocol.NewChunk(protocol.Offset(1+index), []byte("x")), modelReservation{new(0)}))
	}
	_, code = checkChunk(2 * protocol.ReassemblyWindowChunks)
	require.Equal(t, protocol.CodeOffsetGap, code)
	heldBytes, code := checkChunk(0)
	require.Empty(t, code)
	require.Zero(t, heldBytes)
}

func TestCorruptPieceYieldsNoChunk(t *testing.T) {
	var a Assembler
	chunk := protocol.NewChunk(0, []byte("abc"))
	err := a.AddPiece(&protocol.Piece{ChunkHeader: chunk.ChunkHeader, Data: bytes.ToUpper(chunk.Payload)}, modelReservation{new(0)})
	require.Equal(t, protocol.CodeBadChecksum, protocol.GetCode(err))
	require.False(t, a.HasNextChunk())
}
