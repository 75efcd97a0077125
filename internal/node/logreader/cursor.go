package logreader

import (
	"context"
	"io"
	"time"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

// Cursor reads one stream in order. It is not safe for concurrent use, and must be closed.
type Cursor struct {
	batches  *batchTable
	position batchKey
	// openSequence is the sequence of the last batch that began before the cursor was opened.
	openSequence uint64
	// current is the batch that is awaited, or the one that ReadChunks returned last.
	current   *batch
	isWaiting bool
	// droppedSince is zero unless the last batch was dropped for lack of memory.
	droppedSince time.Time
	// unread holds the chunks that WaitForChunks received, which start at position.from.
	unread []protocol.Chunk

	// resolveEnd is not nil while position.end is only the end of a prefix.
	resolveEnd func() <-chan resolvedEnd
	// endResults is not nil while a call of resolveEnd is pending.
	endResults               <-chan resolvedEnd
	isEnded, startsAtTimeout bool
	// limit ends the cursor without changing position, so that it still shares its batches.
	limit     protocol.Offset
	timeLimit *timeLimit
	// skipper is set for a cursor from OpenLiveRead, which has no limits.
	skipper *liveSkipper
	// onClose, if not nil, gets the offset of the next read.
	onClose func(protocol.Offset)
}

type resolvedEnd struct {
	end protocol.Offset
	err error
}

func newCursor(batches *batchTable, position batchKey) *Cursor {
	return &Cursor{batches: batches, position: position, limit: read.NoEnd, openSequence: batches.getLastSequence()}
}

// GetOffset returns the offset of the next byte.
func (c *Cursor) GetOffset() protocol.Offset { return c.position.from }

// GetEnd returns the offset at which the cursor ends. It is read.NoEnd if the cursor follows the
// stream, or if the stream's open segment has kept the end from being known yet.
func (c *Cursor) GetEnd() protocol.Offset {
	if c.resolveEnd != nil {
		return read.NoEnd
	}
	return c.position.end
}

// GetBroadcastOffset returns an offset in the broadcast that the cursor follows.
func (c *Cursor) GetBroadcastOffset() protocol.Offset { return c.position.broadcastOffset }

// IsStreamEnded reports that the session was over when the cursor, which does not follow, was opened.
func (c *Cursor) IsStreamEnded() bool { return c.isEnded }

// StartsAtTimeout reports that the cursor was opened at the end of a followed broadcast that had timed out.
func (c *Cursor) StartsAtTimeout() bool { return c.startsAtTimeout }

// ReadChunks returns the next chunks, starting with the one that contains GetOffset, or io.EOF.
// The caller must not modify them. If timeout, which may be nil, fires first, ReadChunks returns no
// chunks and no error, and the next call continues to wait.
func (c *Cursor) ReadChunks(ctx context.Context, timeout <-chan time.Time) ([]protocol.Chunk, error) {
	waitForChunks := c.WaitForChunks
	if c.skipper != nil {
		waitForChunks = c.waitForLiveChunks
	}
	err := waitForChunks(ctx, timeout)
	if len(c.unread) == 0 {
		return nil, err
	}
	if c.skipper != nil {
		return c.takeLiveChunks(), nil
	}
	isChecked, err := c.applyLimits(ctx, timeout)
	if !isChecked {
		return nil, err
	}
	chunks := c.unread
	c.unread, c.position.from = nil, min(chunks[len(chunks)-1].End(), c.limit)
	return chunks, nil
}

// WaitForChunks is like ReadChunks, but leaves the chunks for its next call.
func (c *Cursor) WaitForChunks(ctx context.Context, timeout <-chan time.Time) error {
	for len(c.unread) == 0 {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if c.position.from >= c.position.end {
			err := c.WaitForEnd(ctx, timeout)
			if err != nil || c.resolveEnd != nil {
				return err
			}
		}
		if c.position.from >= min(c.position.end, c.limit) {
			return io.EOF
		}
		if !c.isWaiting {
			c.releaseCurrentBatch()
			c.current, c.isWaiting = c.batches.acquireBatch(c.position, getTenant(ctx, c.position.stream)), true
		}
		select {
		case <-c.current.completed:
			c.batches.publishBatch(c.current)
			continue
		case <-c.current.ready:
		case <-timeout:
			return nil
		case <-ctx.Done():
			continue
		}
		b := c.current
		c.unread, c.isWaiting = b.chunks, false
		if len(b.chunks) == 0 {
			c.releaseCurrentBatch()
		}
		switch {
		case !b.isDropped:
			c.droppedSince = time.Time{}
		case c.droppedSince.IsZero():
			c.droppedSince = time.Now()
		case time.Since(c.droppedSince) >= admissionTimeout:
			c.droppedSince = time.Time{}
			return errBulkLimit
		}
		// An answer such as io.EOF may be obsolete if its read began before this cursor was opened.
		if b.err != nil && b.sequence > c.openSequence {
			return b.err
		}
	}
	return nil
}

// WaitForEnd waits until GetEnd is final, or timeout, which may be nil, fires.
func (c *Cursor) WaitForEnd(ctx context.Context, timeout <-chan time.Time) error {
	if c.resolveEnd == nil {
		return nil
	}
	if c.endResults == nil {
		c.endResults = c.resolveEnd()
	}
	select {
	case result := <-c.endResults:
		c.endResults = nil
		if result.err == nil {
			c.position.end, c.resolveEnd = min(result.end, c.limit), nil
		}
		return result.err
	case <-timeout:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Close drops the work that only this cursor needs.
func (c *Cursor) Close() {
	c.releaseCurrentBatch()
	if len(c.unread) > 0 {
		c.position.from = c.unread[len(c.unread)-1].End()
	}
	if c.onClose != nil && c.position.from < c.position.end {
		c.onClose(c.position.from)
	}
}

func (c *Cursor) releaseCurrentBatch() {
	if c.current != nil {
		c.batches.releaseBatch(c.current)
		c.current, c.isWaiting = nil, false
	}
}
