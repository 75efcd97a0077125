// Package feed demultiplexes a stream once, and shares its frames among all of its outputs.
//
// Invariants:
//   - A Feed never waits for a subscriber. It keeps the frames from the latest keyframe and those of the
//     last maxLag, within maxRetainedBytes. A subscriber that needs an earlier one skips to a keyframe.
//   - A subscriber's frames start at a keyframe, and their times are continuous across sessions.
//   - After a failure of the source, such as a deletion, a subscriber gets no further frame.
//   - A frame is charged to the Budget until neither the Feed nor a subscriber holds it.
package feed

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxLag is how long after its arrival a frame is kept for a slow subscriber.
	maxLag = 3 * time.Second
	// maxRetainedBytes holds 10 s of a 50 Mbps stream.
	maxRetainedBytes = 64 << 20
	// maxPinnedBytes limits the dropped frames that slow subscribers are still sending.
	maxPinnedBytes = 64 << 20
	// entryOverheadBytes covers an entry without its frame.
	entryOverheadBytes = 64
)

var errTooSlow = protocol.Errorf(protocol.CodeOverloaded, "this reader is more than %v behind, and such readers of the stream hold more than %d bytes of frames", maxLag, maxPinnedBytes)

// Source is the committed log of one broadcast, from a keyframe on.
type Source interface {
	// ReadChunks waits for the next chunks. It returns io.EOF at the end, and retries what can be retried.
	ReadChunks(ctx context.Context) ([]protocol.Chunk, error)
	Close()
}

type entry struct {
	// Frame has the times of the Timeline.
	demux.Frame
	arrivalTime time.Time
	byteCount   int
	// holderCount counts the subscribers that have the frame in their batch. It and isDropped require the Feed's mutex.
	holderCount int
	isDropped   bool
}

// Feed holds the recent frames of one broadcast. It is safe for concurrent use.
type Feed struct {
	// findSets may be nil.
	findSets demux.FindSetsFunc

	mutex sync.Mutex
	// entries starts with frame number firstNumber.
	entries       []*entry
	firstNumber   int64
	retainedBytes int
	// pinnedBytes counts the dropped entries that have a holder.
	pinnedBytes   int
	subscriptions map[*Subscription]struct{}
	// joinNumber is that of the latest keyframe, or -1 if there is none.
	joinNumber int64
	// err is the result of Run.
	err error
	// changed is closed and replaced when entries or err change.
	changed chan struct{}
}

// New returns a Feed without frames.
func New() *Feed {
	return &Feed{subscriptions: map[*Subscription]struct{}{}, joinNumber: -1, changed: make(chan struct{})}
}

// addEntries returns the memory that the Feed and its subscribers hold.
func (f *Feed) addEntries(entries []*entry, now time.Time) (heldBytes int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, added := range entries {
		added.arrivalTime = now
		if added.IsJoinPoint() {
			f.joinNumber = f.getEndNumber()
		}
		f.entries, f.retainedBytes = append(f.entries, added), f.retainedBytes+added.byteCount
	}
	f.trimEntries(now)
	if f.pinnedBytes > maxPinnedBytes {
		f.evictSubscribers(errTooSlow)
	}
	if len(entries) > 0 {
		f.notifySubscribers()
	}
	return f.retainedBytes + f.pinnedBytes
}

func (f *Feed) trimEntries(now time.Time) {
	for len(f.entries) > 0 && (f.retainedBytes > maxRetainedBytes || (f.firstNumber != f.joinNumber && now.Sub(f.entries[0].arrivalTime) > maxLag)) {
		f.dropFirstEntry()
	}
}

func (f *Feed) dropFirstEntry() {
	first := f.entries[0]
	first.isDropped, f.retainedBytes = true, f.retainedBytes-first.byteCount
	if first.holderCount > 0 {
		f.pinnedBytes += first.byteCount
	}
	f.entries[0] = nil
	f.entries, f.firstNumber = f.entries[1:], f.firstNumber+1
	if f.joinNumber < f.firstNumber {
		f.joinNumber = -1
	}
}

// evictSubscribers ends those that hold a dropped frame. It requires the mutex.
func (f *Feed) evictSubscribers(cause error) {
	for s := range f.subscriptions {
		if s.onEviction != nil && len(s.heldEntries) > 0 && s.heldEntries[0].isDropped {
			s.onEviction(cause)
		}
	}
}

// setResult releases all frames unless err is the end of the broadcast.
func (f *Feed) setResult(err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.err = err
	if f.hasFailed() {
		for len(f.entries) > 0 {
			f.dropFirstEntry()
		}
		f.evictSubscribers(err)
	}
	f.notifySubscribers()
}

func (f *Feed) notifySubscribers() {
	close(f.changed)
	f.changed = make(chan struct{})
}

func (f *Feed) getEndNumber() int64 { return f.firstNumber + int64(len(f.entries)) }

// getJoinNumber returns the number from which the next keyframe is at or after the latest one.
func (f *Feed) getJoinNumber() int64 {
	if f.joinNumber >= 0 {
		return f.joinNumber
	}
	return f.getEndNumber()
}

// hasFailed requires the mutex. The frames before the end of a broadcast that has timed out are still valid.
func (f *Feed) hasFailed() bool {
	return f.err != nil && !IsEnd(f.err)
}

// IsEnd reports whether err is the end of a broadcast, which its publisher has ended or which has timed out.
func IsEnd(err error) bool {
	return errors.Is(err, io.EOF) || (err != nil && protocol.GetCode(err) == protocol.CodeIncomplete)
}
