package storage

import "io/fs"

// indexPageEntries bounds the entries in one index update of a bulk operation, so that an append
// waits about a millisecond at most for its turn.
const indexPageEntries = 1024

// maxStartupRebuildFiles is the most files from which start-up itself rebuilds an empty index. With
// more, the rebuild runs in the background.
const maxStartupRebuildFiles = 4

// recoverIndex indexes the records from start on, and returns the ID of the next file to write.
func recoverIndex(directory *chunkDirectory, index *chunkIndex, start checkpoint) (fileID, error) {
	files, err := directory.listFiles(start.file)
	if err != nil || len(files) == 0 {
		return start.file.getSuccessor(), err
	}
	nextFile := files[len(files)-1].getSuccessor()
	if start.file == 0 && len(files) > maxStartupRebuildFiles {
		index.markIncomplete()
		return nextFile, index.writeMarker()
	}
	if err := indexFiles(directory, index, files, start); err != nil {
		return 0, err
	}
	if err := index.update(func(batch *indexBatch) { batch.setCheckpoint(newCheckpoint(nextFile)) }); err != nil {
		return 0, err
	}
	return nextFile, index.startFlush()
}

// indexFiles indexes the records of files that are not before start. It may be repeated after a crash.
func indexFiles(directory *chunkDirectory, index *chunkIndex, files []fileID, start checkpoint) error {
	for fileIndex, file := range files {
		if directory.tasks.isStopped() {
			return fs.ErrClosed
		}
		directory.Logger.Info("indexing chunk file", "path", directory.getFilePath(file), "remaining_file_count", len(files)-fileIndex-1)
		recovery := fileRecovery{directory: directory, index: index, progress: newCheckpoint(file)}
		if file == start.file {
			recovery.progress = start
		}
		if err := directory.modifyFile(directory.getFilePath(file), recovery.recoverFile); err != nil {
			return err
		}
	}
	return nil
}

// fileRecovery indexes the rest of one chunk file, which is never appended to again.
type fileRecovery struct {
	directory *chunkDirectory
	index     *chunkIndex
	progress  checkpoint
	page      []recordHeader

	// Whether damage is corruption or a torn write depends on the final syncedLength.
	syncedLength           int64
	damagedPayloads        []recordHeader
	damagedHeaderPositions []int64
}

func (r *fileRecovery) recoverFile(file writableFile) error {
	// After a process crash, readable data may still be only in the page cache.
	if err := r.directory.runSync(file.SyncData); err != nil {
		return err
	}
	hasUnreadableBlock, err := r.directory.scanFile(r.progress.location, r.visitRecord)
	if err != nil {
		return err
	}
	r.classifyDamage()
	if hasUnreadableBlock {
		r.directory.reportCorruption(r.progress.location, "file has unreadable blocks")
	} else if err := file.Truncate(roundUpToBlock(r.progress.position)); err != nil { // frees the preallocation
		return err
	}
	return r.index.update(func(batch *indexBatch) {
		r.writePage(batch)
		batch.setIndexedBytes(r.progress.file, r.progress.indexedBytes)
		if r.progress.indexedBytes == 0 {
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
	if scanned.decodePayload(scanned.data) != nil {
		r.addEntry(scanned.recordHeader)
	} else if !scanned.hasHole() {
		r.damagedPayloads = append(r.damagedPayloads, scanned.recordHeader)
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
			r.directory.reportCorruption(header.location, "payload fails its checksum")
		} else {
			r.directory.Logger.Warn("dropping a torn chunk record", "segment", header.key, "offset", header.Offset)
		}
	}
	for _, position := range r.damagedHeaderPositions {
		if position < r.syncedLength {
			r.directory.reportCorruption(location{r.progress.file, position}, "record header fails its checksum")
		}
	}
}

func (r *fileRecovery) addEntry(header recordHeader) {
	r.page = append(r.page, header)
	r.progress.indexedBytes += uint64(header.countRecordBytes())
}

func (r *fileRecovery) writePage(batch *indexBatch) {
	for _, header := range r.page {
		batch.addEntry(header)
	}
	r.page = r.page[:0]
}
