package transport

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestSequencerHoldsEarlyBatchesUpToLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s sequencer
		delivered, returned := make(chan uint32, 4), make(chan uint32, 4)
		submitSequence := func(sequence uint32) {
			go func() {
				batch := receivedBatch{firstSequence: sequence, frameCount: 1, byteCount: maxReorderBytes / 2}
				s.submitBatch(t.Context(), batch, func(batch receivedBatch) { delivered <- batch.firstSequence })
				returned <- sequence
			}()
			synctest.Wait()
		}
		for _, sequence := range []uint32{3, 1, 2} {
			submitSequence(sequence)
		}
		require.Empty(t, delivered)
		require.Len(t, returned, 2, "the third early batch exceeds maxReorderBytes and must block")

		submitSequence(0)
		for expected := range uint32(4) {
			require.Equal(t, expected, <-delivered)
		}
		require.Zero(t, s.pendingBytes)
	})
}
