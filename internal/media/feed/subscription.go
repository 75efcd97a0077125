package feed

import (
	"context"
	"errors"
	"time"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// A player that starts at an old keyframe stays that far behind. A subscription therefore waits for
	// the next one, and takes the latest only after maxJoinWait.
	maxJoinWait = 2500 * time.Millisecond
	// maxBatchBytes, or one frame, is what a blocked subscriber holds.
	maxBatchBytes = 64 << 10
	// maxOriginalBatchBytes replaces it for ReadOriginals, whose subscriber does no I/O.
	maxOriginalBatchBytes = 4 << 20
)

// ErrOverrun fails ReadOriginals if the Feed has dropped the next frame.
var ErrOverrun = errors.New("the subscriber is too slow for the stream")

// Subscription is one position in a Feed. It is not safe for concurrent use.
type Subscription struct {
	// OnSkip, if set, is called when the subscriber was too slow, and skips to a keyframe. It must not block.
	OnSkip func()
	// SourceOffset is that of the first chunk, if ReadOriginals starts there. It is known before any frame.
	SourceOffset *protocol.Offset

	feed       *Feed
	nextNumber int64
	// joinDeadline is zero from the first frame. Until then, nextNumber is the join point at the start.
	joinDeadline time.Time
	// hasKeyframe is false while frames are skipped. keyframe is the one that ended that.
	hasKeyframe bool
	keyframe    mpegts.Payload
	readOffset  protocol.Offset
	batch       []*demux.Frame
	keepsFrames bool

	// These require the Feed's mutex. heldEntries are those of batch and of the kept frames, oldest first.
	heldEntries []*entry
	onEviction  func(cause error)
}

// Subscribe returns a subscription that starts at the next keyframe.
func (f *Feed) Subscribe() *Subscription {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	s := &Subscription{feed: f, nextNumber: f.getJoinNumber(), joinDeadline: time.Now().Add(maxJoinWait)}
	f.subscriptions[s] = struct{}{}
	return s
}

// SetEvictionHandler sets the function that interrupts a subscriber whose frames must be released. It must not block.
func (s *Subscription) SetEvictionHandler(onEviction func(cause error)) {
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	s.onEviction = onEviction
}

// KeepFrames extends the validity of the frames that were read, to the end of that of the next batch.
func (s *Subscription) KeepFrames() { s.keepsFrames = true }

func (s *Subscription) close() {
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	s.releaseEntries()
	delete(s.feed.subscriptions, s)
}

// holdFrame adds frame, which is part of next, to the batch. It requires the Feed's mutex.
func (s *Subscription) holdFrame(next *entry, frame *demux.Frame) {
	next.holderCount++
	s.batch, s.heldEntries = append(s.batch, frame), append(s.heldEntries, next)
}

// releaseEntries requires the Feed's mutex.
func (s *Subscription) releaseEntries() {
	for _, held := range s.heldEntries {
		held.holderCount--
		if held.holderCount == 0 && held.isDropped {
			s.feed.pinnedBytes -= held.byteCount
		}
	}
	clear(s.heldEntries)
	s.heldEntries = s.heldEntries[:0]
}

// SkipToKeyframe continues at the latest keyframe, or at the next one if that was already read.
func (s *Subscription) SkipToKeyframe() {
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	s.nextNumber, s.hasKeyframe, s.joinDeadline = max(s.nextNumber, s.feed.getJoinNumber()), false, time.Time{}
}

// ReadFrames returns the next frames, which are valid until the next call. It returns none and no
// error if timeout, which may be nil, fires first. IsEnd holds for the error after the last frame.
func (s *Subscription) ReadFrames(ctx context.Context, timeout <-chan time.Time) ([]*demux.Frame, error) {
	return s.waitForBatch(ctx, timeout, func() error {
		s.collectShifted()
		return nil
	})
}

// ReadOriginals is ReadFrames for a subscriber that needs every frame from the latest keyframe on,
// with the times of demux.Demuxer.
func (s *Subscription) ReadOriginals(ctx context.Context, timeout <-chan time.Time) ([]*demux.Frame, error) {
	s.joinDeadline = time.Time{}
	return s.waitForBatch(ctx, timeout, func() error {
		f := s.feed
		if s.nextNumber < f.firstNumber {
			return ErrOverrun
		}
		for byteCount := 0; s.nextNumber < f.getEndNumber() && byteCount < maxOriginalBatchBytes; s.nextNumber++ {
			next := f.entries[s.nextNumber-f.firstNumber]
			s.holdFrame(next, &next.original)
			byteCount += next.byteCount
		}
		if s.nextNumber == f.getEndNumber() {
			s.readOffset = f.readOffset
		}
		return nil
	})
}

// GetReadOffset returns the end of the chunks from which ReadOriginals has returned every complete frame.
func (s *Subscription) GetReadOffset() protocol.Offset { return s.readOffset }

// waitForBatch calls collect with the Feed's mutex.
func (s *Subscription) waitForBatch(ctx context.Context, timeout <-chan time.Time, collect func() error) ([]*demux.Frame, error) {
	clear(s.batch)
	s.batch = s.batch[:0]
	defer func() { s.keepsFrames = false }()
	for ctx.Err() == nil {
		changed, err := s.collectBatch(collect)
		if err != nil || len(s.batch) > 0 {
			return s.batch, err
		}
		var joinTimeout <-chan time.Time
		if wait := time.Until(s.joinDeadline); wait > 0 {
			joinTimeout = time.After(wait)
		}
		select {
		case <-changed:
		case <-joinTimeout:
		case <-ctx.Done():
		case <-timeout:
			return nil, nil
		}
	}
	return nil, context.Cause(ctx)
}

func (s *Subscription) collectBatch(collect func() error) (changed <-chan struct{}, err error) {
	f := s.feed
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !s.keepsFrames {
		s.releaseEntries()
	}
	if f.hasFailed() {
		return nil, f.err
	}
	err = collect()
	if err == nil && len(s.batch) == 0 {
		err = f.err
	}
	return f.changed, err
}

func (s *Subscription) collectShifted() {
	f := s.feed
	if !s.joinDeadline.IsZero() && !s.selectStart() {
		return
	}
	if s.nextNumber < f.firstNumber {
		s.nextNumber, s.hasKeyframe = f.getJoinNumber(), false
		if s.OnSkip != nil {
			s.OnSkip()
		}
	}
	for byteCount := 0; s.nextNumber < f.getEndNumber() && byteCount < maxBatchBytes; s.nextNumber++ {
		next := f.entries[s.nextNumber-f.firstNumber]
		isAccepted := next.isKept && s.acceptFrame(&next.shifted)
		if isAccepted {
			s.holdFrame(next, &next.shifted)
			byteCount += next.byteCount
		}
	}
}

// selectStart reports whether it has set the first frame.
func (s *Subscription) selectStart() bool {
	f := s.feed
	if f.joinNumber < 0 || (f.joinNumber == s.nextNumber && f.err == nil && time.Now().Before(s.joinDeadline)) {
		return false
	}
	s.nextNumber, s.joinDeadline = f.joinNumber, time.Time{}
	return true
}

// acceptFrame also omits the audio that precedes the first keyframe, and the leading pictures of an
// open GOP, which refer to pictures before it.
func (s *Subscription) acceptFrame(frame *demux.Frame) bool {
	if !s.hasKeyframe && frame.IsJoinPoint() {
		s.hasKeyframe, s.keyframe = true, mpegts.Payload{DecodeTicks: frame.DecodeTicks, PresentationTicks: frame.PresentationTicks}
	}
	if frame.TrackIndex == demux.VideoTrack {
		return s.hasKeyframe && frame.PresentationTicks >= s.keyframe.PresentationTicks
	}
	return s.hasKeyframe && frame.DecodeTicks >= s.keyframe.DecodeTicks
}
