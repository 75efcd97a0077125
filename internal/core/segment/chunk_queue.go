package segment

import (
	"slices"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

// Each chunk in a queue of a writer or replica holds one reference to its buffer. A chunk leaves this package
// either in an Append, or with its reference abandoned. A queue that is discarded leaves its payloads to the
// garbage collector.

// countChunksBelow returns the number of leading chunks that end at or below offset.
func countChunksBelow(chunks []protocol.Chunk, offset protocol.Offset) (count int) {
	for count < len(chunks) && chunks[count].End() <= offset {
		count++
	}
	return count
}

// splitChunks is takeChunks for the chunks below offset.
func splitChunks(chunks []protocol.Chunk, offset protocol.Offset) (below, rest []protocol.Chunk) {
	return takeChunks(chunks, countChunksBelow(chunks, offset))
}

// takeChunks moves the first count chunks to a new slice, and removes them from chunks in place.
func takeChunks(chunks []protocol.Chunk, count int) (taken, rest []protocol.Chunk) {
	taken = slices.Clone(chunks[:count])
	return taken, removePrefix(chunks, count)
}

// dropChunks releases the first count chunks, and removes them from chunks in place.
func dropChunks(chunks []protocol.Chunk, count int) (rest []protocol.Chunk) {
	env.ReleaseChunks(chunks[:count])
	return removePrefix(chunks, count)
}

// removePrefix moves a short rest to the start of the array, so that a steady queue never allocates.
func removePrefix[T any](queue []T, count int) []T {
	if len(queue)-count <= 4*count {
		return slices.Delete(queue, 0, count)
	}
	clear(queue[:count])
	return queue[count:]
}

// shareUncommitted returns the uncommitted chunks for use outside the replica.
func (s *replicaSegment) shareUncommitted() []protocol.Chunk {
	env.AbandonChunks(s.uncommitted)
	return s.uncommitted
}
