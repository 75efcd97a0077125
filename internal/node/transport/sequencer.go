package transport

import (
	"context"
	"sync"
)

// maxReorderBytes covers 160 ms, or one retransmission, at 800 Mbit/s.
const maxReorderBytes = 16 << 20

// sequencer makes the connections of a link deliver in sequence order. A connection that is ahead
// continues to read up to maxReorderBytes: TCP enlarges a receive window only while it is read,
// and a closed window costs the sender further round trips.
type sequencer struct {
	mutex        sync.Mutex
	nextSequence uint32
	// pending holds the batches that arrived early, by their first sequence number.
	pending      map[uint32]receivedBatch
	pendingBytes int
	// advanced is non-nil while a connection waits, and is closed when nextSequence changes.
	advanced chan struct{}
}

// submitBatch passes batch, and the pending batches that follow it, to deliver. If batch is early,
// a later call delivers it. submitBatch blocks while there is no room for it, until ctx ends.
func (s *sequencer) submitBatch(ctx context.Context, batch receivedBatch, deliver func(receivedBatch)) {
	for isNext := s.admitBatch(ctx, batch); isNext; batch, isNext = s.advanceSequence(batch.frameCount) {
		deliver(batch)
	}
}

// admitBatch reports whether batch is next. Otherwise batch is pending, or ctx has ended.
func (s *sequencer) admitBatch(ctx context.Context, batch receivedBatch) (isNext bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ctx.Err() == nil {
		if s.nextSequence == batch.firstSequence {
			return true
		}
		if s.pendingBytes+batch.byteCount <= maxReorderBytes {
			if s.pending == nil {
				s.pending = map[uint32]receivedBatch{}
			}
			s.pending[batch.firstSequence] = batch
			s.pendingBytes += batch.byteCount
			return false
		}
		if s.advanced == nil {
			s.advanced = make(chan struct{})
		}
		advanced := s.advanced
		s.mutex.Unlock()
		select {
		case <-advanced:
		case <-ctx.Done():
		}
		s.mutex.Lock()
	}
	return false
}

// advanceSequence skips frameCount delivered frames, and takes the pending batch that follows them.
func (s *sequencer) advanceSequence(frameCount uint32) (next receivedBatch, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nextSequence += frameCount
	if s.advanced != nil {
		close(s.advanced)
		s.advanced = nil
	}
	next, found = s.pending[s.nextSequence]
	delete(s.pending, s.nextSequence)
	s.pendingBytes -= next.byteCount
	return next, found
}
