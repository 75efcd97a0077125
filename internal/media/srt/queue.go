package srt

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/covey-live/baton/internal/media"
)

// The queue holds 22 s of a 6 Mbps stream, or 17 s at 60 frames per second. Once it is full, gosrt
// drops packets, which readPackets reports and marks as a gap.
const (
	maxQueuedBytes  = 16 << 20
	maxQueuedChunks = 1024
)

// chunkQueue holds chunks while the sink blocks, because live SRT has no backpressure.
type chunkQueue struct {
	chunks   chan media.Chunk
	capacity *semaphore.Weighted
}

func newChunkQueue() *chunkQueue {
	return &chunkQueue{make(chan media.Chunk, maxQueuedChunks), semaphore.NewWeighted(maxQueuedBytes)}
}

// getWeight has a minimum, so that a chunk that has acquired capacity also fits in the channel.
func getWeight(chunk media.Chunk) int64 {
	return int64(max(len(chunk.Payload), maxQueuedBytes/maxQueuedChunks))
}

// pushChunk fails only if the queue is full and ctx has ended.
func (q *chunkQueue) pushChunk(ctx context.Context, chunk media.Chunk) error {
	if weight := getWeight(chunk); !q.capacity.TryAcquire(weight) && q.capacity.Acquire(ctx, weight) != nil {
		return context.Cause(ctx)
	}
	q.chunks <- chunk
	return nil
}

func (q *chunkQueue) endInput() { close(q.chunks) }

// popChunk blocks until there is a chunk or the input has ended.
func (q *chunkQueue) popChunk() (chunk media.Chunk, found bool) {
	if chunk, found = <-q.chunks; found {
		q.capacity.Release(getWeight(chunk))
	}
	return chunk, found
}
