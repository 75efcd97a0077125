package witness

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

type observedMemory struct {
	Words
	afterStore func()
}

func (m *observedMemory) Store(index int, value uint64) {
	m.Words.Store(index, value)
	m.afterStore()
}

type testSegment struct {
	key  record.SegmentKey
	boot topology.BootID
	slot Slot
	end  protocol.Offset
}

func newKey(version int) record.SegmentKey {
	return record.SegmentKey{Stream: "news", ID: record.SegmentID{Epoch: 1, Version: uint64(version)}}
}

func TestKillAfterAnyStoreNeverUnderstatesAnAcknowledgedEnd(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var segments []*testSegment
	counts := map[bool]int{}
	memory := &observedMemory{Words: make(Words, CountWords(4))}
	memory.afterStore = func() {
		successor := Open(slices.Clone(memory.Words), 1)
		for _, segment := range segments {
			end, isKnown := successor.GetAcknowledgedEnd(segment.key, segment.boot)
			require.True(t, !isKnown || end >= segment.end, "end=%d, segment=%+v", end, segment)
			counts[isKnown]++
		}
	}
	for bootIndex := range 3 * maxBootCount {
		boot := topology.BootID(random.Uint64())
		current := Open(memory, boot)
		for step := range random.IntN(30) {
			if len(segments) == 0 || random.IntN(3) == 0 {
				segments = append(segments, &testSegment{key: newKey(100*bootIndex + step), boot: boot})
			}
			index := random.IntN(len(segments))
			if segment := segments[index]; segment.boot == boot && random.IntN(5) > 0 {
				segment.slot = current.RecordEnd(segment.slot, segment.key, segment.end+100)
				segment.end += 100
			} else {
				segments = slices.Delete(segments, index, index+1)
				current.ReleaseSegment(segment.key)
			}
		}
	}
	require.Positive(t, counts[false], "no boot was dropped")
	require.Greater(t, counts[true], counts[false])
}

func TestWitnessCoversTheLatestBootsAndTheirFenceGenerations(t *testing.T) {
	const firstBoot = 1 << 40
	memory := make(Words, CountWords(1))
	Open(memory, firstBoot).RecordEnd(0, newKey(1), 100)
	for index := range topology.BootID(maxBootCount) {
		end, isKnown := Open(memory, (index+2)*firstBoot).GetAcknowledgedEnd(newKey(1), firstBoot+5)
		require.Equal(t, index+1 < maxBootCount, isKnown)
		require.Equal(t, isKnown, end == 100)
	}
}
