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
	readAhead readAhead
}

func newCursor(batches *batchTable, position batchKey) *Cursor {
	c := &Cursor{batches: batches, position: position, openSequence: batches.getLastSequence()}
	c.readAhead = readAhead{batches: batches, windowParts: minWindowParts}
	if position.end != read.NoEnd {
		c.readAhead.end = position.end
	}
	return c
}

// GetOffset returns the offset of the next byte.
func (c *Cursor) GetOffset() protocol.Offset { return c.position.from }

// GetEnd returns the offset at which the cursor ends, or read.NoEnd if it follows the stream.
func (c *Cursor) GetEnd() protocol.Offset { return c.position.end }

// ReadChunks returns the next chunks, starting with the one that contains GetOffset, or io.EOF.
// The caller must not modify them. If timeout, which may be nil, fires first, ReadChunks returns no
// chunks and no error, and the next call continues to wait.
func (c *Cursor) ReadChunks(ctx context.Context, timeout <-chan time.Time) ([]protocol.Chunk, error) {
	for ctx.Err() == nil {
		if c.position.from >= c.position.end {
			return nil, io.EOF
		}
		if !c.isWaiting {
			c.releaseCurrentBatch()
			c.current, c.isWaiting = c.readAhead.acquireBatch(c.position), true
		}
		b := c.current
		select {
		case <-b.completed:
			c.batches.publishBatch(b)
		case <-b.ready:
		case <-timeout:
			return nil, nil
		case <-ctx.Done():
			continue
		}
		c.isWaiting, c.readAhead.end = false, min(b.readAheadEnd, c.position.end)
		chunks := b.chunks
		for len(chunks) > 0 && chunks[0].End() <= c.position.from {
			chunks = chunks[1:]
		}
		if len(chunks) > 0 {
			c.position.from = chunks[len(chunks)-1].End()
			return chunks, nil
		}
		c.releaseCurrentBatch()
		// An answer such as io.EOF may be obsolete if its read began before this cursor was opened.
		// A failed part is read again on demand.
		if b.err != nil && !b.key.isPart && b.sequence > c.openSequence {
			return nil, b.err
		}
	}
	return nil, context.Cause(ctx)
}

// Close releases the cursor's batches.
func (c *Cursor) Close() {
	c.releaseCurrentBatch()
	c.readAhead.releaseParts()
}

func (c *Cursor) releaseCurrentBatch() {
	if c.current != nil {
		c.batches.releaseBatch(c.current)
		c.current, c.isWaiting = nil, false
	}
}
