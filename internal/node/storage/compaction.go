package storage

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"sort"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// A compaction moves records to a new generation of their file. In that output each segment starts a
// block, so holes alone erase it, and no record is moved twice.
const (
	// compactionWriteBytes is the size of each synced write of a compaction, so that the sync of a
	// live append never waits behind a large writeback.
	compactionWriteBytes = 1 << 20
	// A file has at most maxPartialOutputs outputs that take only some of its records, and the padding of
	// each is at most a 32nd of the file's live bytes, or minPaddingLimitBytes.
	maxPartialOutputs    = 16
	paddingDivisor       = 32
	minPaddingLimitBytes = 64 << 10
)

// relocation is a record that a compaction copied to newPosition in its output.
type relocation struct {
	header      recordHeader
	newPosition int64
}

// countOutputBytes returns the space that headers take in an output.
func countOutputBytes(headers []recordHeader) (byteCount int64) {
	segmentBytes := map[record.SegmentKey]int64{}
	for _, header := range headers {
		segmentBytes[header.key] += header.countRecordBytes()
	}
	for _, size := range segmentBytes {
		byteCount += roundUpToBlock(size)
	}
	return byteCount
}

// prefersWholeFile reports whether to move all live records, and not only selected.
func (e *fileErasure) prefersWholeFile(selected []recordHeader) bool {
	liveBytes, selectedBytes := countTotalBytes(e.live), countTotalBytes(selected)
	output, _ := e.selectOutput() // The move reports an error.
	return !e.isFull.Load() && (2*selectedBytes >= liveBytes || output-e.file > maxPartialOutputs ||
		countOutputBytes(selected)-selectedBytes > max(liveBytes/paddingDivisor, minPaddingLimitBytes))
}

// selectOutput returns the next unused generation of the file.
func (e *fileErasure) selectOutput() (fileID, error) {
	const maxGeneration = 1<<generationBits - 2
	first, generation := e.file>>generationBits<<generationBits, e.file%(1<<generationBits)
	for step := range fileID(maxGeneration) {
		output := first + 1 + (generation+step)%maxGeneration
		isUsed, err := e.index.hasFile(output)
		if err != nil || !isUsed && e.pending[output] == nil {
			return output, err
		}
	}
	return 0, fmt.Errorf("all %d generations of file %x are in use", maxGeneration, e.file)
}

// moveRecords takes the records of selected out of the file, except the damaged ones. It drops replaced ones,
// because a move would raise their locations above those of their replacements.
func (e *fileErasure) moveRecords(selected []recordHeader) error {
	slices.SortFunc(selected, func(a, b recordHeader) int { return cmp.Or(a.key.Compare(b.key), cmp.Compare(a.Offset, b.Offset)) })
	replaced, err := e.index.selectReplaced(selected)
	if err == nil && len(replaced) > 0 {
		err = e.index.removeEntries(replaced)
	}
	if err != nil {
		return err
	}
	isReplaced := e.releaseRecords(replaced)
	selected = slices.DeleteFunc(selected, func(header recordHeader) bool {
		return isReplaced[header.location.position] || e.isDamaged[header.location.position]
	})
	if len(selected) == 0 {
		return nil
	}
	err = e.writeOutput(selected)
	if err == nil {
		e.releaseRecords(selected)
	}
	return err
}

// releaseRecords follows the removal of the entries of headers, and returns their positions.
func (e *fileErasure) releaseRecords(headers []recordHeader) (isReleased map[int64]bool) {
	isReleased = map[int64]bool{}
	for _, header := range headers {
		isReleased[header.location.position] = true
		delete(e.isDamaged, header.location.position)
		e.scan.strayBlocks.addExtent(header.getExtent())
	}
	e.live = slices.DeleteFunc(e.live, func(header recordHeader) bool { return isReleased[header.location.position] })
	return isReleased
}

// getOutputLimit returns the space for an output. It may use the reserve, but leaves the databases what they need to open.
func (e *fileErasure) getOutputLimit() (int64, error) {
	usage, err := e.files.GetDiskUsage(e.Directory)
	return int64(usage.AvailBytes) - min(ballastBytes, int64(usage.TotalBytes/64)), err
}

// moveFittingRuns follows a move of selected that lacked space. It moves the first runs, whose blocks then make room for the next attempt.
func (e *fileErasure) moveFittingRuns(selected []recordHeader) error {
	limitBytes, err := e.getOutputLimit()
	if err != nil {
		return err
	}
	selected = slices.DeleteFunc(selected, func(header recordHeader) bool { // The first move has released the replaced ones.
		_, isLive := slices.BinarySearchFunc(e.live, header, func(a, b recordHeader) int { return cmp.Compare(a.location.position, b.location.position) })
		return !isLive
	})
	var runEnds []int
	for end := 0; end < len(selected); {
		end += countRunRecords(selected[end:])
		runEnds = append(runEnds, end)
	}
	runCount := sort.Search(len(runEnds), func(index int) bool { return countOutputBytes(selected[:runEnds[index]]) > limitBytes })
	if runCount == 0 {
		return nil
	}
	return e.moveRecords(selected[:runEnds[runCount-1]])
}

func (e *fileErasure) writeOutput(headers []recordHeader) error {
	output, outputErr := e.selectOutput()
	limitBytes, usageErr := e.getOutputLimit()
	err := cmp.Or(outputErr, usageErr)
	if err != nil {
		return err
	}
	if neededBytes := countOutputBytes(headers); neededBytes > limitBytes {
		return fmt.Errorf("%w: usable_bytes=%d, needed_bytes=%d", env.ErrDiskFull, limitBytes, neededBytes)
	}
	defer func() { _ = e.files.Remove(e.getTemporaryPath()) }()
	relocations, err := e.copyRecords(headers, output)
	if err != nil {
		return err
	}
	// After a crash, the output is a candidate that no recovery indexes: the checkpoint that passed it is durable too.
	err = cmp.Or(e.index.update(func(batch *indexBatch) { batch.addCandidate(output) }), e.failOnError(e.index.Flush()))
	if err != nil {
		return err
	}
	err = cmp.Or(e.files.Rename(e.getTemporaryPath(), e.getFilePath(output)), e.syncDirectory(e.path))
	if err != nil {
		return e.classifyError(err)
	}
	e.forgetFile(output)
	for len(relocations) > 0 && err == nil {
		count := min(len(relocations), indexPageEntries)
		err = e.index.moveEntries(relocations[:count], e.file, output, count == len(relocations))
		relocations = relocations[count:]
	}
	return err
}

// copyRecords writes headers, which are ordered by segment, to the temporary file, and syncs it. It copies only verified records.
func (e *fileErasure) copyRecords(headers []recordHeader, output fileID) (relocations []relocation, err error) {
	reader := recordReader{store: e.store, pending: headers}
	defer reader.closeFile()
	err = e.modifyFile(e.getTemporaryPath(), e.classifyError, func(file writableFile) error {
		writer := bufio.NewWriterSize(io.NewOffsetWriter(syncingWriter{e.disk, file}, 0), compactionWriteBytes)
		var buffer []byte
		var position int64
		for index, header := range headers {
			if e.tasks.isStopped() {
				return fs.ErrClosed
			}
			buffer = slices.Grow(buffer, int(header.countRecordBytes()))
			payload, err := reader.readPayload(header, buffer[:header.countRecordBytes()])
			if err != nil {
				return err
			}
			if index > 0 && header.key != headers[index-1].key {
				count, _ := writer.Write(zeroBlock[:roundUpToBlock(position)-position]) // The next call returns any error.
				position += int64(count)
			}
			relocations = append(relocations, relocation{header, position})
			header.location = location{output, position}
			// The whole file is synced before it gets its name.
			count, err := writer.Write(e.marker.appendRecord(writer.AvailableBuffer(), header, math.MaxUint32, payload))
			if err != nil {
				return err
			}
			position += int64(count)
		}
		return errors.Join(writer.Flush(), file.DropCachedPages())
	})
	return relocations, err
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
