package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// The first byte of an index key. The writer only adds entries, and only the reclaimer removes
// them. No key is updated by both, so an append never reads the index or waits for the reclaimer.
const (
	// stream, 0, segment ID, offset, location -> chunk header without its offset. Of several
	// entries at one offset, the one with the highest location is current.
	entryPrefix = 'e'
	// file -> a fileSummary.
	indexedBytesPrefix = 'i'
	// file -> total size of the records whose entries were removed since the file's last erasure.
	removedBytesPrefix = 'r'
	// file -> empty. The reclaimer has to erase the file.
	candidatePrefix = 'q'
	// file -> the Unix time at which a scan could not read all of it. It may have live records without entries.
	incompletePrefix = 'u'
	// -> the checkpoint, below which all records are indexed.
	checkpointPrefix = 'p'
	// -> the number of calls of syncRemovals.
	syncCountPrefix = 's'
	// position of the first append of a boot -> position up to which its start-up found all earlier records.
	recoveredEndPrefix = 'b'
)

const (
	locationBytes = 12
	offsetBytes   = 8
	// entrySuffixBytes is the part of an entry's key that follows the stream name.
	entrySuffixBytes = 1 + 16 + offsetBytes + locationBytes
	syncMarkerName   = "sync-count"
)

// chunkIndex maps (segment, offset) to a location. It has no write-ahead log: a crash reverts it
// to an earlier state, and recovery scans the chunk files from the checkpoint of that state.
type chunkIndex struct {
	*database
	// rebuild is set from the discovery of corruption until the index is complete again.
	rebuild atomic.Pointer[indexRebuild]
	// queryMutex is held shared by each query, and exclusively to replace the database.
	queryMutex sync.RWMutex
	// onReplacedEntry is called, without blocking, when a query passes an entry that is not current.
	onReplacedEntry func(recordHeader)
	audited         *auditCache

	// Owned by the reclaimer.
	syncCount           uint64
	hasUnsyncedRemovals bool
}

// checkpoint is the progress of indexing.
type checkpoint struct {
	location
	// indexedBytes is the total size of the records of the file that precede the location.
	indexedBytes uint64
}

// newCheckpoint returns the checkpoint at the start of file.
func newCheckpoint(file fileID) checkpoint { return checkpoint{location{file, 0}, 0} }

func openChunkIndex(disk *disk) (index *chunkIndex, start checkpoint, err error) {
	options := &pebble.Options{DisableWAL: true, MemTableSize: 4 << 20}
	index = &chunkIndex{database: &database{disk: disk, path: disk.getPath(indexDirectoryName), options: options}, audited: newAuditCache()}
	err = index.openOrReplace(func() (err error) {
		start, err = index.loadCheckpoint()
		return cmp.Or(err, index.loadSyncCount())
	}, false)
	return index, start, err
}

func (x *chunkIndex) loadCheckpoint() (start checkpoint, err error) {
	value, err := x.getValue([]byte{checkpointPrefix})
	if len(value) > locationBytes {
		start.location = decodeLocation(value)
		start.indexedBytes, _ = binary.Uvarint(value[locationBytes:])
	}
	return start, err
}

// loadSyncCount detects an index that reverted to a state before the last syncRemovals, and so may
// refer to files that are gone. Pebble does that silently if its manifest is corrupt.
func (x *chunkIndex) loadSyncCount() (err error) {
	x.syncCount, err = x.getNumber([]byte{syncCountPrefix})
	if err != nil {
		return err
	}
	value, err := atomicfs.ReadMarker(x.disk.files, x.path, syncMarkerName)
	if expected, _ := strconv.ParseUint(value, 10, 64); x.syncCount < expected {
		return fmt.Errorf("index has sync_count=%d, expected at least %d", x.syncCount, expected)
	}
	return err
}

// syncRemovals makes the index durable. Space that it no longer refers to may then be freed.
func (x *chunkIndex) syncRemovals() error {
	if !x.hasUnsyncedRemovals {
		return nil
	}
	x.syncCount++
	err := x.update(func(batch *indexBatch) { batch.setValue([]byte{syncCountPrefix}, encodeNumber(x.syncCount)) })
	if err != nil {
		return err
	}
	err = x.disk.failOnError(x.Flush())
	if err != nil {
		return err
	}
	marker, _, err := atomicfs.LocateMarker(failStopFS{x.disk.files, x.disk}, x.path, syncMarkerName)
	if err != nil {
		return err
	}
	err = errors.Join(marker.Move(strconv.FormatUint(x.syncCount, 10)), marker.Close(), x.disk.getFailure())
	x.hasUnsyncedRemovals = err != nil
	return err
}

// startFlush starts to make the checkpoint durable, which bounds the scan after a crash.
func (x *chunkIndex) startFlush() (flushed <-chan struct{}, err error) {
	err = x.disk.getFailure()
	if err != nil {
		return nil, err
	}
	return x.AsyncFlush()
}

// indexBatch is an atomic update of the index.
type indexBatch struct {
	writeBatch
	key, value []byte // reused buffers
}

func (x *chunkIndex) update(fill func(*indexBatch)) error {
	return x.commitBatch(pebble.NoSync, func(batch writeBatch) { fill(&indexBatch{writeBatch: batch}) })
}

func (b *indexBatch) addEntry(header recordHeader) {
	b.key = appendEntryKey(b.key[:0], header)
	b.value = protocol.AppendChunkHeader(b.value[:0], header.ChunkHeader)
	b.setValue(b.key, b.value[offsetBytes:])
}

func (b *indexBatch) removeEntry(header recordHeader) {
	b.key = appendEntryKey(b.key[:0], header)
	b.setValue(b.key, nil)
}

func (b *indexBatch) setCheckpoint(next checkpoint) {
	b.setValue([]byte{checkpointPrefix}, binary.AppendUvarint(appendLocation(nil, next.location), next.indexedBytes))
}

func encodeFileKey(prefix byte, file fileID) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, uint64(file))
}

func appendLocation(buffer []byte, source location) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, uint64(source.file)), uint32(source.position))
}

func decodeLocation(data []byte) location {
	return location{fileID(binary.BigEndian.Uint64(data)), int64(binary.BigEndian.Uint32(data[8:]))}
}

// appendOffsetKey appends a key that precedes the entries of key at offset and follows lower ones.
func appendOffsetKey(buffer []byte, key record.SegmentKey, offset protocol.Offset) []byte {
	buffer = append(append(append(buffer, entryPrefix), key.Stream...), 0)
	return binary.BigEndian.AppendUint64(appendSegmentID(buffer, key.ID), uint64(offset))
}

// encodeSegmentEnd returns a key that follows all entries of key: no chunk starts at the last offset.
func encodeSegmentEnd(key record.SegmentKey) []byte { return appendOffsetKey(nil, key, math.MaxUint64) }

// encodeStreamEnd returns a key between the entries of stream and those of the next one.
func encodeStreamEnd(stream string) []byte { return append(append([]byte{entryPrefix}, stream...), 1) }

func appendEntryKey(buffer []byte, header recordHeader) []byte {
	return appendLocation(appendOffsetKey(buffer, header.key, header.Offset), header.location)
}

func decodeEntrySegment(entryKey []byte) (record.SegmentKey, error) {
	nameEnd := len(entryKey) - entrySuffixBytes
	if nameEnd < 1 || bytes.IndexByte(entryKey, 0) != nameEnd {
		return record.SegmentKey{}, fmt.Errorf("index key %x is malformed", entryKey)
	}
	return record.SegmentKey{Stream: string(entryKey[1:nameEnd]), ID: decodeSegmentID(entryKey[nameEnd+1:])}, nil
}

func decodeEntry(key record.SegmentKey, entryKey, value []byte) (recordHeader, error) {
	if len(entryKey) != 1+len(key.Stream)+entrySuffixBytes || len(value) > protocol.MaxChunkHeaderBytes-offsetBytes {
		return recordHeader{}, fmt.Errorf("index entry is malformed: key=%x, value=%x", entryKey, value)
	}
	suffix := entryKey[len(entryKey)-offsetBytes-locationBytes:]
	var encoded [protocol.MaxChunkHeaderBytes]byte
	copy(encoded[:offsetBytes], suffix)
	copy(encoded[offsetBytes:], value)
	header, err := protocol.DecodeChunkHeader(encoded[:offsetBytes+len(value)])
	return recordHeader{header, key, decodeLocation(suffix[offsetBytes:])}, err
}

// visitEntries visits the entries of key in order from where seek positions the iterator, until
// visit returns false.
func (x *chunkIndex) visitEntries(key record.SegmentKey, seek func(*pebble.Iterator) bool, visit func(recordHeader) bool) error {
	return x.iterateRange(appendOffsetKey(nil, key, 0), encodeSegmentEnd(key), func(iterator *pebble.Iterator) error {
		for isValid := seek(iterator); isValid; isValid = iterator.Next() {
			header, err := decodeEntry(key, iterator.Key(), iterator.Value())
			if err != nil || !visit(header) {
				return err
			}
		}
		return nil
	})
}

// visitContiguous visits the current entries of the contiguous chunks that start with the one that
// contains from, until visit returns false.
func (x *chunkIndex) visitContiguous(key record.SegmentKey, from protocol.Offset, visit func(recordHeader) bool) error {
	// An entry is current only once the next one turns out to have another offset.
	var pending recordHeader
	hasPending := false
	seekKey := appendLocation(appendOffsetKey(nil, key, from), location{file: math.MaxUint64})
	seek := func(iterator *pebble.Iterator) bool { return iterator.SeekLT(seekKey) }
	err := x.visitEntries(key, seek, func(header recordHeader) bool {
		if hasPending && header.Offset == pending.Offset {
			x.onReplacedEntry(pending)
		}
		if hasPending {
			hasPending = header.Offset == pending.Offset || visit(pending) && header.Offset == pending.End()
		} else {
			hasPending = header.Offset <= from && from < header.End()
		}
		pending = header
		return hasPending
	})
	if hasPending && err == nil {
		visit(pending)
	}
	return err
}

func (x *chunkIndex) hasEntry(header recordHeader) (bool, error) {
	value, err := x.getValue(appendEntryKey(nil, header))
	return value != nil, err
}

// findEntries is hasEntry for many records. It looks them up in the order of their keys, which is several times faster.
func (x *chunkIndex) findEntries(headers []recordHeader) (hasEntry []bool, err error) {
	hasEntry = make([]bool, len(headers))
	keys, order := make([][]byte, len(headers)), make([]int, len(headers))
	for index, header := range headers {
		keys[index], order[index] = appendEntryKey(make([]byte, 0, 1+len(header.key.Stream)+entrySuffixBytes), header), index
	}
	slices.SortFunc(order, func(a, b int) int { return bytes.Compare(keys[a], keys[b]) })
	for page := range slices.Chunk(order, indexPageEntries) { // An open iterator pins memtables.
		err = x.iterateRange([]byte{entryPrefix}, []byte{entryPrefix + 1}, func(iterator *pebble.Iterator) error {
			for _, index := range page {
				hasEntry[index] = iterator.SeekGE(keys[index]) && bytes.Equal(iterator.Key(), keys[index])
				err := iterator.Error() // The next seek would clear it.
				if err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			break
		}
	}
	return hasEntry, err
}

// listReplacedEntries returns the entries of key with offsets in [from, through] that are not current.
func (x *chunkIndex) listReplacedEntries(key record.SegmentKey, from, through protocol.Offset) (replaced []recordHeader, err error) {
	var previous recordHeader
	seek := func(iterator *pebble.Iterator) bool { return iterator.SeekGE(appendOffsetKey(nil, key, from)) }
	err = x.visitEntries(key, seek, func(header recordHeader) bool {
		if previous.Length > 0 && previous.Offset == header.Offset {
			replaced = append(replaced, previous)
		}
		previous = header
		return header.Offset <= through
	})
	return replaced, err
}

// selectReplaced returns those of headers that are not current. headers is ordered by segment and offset.
func (x *chunkIndex) selectReplaced(headers []recordHeader) (selected []recordHeader, err error) {
	isReplaced, first := map[location]bool{}, 0
	for index, header := range headers {
		if index+1 < len(headers) && headers[index+1].key == header.key {
			continue
		}
		replaced, err := x.listReplacedEntries(header.key, headers[first].Offset, header.Offset)
		if err != nil {
			return nil, err
		}
		for _, entry := range replaced {
			isReplaced[entry.location] = true
		}
		first = index + 1
	}
	return slices.DeleteFunc(slices.Clone(headers), func(header recordHeader) bool { return !isReplaced[header.location] }), nil
}

func (x *chunkIndex) listSegments(after record.SegmentKey, maxCount int) ([]record.SegmentKey, error) {
	return x.listSegmentsBelow([]byte{entryPrefix + 1}, after, maxCount)
}

func (x *chunkIndex) listSegmentsBelow(endKey []byte, after record.SegmentKey, maxCount int) (keys []record.SegmentKey, err error) {
	err = x.iterateRange([]byte{entryPrefix}, endKey, func(iterator *pebble.Iterator) (err error) {
		for len(keys) < maxCount && iterator.SeekGE(encodeSegmentEnd(after)) {
			after, err = decodeEntrySegment(iterator.Key())
			if err != nil {
				return err
			}
			keys = append(keys, after)
		}
		return nil
	})
	return keys, err
}
