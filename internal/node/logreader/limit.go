package logreader

import (
	"context"
	"io"
	"sort"
	"time"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

// lookupMargin covers the error of this node's clock. A cursor makes no lookup for an end time until
// either that clock or the timestamps of its chunks are this near.
const lookupMargin = 10 * time.Second

// FindLatestKeyframe returns the position at which a decoder can join the stream.
func (r *Reader) FindLatestKeyframe(ctx context.Context, stream string) (read.Position, error) {
	return host.Await(ctx, r.loop, func(done func(read.Position, error)) { r.service.FindLatestKeyframe(stream, done) })
}

// FindStartTime returns the position of a read that starts at a wall-clock time.
func (r *Reader) FindStartTime(ctx context.Context, stream string, at time.Time) (read.Position, error) {
	return host.Await(ctx, r.loop, func(done func(read.Position, error)) { r.service.FindStartTime(stream, at, done) })
}

// FindEndTime returns the position of a read that ends at a wall-clock time.
func (r *Reader) FindEndTime(ctx context.Context, stream string, at time.Time, roundsUp bool) (read.Position, error) {
	return host.Await(ctx, r.loop, func(done func(read.Position, error)) { r.service.FindEndTime(stream, at, roundsUp, done) })
}

// LimitTime makes cursor, which follows its stream and has not been read, end before the first chunk that is not before at.
func (r *Reader) LimitTime(ctx context.Context, cursor *Cursor, at time.Time) error {
	stream := cursor.position.stream
	position, err := r.FindEndTime(ctx, stream, at, false)
	if err != nil {
		return err
	}
	var remaining time.Duration
	r.loop.Run(func() { remaining = at.Add(-lookupMargin).Sub(r.service.GetTime()) })
	cursor.timeLimit = &timeLimit{firstLookupAt: time.Now().Add(remaining), startLookup: func(results chan<- lookupResult) {
		r.loop.Run(func() {
			r.service.FindEndTime(stream, at, false, func(position read.Position, err error) { results <- lookupResult{position, err} })
		})
	}}
	cursor.applyLookup(position)
	return nil
}

// timeLimit is an end time that the stream had not reached at the last lookup.
type timeLimit struct {
	firstLookupAt time.Time
	startLookup   func(chan<- lookupResult)
	// The chunks below checkedEnd precede the time.
	checkedEnd protocol.Offset
	// remaining is the media time from lastCounted to the end time.
	remaining   time.Duration
	lastCounted protocol.ChunkHeader
	// results is not nil while a lookup is pending.
	results chan lookupResult
}

// needsLookup reports whether any of chunks may be at or after the time.
func (l *timeLimit) needsLookup(chunks []protocol.Chunk) bool {
	for _, chunk := range chunks {
		if chunk.Offset >= l.lastCounted.End() {
			if chunk.Offset >= l.checkedEnd {
				l.remaining -= min(max(chunk.Timestamp-l.lastCounted.Timestamp, 0), l.remaining)
			}
			l.lastCounted = chunk.ChunkHeader
		}
	}
	return l.lastCounted.End() > l.checkedEnd && (l.remaining < lookupMargin || time.Now().After(l.firstLookupAt))
}

type lookupResult struct {
	position read.Position
	err      error
}

// LimitOffset makes the cursor end at end, or at once if it is past that. The last chunk may extend beyond end.
func (c *Cursor) LimitOffset(end protocol.Offset) {
	c.limit = min(c.limit, max(end, c.position.from))
	if c.position.end != read.NoEnd && c.limit <= c.position.end {
		c.position.end, c.resolveEnd = c.limit, nil
	}
}

// GetLimit returns the offset at which LimitOffset or LimitTime ends the cursor, or read.NoEnd.
func (c *Cursor) GetLimit() protocol.Offset { return c.limit }

// SkipTo moves a cursor that has not been read forward to offset.
func (c *Cursor) SkipTo(offset protocol.Offset) { c.position.from = max(c.position.from, offset) }

func (c *Cursor) applyLookup(position read.Position) {
	c.timeLimit.checkedEnd, c.timeLimit.remaining = position.Offset, position.Remaining
	if !position.IsPending {
		c.timeLimit = nil
		c.LimitOffset(position.Offset)
	}
}

// applyLimits drops the unread chunks beyond the limits. It reports false if timeout fires first.
func (c *Cursor) applyLimits(ctx context.Context, timeout <-chan time.Time) (isChecked bool, err error) {
	if l := c.timeLimit; l != nil && l.needsLookup(c.unread) {
		if l.results == nil {
			l.results = make(chan lookupResult, 1)
			l.startLookup(l.results)
		}
		select {
		case result := <-l.results:
			l.results = nil
			if result.err != nil {
				return false, result.err
			}
			c.applyLookup(result.position)
		case <-timeout:
			return false, nil
		case <-ctx.Done():
			return false, context.Cause(ctx)
		}
	}
	if c.position.from >= c.limit {
		c.unread = nil
		return false, io.EOF
	}
	if c.unread[0].Offset >= c.limit { // A live log has dropped the bytes up to the limit, and continues above it.
		c.unread = nil
		return false, protocol.Errorf(protocol.CodeOffsetTrimmed, "the log no longer has the bytes from offset=%d to offset=%d", c.position.from, c.limit)
	}
	c.unread = c.unread[:sort.Search(len(c.unread), func(index int) bool { return c.unread[index].Offset >= c.limit })]
	return true, nil
}
