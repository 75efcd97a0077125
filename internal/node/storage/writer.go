package storage

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/node/pacing"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxConcurrentWrites covers the latency of a network-attached disk.
	maxConcurrentWrites = 3
	// concurrentWriteBytes is the backlog that justifies a write beside one in progress. Less waits
	// for it, and so shares a sync with later appends.
	concurrentWriteBytes = 512 << 10
	// maxBatchBytes bounds a write, unless a single append is larger.
	maxBatchBytes = 8 << 20
	// maxDeferredBytes keeps a write short for the urgent append that joins it: 2 ms at 1 GB/s.
	maxDeferredBytes = 2 << 20
	// latencyLifetime is how long a measured latency is reported. Without it, a slow disk that gets
	// no more appends would be avoided forever.
	latencyLifetime = 5 * time.Second
)

// writeRequest is an append or, without chunks, a barrier.
type writeRequest struct {
	key         record.SegmentKey
	chunks      []protocol.Chunk
	recordBytes int
	queuedAt    time.Time
	maxDelay    time.Duration
	done        func(error)
	// onBarrier replaces done in a barrier of the reclaimer. It runs outside an event. The records
	// of all earlier requests are before end, and those of all later ones are not.
	onBarrier func(end location)
	// onFileClosed, in a barrier, closes the active file. It runs outside an event, while the
	// writer does not use the index.
	onFileClosed func()
}

// chunkBatch holds the requests that share one write, one sync and one event.
type chunkBatch struct {
	requests    []writeRequest
	recordBytes int64
	file        *activeFile // nil if nothing is written
	start       location
	dueTime     time.Time
	buffer      alignedBuffer
	// predecessor and completed are closed when the previous batch and this one have completed.
	predecessor, completed chan struct{}
}

// chunkWriter does group commit. Each batch has a goroutine and three stages. One batch at a time
// is prepared, which assigns its location; several are written and synced concurrently; and they
// complete one at a time, in order.
type chunkWriter struct {
	*chunkDirectory
	index *chunkIndex
	// onNewCandidate makes the reclaimer examine a file that has shrunk while it was written.
	onNewCandidate func()

	// Owned by the batch that is being prepared.
	file          *activeFile // nil until the next write
	lastClosed    *closedFile // nil once it has its end marker
	lastCompleted chan struct{}
	// activeFileID names the file that is or will be written. All lower ones are closed.
	activeFileID atomic.Uint64
	// position is the env.ChunkPosition of the end of the last indexed record.
	position atomic.Uint64

	mutex        sync.Mutex // never held during I/O
	queue        []writeRequest
	queuedBytes  int             // record bytes in queue
	pendingBytes int             // charged for queue and batches
	batches      []*chunkBatch   // taken from queue and not completed, oldest first
	idleBuffers  []alignedBuffer // of completed batches, so at most maxConcurrentWrites
	isPreparing  bool
	latency      time.Duration // moving average
	latencyTime  time.Time
	pacer        pacing.Pacer
	// dueTime is the earliest end of the maxDelay of a queued request. At that time, or when the
	// pacer allows it, dueTimer starts the next batch.
	dueTime  time.Time
	dueTimer *time.Timer
	// isCollecting is set while collectAppends calls its argument. isBatchHeld says that a batch waits for the end of that.
	isCollecting, isBatchHeld bool
}

func newChunkWriter(directory *chunkDirectory, index *chunkIndex, nextFile fileID) *chunkWriter {
	w := &chunkWriter{chunkDirectory: directory, index: index, lastCompleted: make(chan struct{})}
	w.pacer = pacing.NewMediaPacer(directory.CommitInterval)
	close(w.lastCompleted)
	w.activeFileID.Store(uint64(nextFile))
	w.position.Store(uint64(location{file: nextFile}.getChunkPosition()))
	return w
}

func (w *chunkWriter) submitRequest(request writeRequest) {
	request.recordBytes = countAppendBytes(request.key, request.chunks)
	request.queuedAt = time.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// The reclaimer bounds its own barriers.
	if w.pendingBytes >= w.limits.appendQueueBytes && request.done != nil {
		w.refuseRequest("append_queue_bytes", w.limits.appendQueueBytes, request.done)
		return
	}
	w.queue = append(w.queue, request)
	w.queuedBytes += request.recordBytes
	w.pendingBytes += request.recordBytes + env.QueueOverheadBytes
	if w.queuedBytes >= maxDeferredBytes {
		request.maxDelay = 0
	}
	if dueTime := request.queuedAt.Add(request.maxDelay); len(w.queue) == 1 || dueTime.Before(w.dueTime) {
		w.setDueTime(dueTime)
	} else if w.queuedBytes >= maxBatchBytes {
		w.rescheduleBatch()
	}
	w.startBatchIfDue()
}

func (w *chunkWriter) startSync() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isCollecting = false
	if now := time.Now(); now.Before(w.dueTime) || w.isBatchHeld {
		w.setDueTime(now)
	}
}

func (w *chunkWriter) collectAppends(collect func()) {
	w.mutex.Lock()
	w.isCollecting = true
	w.rescheduleBatch()
	w.mutex.Unlock()
	collect()
	w.mutex.Lock()
	now := time.Now()
	// A batch that would be due before the next call starts now, which saves the wake-up of its timer.
	isDue := w.isBatchHeld && w.dueTime.Sub(now) < 2*w.pacer.GetInterval(now) && w.pacer.GetDelay(now) == 0
	w.isCollecting = false
	if isDue {
		w.isBatchHeld = false
		w.dueTime = slices.MinFunc([]time.Time{w.dueTime, now}, time.Time.Compare)
	} else {
		w.rescheduleBatch()
	}
	w.mutex.Unlock()
	if isDue {
		w.tasks.run(w.runBatch)
	}
}

// setDueTime requires the mutex.
func (w *chunkWriter) setDueTime(dueTime time.Time) {
	w.dueTime = dueTime
	w.rescheduleBatch()
}

// rescheduleBatch requires the mutex. It does nothing unless a batch waits to start.
func (w *chunkWriter) rescheduleBatch() {
	isBatchWaiting := w.isBatchHeld || w.dueTimer != nil && w.dueTimer.Stop()
	if isBatchWaiting {
		w.scheduleBatch()
	}
}

// scheduleBatch requires the mutex. A full batch gains nothing by waiting, which would limit the disk to one per interval.
func (w *chunkWriter) scheduleBatch() {
	isFull := w.queuedBytes >= maxBatchBytes
	w.isBatchHeld = w.isCollecting && !isFull
	if w.isBatchHeld {
		return
	}
	now := time.Now()
	if delay := max(w.dueTime.Sub(now), w.pacer.GetDelay(now)); delay > 0 && !isFull {
		w.dueTimer = time.AfterFunc(delay, func() { w.tasks.start(w.runBatch) })
	} else {
		w.tasks.start(w.runBatch)
	}
}

// startBatchIfDue requires the mutex.
func (w *chunkWriter) startBatchIfDue() {
	hasCapacity := len(w.batches) == 0 || len(w.batches) < maxConcurrentWrites && w.queuedBytes >= concurrentWriteBytes
	if hasCapacity && !w.isPreparing && len(w.queue) > 0 {
		w.isPreparing = true
		w.scheduleBatch()
	}
}

func (w *chunkWriter) runBatch() {
	w.Run(func() {}) // The event in progress may append more.
	batch := w.takeBatch()
	err := w.prepareBatch(batch)
	w.finishPreparation()
	if batch.file != nil {
		err = w.writeBatch(batch)
	}
	<-batch.predecessor
	if batch.file != nil && err == nil {
		err = w.indexBatch(batch)
	}
	w.completeBatch(batch, cmp.Or(w.getFailure(), err))
}

func (w *chunkWriter) takeBatch() *chunkBatch {
	batch := &chunkBatch{predecessor: w.lastCompleted, completed: make(chan struct{})}
	w.lastCompleted = batch.completed
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count, byteCount := 1, w.queue[0].recordBytes
	for ; count < len(w.queue) && byteCount+w.queue[count].recordBytes <= maxBatchBytes; count++ {
		byteCount += w.queue[count].recordBytes
	}
	batch.requests, batch.recordBytes, batch.dueTime = w.queue[:count], int64(byteCount), w.dueTime
	w.queue = w.queue[count:]
	if len(w.queue) == 0 {
		w.queue = make([]writeRequest, 0, min(count+count/4, 1024))
	} else {
		w.dueTime = w.queue[0].queuedAt
	}
	if byteCount > 0 {
		w.pacer.StartBatch(time.Now())
	}
	w.queuedBytes -= byteCount
	if last := len(w.idleBuffers) - 1; last >= 0 {
		batch.buffer, w.idleBuffers = w.idleBuffers[last], w.idleBuffers[:last]
	}
	w.batches = append(w.batches, batch)
	return batch
}

func (w *chunkWriter) prepareBatch(batch *chunkBatch) (err error) {
	if w.file != nil && (w.file.length >= w.limits.fileBytes || w.file.isTruncated()) {
		<-batch.predecessor
		w.closeFile()
	}
	for index := range batch.requests {
		if onFileClosed := batch.requests[index].onFileClosed; onFileClosed != nil {
			<-batch.predecessor
			w.closeFile()
			onFileClosed()
		}
	}
	failure := w.getFailure()
	if failure != nil {
		return failure
	}
	batch.start = location{file: fileID(w.activeFileID.Load())}
	if w.file != nil {
		batch.start.position = w.file.length
	}
	if batch.recordBytes == 0 {
		return nil
	}
	if w.file == nil {
		if w.lastClosed != nil {
			w.createEndMarker(*w.lastClosed)
			w.lastClosed = nil
		}
		w.file, err = createActiveFile(w.chunkDirectory, batch.start.file)
		if err != nil {
			return w.classifyError(err)
		}
	}
	err = w.file.extendLength(roundUpToBlock(batch.recordBytes))
	if err == nil {
		batch.file = w.file
	}
	return err
}

func (w *chunkWriter) finishPreparation() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isPreparing = false
	w.startBatchIfDue()
}

// closeFile closes the active file, if any, all of whose batches must have completed. It reports
// errors through the failure state of the disk.
func (w *chunkWriter) closeFile() {
	file := w.file
	if file == nil {
		return
	}
	w.file = nil
	_ = w.classifyError(file.Close())
	_ = w.index.update(func(update *indexBatch) {
		update.setCheckpoint(newCheckpoint(file.id.getSuccessor()))
		if file.indexedBytes == 0 || file.hasShrunk.Load() { // An erasure also verifies the file.
			update.addCandidate(file.id)
		}
	})
	flushed, err := w.index.startFlush()
	_ = w.failOnError(err)
	w.lastClosed = &closedFile{location{file.id, file.recordEnd}, flushed}
	w.activeFileID.Store(uint64(file.id.getSuccessor()))
	if file.hasShrunk.Load() {
		w.onNewCandidate()
	}
}

// closeFileIfActive keeps later appends out of a damaged file.
func (w *chunkWriter) closeFileIfActive(file fileID) {
	if uint64(file) == w.activeFileID.Load() {
		w.submitRequest(writeRequest{onFileClosed: func() {}})
	}
}

func (b *chunkBatch) visitRecords(visit func(header recordHeader, payload []byte)) {
	next := b.start
	for index := range b.requests {
		request := &b.requests[index]
		for _, chunk := range request.chunks {
			header := recordHeader{chunk.ChunkHeader, request.key, next}
			visit(header, chunk.Payload)
			next.position = header.getEndPosition()
		}
	}
}

func (w *chunkWriter) writeBatch(batch *chunkBatch) error {
	paddedBytes := roundUpToBlock(batch.recordBytes)
	data, syncedLength := batch.buffer.getSlice(paddedBytes), batch.file.syncedLength.Load()
	batch.visitRecords(func(header recordHeader, payload []byte) {
		data = w.marker.appendRecord(data, header, syncedLength, payload)
	})
	return batch.file.writeAndSync(append(data, zeroBlock[:paddedBytes-batch.recordBytes]...), batch.start.position)
}

func (w *chunkWriter) indexBatch(batch *chunkBatch) error {
	file, end := batch.file, batch.start.position+roundUpToBlock(batch.recordBytes)
	file.recordEnd = batch.start.position + batch.recordBytes
	return w.index.update(func(update *indexBatch) {
		file.syncedLength.Store(end)
		file.indexedBytes += uint64(batch.recordBytes)
		batch.visitRecords(func(header recordHeader, _ []byte) { update.addEntry(header) })
		recordEnd := location{file.id, file.recordEnd}
		w.position.Store(uint64(recordEnd.getChunkPosition()))
		update.setSummary(fileSummary{file: file.id, indexedBytes: int64(file.indexedBytes), end: file.recordEnd})
		update.setCheckpoint(checkpoint{location{file.id, end}, file.indexedBytes})
	})
}

func (w *chunkWriter) completeBatch(batch *chunkBatch, err error) {
	end := batch.start
	for _, request := range batch.requests {
		if request.onBarrier != nil {
			request.onBarrier(end)
		} else if batch.file != nil {
			end.position += int64(request.recordBytes)
		}
	}
	// The next write need not wait for the event.
	w.releaseBatch(batch)
	w.Run(func() {
		for _, request := range batch.requests {
			if request.recordBytes > 0 {
				request.done(err)
			} else if request.done != nil {
				request.done(w.getFailure()) // a barrier needs no space
			}
		}
	})
	close(batch.completed)
}

func (w *chunkWriter) releaseBatch(batch *chunkBatch) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.batches = slices.Delete(w.batches, 0, 1)
	w.idleBuffers = append(w.idleBuffers, batch.buffer)
	w.pendingBytes -= int(batch.recordBytes) + len(batch.requests)*env.QueueOverheadBytes
	if batch.file != nil {
		w.latency += (time.Since(batch.dueTime) - w.latency) / 4
		w.latencyTime = time.Now()
	}
	w.startBatchIfDue()
}

func (w *chunkWriter) getSyncLatency() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if time.Since(w.latencyTime) > latencyLifetime {
		w.latency = 0
	}
	if len(w.batches) > 0 {
		return max(w.latency, time.Since(w.batches[0].dueTime))
	}
	if len(w.queue) > 0 {
		return max(w.latency, time.Since(w.dueTime))
	}
	return w.latency
}
