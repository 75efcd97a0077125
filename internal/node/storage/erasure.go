package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/covey-live/baton/internal/core/env"
)

var (
	errDeletionQueued   = errors.New("the end of a queued deletion is a position in the file")
	errRetainedBlocks   = errors.New("blocks stay because they hold records that could not be read")
	errNoHoles          = errors.New("the filesystem cannot punch holes")
	errMostlyUnreadable = errors.New("most of the file is unreadable")
)

// reclaimFile leaves nothing in a candidate file but live records and zeros, or removes it.
func (r *reclaimer) reclaimFile(file fileID) error {
	if uint64(file) >= r.writer.activeFileID.Load() {
		err := r.closeActiveFile(r.getFailure)
		if err != nil {
			return err
		}
	}
	liveBytes, countErr := r.index.countLiveBytes(file)
	isIncomplete, lookupErr := r.index.hasFileKey(incompletePrefix, file)
	_, statErr := r.files.GetAllocatedBytes(r.getFilePath(file))
	isMissing := errors.Is(statErr, fs.ErrNotExist)
	err := cmp.Or(r.getFailure(), countErr, lookupErr)
	if err != nil {
		return err
	}
	err = r.checkOpenError(file, ignoreError(statErr, fs.ErrNotExist))
	switch {
	case errors.Is(err, errUnreadableFile) && liveBytes == 0 && !isIncomplete:
		// Its removal is likely to fail too, which must not fail the disk.
		isRemoved := r.index.syncRemovals() == nil && r.files.Remove(r.getFilePath(file)) == nil
		if !isRemoved {
			return err
		}
		return cmp.Or(r.classifyError(r.syncDirectory(r.path)), r.removeEmptyFile(file))
	case err != nil:
		return err
	case liveBytes == 0 && (!isIncomplete || isMissing):
		return r.removeEmptyFile(file)
	case isMissing:
		return r.index.removeFileKeys(file, candidatePrefix, incompletePrefix)
	case r.pending[file].needsOnlySync:
		err := r.modifyChunkFile(file, func(handle writableFile) error { return r.runSync(handle.SyncData) })
		if err != nil {
			return err
		}
		return r.index.recordErasure(file, 0)
	case r.hasDeletionEndingIn(file):
		return errDeletionQueued // Its round follows.
	}
	err = r.eraseFile(file, isIncomplete)
	if errors.Is(err, errNoHoles) {
		return r.eraseFile(file, isIncomplete)
	}
	return err
}

func (r *reclaimer) removeEmptyFile(file fileID) error {
	hasOutput, err := r.index.hasFile(file + 1)
	err = cmp.Or(err, r.index.syncRemovals())
	if err != nil {
		return err
	}
	if !hasOutput && file+1 != file.getSuccessor() {
		// A crash may have interrupted a compaction of release 0.4 before it indexed its output.
		err = r.removeFile(file + 1)
	}
	err = cmp.Or(err, r.removeFile(file))
	if err != nil {
		return err
	}
	return r.index.removeFileKeys(file, candidatePrefix, indexedBytesPrefix, removedBytesPrefix, incompletePrefix)
}

// fileErasure is one pass over a closed file. It never writes a block of that file, since a torn write would damage
// acknowledged records, on all replicas at once. It moves the live records that share a block with other data,
// makes that durable, and then frees whole blocks.
type fileErasure struct {
	*reclaimer
	file fileID
	// scan.strayBlocks becomes the set of blocks to free.
	scan scanResult
	// live is ordered by position. isDamaged has the positions of those that cannot be read, and so stay.
	live      []recordHeader
	isDamaged map[int64]bool
	// unknown has the ranges that may hold live records without an entry.
	unknown []extent
}

func (r *reclaimer) eraseFile(file fileID, isIncomplete bool) error {
	e := &fileErasure{reclaimer: r, file: file, isDamaged: map[int64]bool{}}
	defer r.dropCachedFile(file)
	err := e.findLiveRecords(isIncomplete)
	if err != nil {
		return err
	}
	selected := e.selectRecords()
	moveErr := e.moveRecords(slices.Clone(selected))
	if errors.Is(moveErr, env.ErrDiskFull) && !e.lacksHoles {
		moveErr = cmp.Or(e.moveFittingRuns(selected), moveErr)
	}
	if moveErr != nil && !errors.Is(moveErr, env.ErrDiskFull) { // The blocks that need no copy are still freed.
		return moveErr
	}
	liveBytes, err := r.index.countLiveBytes(file)
	if err != nil {
		return err
	}
	if liveBytes == 0 && len(e.unknown) == 0 {
		return r.removeEmptyFile(file)
	}
	err = e.freeBlocks()
	if err != nil {
		return cmp.Or(moveErr, err)
	}
	if len(e.isDamaged) > 0 || liveBytes != countTotalBytes(e.live) {
		return r.index.recordErasure(file, 0)
	}
	return r.index.recordErasure(file, e.scan.fileBytes)
}

func countTotalBytes(headers []recordHeader) (byteCount int64) {
	for _, header := range headers {
		byteCount += header.countRecordBytes()
	}
	return byteCount
}

// findLiveRecords scans the file. In an incomplete one it first indexes the records that were unreadable before.
func (e *fileErasure) findLiveRecords(isIncomplete bool) (err error) {
	var deleted deletionEnds
	if isIncomplete {
		deleted = e.deletionLog.readEnds()
		err = e.modifyChunkFile(e.file, func(handle writableFile) error { return e.runSync(handle.SyncData) })
		if err != nil {
			return err
		}
	}
	var found, unindexed, suspects []recordHeader
	var dead, intact []extent
	isCorrupt := map[int64]bool{}
	e.scan, err = e.scanFile(location{file: e.file}, func(scanned scannedRecord) error {
		if e.tasks.isStopped() {
			return fs.ErrClosed
		}
		found = append(found, scanned.recordHeader)
		if scanned.decodePayload(scanned.data) == nil {
			isCorrupt[scanned.location.position] = true
		} else {
			intact = append(intact, scanned.getExtent())
		}
		return nil
	})
	if err != nil {
		return err
	}
	hasEntry, err := e.index.findEntries(found)
	for index, header := range found {
		switch isLive, isIntact := hasEntry[index], !isCorrupt[header.location.position]; {
		case isLive && !isIntact:
			suspects = append(suspects, header)
		case !isLive && isIncomplete && isIntact && !deleted.isDeleted(header):
			unindexed = append(unindexed, header)
		case !isLive:
			dead = append(dead, header.getExtent())
			continue
		}
		e.live = append(e.live, header)
	}
	if err == nil && isIncomplete {
		e.unknown = findUnknownExtents(intact, found, e.scan)
		err = e.index.completeFile(e.file, unindexed, countTotalBytes(e.live), len(e.unknown) == 0)
		if len(unindexed) > 0 { // Their segments may have been deleted while no listing had them.
			e.notifyDamage(nil)
		}
	}
	if err != nil {
		return err
	}
	if 2*e.scan.unreadableBlocks.countBytes() > e.scan.fileBytes {
		return errMostlyUnreadable
	}
	for _, part := range dead {
		e.scan.strayBlocks.addExtent(part)
	}
	missing, err := e.addMissingRecords()
	if err != nil {
		return err
	}
	return e.verifyRecords(append(suspects, missing...))
}

// findUnknownExtents returns the gaps between intact records that have an unreadable block, without the padding of the preceding write.
func findUnknownExtents(intact []extent, found []recordHeader, scan scanResult) (unknown []extent) {
	var start int64
	for _, next := range append(intact, extent{scan.fileBytes, scan.fileBytes}) {
		if gap := (extent{start, next.start}); scan.unreadableBlocks.overlaps(gap) {
			padding := extent{start, roundUpToBlock(start)}
			startsInPadding := func(header recordHeader) bool {
				return padding.start <= header.location.position && header.location.position < padding.end
			}
			if !scan.strayBlocks.overlaps(padding) && !slices.ContainsFunc(found, startsInPadding) {
				gap.start = padding.end
			}
			unknown = append(unknown, gap)
		}
		start = next.end
	}
	return unknown
}

// addMissingRecords completes live with the entries whose headers the scan has not found.
func (e *fileErasure) addMissingRecords() (missing []recordHeader, err error) {
	liveBytes, err := e.index.countLiveBytes(e.file)
	// The lookup reads the whole index. A truncation is reported already, and needs it only to free blocks.
	if err != nil || liveBytes == countTotalBytes(e.live) || e.isFileDamaged(e.file) && e.scan.strayBlocks.countBytes() == 0 {
		return nil, err
	}
	isFound := map[int64]bool{}
	for _, header := range e.live {
		isFound[header.location.position] = true
	}
	missing, err = e.index.listFileEntries(e.file, func(position int64) bool { return !isFound[position] })
	e.live = append(e.live, missing...)
	slices.SortFunc(e.live, func(a, b recordHeader) int { return cmp.Compare(a.location.position, b.location.position) })
	return missing, err
}

// verifyRecords reads the suspects again, which reports the damaged ones, so that repair replaces them.
func (e *fileErasure) verifyRecords(suspects []recordHeader) error {
	reader := recordReader{store: e.store, pending: suspects}
	defer reader.closeFile()
	for _, header := range suspects {
		_, err := reader.readPayload(header, make([]byte, header.countRecordBytes()))
		if errors.Is(err, env.ErrCorrupt) {
			e.isDamaged[header.location.position] = true
		} else if err != nil {
			return err
		}
	}
	return nil
}

// selectRecords returns each run of live records that shared blocks connect to a stray block. A smaller selection
// would leave parts of the moved records beside others, where their own deletion would not find them.
func (e *fileErasure) selectRecords() (selected []recordHeader) {
	for rest := e.live; len(rest) > 0; {
		count := countRunRecords(rest)
		if e.scan.strayBlocks.overlaps(extent{rest[0].location.position, rest[count-1].getEndPosition()}) {
			selected = append(selected, rest[:count]...)
		}
		rest = rest[count:]
	}
	if e.lacksHoles && e.scan.strayBlocks.countBytes() > 0 || len(selected) > 0 && e.prefersWholeFile(selected) {
		return slices.Clone(e.live)
	}
	return selected
}

// countRunRecords returns how many of headers, which are ordered by position, shared blocks connect to the first.
func countRunRecords(headers []recordHeader) int {
	count := 1
	for count < len(headers) && headers[count].location.position < roundUpToBlock(headers[count-1].getEndPosition()) {
		count++
	}
	return count
}

// freeBlocks punches out the stray blocks, except those of a record that stays.
func (e *fileErasure) freeBlocks() error {
	strayBytes := e.scan.strayBlocks.countBytes()
	for _, header := range e.live {
		e.scan.strayBlocks.removeExtent(header.getExtent())
	}
	for _, part := range e.unknown {
		e.scan.strayBlocks.removeExtent(part)
	}
	lackedHoles := e.lacksHoles
	err := e.index.syncRemovals()
	if err != nil {
		return err
	}
	err = e.modifyChunkFile(e.file, func(handle writableFile) error {
		return cmp.Or(e.punchHoles(handle, e.scan.strayBlocks.listExtents()), e.runSync(handle.SyncData))
	})
	switch {
	case errors.Is(err, errNoHoles) && lackedHoles:
		return errRetainedBlocks
	case err == nil && (e.scan.strayBlocks.countBytes() < strayBytes || len(e.unknown) > 0):
		return fmt.Errorf("%w: damaged_record_count=%d, unindexed_range_count=%d", errRetainedBlocks, len(e.isDamaged), len(e.unknown))
	}
	return err
}
