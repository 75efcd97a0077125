package uplink

import (
	"time"

	"github.com/covey-live/baton/protocol"
)

// blockedInput measures for how long the link holds back the caller's input. The lag stays constant meanwhile, and the encoder falls behind.
type blockedInput struct {
	isBlocked bool
	// totalDuration is the sum of the blocked time up to updatedAt.
	totalDuration, updatedAt time.Duration
}

// SetInputBlocked reports whether a limit on the backlog blocks writes. It follows each SetLag.
func (s *Scheduler) SetInputBlocked(now time.Duration, isBlocked bool) {
	input := &s.blockedInput
	if input.isBlocked {
		input.totalDuration += now - input.updatedAt
	}
	// Slow commits block it too, but the node has then received the backlog.
	input.isBlocked, input.updatedAt = isBlocked && s.getBacklogAge(now) > s.GetBaseRoundTrip(now)+protocol.OwnerHeartbeatInterval, now
}
