package storage

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

var contractKey = newKey("b")

func newEntry(key string) env.KeyValue { return env.KeyValue{Key: key, Value: []byte(key)} }

func TestContractReadBounds(t *testing.T) {
	runContract(t, func(t *testing.T, s contractStore) {
		chunks := generateChunks(1, 100, 4, 100)
		require.NoError(t, s.appendChunks(contractKey, chunks...))
		for _, test := range []struct {
			from, end   protocol.Offset
			maxBytes    int
			expected    []protocol.Chunk
			expectedErr error
		}{
			{250, 401, math.MaxInt, chunks[1:], nil},
			{100, 300, math.MaxInt, chunks[:2], nil},
			{100, 500, 101, chunks[:2], nil},
			{100, 500, 1, chunks[:1], nil},
			{500, 500, 1, nil, nil},
			{99, 500, 1, nil, env.ErrNotStored},
			{500, 501, 1, nil, env.ErrNotStored},
		} {
			actual, err := s.readRange(contractKey, test.from, test.end, test.maxBytes)
			require.ErrorIs(t, err, test.expectedErr, "from=%d, end=%d", test.from, test.end)
			requireEqualChunks(t, test.expected, actual)
		}
		headers, err := s.readHeaders(contractKey, 250, 2)
		require.NoError(t, err)
		require.Equal(t, []protocol.ChunkHeader{chunks[1].ChunkHeader, chunks[2].ChunkHeader}, headers)
		for _, verify := range []bool{false, true} {
			s.requireEnd(contractKey, 200, verify, 500)
			s.requireEnd(contractKey, 250, verify, 250)
			s.requireEnd(contractKey, 0, verify, 0)
		}

		tiny := generateChunks(2, 0, env.MaxReadChunks+1, 1)
		require.NoError(t, s.appendChunks(newKey("tiny"), tiny...))
		s.requireRead(newKey("tiny"), 0, tiny[:env.MaxReadChunks], nil)
	})
}

func TestContractAppendsCompleteInOrder(t *testing.T) {
	runContract(t, func(t *testing.T, s contractStore) {
		chunks := generateChunks(1, 0, 4, 100)
		var completed []int
		startAppend := func(index int, maxDelay time.Duration) {
			s.runEvent(func(store env.ChunkStore, _ env.RegisterStore) {
				reused := slices.Clone(chunks[index : index+1])
				store.AppendDeferred(contractKey, reused, maxDelay, func(error) { completed = append(completed, index) })
				clear(reused)
			})
			s.advanceTime(completionTimeout)
		}
		startAppend(0, time.Hour)
		s.requireRead(contractKey, 0, nil, env.ErrNotStored)
		startAppend(1, 0)
		startAppend(2, time.Second)
		startAppend(3, time.Hour)
		require.Equal(t, []int{0, 1, 2}, completed)
		s.runEvent(func(store env.ChunkStore, _ env.RegisterStore) { store.StartSync() })
		s.advanceTime(completionTimeout)
		s.requireRead(contractKey, 0, chunks, nil)
	})
}

func TestContractFullAppendQueueLeavesAGap(t *testing.T) {
	runContract(t, func(t *testing.T, s contractStore) {
		chunks := generateChunks(1, 0, 3, contractQueueBytes)
		s.setSyncLatency(time.Minute)
		require.ErrorIs(t, s.appendChunks(contractKey, chunks[0]), errPending)
		s.setSyncLatency(0)
		require.ErrorIs(t, s.appendChunks(contractKey, chunks[1]), env.ErrQueueFull)
		require.Equal(t, env.DiskHealth{SyncLatency: 2 * completionTimeout}, s.getHealth())
		require.NoError(t, s.writeRegisters(newEntry("a")), "a register sync waited for media")

		s.advanceTime(time.Minute)
		require.NoError(t, s.appendChunks(contractKey, chunks[2]))
		s.restartAfterPowerLoss()
		s.requireEnd(contractKey, 0, true, chunks[0].End())
		s.requireRead(contractKey, 0, chunks[:1], nil)
		s.requireRead(contractKey, chunks[1].Offset, nil, env.ErrNotStored)
		require.NoError(t, s.appendChunks(contractKey, chunks[1]))
		s.requireRead(contractKey, 0, chunks, nil)
	})
}

func TestContractDeletionSparesLaterAppends(t *testing.T) {
	runContract(t, func(t *testing.T, s contractStore) {
		chunks, keys := generateChunks(1, 0, 2, 100), []record.SegmentKey{newKey("a"), contractKey, newKey("c"), newKey("d")}
		s.runEvent(func(store env.ChunkStore, _ env.RegisterStore) {
			for _, key := range keys {
				store.AppendDeferred(key, chunks[:1], time.Hour, func(error) {})
			}
			store.Delete(contractKey, func(error) {})
			store.Append(contractKey, chunks[1:], func(error) {})
		})
		require.NoError(t, s.deleteSegment(keys[2]))
		s.restartAfterPowerLoss()
		s.requireRead(contractKey, 0, nil, env.ErrNotStored)
		s.requireRead(contractKey, 100, chunks[1:], nil)
		for after, expected := range map[record.SegmentKey][]record.SegmentKey{{}: keys[:2], contractKey: keys[3:]} {
			listed, err := s.listSegments(after, 2)
			require.NoError(t, err)
			require.Equal(t, expected, listed)
		}
	})
}

func TestContractCorruptionIsKnownFromAPayloadReadUntilARestart(t *testing.T) {
	runContract(t, func(t *testing.T, s contractStore) {
		chunks := generateChunks(1, 0, 3, 100)
		for _, chunk := range chunks {
			require.NoError(t, s.appendChunks(contractKey, chunk))
		}
		s.restartAfterPowerLoss() // The real store reads the records that its index lacks.
		s.advanceTime(completionTimeout)
		s.corruptChunk(contractKey, chunks[1])
		for range 2 {
			s.requireEnd(contractKey, 0, false, 300)
			s.requireEnd(contractKey, 0, true, 100)
			s.requireEnd(contractKey, 0, false, 100)
			_, err := s.readHeaders(contractKey, 100, 1)
			require.ErrorIs(t, err, env.ErrCorrupt)
			s.restartAfterPowerLoss()
		}
		s.requireRead(contractKey, 0, chunks[:1], nil)
		s.requireRead(contractKey, 150, nil, env.ErrCorrupt)
		s.requireRead(contractKey, 200, chunks[2:], nil)
		require.NoError(t, s.appendChunks(contractKey, chunks[1]))
		s.requireRead(contractKey, 0, chunks, nil)
	})
}

func TestContractIndexRebuildRefusesQueriesAndTakesAppends(t *testing.T) {
	runContract(t, func(t *testing.T, s contractStore) {
		chunks := generateChunks(1, 0, 2, 100)
		require.NoError(t, s.appendChunks(contractKey, chunks[0]))
		require.NoError(t, s.appendChunks(newKey("deleted"), chunks[0]))
		s.rebuildIndex(time.Minute)
		require.True(t, s.getHealth().Failed)
		s.requireRead(contractKey, 0, nil, env.ErrQueueFull)
		_, err := s.findEnd(contractKey, 0, false)
		require.ErrorIs(t, err, env.ErrQueueFull)
		_, err = s.listSegments(record.SegmentKey{}, 1)
		require.ErrorIs(t, err, env.ErrQueueFull)
		require.NoError(t, s.appendChunks(contractKey, chunks[1]))
		require.Error(t, s.deleteSegment(newKey("deleted")), "a deletion must wait or fail")

		s.advanceTime(time.Minute)
		require.False(t, s.getHealth().Failed)
		s.requireRead(contractKey, 0, chunks, nil)
	})
}

func TestContractFullDiskRefusesOnlyAppends(t *testing.T) {
	runContract(t, func(t *testing.T, s contractStore) {
		chunks := generateChunks(1, 0, 2, 1<<20)
		require.NoError(t, s.appendChunks(contractKey, chunks[0]))
		s.setFull(true)
		require.ErrorIs(t, s.appendChunks(contractKey, chunks[1]), env.ErrDiskFull)
		require.True(t, s.getHealth().Full)
		s.requireRead(contractKey, 0, chunks[:1], nil)
		require.NoError(t, s.writeRegisters(newEntry("a")))
		require.NoError(t, s.deleteSegment(contractKey))
		s.setFull(false)
		require.NoError(t, s.appendChunks(contractKey, chunks[1]))
	})
}

func TestContractFailedSyncIsFinalForTheBoot(t *testing.T) {
	runContract(t, func(t *testing.T, s contractStore) {
		chunks := generateChunks(1, 0, 2, 100)
		require.NoError(t, s.appendChunks(contractKey, chunks[0]))
		s.failSyncs()
		require.ErrorIs(t, s.appendChunks(contractKey, chunks[1]), env.ErrDiskFailed)
		require.ErrorIs(t, s.writeRegisters(newEntry("a")), env.ErrDiskFailed)
		require.ErrorIs(t, s.writeRegisters(), env.ErrDiskFailed)
		require.ErrorIs(t, s.writeRegisters(newEntry("a")), env.ErrWriteNotStarted)
		require.ErrorIs(t, s.deleteSegment(contractKey), env.ErrDiskFailed)
		s.requireRegister("a", nil, env.ErrDiskFailed)
		require.True(t, s.getHealth().Failed)
		s.requireRead(contractKey, 0, chunks[:1], nil)

		s.restartAfterPowerLoss()
		s.requireRegister("a", nil, nil)
		require.NoError(t, s.appendChunks(contractKey, chunks[1]))
		s.requireRead(contractKey, 0, chunks, nil)
	})
}

func TestContractUnsyncedWritesAreVisibleOnlyInRegistersAndLostInACrash(t *testing.T) {
	runContract(t, func(t *testing.T, s contractStore) {
		chunks := generateChunks(1, 0, 2, 100)
		require.NoError(t, s.appendChunks(contractKey, chunks[0]))
		require.NoError(t, s.writeRegisters(newEntry("a"), newEntry("c"), newEntry("d"), newEntry("f")))
		s.setSyncLatency(time.Hour)
		require.ErrorIs(t, s.appendChunks(contractKey, chunks[1]), errPending)
		require.ErrorIs(t, s.writeRegisters(newEntry("b"), env.KeyValue{Key: "c"}, newEntry("e")), errPending)
		s.setSyncLatency(0)
		require.ErrorIs(t, s.writeRegisters(), errPending, "a barrier overtook a write")
		s.requireRead(contractKey, 0, chunks[:1], nil)
		s.requireRegister("b", []byte("b"), nil)
		s.requireRegister("c", nil, nil)
		s.requireScans("b", "f", 9, "bde", "edb")
		s.requireScans("", "z", 2, "ab", "fe")
		s.requireScans("d", "b", 9, "", "")

		s.restartAfterPowerLoss()
		s.requireRead(contractKey, 0, chunks[:1], nil)
		s.requireScans("", "z", 9, "acdf", "fdca")
	})
}

func TestContractRefusedRegisterWriteIsNeverVisible(t *testing.T) {
	runContract(t, func(t *testing.T, s contractStore) {
		s.setSyncLatency(time.Minute)
		require.ErrorIs(t, s.writeRegisters(newEntry("a")), errPending)
		s.setSyncLatency(0)
		require.ErrorIs(t, s.writeRegisters(env.KeyValue{Key: "b", Value: make([]byte, contractQueueBytes)}), errPending)
		require.ErrorIs(t, s.writeRegisters(newEntry("c")), env.ErrQueueFull)
		s.requireRegister("c", nil, nil)
		s.advanceTime(time.Minute)
		require.NoError(t, s.writeRegisters(newEntry("d")))
		s.requireScans("", "z", 9, "abd", "dba")
	})
}
