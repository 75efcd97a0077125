package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/covey-live/baton/internal/core/lease/record"
)

const (
	// maxRoundRecords ends a round of deletions, and so bounds its extents to about 4 MB.
	maxRoundRecords = 1 << 18
	// punchTimeSlice is how long holes are punched without a pause. Punching locks the file, and
	// competes with syncs for the filesystem's journal.
	punchTimeSlice = 2 * time.Millisecond
)

// deletion is a Delete whose earlier appends have completed.
type deletion struct {
	key  record.SegmentKey
	end  location // later records belong to later appends, and stay
	done func(error)
	err  error
}

// extent is a range of positions in a file.
type extent struct{ start, end int64 }

// reclaimer deletes segments and frees their space, on one goroutine at a time. A round removes
// index entries, syncs the index, and punches holes where the records cover whole blocks. Files
// that are left empty or mostly unused are then removed or compacted.
type reclaimer struct {
	*chunkDirectory
	index  *chunkIndex
	writer *chunkWriter
	rounds workerPool
	// hasDeferredWork is set if candidates may remain from the last boot or an earlier round.
	hasDeferredWork atomic.Bool
	pendingCount    atomic.Int64
	lastRoundTime   time.Time
	// postponed has the candidates that await compaction, and postponedBytes their total gain.
	postponed      map[fileID]postponedCompaction
	postponedBytes int64

	mutex sync.Mutex
	queue []deletion
}

func newReclaimer(writer *chunkWriter) *reclaimer {
	r := &reclaimer{
		chunkDirectory: writer.chunkDirectory, index: writer.index, writer: writer,
		rounds:    workerPool{tasks: writer.tasks, maxWorkers: 1, maxJobs: 1},
		postponed: map[fileID]postponedCompaction{},
	}
	r.hasDeferredWork.Store(true)
	return r
}

func (r *reclaimer) submitDeletion(key record.SegmentKey, done func(error)) {
	if r.pendingCount.Load() >= maxQueuedRequests {
		r.refuseRequest("max_queued_deletions", maxQueuedRequests, done)
		return
	}
	r.pendingCount.Add(1)
	r.writer.submitRequest(writeRequest{onBarrier: func(end location) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.queue = append(r.queue, deletion{key: key, end: end, done: done})
		r.scheduleRound()
	}})
}

// scheduleRound ensures that a round starts after this call.
func (r *reclaimer) scheduleRound() { r.rounds.submit(r.runRound) }

// resumeDeferredWork lets only an index rebuild use the reserve, since every deletion waits for it.
func (r *reclaimer) resumeDeferredWork(hasSpace bool) {
	shouldResume := (hasSpace || r.index.rebuild.Load() != nil) && r.getFailure() == nil && r.hasDeferredWork.Swap(false)
	if shouldResume {
		r.scheduleRound()
	}
}

func (r *reclaimer) hasQueuedDeletion() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.queue) > 0
}

func (r *reclaimer) takeDeletion() deletion {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next := r.queue[0]
	r.queue = r.queue[1:]
	return next
}

func (r *reclaimer) runRound() {
	if r.hasQueuedDeletion() {
		r.tasks.sleep(r.limits.deletionInterval - time.Since(r.lastRoundTime))
		r.lastRoundTime = time.Now()
	}
	rebuildErr := r.rebuildIndexIfRequested()
	deletions, err := r.deleteSegments()
	reclaimErr := cmp.Or(rebuildErr, err)
	if reclaimErr == nil {
		reclaimErr = r.reclaimFiles()
	}
	if ignoreError(reclaimErr, fs.ErrClosed) != nil {
		r.hasDeferredWork.Store(true)
		r.Logger.Warn("space reclamation is deferred", "error", reclaimErr)
	}
	if len(r.postponed) > 0 {
		r.hasDeferredWork.Store(true)
	}
	if r.hasQueuedDeletion() {
		r.scheduleRound()
	}
	if len(deletions) == 0 {
		return
	}
	r.pendingCount.Add(-int64(len(deletions)))
	r.Run(func() {
		for _, completed := range deletions {
			completed.done(cmp.Or(completed.err, err))
		}
	})
}

func (r *reclaimer) deleteSegments() (deletions []deletion, err error) {
	extents := map[fileID][]extent{}
	for recordCount := 0; recordCount < maxRoundRecords && r.hasQueuedDeletion(); {
		next := r.takeDeletion()
		next.err = r.removeSegmentEntries(next, func(header recordHeader) {
			file := header.location.file
			extents[file] = append(extents[file], extent{header.location.position, header.getEndPosition()})
			recordCount++
		})
		deletions = append(deletions, next)
	}
	if len(extents) == 0 {
		return deletions, r.getFailure()
	}
	err = r.index.syncRemovals()
	if err != nil {
		return deletions, err
	}
	for file, fileExtents := range extents {
		r.cancelPostponement(file)
		// Space that is not freed here is freed when the file is compacted or removed.
		err := r.punchHoles(file, fileExtents)
		if err != nil {
			r.Logger.Warn("cannot punch holes", "path", r.getFilePath(file), "error", err)
		}
	}
	return deletions, r.getFailure()
}

func (r *reclaimer) removeSegmentEntries(target deletion, onRemoved func(recordHeader)) error {
	err := r.index.checkComplete()
	if err != nil {
		return err
	}
	for seekKey := appendOffsetKey(nil, target.key, 0); ; {
		var page []recordHeader
		err := r.index.visitEntries(target.key, func(iterator *pebble.Iterator) bool { return iterator.SeekGE(seekKey) }, func(header recordHeader) bool {
			if header.location.isBefore(target.end) {
				page = append(page, header)
			}
			return len(page) < indexPageEntries
		})
		if err != nil || len(page) == 0 {
			return err
		}
		err = r.index.removeEntries(page)
		if err != nil {
			return err
		}
		for _, header := range page {
			onRemoved(header)
		}
		seekKey = appendEntryKey(nil, page[len(page)-1])
	}
}

func (r *reclaimer) punchHoles(id fileID, extents []extent) error {
	// A file without live records is about to be removed.
	liveBytes, err := r.index.countLiveBytes(id)
	if err != nil || liveBytes == 0 {
		return err
	}
	return r.modifyChunkFile(id, func(file writableFile) error {
		sliceStart := time.Now()
		for _, hole := range findWholeBlocks(extents) {
			err := file.PunchHole(hole.start, hole.end-hole.start)
			if err != nil {
				return r.classifyError(ignoreError(err, errors.ErrUnsupported))
			}
			if time.Since(sliceStart) > punchTimeSlice {
				r.tasks.sleep(punchTimeSlice)
				sliceStart = time.Now()
			}
		}
		return nil
	})
}

// findWholeBlocks returns the runs of blocks that the disjoint extents cover completely.
func findWholeBlocks(extents []extent) (blocks []extent) {
	slices.SortFunc(extents, func(a, b extent) int { return cmp.Compare(a.start, b.start) })
	for len(extents) > 0 {
		merged := extents[0]
		for extents = extents[1:]; len(extents) > 0 && extents[0].start == merged.end; extents = extents[1:] {
			merged.end = extents[0].end
		}
		if start, end := roundUpToBlock(merged.start), roundDownToBlock(merged.end); start < end {
			blocks = append(blocks, extent{start, end})
		}
	}
	return blocks
}
