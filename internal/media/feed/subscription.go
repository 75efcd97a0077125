package feed

import (
	"context"
	"time"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mpegts"
)

const (
	// A player that starts at an old keyframe stays that far behind. A subscription therefore waits for
	// the next one, and takes the latest only after maxJoinWait.
	maxJoinWait = 2500 * time.Millisecond
	// maxBatchBytes, or one frame, is what a blocked subscriber holds.
	maxBatchBytes = 64 << 10
)

// Subscription is one position in a Feed. It is not safe for concurrent use.
type Subscription struct {
	// OnSkip, if set, is called when the subscriber was too slow, and skips to a keyframe. It must not block.
	OnSkip func()

	feed       *Feed
	nextNumber int64
	// joinDeadline is zero from the first frame. Until then, nextNumber is the join point at the start.
	joinDeadline time.Time
	// hasKeyframe is false while frames are skipped. keyframe is the one that ended that.
	hasKeyframe bool
	keyframe    mpegts.Payload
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
	clear(s.batch)
	s.batch = s.batch[:0]
	defer func() { s.keepsFrames = false }()
	for ctx.Err() == nil {
		changed, err := s.collectBatch()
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

func (s *Subscription) collectBatch() (changed <-chan struct{}, err error) {
	f := s.feed
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !s.keepsFrames {
		s.releaseEntries()
	}
	if f.hasFailed() {
		return nil, f.err
	}
	s.collectShifted()
	if len(s.batch) == 0 {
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
		if s.acceptFrame(&next.Frame) {
			next.holderCount++
			s.batch, s.heldEntries = append(s.batch, &next.Frame), append(s.heldEntries, next)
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
