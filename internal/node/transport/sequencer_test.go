package transport

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
)

func TestSequencerHoldsEarlyFramesUpToLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s sequencer
		delivered, returned, body := make(chan uint32, 4), make(chan uint32, 4), make([]byte, maxReorderBytes/2-env.QueueOverheadBytes)
		submitSequence := func(sequence uint32) {
			go func() {
				s.submitFrames(t.Context(), []frame{{sequence: sequence, body: body}}, func(frames []frame) {
					for _, next := range frames {
						delivered <- next.sequence
					}
				})
				returned <- sequence
			}()
			synctest.Wait()
		}
		for _, sequence := range []uint32{3, 1, 2} {
			submitSequence(sequence)
		}
		require.Empty(t, delivered)
		require.Len(t, returned, 2, "the third early frame exceeds maxReorderBytes and must block")

		submitSequence(0)
		for expected := range uint32(4) {
			require.Equal(t, expected, <-delivered)
		}
		require.Len(t, returned, 4)
		require.Zero(t, s.bufferedBytes)
	})
}

// FuzzReassembly fragments messages, and repeats and shuffles the fragments across a sequence wraparound.
func FuzzReassembly(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed, []byte("first message,,x,the last of four messages"))
	}
	f.Fuzz(func(t *testing.T, seed uint64, data []byte) {
		random, expected := rand.New(rand.NewPCG(seed, 0)), bytes.Split(data, []byte(","))
		s := sequencer{nextSequence: math.MaxUint32 - 3, deliveredSequence: math.MaxUint32 - 3}
		var frames []frame
		for _, body := range expected {
			rest := frame{kind: 7, requestID: 9, flags: flagReply, body: body}
			for length := 1 + random.IntN(8); length < len(rest.body); {
				var first frame
				first, rest = splitFrame(rest, length)
				frames = append(frames, first)
			}
			frames = append(frames, rest)
		}
		for index := range frames {
			frames[index].sequence = s.nextSequence + uint32(index)
			frames = append(frames, frames[random.IntN(index+1)])
		}
		var r reassembler
		for _, index := range random.Perm(len(frames)) {
			s.submitFrames(t.Context(), frames[index:index+1], func(ordered []frame) {
				for _, next := range ordered {
					whole, isComplete := r.addFrame(env.LaneRead, next)
					if isComplete {
						require.Equal(t, string(expected[0]), string(whole.body))
						require.Equal(t, frame{kind: 7, requestID: 9, flags: flagReply}, frame{kind: whole.kind, requestID: whole.requestID, flags: whole.flags})
						expected = expected[1:]
					}
				}
			})
		}
		require.Empty(t, expected)
		require.Zero(t, s.bufferedBytes)
	})
}

func TestOversizedFragmentedMessageBecomesAPlaceholder(t *testing.T) {
	var r reassembler
	first, rest := splitFrame(frame{kind: 7, body: make([]byte, env.MaxMessageBytes+1)}, 1000)
	r.addFrame(env.LaneRead, first)
	whole, isComplete := r.addFrame(env.LaneRead, rest)
	require.True(t, isComplete)
	require.Equal(t, frame{kind: placeholderKind}, whole)
}
