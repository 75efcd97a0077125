package segment

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func newPooledChunk(offset protocol.Offset) protocol.Chunk {
	return world.CopyToPool(protocol.NewChunk(offset, bytes.Repeat([]byte{7}, 100)))
}

// isRecycled adds a reference to a buffer that has one, so it is the last step of a test.
func isRecycled(chunk protocol.Chunk) (hasPanicked bool) {
	defer func() { hasPanicked = recover() != nil }()
	chunk.Buffer.Retain()
	return false
}

func TestReplicaRecyclesABufferOnlyWhenNothingRefersToIt(t *testing.T) {
	for _, test := range []struct {
		steps      []string
		isRecycled bool
	}{
		{[]string{"sync", "commit", "commit"}, true},
		{[]string{"sync", "renew"}, false},
		{[]string{"commit"}, false},
		{[]string{"commit", "sync"}, true},
		{[]string{"sync", "read tail", "commit"}, false},
		{[]string{"add reader", "commit", "remove reader", "sync", "renew"}, false},
	} {
		s := openTestSegment()
		node, replica, key := s.GetNode("b/1"), s.replicas["b/1"], record.SegmentKey{Stream: testStream, ID: s.descriptor.ID}
		deliverAppend := func(message Append) {
			message.Key, message.Boot = key, node.Env.Boot
			envelope := env.Envelope{Message: &message, SenderRelease: topology.CurrentRelease}
			node.Run(func() { node.Env.Router.Deliver(env.Sender{Node: "a/1"}, envelope) })
		}
		chunk, hasReaders := newPooledChunk(0), false
		replica.HasReaders = func(string) bool { return hasReaders }
		deliverAppend(Append{Chunks: []protocol.Chunk{chunk}})
		actions := map[string]func(){
			"sync":   func() { s.RunFor(100 * time.Millisecond) },
			"renew":  func() { deliverAppend(Append{}) },
			"commit": func() { deliverAppend(Append{Watermark: 100}) },
			"read tail": func() {
				replica.handleReadTail(env.Sender{}, &ReadTail{Key: key, End: 100}, func(*ReadTailReply) {})
			},
			"add reader":    func() { hasReaders = true },
			"remove reader": func() { hasReaders = false },
		}
		for _, step := range test.steps {
			actions[step]()
		}
		require.Equal(t, test.isRecycled, isRecycled(chunk), "steps=%q", test.steps)
	}
}

func TestTrailingCopiesShareTheMemoryOfTheirNode(t *testing.T) {
	const chunkBytes, writerCount = maxTrailingBytes / 8, 2 * maxNodeTrailingBytes / maxTrailingBytes
	for otherWriterCount, expectsEviction := range map[int]bool{0: false, writerCount: true} {
		s := openChosenSegment()
		for index := range otherWriterCount {
			s.GetNode("a/1").Run(func() { s.pools["a/1"].OpenWriter(fmt.Sprint("other", index), s.descriptor, s) })
		}
		third := s.writer.findReplica("c/1")
		third.isLoading = true // It is fed nothing.
		for range 6 {
			s.writeKeyframe(chunkBytes)
		}
		s.RunFor(2 * SweepInterval)
		require.EqualValues(t, 6*chunkBytes, s.writer.GetCommitted())
		require.False(t, third.isFailed)
		require.Equal(t, expectsEviction, len(third.unsent) == 0, "other_writer_count=%d", otherWriterCount)

		third.isLoading = false
		s.RunFor(time.Second)
		require.EqualValues(t, 6*chunkBytes, third.synced)
	}
}

func TestCopyWithoutALocalSourceFailsOnlyAboveTheMemoryLimitOfItsNode(t *testing.T) {
	const chunkCount = 20
	for _, test := range []struct {
		owner              topology.NodeID
		retainedBytesLimit protocol.Offset
		expectsFailure     bool
	}{
		{"a/1", maxNodeTrailingBytes, false},
		{"a/1", 4 << 20, true},
		{"d/1", maxNodeTrailingBytes, false}, // It has no copy of its own.
		{"d/1", 4 << 20, true},
	} {
		t.Run(fmt.Sprintf("owner=%s,retained_bytes_limit=%d", test.owner, test.retainedBytesLimit), func(t *testing.T) {
			s := openTestSegment()
			s.GetNode("a/1").Disk.ChunkSyncLatency = ackTimeout / 3
			s.pools[test.owner].retainedBytesLimit = test.retainedBytesLimit
			s.GetNode(test.owner).Run(func() {
				s.writer = s.pools[test.owner].OpenWriter("sport", s.descriptor, s)
				s.writer.MarkChosen(s)
				chunk := protocol.NewChunk(0, make([]byte, 1<<20))
				for range chunkCount {
					chunk.Offset = s.writer.GetWritten()
					s.writer.Write(chunk)
				}
			})
			require.True(t, s.RunUntil(ackTimeout/2, func() bool { return s.writer.GetCommitted() == chunkCount<<20 }))
			s.RunFor(3 * SweepInterval)
			slow := s.writer.findReplica("a/1")
			require.LessOrEqual(t, protocol.CountPayloadBytes(slow.unsent), int(test.retainedBytesLimit))
			require.Equal(t, test.expectsFailure, slow.isFailed)
			require.False(t, s.writer.findReplica("b/1").isFailed || s.writer.findReplica("c/1").isFailed)
			if !test.expectsFailure {
				require.True(t, s.RunUntil(time.Minute, func() bool { return slow.synced == chunkCount<<20 }))
			}
		})
	}
}

func TestWriterRecyclesABufferOnlyWhenNothingRefersToIt(t *testing.T) {
	holdAppendsTo := func(s *testSegment, node topology.NodeID) {
		s.Network.Filter = func(packet world.Packet) world.Action {
			if _, isAppend := packet.Message.(*Append); isAppend && packet.To == node {
				return world.Hold
			}
			return world.Deliver
		}
	}
	for name, test := range map[string]struct {
		beforeWrite, afterWrite func(*testSegment)
		isRecycled              bool
	}{
		"three synced copies":    {isRecycled: true},
		"duplicated appends":     {beforeWrite: func(s *testSegment) { s.Network.Faults.DuplicationProbability = 1 }, isRecycled: true},
		"an append in transit":   {beforeWrite: func(s *testSegment) { holdAppendsTo(s, "c/1") }},
		"its own write is slow":  {beforeWrite: func(s *testSegment) { s.GetNode("a/1").Disk.ChunkSyncLatency = time.Hour }},
		"a reader":               {beforeWrite: func(s *testSegment) { s.replicas["a/1"].HasReaders = func(string) bool { return true } }},
		"a roll before a commit": {afterWrite: func(s *testSegment) { s.writer.Close() }},
	} {
		t.Run(name, func(t *testing.T) {
			s, chunk := openChosenSegment(), newPooledChunk(0)
			if test.beforeWrite != nil {
				test.beforeWrite(s)
			}
			s.GetNode("a/1").Run(func() {
				s.writer.Write(chunk)
				if test.afterWrite != nil {
					test.afterWrite(s)
				}
			})
			s.RunFor(2 * RenewalInterval)
			require.Equal(t, test.isRecycled, isRecycled(chunk))
		})
	}
}
