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
	for range 3 * maxBootCount {
		boot := topology.BootID(random.Uint64())
		current := Open(memory, boot)
		for step := range random.IntN(30) {
			if len(segments) == 0 || random.IntN(3) == 0 {
				segments = append(segments, &testSegment{key: newKey(step), boot: boot}) // Boots repeat the keys.
			}
			index := random.IntN(len(segments))
			if segment := segments[index]; segment.boot == boot && random.IntN(5) > 0 {
				segment.slot = current.RecordEnd(segment.slot, segment.key, segment.end+100)
				segment.end += 100
			} else {
				segments = slices.DeleteFunc(segments, func(other *testSegment) bool { return other.key == segment.key })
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

// A cluster that is rebuilt on empty disks keeps its witness files, and repeats keys such as news@1.1.
func TestRepeatedKeyHasTheEndOfTheNamedBoot(t *testing.T) {
	const firstBoot, secondBoot, currentBoot topology.BootID = 1 << 40, 2 << 40, 3 << 40
	for _, ends := range [][2]protocol.Offset{{100, 5000}, {5000, 100}} {
		memory := make(Words, CountWords(2))
		Open(memory, firstBoot).RecordEnd(0, newKey(1), ends[0])
		Open(memory, secondBoot).RecordEnd(0, newKey(1), ends[1])
		current := Open(memory, currentBoot)
		for index, boot := range []topology.BootID{firstBoot, secondBoot} {
			end, isKnown := current.GetAcknowledgedEnd(newKey(1), boot)
			require.True(t, isKnown)
			require.Equal(t, ends[index], end)
		}
		current.ReleaseSegment(newKey(1))
		require.Len(t, current.freeSlots, 2)
	}
}
