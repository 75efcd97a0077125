package logreader

import (
	"context"
	"slices"

	"github.com/covey-live/baton/protocol"
)

// broadcastLimit is the end of a broadcast that may still be open.
type broadcastLimit struct {
	findEnd func(context.Context) (protocol.Offset, error)
	// checkedEnd is the end of the chunks that a lookup has covered, or 0.
	checkedEnd protocol.Offset
}

// LimitBroadcast makes the cursor end with a broadcast. findEnd returns read.NoEnd while that is open.
func (c *Cursor) LimitBroadcast(findEnd func(context.Context) (protocol.Offset, error)) {
	c.broadcastLimit = &broadcastLimit{findEnd: findEnd}
}

// applyBroadcastLimit makes a lookup at each discontinuity, with which every broadcast starts, and at the
// first chunks, since a cursor may have been opened beyond the end of the log.
func (c *Cursor) applyBroadcastLimit(ctx context.Context) error {
	l := c.broadcastLimit
	if l == nil || l.checkedEnd != 0 && !slices.ContainsFunc(c.unread, func(chunk protocol.Chunk) bool {
		return chunk.Offset >= l.checkedEnd && chunk.Flags&protocol.FlagDiscontinuity != 0
	}) {
		return nil
	}
	end, err := l.findEnd(ctx)
	if err == nil {
		l.checkedEnd = c.unread[len(c.unread)-1].End()
		c.LimitOffset(end)
	}
	return err
}
