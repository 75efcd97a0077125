package logreader

import (
	"context"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

const (
	// A late cursor looks for the latest keyframe once per skipInterval, after which the previous one is outdated.
	skipInterval = time.Second
	// skipDelay lets a cursor at the live end pass that keyframe by itself. Its chunks are old too if the publisher
	// has a backlog, or if this node's clock is ahead.
	skipDelay = 200 * time.Millisecond
	// maxSliceBytes bounds what a slow client must take before the next chance of a skip.
	maxSliceBytes = 32 << 10
)

// liveSkipper moves a live cursor to the latest keyframe.
type liveSkipper struct {
	// findStart delivers the zero position after a failure.
	findStart     func(done func(read.Position))
	skipsWhenLate bool
	// previous is the last chunk that the cursor returned, or zero.
	previous protocol.ChunkHeader
	// lookups is not nil while a lookup is pending, and latest is the result of the last one.
	lookups chan keyframeLookup
	latest  keyframeLookup
	// hasSkipped lasts until the next chunk is returned.
	hasSkipped bool
	// omittedOffset, if not nil, is the start of a GOP that the cursor is discarding.
	omittedOffset *protocol.Offset
}

type keyframeLookup struct {
	start       read.Position
	completedAt time.Time
}

// SkipWhenLate makes a cursor from OpenLiveRead skip what a slow client or a reconnect has left behind.
func (c *Cursor) SkipWhenLate() { c.skipper.skipsWhenLate = true }

// SkipToNextKeyframe makes a new cursor from OpenLiveRead omit the GOP at its offset.
func (c *Cursor) SkipToNextKeyframe() { c.skipper.omittedOffset = new(c.position.from) }

// waitForLiveChunks is WaitForChunks, but first applies each skip that is due.
func (c *Cursor) waitForLiveChunks(ctx context.Context, timeout <-chan time.Time) error {
	for {
		err := c.WaitForChunks(ctx, timeout)
		switch {
		case protocol.GetCode(err) == protocol.CodeOffsetTrimmed && c.skipTrimmedChunks(ctx):
		case len(c.unread) == 0 || !c.skipToAwaitedKeyframe() && !c.skipLateChunks():
			return err
		}
	}
}

func (c *Cursor) skipTrimmedChunks(ctx context.Context) (hasSkipped bool) {
	select {
	case lookup := <-c.skipper.startLookup():
		return c.skipTo(lookup.start)
	case <-ctx.Done():
		return false
	}
}

func (c *Cursor) skipToAwaitedKeyframe() (hasSkipped bool) {
	s, next := c.skipper, c.unread[0]
	if s.omittedOffset == nil || next.Flags&protocol.FlagKeyframe != 0 && next.Offset != *s.omittedOffset {
		s.omittedOffset = nil
		return false
	}
	c.unread, c.position.from, c.position.epoch = c.unread[1:], next.End(), next.Epoch
	return true
}

// skipLateChunks never waits for its lookup, and cuts no frame.
func (c *Cursor) skipLateChunks() (hasSkipped bool) {
	s, next := c.skipper, c.unread[0].ChunkHeader
	if !s.skipsWhenLate || next.Time == 0 || time.Since(time.UnixMilli(next.Time)) <= protocol.MaxLiveDelay {
		return false
	}
	select {
	case s.latest = <-s.lookups:
		s.lookups = nil
	default:
	}
	switch age := time.Since(s.latest.completedAt); {
	case age > skipInterval && s.lookups == nil:
		s.lookups = s.startLookup()
	case age <= skipInterval && age >= skipDelay && s.previous.Length > 0 && next.StartsFrame(s.previous):
		return c.skipTo(s.latest.start)
	}
	return false
}

func (s *liveSkipper) startLookup() chan keyframeLookup {
	lookups := make(chan keyframeLookup, 1)
	s.findStart(func(start read.Position) { lookups <- keyframeLookup{start, time.Now()} })
	return lookups
}

// skipTo stays within the cursor's broadcast. A chunk of a later epoch than start may be of another session.
func (c *Cursor) skipTo(start read.Position) (hasSkipped bool) {
	if start.Offset <= c.position.from || start.BroadcastOffset > c.position.broadcastOffset || start.RecordEpoch < c.position.epoch {
		return false
	}
	c.unread, c.position.from, c.position.epoch, c.skipper.hasSkipped = nil, start.Offset, start.LiveEpoch, true
	return true
}

// takeLiveChunks moves the cursor past some of its unread chunks, and returns them as the reader gets them.
func (c *Cursor) takeLiveChunks() []protocol.Chunk {
	s, count := c.skipper, 0
	for byteCount := 0; count < len(c.unread); count++ {
		if s.skipsWhenLate && byteCount >= maxSliceBytes && c.unread[count].StartsFrame(c.unread[count-1].ChunkHeader) {
			break
		}
		byteCount += len(c.unread[count].Payload)
	}
	chunks := c.unread[:count]
	c.unread, s.previous = c.unread[count:], chunks[count-1].ChunkHeader
	c.position.from, c.position.epoch = s.previous.End(), s.previous.Epoch
	if s.hasSkipped {
		chunks, s.hasSkipped = slices.Clone(chunks), false
		chunks[0].Flags |= protocol.FlagDiscontinuity
	}
	return chunks
}
