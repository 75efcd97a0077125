package storage

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/covey-live/baton/internal/core/env"
)

// indexPageEntries bounds the entries in one index update of a bulk operation, so that an append
// waits about a millisecond at most for its turn.
const indexPageEntries = 1024

// maxStartupRebuildFiles is the most files from which start-up itself rebuilds an empty index. With
// more, the rebuild runs in the background.
const maxStartupRebuildFiles = 4

// recoverIndex indexes the records from start on, and returns the ID of the next file to write.
func recoverIndex(directory *chunkDirectory, index *chunkIndex, log *deletionLog, start checkpoint) (fileID, error) {
	longFiles, err := checkFileLengths(directory, index)
	err = ignoreError(err, errCorruptDatabase) // The reclaimer rebuilds the index.
	if err != nil {
		return 0, err
	}
	files, err := directory.listFiles(start.file)
	if err != nil {
		return 0, err
	}
	nextFile := slices.Max(append(files, start.file)).getSuccessor()
	var deleted deletionEnds
	if start.file == 0 { // Any other checkpoint follows all logged deletions.
		deleted = log.readEnds()
	}
	for _, end := range deleted {
		nextFile = max(nextFile, end.file.getSuccessor())
	}
	if start.file == 0 && len(files) > maxStartupRebuildFiles {
		index.markIncomplete()
		return nextFile, index.writeMarker()
	}
	markerNames, closedEnds, err := directory.listEndMarkers()
	if err != nil {
		return 0, err
	}
	recoveredEnd, err := indexFiles(directory, index, files, start, closedEnds, deleted)
	if err != nil {
		return 0, err
	}
	err = ignoreError(index.updateRollbackMarker(), errCorruptDatabase)
	if err != nil {
		return 0, err
	}
	err = index.update(func(batch *indexBatch) {
		for _, file := range longFiles {
			if file < start.file { // It may be an earlier, preallocated state from a backup. An erasure verifies it.
				batch.addCandidate(file)
			}
		}
		batch.setCheckpoint(newCheckpoint(nextFile))
		batch.setValue(encodeBootKey(location{file: nextFile}.getChunkPosition()), encodeNumber(uint64(recoveredEnd.getChunkPosition())))
	})
	if err != nil {
		return 0, err
	}
	err = directory.failOnError(index.Flush())
	if err != nil {
		return 0, err
	}
	directory.removeEndMarkers(markerNames)
	return nextFile, nil
}

func encodeBootKey(firstPosition env.ChunkPosition) []byte {
	return binary.BigEndian.AppendUint64([]byte{recoveredEndPrefix}, uint64(firstPosition))
}

// hasRecovered reports whether the start-up that followed the boot of position found all records below it.
// The index does not show the loss of records that it never had, which a crash leaves above its checkpoint.
func (x *chunkIndex) hasRecovered(position env.ChunkPosition) bool {
	isLocked := x.queryMutex.TryRLock()
	if !isLocked { // A rebuild reports a loss when it ends.
		return false
	}
	defer x.queryMutex.RUnlock()
	var recoveredEnd uint64
	err := x.iterateRange(encodeBootKey(position+1), []byte{recoveredEndPrefix + 1}, func(iterator *pebble.Iterator) error {
		if iterator.First() {
			recoveredEnd, _ = binary.Uvarint(iterator.Value())
		}
		return nil
	})
	return err == nil && uint64(position) <= recoveredEnd
}

// indexFiles indexes the records of files that are not before start. It may be repeated after a crash.
// No record is missing or corrupt between start and recoveredEnd. That passes only the files that reach
// their end in closedEnds, since nothing else shows whether a file ends where it did.
func indexFiles(directory *chunkDirectory, index *chunkIndex, files []fileID, start checkpoint, closedEnds map[fileID]int64, deleted deletionEnds) (recoveredEnd location, err error) {
	recoveredEnd = start.location
	for fileIndex, file := range files {
		if directory.tasks.isStopped() {
			return recoveredEnd, fs.ErrClosed
		}
		directory.Logger.Info("indexing chunk file", "path", directory.getFilePath(file), "remaining_file_count", len(files)-fileIndex-1)
		recovery := fileRecovery{directory: directory, index: index, deleted: deleted, progress: newCheckpoint(file)}
		if file == start.file {
			recovery.progress, recovery.contiguousEnd, recovery.indexedEnd = start, start.position, start.position
		}
		err := errUnreadableFile
		if !directory.isFileDamaged(file) {
			err = directory.modifyChunkFile(file, recovery.recoverFile)
		}
		isSkipped := errors.Is(err, errUnreadableFile)
		if isSkipped {
			err = recovery.saveProgress(true)
		}
		if err != nil {
			return recoveredEnd, err
		}
		if isSkipped || file != recoveredEnd.file {
			continue
		}
		recoveredEnd.position = recovery.contiguousEnd
		if closedEnd, isClosed := closedEnds[file]; isClosed && recovery.contiguousEnd >= closedEnd {
			recoveredEnd = location{file: file.getSuccessor()}
		}
	}
	return recoveredEnd, nil
}

// fileRecovery indexes the rest of one chunk file, which is never appended to again.
type fileRecovery struct {
	directory *chunkDirectory
	index     *chunkIndex
	deleted   deletionEnds
	progress  checkpoint
	page      []recordHeader
	// hasStrayData says that the file has bytes that belong to no entry, and so needs an erasure.
	hasStrayData bool
	// contiguousEnd is the end of the intact records that only padding separates.
	contiguousEnd int64
	// indexedEnd is the end of the last record that has an entry.
	indexedEnd int64

	// Whether damage is corruption or a torn write depends on the final syncedLength.
	syncedLength           int64
	damagedPayloads        []recordHeader
	damagedHeaderPositions []int64
}

func (r *fileRecovery) recoverFile(file writableFile) error {
	// After a process crash, readable data may still be only in the page cache.
	err := r.directory.runSync(file.SyncData)
	if err != nil {
		return err
	}
	// After a failed sync, Linux keeps the unwritten pages as clean ones, and this sync succeeds.
	err = file.DropCachedPages()
	if err != nil {
		return err
	}
	scan, err := r.directory.scanFile(r.progress.location, r.visitRecord)
	if err != nil {
		return err
	}
	r.classifyDamage()
	length, hasUnreadableBlock := roundUpToBlock(r.progress.position), scan.unreadableBlocks.countBytes() > 0
	r.hasStrayData = r.hasStrayData || scan.strayBlocks.countBytes() > 0
	if hasUnreadableBlock {
		r.directory.reportCorruption(location{r.progress.file, scan.fileBytes}, nil, errors.New("file has unreadable blocks"))
	} else {
		err := file.Truncate(length)
		if err != nil { // frees the preallocation
			return err
		}
	}
	return r.saveProgress(hasUnreadableBlock)
}

// saveProgress ends the recovery. The reclaimer scans an incomplete file again, and frees no block that it cannot read.
func (r *fileRecovery) saveProgress(isIncomplete bool) error {
	return r.index.update(func(batch *indexBatch) {
		r.writePage(batch)
		batch.setSummary(fileSummary{file: r.progress.file, indexedBytes: int64(r.progress.indexedBytes), end: r.indexedEnd})
		if isIncomplete {
			batch.markIncomplete(r.progress.file)
		} else if r.progress.indexedBytes == 0 || r.hasStrayData {
			batch.addCandidate(r.progress.file)
		}
	})
}

func (r *fileRecovery) visitRecord(scanned scannedRecord) error {
	if scanned.followsDamage {
		r.damagedHeaderPositions = append(r.damagedHeaderPositions, scanned.location.position-1)
	}
	r.syncedLength = max(r.syncedLength, scanned.syncedLength)
	r.progress.position = scanned.getEndPosition()
	isDeleted := r.deleted.isDeleted(scanned.recordHeader)
	if !isDeleted && scanned.decodePayload(scanned.data) != nil {
		r.addEntry(scanned.recordHeader)
		if start := scanned.location.position; !scanned.followsDamage && (start == r.contiguousEnd || start == roundUpToBlock(r.contiguousEnd)) {
			r.contiguousEnd = scanned.getEndPosition()
		}
	} else {
		r.hasStrayData = true
		if !isDeleted && !scanned.hasHole() {
			r.damagedPayloads = append(r.damagedPayloads, scanned.recordHeader)
		}
	}
	if len(r.page) < indexPageEntries {
		return nil
	}
	return r.index.update(r.writePage)
}

// classifyDamage indexes corrupt records, so that reads report them as corrupt and not as absent.
// It drops torn records: they were never acknowledged, and must not replace an intact copy.
func (r *fileRecovery) classifyDamage() {
	for _, header := range r.damagedPayloads {
		if header.location.position < r.syncedLength {
			r.addEntry(header)
			r.directory.reportCorruption(header.location, &header, errors.New("payload fails its checksum"))
		} else {
			r.directory.Logger.Warn("dropping a torn chunk record", "segment", header.key, "offset", header.Offset)
		}
	}
	for _, position := range r.damagedHeaderPositions {
		if position < r.syncedLength {
			r.directory.reportCorruption(location{r.progress.file, position}, nil, errors.New("record header fails its checksum"))
		}
	}
}

func (r *fileRecovery) addEntry(header recordHeader) {
	r.page, r.indexedEnd = append(r.page, header), max(r.indexedEnd, header.getEndPosition())
	r.progress.indexedBytes += uint64(header.countRecordBytes())
}

func (r *fileRecovery) writePage(batch *indexBatch) {
	for _, header := range r.page {
		batch.addEntry(header)
	}
	r.page = r.page[:0]
}
