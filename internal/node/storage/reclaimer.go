package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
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
	key record.SegmentKey
	end location // later records belong to later appends, and stay
	// done is nil in a deletion that removes only the damaged entries that are not current.
	done func(error)
	err  error
}

// extent is a range of positions in a file.
type extent struct{ start, end int64 }

// reclaimer deletes segments and frees their space, on one goroutine at a time. A round removes
// index entries, syncs the index, and punches holes where the records cover whole blocks. It then
// removes the files that are left empty, and erases the other blocks of those that are due.
type reclaimer struct {
	*chunkDirectory
	store       *chunkStore
	index       *chunkIndex
	writer      *chunkWriter
	deletionLog *deletionLog
	rounds      workerPool
	// hasDeferredWork is set if candidates may remain from the last boot or an earlier round.
	hasDeferredWork atomic.Bool
	pendingCount    atomic.Int64
	lastRoundTime   time.Time
	pending         map[fileID]*pendingErasure
	// hasLoadedRemovals is set once pending has the files that earlier releases left unerased.
	hasLoadedRemovals bool
	// lacksHoles is set once the filesystem has refused to punch one.
	lacksHoles bool

	mutex sync.Mutex
	queue []deletion
	// hasReplacedEntries has the segments for which queue has a deletion without done.
	hasReplacedEntries map[record.SegmentKey]bool
}

func newReclaimer(store *chunkStore, log *deletionLog) *reclaimer {
	r := &reclaimer{
		chunkDirectory: store.chunkDirectory, store: store, index: store.index, writer: store.writer, deletionLog: log,
		rounds:  workerPool{tasks: store.tasks, maxWorkers: 1, maxJobs: 1},
		pending: map[fileID]*pendingErasure{}, hasReplacedEntries: map[record.SegmentKey]bool{},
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

// removeIfDamaged frees a replaced record that is damaged. Every start would otherwise report a lost file again.
func (r *reclaimer) removeIfDamaged(replaced recordHeader) {
	if !r.isKnownCorrupt(replaced) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.hasReplacedEntries[replaced.key] && len(r.hasReplacedEntries) < maxQueuedRequests {
		r.hasReplacedEntries[replaced.key] = true
		r.queue = append(r.queue, deletion{key: replaced.key})
		r.scheduleRound()
	}
}

// scheduleRound ensures that a round starts after this call.
func (r *reclaimer) scheduleRound() { r.rounds.submit(r.runRound) }

func (r *reclaimer) resumeDeferredWork() {
	shouldResume := r.getFailure() == nil && r.hasDeferredWork.Swap(false)
	if shouldResume {
		r.scheduleRound()
	}
}

func (r *reclaimer) hasQueuedDeletion() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.queue) > 0
}

func (r *reclaimer) hasDeletionEndingIn(file fileID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.queue, func(queued deletion) bool { return queued.end.file == file })
}

// closeActiveFile closes the active file, and then runs action while the writer is paused.
func (r *reclaimer) closeActiveFile(action func() error) error {
	result := make(chan error, 1)
	r.writer.submitRequest(writeRequest{onFileClosed: func() { result <- action() }})
	select {
	case err := <-result:
		return err
	case <-r.tasks.stopped:
		return fs.ErrClosed
	}
}

func (r *reclaimer) takeDeletion() deletion {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next := r.queue[0]
	r.queue = r.queue[1:]
	if next.done == nil {
		delete(r.hasReplacedEntries, next.key)
	}
	return next
}

func (r *reclaimer) runRound() {
	if r.hasQueuedDeletion() {
		r.tasks.sleep(r.limits.deletionInterval - time.Since(r.lastRoundTime))
		r.lastRoundTime = time.Now()
	}
	reclaimErr := r.rebuildIndexIfRequested()
	if reclaimErr == nil {
		reclaimErr = r.loadCandidates()
	}
	deletions, err := r.deleteSegments(reclaimErr == nil)
	reclaimErr = cmp.Or(reclaimErr, err)
	if reclaimErr == nil {
		reclaimErr = r.reclaimFiles()
	}
	if ignoreError(reclaimErr, fs.ErrClosed) != nil {
		r.hasDeferredWork.Store(true)
		r.Logger.Warn("space reclamation is deferred", "error", reclaimErr)
	}
	if len(r.pending) > 0 {
		r.hasDeferredWork.Store(true)
	}
	if r.hasQueuedDeletion() {
		r.scheduleRound()
	}
	deletions = slices.DeleteFunc(deletions, func(completed deletion) bool { return completed.done == nil })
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

// deleteSegments runs queued deletions. hasAllCandidates says that a file without a pending erasure has no stray data.
func (r *reclaimer) deleteSegments(hasAllCandidates bool) (deletions []deletion, err error) {
	extents, ends, hasWholeSegments := map[fileID][]extent{}, deletionEnds{}, hasAllCandidates
	for recordCount := 0; recordCount < maxRoundRecords && r.hasQueuedDeletion(); {
		next, remove := r.takeDeletion(), r.removeSegmentEntries
		if next.done == nil {
			remove = r.removeReplacedEntries
		}
		next.err = remove(next, func(header recordHeader) {
			extents[header.location.file] = append(extents[header.location.file], header.getExtent())
			recordCount++
		})
		if next.err == nil && next.done != nil {
			ends[next.key] = next.end
		} else {
			hasWholeSegments = false
		}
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
		r.freeExtents(file, fileExtents, hasWholeSegments)
	}
	logErr := r.deletionLog.appendFrame(ends)
	if logErr != nil {
		r.Logger.Warn("cannot write the deletion log", "error", logErr)
	}
	return deletions, r.getFailure()
}

func (r *reclaimer) removeReplacedEntries(target deletion, onRemoved func(recordHeader)) error {
	err := r.index.checkComplete()
	if err != nil {
		return err
	}
	replaced, err := r.index.listReplacedEntries(target.key, 0, math.MaxUint64)
	if err != nil {
		return err
	}
	for page := range slices.Chunk(slices.DeleteFunc(replaced, func(header recordHeader) bool { return !r.isKnownCorrupt(header) }), indexPageEntries) {
		err := r.removePage(page, onRemoved)
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reclaimer) removePage(page []recordHeader, onRemoved func(recordHeader)) error {
	err := r.index.removeEntries(page)
	if err != nil {
		return err
	}
	for _, header := range page {
		onRemoved(header)
	}
	return nil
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
		err = r.removePage(page, onRemoved)
		if err != nil {
			return err
		}
		seekKey = appendEntryKey(nil, page[len(page)-1])
	}
}

// freeExtents punches the holes that removed records allow, and schedules the erasure of the rest.
func (r *reclaimer) freeExtents(file fileID, extents []extent, hasWholeSegments bool) {
	liveBytes, countErr := r.index.countLiveBytes(file)
	summary, summaryErr := r.index.getSummary(file)
	// In an incomplete file only intact records bound the ranges that an erasure must keep, so it comes before any hole.
	isIncomplete, lookupErr := r.index.hasFileKey(incompletePrefix, file)
	err := cmp.Or(countErr, summaryErr, lookupErr)
	if err == nil && (liveBytes == 0 || isIncomplete || r.isFileDamaged(file)) {
		r.scheduleErasure(file, 0, false, true)
		return
	}
	gainBytes, holes := countExtentBytes(extents), findWholeBlocks(extents)
	ownsBlocks := summary.isAligned && hasWholeSegments
	if ownsBlocks {
		blocks := newBlockSet(summary.end)
		for _, part := range extents {
			blocks.addExtent(part)
		}
		holes = blocks.listExtents()
	}
	if err == nil && len(holes) > 0 {
		err = r.modifyChunkFile(file, func(handle writableFile) error { return r.punchHoles(handle, holes) })
	}
	if err == nil {
		gainBytes = max(gainBytes-countExtentBytes(holes), 0)
	} else if !errors.Is(err, errNoHoles) {
		r.Logger.Warn("cannot punch holes", "path", r.getFilePath(file), "error", err)
	}
	r.scheduleErasure(file, gainBytes, ownsBlocks && err == nil, false)
}

func (r *reclaimer) punchHoles(file writableFile, holes []extent) error {
	sliceStart := time.Now()
	for _, hole := range holes {
		err := file.PunchHole(hole.start, hole.end-hole.start)
		if errors.Is(err, errors.ErrUnsupported) {
			r.lacksHoles = true
			return errNoHoles
		}
		if err != nil {
			return r.classifyError(err)
		}
		if time.Since(sliceStart) > punchTimeSlice {
			r.tasks.sleep(punchTimeSlice)
			sliceStart = time.Now()
		}
	}
	return nil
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
