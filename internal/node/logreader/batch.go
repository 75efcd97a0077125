package logreader

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/covey-live/baton/protocol"
)

const (
	// maxSmallBatchBytes separates live batches, typically one chunk, from the full MiB of a
	// historical one.
	maxSmallBatchBytes = 1<<20 - 1
	// maxLargeBytes bounds the large batches that cursors hold: it admits 128 slow clients at distinct
	// offsets. A further large batch fails with protocol.CodeOverloaded. Live readers are unaffected.
	maxLargeBytes = 128 << 20
	// maxRecentBatches keeps a burst of chunks for the readers that are still writing an earlier one.
	maxRecentBatches = 64
	// maxBatchAge limits the sharing of a batch, because only a new read detects a trim or a deletion.
	maxBatchAge = 5 * time.Second
)

// batchKey holds the arguments of one read.Service.Read.
type batchKey struct {
	stream    string
	from, end protocol.Offset
	// isPart selects read.Service.ReadPart.
	isPart bool
}

type readResult struct {
	chunks []protocol.Chunk
	// readAheadEnd is the offset below which to read ahead after chunks. It is 0 without chunks.
	readAheadEnd protocol.Offset
	err          error
}

// batchSource calls read.Service from outside the event loop.
type batchSource interface {
	startRead(key batchKey, done func(readResult))
	splitRange(stream string, from, end protocol.Offset, maxCount int) []protocol.Offset
}

// batch is the result of one read, shared by the cursors at its position.
type batch struct {
	key batchKey
	// sequence orders the batches of a table by the start of their reads.
	sequence  uint64
	startedAt time.Time
	// completed wakes one cursor, which then closes ready. Waking the others, possibly thousands,
	// thus happens outside the event loop.
	completed, ready chan struct{}
	// readResult is valid once ready is closed.
	readResult

	// The table's mutex guards these fields.
	referenceCount int
	largeBytes     int
}

// batchTable finds or starts the batch at a position.
type batchTable struct {
	batchSource
	partBudget *semaphore.Weighted

	mutex sync.Mutex
	// held has the batches that cursors hold and that are pending or have chunks.
	held map[batchKey]*batch
	// recent has the latest small batches with chunks.
	recent       *simplelru.LRU[batchKey, *batch]
	lastSequence uint64
	largeBytes   int
}

func newBatchTable(source batchSource) *batchTable {
	recent, _ := simplelru.NewLRU[batchKey, *batch](maxRecentBatches, nil) // It fails only for a size below 1.
	return &batchTable{batchSource: source, partBudget: semaphore.NewWeighted(maxNodeParts), held: map[batchKey]*batch{}, recent: recent}
}

func (t *batchTable) getLastSequence() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lastSequence
}

// acquireBatch returns the batch of key, which the caller must release.
func (t *batchTable) acquireBatch(key batchKey) *batch {
	t.mutex.Lock()
	b, found := t.held[key]
	if !found {
		b, found = t.recent.Get(key)
	}
	if found = found && time.Since(b.startedAt) < maxBatchAge; !found {
		t.lastSequence++
		b = &batch{key: key, sequence: t.lastSequence, startedAt: time.Now(), completed: make(chan struct{}, 1), ready: make(chan struct{})}
		t.held[key] = b
	}
	b.referenceCount++
	t.mutex.Unlock()

	if !found {
		t.startRead(key, func(result readResult) {
			// Chunks of this size span several parts, each of which would fetch them again.
			if protocol.CountPayloadBytes(result.chunks) > maxPartBytes {
				if result.readAheadEnd = 0; key.isPart {
					result.chunks = nil
				}
			}
			b.readResult = result
			b.completed <- struct{}{}
		})
	}
	return b
}

// publishBatch is called by the cursor that receives from b.completed.
func (t *batchTable) publishBatch(b *batch) {
	defer close(b.ready)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch size := protocol.CountPayloadBytes(b.chunks); {
	case size == 0:
		t.removeHeldBatch(b)
	case size <= maxSmallBatchBytes:
		t.recent.Add(b.key, b)
	case t.largeBytes+size <= maxLargeBytes:
		b.largeBytes = size
		t.largeBytes += size
	default:
		t.removeHeldBatch(b)
		b.chunks, b.err = nil, protocol.Errorf(protocol.CodeOverloaded, "slow readers hold %d bytes, at the limit of %d", t.largeBytes, maxLargeBytes)
	}
}

func (t *batchTable) releaseBatch(b *batch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if b.referenceCount--; b.referenceCount == 0 {
		t.removeHeldBatch(b)
		t.largeBytes -= b.largeBytes
	}
}

// removeHeldBatch keeps a newer batch with the same key. It requires the mutex.
func (t *batchTable) removeHeldBatch(b *batch) {
	if t.held[b.key] == b {
		delete(t.held, b.key)
	}
}
