package world

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

type storedChunk struct {
	protocol.Chunk
	isCorrupt bool
	// isKnownCorrupt is set once a read of the payload has found the corruption.
	isKnownCorrupt bool
}

// chunkList is sorted by offset. It may have gaps, but no overlaps.
type chunkList []storedChunk

// findChunk returns the index of the first chunk that ends above offset, and whether that chunk
// contains offset.
func (l chunkList) findChunk(offset protocol.Offset) (int, bool) {
	index := sort.Search(len(l), func(index int) bool { return l[index].End() > offset })
	return index, index < len(l) && l[index].Offset <= offset
}

// insertChunk replaces the chunks that overlap chunk, and reports whether there were any.
func (l chunkList) insertChunk(chunk protocol.Chunk) (chunkList, bool) {
	first, _ := l.findChunk(chunk.Offset)
	last := first
	for last < len(l) && l[last].Offset < chunk.End() {
		last++
	}
	return slices.Replace(l, first, last, storedChunk{Chunk: chunk}), last > first
}

// iterateContiguous yields chunks from the one that contains from, up to end, a gap or a chunk
// known to be corrupt. With verify, it detects the corruption of the chunks that it visits.
func (l chunkList) iterateContiguous(from, end protocol.Offset, verify bool) iter.Seq[protocol.Chunk] {
	return func(yield func(protocol.Chunk) bool) {
		index, _ := l.findChunk(from)
		for next := from; next < end && index < len(l) && l[index].Offset <= next; index++ {
			stored := &l[index]
			stored.isKnownCorrupt = stored.isKnownCorrupt || verify && stored.isCorrupt
			if stored.isKnownCorrupt || !yield(stored.Chunk) {
				return
			}
			next = stored.End()
		}
	}
}

// chunkStore implements env.ChunkStore for one boot. A read sees the disk as it is when the
// read completes.
type chunkStore struct {
	syncQueue
	disk            *Disk
	deferredAppends []func()
}

func (s *chunkStore) Append(key record.SegmentKey, chunks []protocol.Chunk, done func(error)) {
	s.StartSync()
	if s.disk.IsFull && !s.disk.hasFailed {
		s.boot.scheduleCompletion(0, func() { done(fmt.Errorf("append to segment %s: %w", key, env.ErrDiskFull)) })
		return
	}
	s.enqueueWrite(s.disk.ChunkSyncLatency, pendingWrite{unitCount: len(chunks), done: done, persist: func(chunkCount int) {
		for _, chunk := range chunks[:chunkCount] {
			list, hasOverwritten := s.disk.image.segments[key].insertChunk(chunk)
			s.disk.image.segments[key] = list
			if hasOverwritten {
				s.reportRemoval(key)
			}
		}
	}})
}

func (s *chunkStore) AppendDeferred(key record.SegmentKey, chunks []protocol.Chunk, maxDelay time.Duration, done func(error)) {
	if maxDelay == 0 {
		s.Append(key, chunks, done)
		return
	}
	s.deferredAppends = append(s.deferredAppends, func() { s.Append(key, chunks, done) })
	s.boot.scheduleCompletion(maxDelay, s.StartSync)
}

func (s *chunkStore) StartSync() {
	deferredAppends := s.deferredAppends
	s.deferredAppends = nil
	for _, startAppend := range deferredAppends {
		startAppend()
	}
}

func (s *chunkStore) Delete(key record.SegmentKey, done func(error)) {
	s.StartSync()
	s.enqueueWrite(s.disk.ChunkSyncLatency, pendingWrite{unitCount: 1, done: done, persist: func(int) {
		s.disk.node.world.Tracef("%s deletes segment %s", s.disk.node.ID, key)
		delete(s.disk.image.segments, key)
		s.reportRemoval(key)
	}})
}

func (s *chunkStore) Read(key record.SegmentKey, from, end protocol.Offset, maxBytes int, done func([]protocol.Chunk, error)) {
	s.scheduleRead(func() {
		var chunks []protocol.Chunk
		byteCount := 0
		for chunk := range s.disk.image.segments[key].iterateContiguous(from, end, true) {
			chunks = append(chunks, chunk)
			if byteCount += len(chunk.Payload); byteCount >= maxBytes {
				break
			}
		}
		done(chunks, s.getReadError(key, from))
	})
}

func (s *chunkStore) ReadHeaders(key record.SegmentKey, from, end protocol.Offset, maxCount int, done func([]protocol.ChunkHeader, error)) {
	s.scheduleRead(func() {
		var headers []protocol.ChunkHeader
		for chunk := range s.disk.image.segments[key].iterateContiguous(from, end, false) {
			if headers = append(headers, chunk.ChunkHeader); len(headers) >= maxCount {
				break
			}
		}
		done(headers, s.getReadError(key, from))
	})
}

func (s *chunkStore) FindEnd(key record.SegmentKey, start protocol.Offset, verify bool, done func(protocol.Offset, error)) {
	s.scheduleRead(func() {
		end := start
		for chunk := range s.disk.image.segments[key].iterateContiguous(start, math.MaxUint64, verify) {
			end = chunk.End()
		}
		done(end, nil)
	})
}

func (s *chunkStore) ListSegments(after record.SegmentKey, maxCount int, done func([]record.SegmentKey, error)) {
	s.scheduleRead(func() {
		keys := slices.DeleteFunc(s.disk.ListSegments(), func(key record.SegmentKey) bool { return key.Compare(after) <= 0 })
		done(keys[:min(len(keys), maxCount)], nil)
	})
}

func (s *chunkStore) GetHealth() env.DiskHealth {
	return env.DiskHealth{Failed: s.disk.hasFailed, Full: s.disk.IsFull, SyncLatency: s.disk.ChunkSyncLatency}
}

func (s *chunkStore) scheduleRead(read func()) {
	s.boot.scheduleCompletion(s.disk.drawLatency(s.disk.ReadLatency), read)
}

func (s *chunkStore) getReadError(key record.SegmentKey, offset protocol.Offset) error {
	chunks := s.disk.image.segments[key]
	index, found := chunks.findChunk(offset)
	switch {
	case !found:
		return fmt.Errorf("read segment %s at offset %d: %w", key, offset, env.ErrNotStored)
	case chunks[index].isKnownCorrupt:
		return fmt.Errorf("read segment %s at offset %d: %w", key, offset, env.ErrCorrupt)
	default:
		return nil
	}
}

func (s *chunkStore) reportRemoval(key record.SegmentKey) {
	if s.disk.OnChunksRemoved != nil {
		s.disk.OnChunksRemoved(key)
	}
}
