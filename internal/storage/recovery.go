package storage

// indexPageEntries bounds the entries in one index update of a bulk operation, so that an append
// waits about a millisecond at most for its turn.
const indexPageEntries = 1024

// recoverIndex indexes the records from start on, and returns the ID of the next file to write. An
// empty index has the zero checkpoint, so the same code rebuilds it.
func recoverIndex(directory *chunkDirectory, index *chunkIndex, start checkpoint) (fileID, error) {
	files, err := directory.listFiles(start.file)
	if err != nil {
		return 0, err
	}
	lastFile := start.file
	for fileIndex, file := range files {
		directory.Logger.Info("indexing chunk file", "path", directory.getFilePath(file), "remaining_file_count", len(files)-fileIndex-1)
		recovery := fileRecovery{directory: directory, index: index, progress: checkpoint{location: location{file: file}}}
		if file == start.file {
			recovery.progress = start
		}
		if err := directory.modifyFile(directory.getFilePath(file), recovery.recoverFile); err != nil {
			return 0, err
		}
		lastFile = file
	}
	nextFile := lastFile.getSuccessor()
	if len(files) == 0 {
		return nextFile, nil
	}
	// The checkpoint must also pass the IDs that compactions of the last file will use.
	if err := index.update(func(batch *indexBatch) { batch.setCheckpoint(location{file: nextFile}) }); err != nil {
		return 0, err
	}
	return nextFile, index.startFlush()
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
		batch.setCheckpoint(location{file: r.progress.file + 1})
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
