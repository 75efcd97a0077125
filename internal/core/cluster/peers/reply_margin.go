package peers

import (
	"slices"
	"time"
)

const (
	// batchingDelay is what the control lane's batches add to a round trip. The fixed timeouts include it.
	batchingDelay = 40 * time.Millisecond
	// marginFactor covers a queue that has grown since the latest pongs passed it.
	marginFactor   = 3
	maxReplyMargin = 4 * time.Second
)

// updateReplyMargin sets env.Env.ReplyMargin from the upper quartile of the delays of the peers' latest pongs, so
// one slow peer changes nothing. A pong counts for pongTimeout, so the margin ends with a partition. Its age is
// that at dueAt, because the next pong may wait behind a late tick.
func (m *Monitor) updateReplyMargin(dueAt time.Duration) {
	m.env.HasOutage = slices.ContainsFunc(m.peers, func(known *peer) bool { return !known.status.IsReachable })
	var delays []time.Duration
	for _, known := range m.peers {
		if known.sampleCount > 0 && dueAt-known.pongReceivedAt < pongTimeout {
			delays = append(delays, known.pongDelay)
		}
	}
	m.env.ReplyMargin = 0
	if len(delays) > 1 {
		slices.Sort(delays)
		m.env.ReplyMargin = min(max(0, marginFactor*(delays[(len(delays)-1)*3/4]-batchingDelay)), maxReplyMargin)
	}
}
