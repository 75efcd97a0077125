package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/covey-live/baton/protocol"
)

// maxLiveQueueBytes holds 3 s and a GOP of 2 s at 100 Mbps. Beyond it the Reader receives nothing, and the node skips.
const maxLiveQueueBytes = 64 << 20

// liveQueue receives the chunks of a live read ahead of its consumer. In a socket's buffers, neither side would
// see how long they wait, and the Reader's clock need not agree with the times of the chunks.
type liveQueue struct {
	receive func() (protocol.Chunk, error)

	mutex sync.Mutex
	// entries ends with the error, if any, that has stopped receiveChunks.
	entries     []liveEntry
	byteCount   int
	isReceiving bool
	// previous is the last chunk that the consumer took.
	previous protocol.ChunkHeader
	// added has an element after each change of entries.
	added chan struct{}
}

type liveEntry struct {
	receiveResult
	receivedAt time.Time
}

func newLiveQueue(receive func() (protocol.Chunk, error)) *liveQueue {
	return &liveQueue{receive: receive, added: make(chan struct{}, 1)}
}

func (q *liveQueue) takeChunk(ctx context.Context) (protocol.Chunk, error) {
	for {
		if result, found := q.popResult(); found {
			return result.chunk, result.err
		}
		select {
		case <-q.added:
		case <-ctx.Done():
			return protocol.Chunk{}, context.Cause(ctx)
		}
	}
}

// popResult restarts the reception after an error only once the consumer has seen that, and reads again.
func (q *liveQueue) popResult() (result receiveResult, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.skipLateChunks()
	found = len(q.entries) > 0
	if !q.isReceiving && q.byteCount < maxLiveQueueBytes && (!found || q.entries[len(q.entries)-1].err == nil) {
		q.isReceiving = true
		go q.receiveChunks()
	}
	if !found {
		return result, false
	}
	result, q.entries[0] = q.entries[0].receiveResult, liveEntry{}
	q.entries, q.byteCount = q.entries[1:], q.byteCount-len(result.chunk.Payload)
	if result.err == nil {
		q.previous = result.chunk.ChunkHeader
	}
	return result, true
}

// receiveChunks ends at an error, which includes ErrClosed, or when the queue is full.
func (q *liveQueue) receiveChunks() {
	for isReceiving := true; isReceiving; {
		chunk, err := q.receive()
		q.mutex.Lock()
		q.entries, q.byteCount = append(q.entries, liveEntry{receiveResult{chunk, err}, time.Now()}), q.byteCount+len(chunk.Payload)
		if chunk.Flags&protocol.FlagKeyframe != 0 {
			q.skipLateChunks()
		}
		isReceiving = err == nil && q.byteCount < maxLiveQueueBytes
		q.isReceiving = isReceiving
		q.mutex.Unlock()
		select {
		case q.added <- struct{}{}:
		default:
		}
	}
}

// skipLateChunks keeps the rest of the frame that the consumer has begun, and the latest GOP.
func (q *liveQueue) skipLateChunks() {
	start := slices.IndexFunc(q.entries, func(entry liveEntry) bool { return entry.chunk.StartsFrame(q.previous) })
	if start < 0 || time.Since(q.entries[start].receivedAt) <= protocol.MaxLiveDelay {
		return
	}
	end := len(q.entries) - 1
	for end > start && q.entries[end].chunk.Flags&protocol.FlagKeyframe == 0 {
		end--
	}
	if end == start {
		return
	}
	for _, skipped := range q.entries[start:end] {
		q.byteCount -= len(skipped.chunk.Payload)
	}
	q.entries[end].chunk.Flags |= protocol.FlagDiscontinuity
	q.entries = slices.Delete(q.entries, start, end)
}
