package segment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// scanCountingStore sums the payload bytes whose index entries were read.
type scanCountingStore struct {
	env.ChunkStore
	scannedBytes protocol.Offset
}

func (s *scanCountingStore) FindEnd(key record.SegmentKey, start protocol.Offset, verify bool, done func(protocol.Offset, error)) {
	s.ChunkStore.FindEnd(key, start, verify, func(end protocol.Offset, err error) {
		s.scannedBytes += end - start
		done(end, err)
	})
}

func (s *scanCountingStore) ReadHeaders(key record.SegmentKey, from, end protocol.Offset, maxCount int, done func([]protocol.ChunkHeader, error)) {
	s.ChunkStore.ReadHeaders(key, from, end, maxCount, func(headers []protocol.ChunkHeader, err error) {
		for _, header := range headers {
			s.scannedBytes += protocol.Offset(header.Length)
		}
		done(headers, err)
	})
}

// K1213
func TestFencesOfSeveralNodesReadEachIndexEntryOnce(t *testing.T) {
	for _, chunkCount := range []int{0, 1, headerPageSize, headerPageSize + 1} {
		s := openChosenSegment()
		for range chunkCount {
			s.writeKeyframe(1)
		}
		node := s.GetNode("b/1")
		node.Restart()
		replica := s.replicas[node.ID]
		store := &scanCountingStore{ChunkStore: replica.chunks}
		replica.chunks = store
		var replies []*FenceReply
		node.Run(func() {
			for senderEnd := range protocol.Offset(2) {
				request := &Fence{Key: s.writer.key, Boot: s.descriptor.Replicas[1].GetFenceScope(), SenderEnd: senderEnd}
				replica.reportStoredPrefix(request, func(reply *FenceReply) { replies = append(replies, reply) })
			}
		})
		require.True(t, s.RunUntil(time.Second, func() bool { return len(replies) == 2 }))
		require.EqualValues(t, chunkCount, store.scannedBytes)
		for _, reply := range replies {
			require.EqualValues(t, chunkCount, reply.End)
			require.Equal(t, s.writer.GetCommittedFlags(), reply.Flags)
		}
	}
}
