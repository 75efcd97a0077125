package peers

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

// updateReplyMargin sets env.Env.ReplyMargin from the upper quartile of the delays of the peers' latest pongs, so
// one slow peer changes nothing. A pong counts for pongTimeout, so the margin ends with a partition. Its age is
// that at dueAt, because the next pong may wait behind a late tick. While other replies arrive, an awaited pong counts instead.
func (m *Monitor) updateReplyMargin(dueAt time.Duration) {
	m.env.HasOutage = slices.ContainsFunc(m.peers, func(known *peer) bool { return !known.status.IsReachable })
	var delays []time.Duration
	for _, known := range m.peers {
		if known.sampleCount > 0 && dueAt-known.pongReceivedAt < pongTimeout {
			delays = append(delays, known.pongDelay)
		} else if known.isAwaitingPong && m.env.GetReplySilence(known.ID) < pongTimeout {
			delays = append(delays, max(known.pongDelay, m.GetPongDelay(known.ID)))
		}
	}
	m.env.ReplyMargin = 0
	if len(delays) > 1 {
		slices.Sort(delays)
		m.env.ReplyMargin = env.ComputeReplyMargin(delays[(len(delays)-1)*3/4])
	}
}
