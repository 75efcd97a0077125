package transport

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/node/tcpsocket"
)

// backoffTimeoutCount consecutive retransmission timeouts take at least controlUserTimeout. A receiver that does not read causes none.
const backoffTimeoutCount = 4

// retireStalledLink keeps messages off a data link whose recovery TCP's backoff would notice later than a new dial.
// The control link may work meanwhile, if the peer has dialed it. The caller holds the mutex.
func (q *sendQueue) retireStalledLink() {
	if q.lane == env.LaneControl || len(q.messages) == 0 || !q.isConnected() || time.Since(q.link.stallCheckTime) < stallCheckInterval {
		return
	}
	q.link.stallCheckTime = time.Now()
	maxTimeoutCount := 0
	for _, c := range q.link.connections {
		state, err := tcpsocket.GetSendState(c.socket.raw, c.usesBBR)
		if err != nil || state.TimeoutCount < stalledTimeoutCount {
			return
		}
		maxTimeoutCount = max(maxTimeoutCount, state.TimeoutCount)
	}
	if maxTimeoutCount >= backoffTimeoutCount {
		q.link.retire()
	}
}
