package transport

import (
	"context"
	"sync"

	"github.com/covey-live/baton/internal/core/env"
)

// maxReorderBytes covers 320 ms, or two retransmissions, at 800 Mbit/s.
const maxReorderBytes = 32 << 20

// sequencer makes the connections of a link deliver each frame once, in sequence order. A connection
// that is ahead continues to read up to maxReorderBytes: TCP enlarges a receive window only while it
// is read, and a closed window costs the sender further round trips.
type sequencer struct {
	mutex sync.Mutex
	// ready holds undelivered frames up to nextSequence, and early those after the first gap.
	ready                           []frame
	early                           map[uint32]frame
	deliveredSequence, nextSequence uint32
	bufferedBytes                   int
	isDelivering                    bool
	// advanced is non-nil while a connection waits, and is closed when deliveredSequence changes.
	advanced chan struct{}
}

func isBefore(sequence, other uint32) bool { return int32(sequence-other) < 0 }

func isConsecutive(frames []frame, firstSequence uint32) bool {
	for index := range frames {
		if frames[index].sequence != firstSequence+uint32(index) {
			return false
		}
	}
	return true
}

func countBufferedBytes(frames ...frame) (byteCount int) {
	for index := range frames {
		byteCount += env.QueueOverheadBytes + len(frames[index].body)
	}
	return byteCount
}

// submitFrames passes all frames before the first gap to deliver, whose calls never overlap and may
// overwrite frames. While the buffer is full, it blocks until the last of frames is delivered or ctx ends.
func (s *sequencer) submitFrames(ctx context.Context, frames []frame, deliver func([]frame)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lastSequence := frames[len(frames)-1].sequence
	if len(s.early) == 0 && !s.isDelivering && isConsecutive(frames, s.nextSequence) { // This saves a copy.
		s.ready, s.nextSequence = frames, lastSequence+1
		s.bufferedBytes += countBufferedBytes(frames...)
	} else {
		for _, added := range frames {
			s.addFrame(added)
		}
	}
	for len(s.ready) > 0 && !s.isDelivering {
		s.deliverReadyFrames(deliver)
	}
	for s.bufferedBytes > maxReorderBytes && !isBefore(lastSequence, s.deliveredSequence) && ctx.Err() == nil {
		s.waitForDelivery(ctx)
	}
}

func (s *sequencer) addFrame(added frame) {
	if _, isDuplicate := s.early[added.sequence]; isDuplicate || isBefore(added.sequence, s.nextSequence) {
		return
	}
	s.bufferedBytes += countBufferedBytes(added)
	if added.sequence != s.nextSequence {
		if s.early == nil {
			s.early = map[uint32]frame{}
		}
		s.early[added.sequence] = added
		return
	}
	for found := true; found; added, found = s.early[s.nextSequence] {
		delete(s.early, s.nextSequence)
		s.ready = append(s.ready, added)
		s.nextSequence++
	}
}

// deliverReadyFrames releases the mutex meanwhile.
func (s *sequencer) deliverReadyFrames(deliver func([]frame)) {
	frames, byteCount := s.ready, countBufferedBytes(s.ready...)
	s.ready, s.isDelivering = nil, true
	s.mutex.Unlock()
	deliver(frames)
	s.mutex.Lock()
	s.bufferedBytes -= byteCount
	s.deliveredSequence += uint32(len(frames))
	s.isDelivering = false
	if s.advanced != nil {
		close(s.advanced)
		s.advanced = nil
	}
}

// waitForDelivery releases the mutex meanwhile.
func (s *sequencer) waitForDelivery(ctx context.Context) {
	if s.advanced == nil {
		s.advanced = make(chan struct{})
	}
	advanced := s.advanced
	s.mutex.Unlock()
	defer s.mutex.Lock()
	select {
	case <-advanced:
	case <-ctx.Done():
	}
}
