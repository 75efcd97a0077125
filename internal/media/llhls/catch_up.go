package llhls

import (
	"context"
	"time"

	"github.com/covey-live/baton/protocol"
)

// A window has caught up once it reaches the committed offset within maxCatchUpLag of learning it. During a backlog that may take more than maxCatchUpRounds.
const maxCatchUpLag, maxCatchUpRounds = 50 * time.Millisecond, 3

// catchUpTarget is the committed offset that a window must reach before its first live playlist. A player
// stays as far behind as that playlist was, and a distant node takes 0.5 s to read the earlier segments.
type catchUpTarget struct {
	offset             protocol.Offset
	isEnded, isReached bool
	// resolvedAt is zero for the offset of the index.
	resolvedAt time.Time
	roundCount int
}

// hasCaughtUp takes the end of the packaged chunks. It is false at the end of a broadcast that had ended at the start.
func (w *window) hasCaughtUp(ctx context.Context, end protocol.Offset) bool {
	for target := &w.target; !target.isReached; target.roundCount++ {
		if end < target.offset || (end == target.offset && target.isEnded) {
			return false
		}
		target.isReached = time.Since(target.resolvedAt) <= maxCatchUpLag || target.roundCount == maxCatchUpRounds
		if !target.isReached {
			snapshot, err := w.service.Log.ResolveSnapshot(ctx, w.stream)
			// After an end, the offset may be in the next broadcast. The read reports that, and any lasting failure.
			target.offset, target.resolvedAt, target.isReached = snapshot.CommittedOffset, time.Now(), err != nil
		}
	}
	return true
}
