package world_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

var segmentKey = record.SegmentKey{Stream: "s", ID: record.SegmentID{Epoch: 1}}

// writeBothStores writes chunk number index, of 10 bytes, and a register named after it.
func writeBothStores(node *world.Node, index int, done func(error)) {
	node.Chunks.Append(segmentKey, []protocol.Chunk{protocol.NewChunk(protocol.Offset(10*index), make([]byte, 10))}, done)
	node.Registers.Write([]env.KeyValue{{Key: string(rune('0' + index)), Value: []byte{1}}}, done)
}

func ignoreError(error) {}

func TestCrashLosesOnlyUnsyncedWrites(t *testing.T) {
	p := newPair(1)
	node := p.sender
	writeBothStores(node, 0, ignoreError)
	p.RunFor(time.Second)
	writeBothStores(node, 1, func(error) { t.Error("a write completed after the crash") })
	entries, err := node.Registers.ScanReverse("", "z", 1)
	require.NoError(t, err)
	require.Equal(t, "1", entries[0].Key, "reads must include unsynced register writes")

	node.Restart()
	p.RunFor(time.Second)
	require.Len(t, node.Disk.ListChunks(segmentKey), 1)
	entries, err = node.Registers.Scan("", "z", 10)
	require.NoError(t, err)
	require.Equal(t, []env.KeyValue{{Key: "0", Value: []byte{1}}}, entries)
}

func TestCrashDuringSyncKeepsAnyRegisterPrefixAndAnyChunkSubset(t *testing.T) {
	registerCounts, chunkSubsets := map[int]bool{}, map[[3]bool]bool{}
	for seed := range uint64(100) {
		node := newPair(seed).sender
		for index := range 3 {
			writeBothStores(node, index, ignoreError)
		}
		node.CrashDuringSync()
		var subset [3]bool
		for _, chunk := range node.Disk.ListChunks(segmentKey) {
			subset[chunk.Offset/10] = true
		}
		entries := node.Disk.ListRegisters()
		for index, entry := range entries {
			require.Equal(t, string(rune('0'+index)), entry.Key)
		}
		registerCounts[len(entries)], chunkSubsets[subset] = true, true
	}
	require.Len(t, registerCounts, 4)
	require.Len(t, chunkSubsets, 8)
}

func TestSnapshotIsIndependentOfLaterWrites(t *testing.T) {
	p := newPair(1)
	disk := p.sender.Disk
	writeBothStores(p.sender, 0, ignoreError)
	p.RunFor(time.Second)
	snapshot := disk.TakeSnapshot()
	writeBothStores(p.sender, 1, ignoreError)
	p.RunFor(time.Second)
	disk.CorruptChunk(segmentKey, 0)
	p.sender.Crash()

	disk.RestoreSnapshot(snapshot)
	require.Len(t, disk.ListRegisters(), 1)
	disk.CorruptRegisters()
	require.Empty(t, disk.ListRegisters())
	require.Equal(t, []protocol.Chunk{protocol.NewChunk(0, make([]byte, 10))}, disk.ListChunks(segmentKey))
	disk.Wipe()
	require.Empty(t, disk.ListSegments())
}
