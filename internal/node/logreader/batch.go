package logreader

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxLiveBatchBytes is the size above which a batch at the live end of a stream counts as bulk.
	maxLiveBatchBytes = 1<<20 - 1
	// maxBulkBytes bounds the bulk batches that cursors hold. Live readers are unaffected.
	maxBulkBytes = 128 << 20
	// Once half of it is in use, a batch has the free part divided by shortBatchDivisor, or one chunk.
	// At 25 KB per chunk, that serves 2,000 to 5,000 slow clients at distinct offsets.
	shortBatchDivisor = 1024
	// A batch above the free part divided by admissionDivisor is dropped, and read again after
	// admissionRetryDelay. Large chunks thus leave room for small ones.
	admissionDivisor    = 8
	admissionRetryDelay = 250 * time.Millisecond
	// admissionTimeout ends the wait of a cursor whose batches are all dropped.
	admissionTimeout = 20 * time.Second
	// reserveBytes, beyond maxBulkBytes, are for the tenants that hold little: each may hold their free part
	// divided by reserveDivisor. Beside one that has taken all else, the next thus gets a chunk of any size.
	reserveBytes, reserveDivisor = 32 << 20, 4
	// maxBatchAge limits the sharing of a batch, because only a new read detects a trim or a deletion.
	maxBatchAge = 5 * time.Second
)

var errBulkLimit = protocol.Errorf(protocol.CodeOverloaded, "the node is sending %d bytes of reads behind the live end, which is its limit: this one waited for %v", maxBulkBytes, admissionTimeout)

// getTenant lets a read without a tenant count for its stream.
func getTenant(ctx context.Context, stream string) string {
	return cmp.Or(budget.GetTenant(ctx), stream)
}

// batchKey holds the arguments of one read.Service.Read, or of FollowBroadcast if end is read.NoEnd.
type batchKey struct {
	stream                     string
	from, end, broadcastOffset protocol.Offset
	// epoch is that of the last chunk, unless kind is kindReadBatch.
	kind  batchKind
	epoch protocol.Epoch
}

type readResult struct {
	chunks []protocol.Chunk
	// hasBacklog reports that the chunks are far behind the live end of their stream.
	hasBacklog bool
	err        error
}

// batchSource calls read.Service.ReadBatch from outside the event loop.
type batchSource func(key batchKey, maxBytes int, done func(readResult)) (cancel func())

// batch is the result of one read, shared by the cursors at its position.
type batch struct {
	key batchKey
	// sequence orders the batches of a table by the start of their reads.
	sequence  uint64
	startedAt time.Time
	// tenant is that of the cursor that started the read.
	tenant string
	// maxBytes is 0 unless memory was short at the start.
	maxBytes int
	// completed wakes one cursor, which then closes ready. Waking the others, possibly thousands,
	// thus happens outside the event loop.
	completed, ready chan struct{}
	// readResult and isDropped are valid once ready is closed.
	readResult
	isDropped bool
	// cancelRead is set before the cursor that started the read releases the batch.
	cancelRead func()

	// The table's mutex guards these fields.
	referenceCount int
	bulkBytes      int
	isPublished    bool
}

// batchTable finds or starts the batch at a position. It keeps no batch that no cursor holds.
type batchTable struct {
	startRead batchSource

	mutex sync.Mutex
	// held has the batches that cursors hold and that are pending or have chunks.
	held         map[batchKey]*batch
	lastSequence uint64
	bulkBytes    int
	tenantBytes  map[string]int
}

func newBatchTable(source batchSource) *batchTable {
	return &batchTable{startRead: source, held: map[batchKey]*batch{}, tenantBytes: map[string]int{}}
}

func (t *batchTable) getLastSequence() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lastSequence
}

// acquireBatch returns the batch of key, which the caller must release.
func (t *batchTable) acquireBatch(key batchKey, tenant string) *batch {
	t.mutex.Lock()
	b, found := t.held[key]
	found = found && time.Since(b.startedAt) < maxBatchAge
	if !found {
		t.lastSequence++
		b = &batch{key: key, tenant: tenant, sequence: t.lastSequence, startedAt: time.Now(), completed: make(chan struct{}, 1), ready: make(chan struct{})}
		t.held[key] = b
		if t.bulkBytes > maxBulkBytes/2 {
			b.maxBytes = 1 + max(maxBulkBytes-t.bulkBytes, 0)/shortBatchDivisor
		}
	}
	b.referenceCount++
	t.mutex.Unlock()

	if !found {
		b.cancelRead = t.startRead(key, b.maxBytes, func(result readResult) {
			b.readResult = result
			b.completed <- struct{}{}
		})
	}
	return b
}

// publishBatch is called by the cursor that receives from b.completed.
func (t *batchTable) publishBatch(b *batch) {
	size := protocol.CountPayloadBytes(b.chunks)
	isBulk := size > maxLiveBatchBytes || b.hasBacklog
	if isBulk && b.maxBytes > 0 {
		b.chunks = copyChunks(b.chunks)
	}
	isAdmitted := t.admitBatch(b, size, isBulk)
	if isAdmitted {
		close(b.ready)
		return
	}
	b.chunks, b.isDropped = nil, true
	time.AfterFunc(admissionRetryDelay, func() { close(b.ready) })
}

func (t *batchTable) admitBatch(b *batch, size int, isBulk bool) (isAdmitted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	b.isPublished = true
	switch {
	case size == 0:
		t.removeHeldBatch(b)
	case !isBulk:
	case size <= max((maxBulkBytes-t.bulkBytes)/admissionDivisor, t.getReserveBytes(b.tenant)):
		b.bulkBytes = size
		t.addUsage(b.tenant, size)
	default:
		t.removeHeldBatch(b)
		return false
	}
	return true
}

// getReserveBytes returns what tenant may still take, however much the others hold. It requires the mutex.
func (t *batchTable) getReserveBytes(tenant string) int {
	return max((reserveBytes-max(t.bulkBytes-maxBulkBytes, 0))/reserveDivisor-t.tenantBytes[tenant], 0)
}

// addUsage requires the mutex.
func (t *batchTable) addUsage(tenant string, byteCount int) {
	t.bulkBytes += byteCount
	t.tenantBytes[tenant] += byteCount
	if t.tenantBytes[tenant] == 0 {
		delete(t.tenantBytes, tenant)
	}
}

// copyChunks detaches chunks from the larger buffers that they were read into.
func copyChunks(chunks []protocol.Chunk) []protocol.Chunk {
	chunks = slices.Clone(chunks)
	for index := range chunks {
		chunks[index].Payload = slices.Clone(chunks[index].Payload)
	}
	return chunks
}

// releaseBatch cancels a pending read that no other cursor waits for.
func (t *batchTable) releaseBatch(b *batch) {
	t.mutex.Lock()
	b.referenceCount--
	if b.referenceCount == 0 {
		t.removeHeldBatch(b)
		t.addUsage(b.tenant, -b.bulkBytes)
	}
	isAbandoned := b.referenceCount == 0 && !b.isPublished
	t.mutex.Unlock()
	if isAbandoned {
		b.cancelRead()
	}
}

// removeHeldBatch keeps a newer batch with the same key. It requires the mutex.
func (t *batchTable) removeHeldBatch(b *batch) {
	if t.held[b.key] == b {
		delete(t.held, b.key)
	}
}
