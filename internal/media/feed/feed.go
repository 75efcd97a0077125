// Package feed demultiplexes a stream once, and shares its frames among all of its outputs.
//
// Invariants:
//   - A Feed never waits for a subscriber. It keeps the frames from the latest keyframe and those of the
//     last maxLag, within maxRetainedBytes. A subscriber that needs an earlier one skips to a keyframe.
//   - A subscriber's frames start at a keyframe, and their times are continuous across sessions.
//   - After a failure of the source, such as a deletion, a subscriber gets no further frame.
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
	// frameOverheadBytes covers an entry, and unitOverheadBytes a slice header.
	frameOverheadBytes, unitOverheadBytes = 256, 24
)

// Source is the committed log of one broadcast, from a keyframe on.
type Source interface {
	// ReadChunks waits for the next chunks. It returns io.EOF at the end, and retries what can be retried.
	ReadChunks(ctx context.Context) ([]protocol.Chunk, error)
	Close()
}

type entry struct {
	// original has the times of the Demuxer, and shifted those of the Timeline. isKept is false if the latter omits it.
	original, shifted demux.Frame
	isKept            bool
	arrivalTime       time.Time
}

func (e *entry) countBytes() int {
	return len(e.original.Data) + frameOverheadBytes + unitOverheadBytes*len(e.original.Units)
}

// Feed holds the recent frames of one broadcast. It is safe for concurrent use.
type Feed struct {
	mutex sync.Mutex
	// entries starts with frame number firstNumber.
	entries       []*entry
	firstNumber   int64
	retainedBytes int
	// joinNumber is that of the latest keyframe, or of the frame with the mark before it. It is -1 if there is none.
	joinNumber int64
	// markNumber is that of the last frame with a mark if no picture has followed it, and otherwise -1.
	markNumber int64
	// readOffset is the end of the last chunk.
	readOffset protocol.Offset
	// err is the result of Run.
	err error
	// changed is closed and replaced when entries or err change.
	changed chan struct{}
}

// New returns a Feed without frames.
func New() *Feed { return &Feed{joinNumber: -1, markNumber: -1, changed: make(chan struct{})} }

// Run demultiplexes source, and closes it. It returns io.EOF at the end of the broadcast.
func (f *Feed) Run(ctx context.Context, source Source, budget *Budget) (err error) {
	defer source.Close()
	defer func() { f.setResult(err) }()
	var demuxer demux.Demuxer
	var timeline demux.Timeline
	account := budget.OpenAccount()
	defer account.Close()
	for err == nil {
		var frames []demux.Frame
		frames, err = readFrames(ctx, source, &demuxer)
		retainedBytes := f.addFrames(frames, demuxer.GetEndOffset(), &timeline, time.Now())
		if err == nil {
			err = account.SetUsage(retainedBytes + demuxer.CountHeldBytes())
		}
	}
	return err
}

func readFrames(ctx context.Context, source Source, demuxer *demux.Demuxer) (frames []demux.Frame, err error) {
	chunks, err := source.ReadChunks(ctx)
	if errors.Is(err, io.EOF) {
		return demuxer.Flush(), err
	}
	for _, chunk := range chunks {
		completed, err := demuxer.AddChunk(chunk)
		if err != nil {
			return nil, err
		}
		frames = append(frames, completed...)
	}
	return frames, err
}

func (f *Feed) addFrames(frames []demux.Frame, readOffset protocol.Offset, timeline *demux.Timeline, now time.Time) (retainedBytes int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, frame := range frames {
		added, number := &entry{original: frame, arrivalTime: now}, f.getEndNumber()
		added.shifted, added.isKept = timeline.ShiftFrame(frame)
		if len(frame.Marks) > 0 {
			f.markNumber = number
		}
		switch {
		case frame.IsJoinPoint() && f.markNumber >= f.firstNumber:
			f.joinNumber = f.markNumber
		case frame.IsJoinPoint():
			f.joinNumber = number
		}
		if frame.IsMainTrack() {
			f.markNumber = -1
		}
		f.entries, f.retainedBytes = append(f.entries, added), f.retainedBytes+added.countBytes()
	}
	f.readOffset = readOffset
	f.trimEntries(now)
	if len(frames) > 0 {
		f.notifySubscribers()
	}
	return f.retainedBytes
}

func (f *Feed) trimEntries(now time.Time) {
	for len(f.entries) > 0 && (f.retainedBytes > maxRetainedBytes || (f.firstNumber != f.joinNumber && now.Sub(f.entries[0].arrivalTime) > maxLag)) {
		f.retainedBytes -= f.entries[0].countBytes()
		f.entries[0] = nil
		f.entries, f.firstNumber = f.entries[1:], f.firstNumber+1
	}
	if f.joinNumber < f.firstNumber {
		f.joinNumber = -1
	}
}

func (f *Feed) setResult(err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.err = err
	f.notifySubscribers()
}

func (f *Feed) notifySubscribers() {
	close(f.changed)
	f.changed = make(chan struct{})
}

func (f *Feed) getEndNumber() int64 { return f.firstNumber + int64(len(f.entries)) }

// getJoinNumber returns the number from which the next keyframe is at or after the latest one.
func (f *Feed) getJoinNumber() int64 {
	switch {
	case f.joinNumber >= 0:
		return f.joinNumber
	case f.markNumber >= f.firstNumber: // The next picture may be the keyframe of that mark.
		return f.markNumber
	default:
		return f.getEndNumber()
	}
}

// hasFailed requires the mutex. The frames before the end of a broadcast that has timed out are still valid.
func (f *Feed) hasFailed() bool {
	return f.err != nil && !IsEnd(f.err)
}

// IsEnd reports whether err is the end of a broadcast, which its publisher has ended or which has timed out.
func IsEnd(err error) bool {
	return errors.Is(err, io.EOF) || (err != nil && protocol.GetCode(err) == protocol.CodeIncomplete)
}
