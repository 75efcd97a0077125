package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// errStaleEntry reports a record that was deleted or moved after its entry was read. The lookup is
// repeated; every repetition needs another deletion or compaction.
var errStaleEntry = errors.New("index entry was removed during the read")

// findRecords returns the contiguous records from the one that contains from. It stops at end, at
// a record known to be corrupt, or after the record for which needsMore returns false.
func (s *chunkStore) findRecords(key record.SegmentKey, from, end protocol.Offset, needsMore func(recordHeader) bool) ([]recordHeader, error) {
	if from >= end {
		return nil, nil
	}
	var headers []recordHeader
	cause := env.ErrNotStored
	err := s.index.visitContiguous(key, from, func(header recordHeader) bool {
		if s.isKnownCorrupt(header) {
			cause = env.ErrCorrupt
			return false
		}
		headers = append(headers, header)
		return header.End() < end && needsMore(header)
	})
	if len(headers) == 0 {
		return nil, newReadError(key, from, cmp.Or(err, cause))
	}
	return headers, nil
}

func newReadError(key record.SegmentKey, offset protocol.Offset, cause error) error {
	return fmt.Errorf("read segment %s at offset %d: %w", key, offset, cause)
}

func limitCount(maxCount int) (needsMore func(recordHeader) bool) {
	return func(recordHeader) bool {
		maxCount--
		return maxCount > 0
	}
}

func limitRead(maxBytes int) (needsMore func(recordHeader) bool) {
	isBelowCount := limitCount(env.MaxReadChunks)
	return func(header recordHeader) bool {
		maxBytes -= int(header.Length)
		return maxBytes > 0 && isBelowCount(header)
	}
}

func (s *chunkStore) readChunkHeaders(key record.SegmentKey, from, end protocol.Offset, maxCount int) (chunkHeaders []protocol.ChunkHeader, err error) {
	headers, err := s.findRecords(key, from, end, limitCount(maxCount))
	for _, header := range headers {
		chunkHeaders = append(chunkHeaders, header.ChunkHeader)
	}
	return chunkHeaders, err
}

func (s *chunkStore) readChunks(key record.SegmentKey, from, end protocol.Offset, maxBytes int, bypassesCache bool) (chunks []protocol.Chunk, err error) {
	headers, err := s.findRecords(key, from, end, limitRead(maxBytes))
	reader := recordReader{store: s, pending: headers, bypassesCache: bypassesCache}
	defer reader.closeFile()
	for _, header := range headers {
		var payload []byte
		payload, err = reader.readPayload(header, make([]byte, header.countRecordBytes()))
		if err != nil {
			break
		}
		chunks = append(chunks, protocol.Chunk{ChunkHeader: header.ChunkHeader, Payload: payload})
	}
	if errors.Is(err, errStaleEntry) {
		return s.readChunks(key, from, end, maxBytes, bypassesCache)
	}
	if len(chunks) > 0 {
		if s.GetReadDelay != nil {
			s.tasks.sleep(s.GetReadDelay(protocol.CountPayloadBytes(chunks)))
		}
		return chunks, nil
	}
	return nil, err
}

func (s *chunkStore) findIndexedEnd(key record.SegmentKey, start protocol.Offset) (protocol.Offset, error) {
	end := start
	err := s.index.visitContiguous(key, start, func(header recordHeader) bool {
		if header.Offset != end || s.isKnownCorrupt(header) {
			return false
		}
		end = header.End()
		return true
	})
	return end, err
}

// findVerifiedEnd reads the index in pages, because an open iterator would pin memtables.
func (s *chunkStore) findVerifiedEnd(key record.SegmentKey, start protocol.Offset) (protocol.Offset, error) {
	for end := start; !s.tasks.isStopped(); {
		headers, err := s.findRecords(key, end, math.MaxUint64, limitCount(indexPageEntries))
		if err == nil {
			if len(headers) == 0 || headers[0].Offset != end {
				return end, nil
			}
			end, err = s.verifyRecords(headers)
		}
		// A corrupt chunk ends the prefix, whereas a corrupt index leaves its end unknown.
		if errors.Is(err, env.ErrNotStored) || errors.Is(err, env.ErrCorrupt) && !errors.Is(err, errCorruptDatabase) {
			return end, nil
		}
		if ignoreError(err, errStaleEntry) != nil {
			return end, err
		}
	}
	return start, fs.ErrClosed
}

// verifyRecords returns the offset at which the intact prefix of headers ends.
func (s *chunkStore) verifyRecords(headers []recordHeader) (protocol.Offset, error) {
	reader := recordReader{store: s, pending: headers, bypassesCache: true}
	defer reader.closeFile()
	var buffer []byte
	for _, header := range headers {
		buffer = slices.Grow(buffer, int(header.countRecordBytes()))
		_, err := reader.readPayload(header, buffer[:header.countRecordBytes()])
		if err != nil {
			return header.Offset, err
		}
	}
	return headers[len(headers)-1].End(), nil
}

// recordReader reads the records of one request, and keeps their current file open.
type recordReader struct {
	store  *chunkStore
	file   vfs.File
	fileID fileID
	// pending starts with the record that is read next.
	pending []recordHeader
	// bypassesCache is set for a verification, since intact cached pages would hide corruption on the device.
	bypassesCache bool
}

// readPayload reads a record into buffer, which has its size, and returns the verified payload.
func (r *recordReader) readPayload(header recordHeader, buffer []byte) ([]byte, error) {
	payload, cause := r.readRecord(header, buffer)
	if payload == nil && cause == nil { // The error may have occurred on the way from the device.
		second := recordReader{store: r.store, pending: r.pending[:1], bypassesCache: true}
		payload, cause = second.readRecord(header, buffer)
		second.closeFile()
	}
	r.pending = r.pending[1:]
	if payload != nil {
		return payload, nil
	}
	if isEnvironmentError(cause) {
		return nil, newReadError(header.key, header.Offset, markRefusal(cause))
	}
	exists, lookupErr := r.store.index.hasEntry(header)
	if !exists {
		return nil, cmp.Or(lookupErr, errStaleEntry)
	}
	err := newReadError(header.key, header.Offset, errors.Join(env.ErrCorrupt, cause))
	if r.file == nil {
		r.store.reportDamagedFile(location{file: header.location.file}, err)
	} else {
		info, statErr := r.file.Stat()
		if statErr == nil && info.Size() < header.getEndPosition() {
			r.store.reportDamagedFile(location{header.location.file, info.Size()}, fmt.Errorf("file is truncated: expected at least %d bytes", header.getEndPosition()))
		} else {
			r.store.reportCorruption(header.location, &header, err)
		}
	}
	return nil, err
}

// readRecord returns neither a payload nor an error for a record that fails a checksum.
func (r *recordReader) readRecord(header recordHeader, buffer []byte) ([]byte, error) {
	err := r.readAt(buffer, header.location)
	if stored, _, _ := r.store.marker.decodeHeader(buffer, header.location); err != nil || stored != header {
		return nil, err
	}
	return header.decodePayload(buffer), nil
}

func (r *recordReader) readAt(buffer []byte, source location) error {
	if r.file == nil || r.fileID != source.file {
		r.closeFile()
		// Readahead would fetch other streams, and cache blocks that direct writes have yet to fill.
		file, err := r.store.files.Open(r.store.getFilePath(source.file), vfs.RandomReadsOption)
		if err != nil {
			return err
		}
		r.file, r.fileID = monitoredFile{file, &r.store.stalls}, source.file
		if r.bypassesCache {
			r.dropCachedRecords()
		}
		r.prefetchRecords()
	}
	_, err := r.file.ReadAt(buffer, source.position)
	return err
}

func (r *recordReader) closeFile() {
	if r.file != nil {
		_ = r.file.Close()
		r.file = nil
	}
}
