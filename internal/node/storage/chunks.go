package storage

import (
	"errors"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// maxQueuedRequests bounds each queue of reads and the queue of deletions. It exceeds one request
// for each of 40,000 streams.
const maxQueuedRequests = 1 << 16

// chunkStore implements env.ChunkStore. Each kind of request has its own goroutines, so that
// none waits behind a slower kind.
type chunkStore struct {
	*chunkDirectory
	index                                           *chunkIndex
	writer                                          *chunkWriter
	reclaimer                                       *reclaimer
	lookups, reads, verifications, audits, listings *workerPool
}

func openChunkStore(disk *disk) (*chunkStore, error) {
	directory, err := openChunkDirectory(disk)
	if err != nil {
		return nil, err
	}
	index, start, err := openChunkIndex(disk)
	if err != nil {
		return nil, err
	}
	log, err := openDeletionLog(directory)
	if err != nil {
		return nil, errors.Join(err, index.Close())
	}
	nextFile, err := recoverIndex(directory, index, log, start)
	if err != nil {
		return nil, errors.Join(err, index.Close())
	}
	newPool := func(maxWorkers int) *workerPool {
		return &workerPool{tasks: disk.tasks, maxWorkers: maxWorkers, maxJobs: maxQueuedRequests}
	}
	s := &chunkStore{
		chunkDirectory: directory, index: index, writer: newChunkWriter(directory, index, nextFile),
		lookups: newPool(4), reads: newPool(16), verifications: newPool(4), audits: newPool(4), listings: newPool(2),
	}
	s.reclaimer = newReclaimer(s, log)
	index.onCorruption, index.onReplacedEntry = s.reclaimer.requestRebuild, s.reclaimer.removeIfDamaged
	directory.onDamagedFile, s.writer.onNewCandidate = s.writer.closeFileIfActive, s.reclaimer.scheduleRound
	return s, nil
}

// Close saves the checkpoint, so that the next start scans nothing.
func (s *chunkStore) Close() error {
	s.writer.closeFile()
	if s.getFailure() == nil {
		_ = s.failOnError(s.index.Flush())
	}
	return s.index.Close()
}

func (s *chunkStore) Append(key record.SegmentKey, chunks []protocol.Chunk, done func(error)) {
	s.AppendDeferred(key, chunks, 0, done)
}

func (s *chunkStore) AppendDeferred(key record.SegmentKey, chunks []protocol.Chunk, maxDelay time.Duration, done func(error)) {
	err := validateAppend(key, chunks)
	if err != nil {
		s.postError(err, done)
		return
	}
	// Only the payloads are immutable: the caller may reuse its slice.
	s.writer.submitRequest(writeRequest{key: key, chunks: slices.Clone(chunks), maxDelay: maxDelay, done: done})
}

func (s *chunkStore) StartSync() { s.writer.startSync() }

func (s *chunkStore) Read(key record.SegmentKey, from, end protocol.Offset, maxBytes int, done func([]protocol.Chunk, error)) {
	submitQuery(s.index, s.reads, done, func() ([]protocol.Chunk, error) { return s.readChunks(key, from, end, maxBytes, false) })
}

func (s *chunkStore) ReadUncached(key record.SegmentKey, from, end protocol.Offset, maxBytes int, done func([]protocol.Chunk, error)) {
	submitQuery(s.index, s.reads, done, func() ([]protocol.Chunk, error) { return s.readChunks(key, from, end, maxBytes, true) })
}

func (s *chunkStore) ReadHeaders(key record.SegmentKey, from, end protocol.Offset, maxCount int, done func([]protocol.ChunkHeader, error)) {
	submitQuery(s.index, s.lookups, done, func() ([]protocol.ChunkHeader, error) { return s.readChunkHeaders(key, from, end, maxCount) })
}

func (s *chunkStore) FindEnd(key record.SegmentKey, start protocol.Offset, verify bool, done func(protocol.Offset, error)) {
	pool, find := s.lookups, s.findIndexedEnd
	if verify {
		pool, find = s.verifications, s.findVerifiedEnd
	}
	submitQuery(s.index, pool, done, func() (protocol.Offset, error) {
		end, err := find(key, start)
		if err == nil {
			err = s.checkEndIsCertain(key, end)
		}
		return end, err
	})
}

func (s *chunkStore) FindEnds(starts []env.SegmentStart, done func([]protocol.Offset, error)) {
	submitQuery(s.index, s.audits, done, func() (ends []protocol.Offset, err error) {
		ends = make([]protocol.Offset, len(starts))
		for index, segment := range starts {
			ends[index], err = s.findAuditedEnd(segment.Key, segment.Start)
			if err != nil {
				return nil, err
			}
		}
		return ends, nil
	})
}

func (s *chunkStore) ListSegments(after record.SegmentKey, maxCount int, done func([]record.SegmentKey, error)) {
	submitQuery(s.index, s.listings, done, func() ([]record.SegmentKey, error) { return s.index.listSegments(after, maxCount) })
}

func (s *chunkStore) ListStreamSegments(after record.SegmentKey, maxCount int, done func([]record.SegmentKey, error)) {
	submitQuery(s.index, s.listings, done, func() ([]record.SegmentKey, error) {
		return s.index.listSegmentsBelow(encodeStreamEnd(after.Stream), after, maxCount)
	})
}

func (s *chunkStore) Delete(key record.SegmentKey, done func(error)) {
	s.reclaimer.submitDeletion(key, done)
}

func (s *chunkStore) GetHealth() env.DiskHealth {
	isStalled := s.stalls.isStalled.Load()
	return env.DiskHealth{
		Failed: isStalled || s.index.checkComplete() != nil, IsStalled: isStalled,
		Full: s.isFull.Load(), IsWaitingForSpace: s.spaceWaitCount.Load() > 0, SyncLatency: s.writer.getSyncLatency(),
	}
}

func (s *chunkStore) GetSpareBytes() int64 { return s.spareBytes.Load() }

func (s *chunkStore) GetPosition() env.ChunkPosition {
	return env.ChunkPosition(s.writer.position.Load())
}

func submitQuery[T any](index *chunkIndex, pool *workerPool, done func(T, error), query func() (T, error)) {
	isQueued := pool.submit(func() {
		result, err := runQuery(index, query)
		index.disk.Run(func() { done(result, err) })
	})
	if !isQueued {
		var zero T
		index.disk.refuseRequest("max_queued_reads", pool.maxJobs, func(err error) { done(zero, err) })
	}
}
