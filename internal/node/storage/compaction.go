package storage

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

// minCompactionGainBytes is the least unused space for which a file is rewritten.
const minCompactionGainBytes = 64 << 10

// compactionWriteBytes is the size of each synced write of a compaction, so that the sync of a
// live append never waits behind a large writeback.
const compactionWriteBytes = 1 << 20

// headroomDivisor limits the space that postponed compactions hold to an eighth of the disk's headroom.
const headroomDivisor = 8

// postponedCompaction waits for further deletions, which usually leave nothing to copy.
type postponedCompaction struct {
	dueAt     time.Time
	gainBytes int64
}

// relocation is a record that a compaction copied to newPosition in its output.
type relocation struct {
	header      recordHeader
	newPosition int64
}

// reclaimFiles removes each candidate file that has no live record, and compacts each one in which
// live records use less than half of the allocated space. Holes free most of a large chunk, so
// compaction mainly serves small chunks. It copies fewer bytes than it frees, and is postponed first.
func (r *reclaimer) reclaimFiles() error {
	for from := fileID(0); !r.tasks.isStopped(); {
		err := r.index.checkComplete()
		if err != nil {
			return err
		}
		file, exists, err := r.index.findCandidate(from)
		if err != nil || !exists {
			return err
		}
		// A compaction that lacks space must not keep later files from being removed.
		err = r.examineCandidate(file)
		switch {
		case errors.Is(err, env.ErrDiskFull):
			r.hasDeferredWork.Store(true)
		case errors.Is(err, errUnreadableFile): // It can be neither compacted nor removed.
			err := r.index.removeFileKeys(file, candidatePrefix)
			if err != nil {
				return err
			}
		case err != nil:
			return err
		}
		from = file + 1
	}
	return nil
}

func (r *reclaimer) examineCandidate(file fileID) error {
	if r.remainsPostponed(file) {
		return nil
	}
	return r.reclaimFile(file, r.cancelPostponement(file))
}

func (r *reclaimer) reclaimFile(file fileID, wasPostponed bool) error {
	isActive := uint64(file) >= r.writer.activeFileID.Load() // if not, liveBytes is final
	liveBytes, indexErr := r.index.countLiveBytes(file)
	allocatedBytes, statErr := r.files.GetAllocatedBytes(r.getFilePath(file))
	err := cmp.Or(r.getFailure(), indexErr, r.checkOpenError(file, ignoreError(statErr, fs.ErrNotExist)))
	if err != nil {
		return err
	}
	switch {
	case liveBytes > 0 && (allocatedBytes-liveBytes < max(liveBytes, minCompactionGainBytes) || r.isFileDamaged(file)):
		return r.index.removeFileKeys(file, candidatePrefix)
	case liveBytes > 0 && !wasPostponed:
		r.postponeCompaction(file, allocatedBytes-liveBytes)
		return r.examineCandidate(file)
	case isActive:
		err := r.closeActiveFile(r.getFailure)
		if err != nil {
			return err
		}
		return r.reclaimFile(file, wasPostponed)
	case liveBytes == 0:
		return r.removeEmptyFile(file)
	case r.hasDeletionEndingIn(file):
		return nil // The end of that deletion is a position in this file. Its round compacts the file.
	}
	return r.compactFile(file, liveBytes)
}

func (r *reclaimer) postponeCompaction(file fileID, gainBytes int64) {
	r.postponed[file] = postponedCompaction{time.Now().Add(r.limits.compactionDelay), gainBytes}
	r.postponedBytes += gainBytes
}

func (r *reclaimer) cancelPostponement(file fileID) (wasPostponed bool) {
	compaction, wasPostponed := r.postponed[file]
	r.postponedBytes -= compaction.gainBytes
	delete(r.postponed, file)
	return wasPostponed
}

// remainsPostponed is false for every file while too much space is held. The oldest files, which
// have the fewest live records, are examined and thus compacted first.
func (r *reclaimer) remainsPostponed(file fileID) bool {
	return time.Now().Before(r.postponed[file].dueAt) && r.postponedBytes <= r.headroomBytes.Load()/headroomDivisor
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

func (r *reclaimer) removeEmptyFile(file fileID) error {
	hasOutput, err := r.index.hasFile(file + 1)
	err = cmp.Or(err, r.index.syncRemovals())
	if err != nil {
		return err
	}
	if !hasOutput {
		// A crash may have interrupted a compaction before it indexed its output.
		err = r.removeFile(file + 1)
	}
	err = cmp.Or(err, r.removeFile(file))
	if err != nil {
		return err
	}
	return r.index.removeFileKeys(file, candidatePrefix, indexedBytesPrefix, removedBytesPrefix)
}

func (r *reclaimer) compactFile(input fileID, liveBytes int64) error {
	output := input + 1
	hasOutput, err := r.index.hasFile(output)
	// Recovery must not index the output, so the checkpoint that passed it has to be durable.
	err = cmp.Or(err, r.failOnError(r.index.Flush()))
	if err != nil {
		return err
	}
	if hasOutput {
		// A crash left live records in both files. The input stays until they are deleted.
		return r.index.removeFileKeys(input, candidatePrefix)
	}
	defer func() { _ = r.files.Remove(r.getTemporaryPath()) }()
	relocations, copiedBytes, err := r.copyLiveRecords(input, output)
	if err != nil {
		return err
	}
	if copiedBytes != liveBytes {
		// A live record has a damaged header. The file stays until that segment is deleted.
		positions := map[int64]bool{}
		for _, copied := range relocations {
			positions[copied.header.location.position] = true
		}
		return cmp.Or(reportMissingRecords(r.chunkDirectory, r.index, input, positions), r.index.removeFileKeys(input, candidatePrefix))
	}
	err = cmp.Or(r.files.Rename(r.getTemporaryPath(), r.getFilePath(output)), r.syncDirectory(r.path))
	if err != nil {
		return r.classifyError(err)
	}
	// Later records move first, so a replaced copy never has a higher location than the current one.
	slices.Reverse(relocations)
	for page := range slices.Chunk(relocations, indexPageEntries) {
		err := r.index.moveEntries(page, input, output)
		if err != nil {
			return err
		}
	}
	return r.removeEmptyFile(input)
}

// copyLiveRecords copies the records of input that have an index entry to the temporary file, and
// syncs it. A corrupt payload keeps its CRC, and so stays detectable.
func (r *reclaimer) copyLiveRecords(input, output fileID) (relocations []relocation, copiedBytes int64, err error) {
	err = r.modifyFile(r.getTemporaryPath(), r.classifyError, func(file writableFile) error {
		writer := bufio.NewWriterSize(io.NewOffsetWriter(syncingWriter{r.disk, file}, 0), compactionWriteBytes)
		_, err := r.scanFile(location{file: input}, func(scanned scannedRecord) error {
			if r.tasks.isStopped() {
				return fs.ErrClosed
			}
			header := scanned.recordHeader
			isLive, err := r.index.hasEntry(header)
			if !isLive {
				return err
			}
			if scanned.decodePayload(scanned.data) == nil {
				r.reportCorruption(header.location, new(header.key), "payload fails its checksum")
			}
			relocations = append(relocations, relocation{header, copiedBytes})
			header.location = location{output, copiedBytes}
			// The whole file is synced before it gets its name.
			count, err := writer.Write(r.marker.appendRecord(writer.AvailableBuffer(), header, math.MaxUint32, scanned.data[header.getPayloadIndex():]))
			copiedBytes += int64(count)
			return err
		})
		return cmp.Or(err, writer.Flush())
	})
	return relocations, copiedBytes, err
}

// syncingWriter syncs after each write. Lack of space is not fatal, because the file is temporary.
type syncingWriter struct {
	disk *disk
	file writableFile
}

func (w syncingWriter) WriteAt(data []byte, position int64) (int, error) {
	count, err := w.file.WriteAt(data, position)
	w.disk.writtenBytes.Add(float64(count))
	w.disk.compactedBytes.Add(float64(count))
	if err != nil {
		return count, w.disk.classifyError(err)
	}
	return count, w.disk.runSync(w.file.SyncData)
}
