package storage

import (
	"cmp"
	"encoding/binary"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/covey-live/baton/internal/core/lease/record"
)

// fileSummary is stored as up to three varints. Each release ignores those that it does not know.
type fileSummary struct {
	file fileID
	// indexedBytes is the total size of the live records, and of those that were removed since the last erasure.
	indexedBytes int64
	// end is the least length of the file, or 0 if it is unknown.
	end int64
	// isAligned says that no two segments share a block.
	isAligned bool
}

func decodeSummary(file fileID, value []byte) fileSummary {
	var fields [3]uint64
	for index := range fields {
		var size int
		fields[index], size = binary.Uvarint(value)
		value = value[max(size, 0):]
	}
	return fileSummary{file, int64(fields[0]), int64(fields[1]), fields[2] == 1}
}

func (b *indexBatch) setSummary(summary fileSummary) {
	value := binary.AppendUvarint(encodeNumber(uint64(summary.indexedBytes)), uint64(summary.end))
	if summary.isAligned {
		value = append(value, 1)
	}
	b.setValue(encodeFileKey(indexedBytesPrefix, summary.file), value)
}

func (b *indexBatch) addCandidate(file fileID) {
	b.setValue(encodeFileKey(candidatePrefix, file), []byte{})
}

func (b *indexBatch) markIncomplete(file fileID) {
	b.setValue(encodeFileKey(incompletePrefix, file), encodeNumber(uint64(time.Now().Unix())))
	b.addCandidate(file)
}

func (x *chunkIndex) getSummary(file fileID) (fileSummary, error) {
	value, err := x.getValue(encodeFileKey(indexedBytesPrefix, file))
	return decodeSummary(file, value), err
}

func (x *chunkIndex) visitFileKeys(prefix byte, visit func(file fileID, value []byte)) error {
	return x.iterateRange([]byte{prefix}, []byte{prefix + 1}, func(iterator *pebble.Iterator) error {
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			visit(fileID(binary.BigEndian.Uint64(iterator.Key()[1:])), iterator.Value())
		}
		return nil
	})
}

func (x *chunkIndex) listSummaries() (summaries []fileSummary, err error) {
	err = x.visitFileKeys(indexedBytesPrefix, func(file fileID, value []byte) { summaries = append(summaries, decodeSummary(file, value)) })
	return summaries, err
}

func (x *chunkIndex) listFileKeys(prefix byte) (files []fileID, err error) {
	err = x.visitFileKeys(prefix, func(file fileID, _ []byte) { files = append(files, file) })
	return files, err
}

func (x *chunkIndex) hasFileKey(prefix byte, file fileID) (bool, error) {
	value, err := x.getValue(encodeFileKey(prefix, file))
	return value != nil, err
}

func (x *chunkIndex) hasFile(file fileID) (bool, error) {
	return x.hasFileKey(indexedBytesPrefix, file)
}

// countLiveBytes returns the total size of the records of file that have an entry.
func (x *chunkIndex) countLiveBytes(file fileID) (int64, error) {
	summary, summaryErr := x.getSummary(file)
	removedBytes, removedErr := x.getNumber(encodeFileKey(removedBytesPrefix, file))
	return summary.indexedBytes - int64(removedBytes), cmp.Or(summaryErr, removedErr)
}

// listFileEntries returns the entries in file at the selected positions. It reads the whole index.
func (x *chunkIndex) listFileEntries(file fileID, isSelected func(position int64) bool) (headers []recordHeader, err error) {
	for after := (record.SegmentKey{}); !x.disk.tasks.isStopped(); {
		keys, err := x.listSegments(after, 1)
		if err != nil || len(keys) == 0 {
			return headers, err
		}
		after = keys[0]
		err = x.visitEntries(after, (*pebble.Iterator).First, func(header recordHeader) bool {
			if header.location.file == file && isSelected(header.location.position) {
				headers = append(headers, header)
			}
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	return nil, fs.ErrClosed
}

// removeEntries removes existing entries, and makes their files candidates for reclamation.
func (x *chunkIndex) removeEntries(headers []recordHeader) error {
	removedBytes := map[fileID]uint64{}
	for _, header := range headers {
		removedBytes[header.location.file] += uint64(header.countRecordBytes())
	}
	for file := range removedBytes {
		previous, err := x.getNumber(encodeFileKey(removedBytesPrefix, file))
		if err != nil {
			return err
		}
		removedBytes[file] += previous
	}
	x.hasUnsyncedRemovals = true
	defer x.audited.invalidateEntries(headers)
	return x.update(func(batch *indexBatch) {
		for _, header := range headers {
			batch.removeEntry(header)
		}
		for file, byteCount := range removedBytes {
			batch.setValue(encodeFileKey(removedBytesPrefix, file), encodeNumber(byteCount))
			batch.addCandidate(file)
		}
	})
}

// moveEntries redirects existing entries from the file input to the file output, in the order of their new positions.
// The output is a candidate until the last of them.
func (x *chunkIndex) moveEntries(relocations []relocation, input, output fileID, isLast bool) error {
	removedBytes, removedErr := x.getNumber(encodeFileKey(removedBytesPrefix, input))
	summary, summaryErr := x.getSummary(output)
	err := cmp.Or(removedErr, summaryErr)
	if err != nil {
		return err
	}
	x.hasUnsyncedRemovals = true
	return x.update(func(batch *indexBatch) {
		for _, moved := range relocations {
			batch.removeEntry(moved.header)
			moved.header.location = location{output, moved.newPosition}
			batch.addEntry(moved.header)
			removedBytes += uint64(moved.header.countRecordBytes())
			summary.indexedBytes, summary.end = summary.indexedBytes+moved.header.countRecordBytes(), moved.header.getEndPosition()
		}
		summary.isAligned = isLast
		batch.setSummary(summary)
		batch.setValue(encodeFileKey(removedBytesPrefix, input), encodeNumber(removedBytes))
		batch.addCandidate(input)
		if isLast {
			batch.setValue(encodeFileKey(candidatePrefix, output), nil)
		}
	})
}

// completeFile adds the entries of records that an earlier scan of file could not read. With isComplete, none remains.
// foundBytes is the size of all live records that are known, which an interrupted recovery may have left uncounted.
func (x *chunkIndex) completeFile(file fileID, headers []recordHeader, foundBytes int64, isComplete bool) error {
	summary, summaryErr := x.getSummary(file)
	liveBytes, countErr := x.countLiveBytes(file)
	err := cmp.Or(summaryErr, countErr)
	if err != nil {
		return err
	}
	summary.indexedBytes += max(foundBytes-countTotalBytes(headers)-liveBytes, 0)
	for page := range slices.Chunk(headers, indexPageEntries) {
		summary.indexedBytes += countTotalBytes(page)
		summary.end = max(summary.end, page[len(page)-1].getEndPosition())
		err := x.update(func(batch *indexBatch) {
			for _, header := range page {
				batch.addEntry(header)
			}
			batch.setSummary(summary)
		})
		if err != nil {
			return err
		}
	}
	return x.update(func(batch *indexBatch) {
		batch.setSummary(summary)
		if isComplete {
			batch.setValue(encodeFileKey(incompletePrefix, file), nil)
		}
	})
}

// recordErasure says that a closed file holds only live records. verifiedLength, unless 0, is a length that includes them all.
func (x *chunkIndex) recordErasure(file fileID, verifiedLength int64) error {
	summary, summaryErr := x.getSummary(file)
	liveBytes, countErr := x.countLiveBytes(file)
	err := cmp.Or(summaryErr, countErr)
	if err != nil {
		return err
	}
	summary.indexedBytes, summary.end = liveBytes, cmp.Or(verifiedLength, max(summary.end, summary.indexedBytes))
	return x.update(func(batch *indexBatch) {
		batch.setSummary(summary)
		batch.setValue(encodeFileKey(removedBytesPrefix, file), nil)
		batch.setValue(encodeFileKey(candidatePrefix, file), nil)
	})
}

func (x *chunkIndex) removeFileKeys(file fileID, prefixes ...byte) error {
	return x.update(func(batch *indexBatch) {
		for _, prefix := range prefixes {
			batch.setValue(encodeFileKey(prefix, file), nil)
		}
	})
}
