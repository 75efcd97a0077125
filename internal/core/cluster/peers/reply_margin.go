package peers

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

// maxUnprovenQueueDelay limits the wait for a node that sends but may receive nothing.
const maxUnprovenQueueDelay = 2 * time.Second

// recordQueueDelay gives a margin to a node that still sends, reports that it is delayed, and owes a pong. A burst of
// work can stop all its replies before the first late one shows the queue.
func (m *Monitor) recordQueueDelay(known *peer) {
	if !known.status.IsDelayed {
		return
	}
	count, delay := m.env.Router.CountDeliveries(known.ID), m.GetPongDelay(known.ID)
	if count != known.delayedDeliveryCount && delay < maxUnprovenQueueDelay {
		m.env.RecordQueueDelay(known.ID, delay)
	}
	known.delayedDeliveryCount = count
}

// updateReplyMargin sets env.Env.ReplyMargin from the upper quartile of the delays of the peers' latest pongs, so
// one slow peer changes nothing. A pong counts for pongTimeout, so the margin ends with a partition. Its age is
// that at dueAt, because the next pong may wait behind a late tick. While other replies arrive, an awaited pong counts instead.
func (m *Monitor) updateReplyMargin(dueAt time.Duration) {
	m.env.HasOutage = slices.ContainsFunc(m.peers, func(known *peer) bool { return !known.status.IsReachable })
	var delays []time.Duration
	for _, known := range m.peers {
		m.recordQueueDelay(known)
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
