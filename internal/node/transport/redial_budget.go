package transport

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

// redialSpacing, times the number of failed queues, is the backoff of each. With the backoff's jitter, a node
// then makes 13 redials per second however many peers have failed.
const redialSpacing = 100 * time.Millisecond

// redialBudget limits the redials of all queues together. See journal/peer-links.md.
type redialBudget struct {
	// failedQueues need a link, and their latest dial has failed.
	failedQueues map[*sendQueue]struct{}
	// recoveryTime is when a failed peer last connected.
	recoveryTime time.Time
}

// getMaxBackoff returns the limit for a queue with messages. A recovery may be the end of a partition,
// so each queue whose latest dial started before it gets one redial outside the budget.
func (b *redialBudget) getMaxBackoff(dialTime time.Time) time.Duration {
	if dialTime.Before(b.recoveryTime) {
		return maxDialBackoff
	}
	return max(maxDialBackoff, time.Duration(len(b.failedQueues))*redialSpacing)
}

// getMinBackoff follows a dial that failed after dialDuration. Each dial of a silent peer takes connectTimeout, so a
// backoff that starts at minDialBackoff would reach the budget only after nine of them. A data lane that
// fails beside a working control lane is no such peer.
func (b *redialBudget) getMinBackoff(queue *sendQueue, dialDuration time.Duration) time.Duration {
	budget := time.Duration(len(b.failedQueues)) * redialSpacing
	if budget <= maxDialBackoff || queue.peer.getQueue(env.LaneControl).isConnected() {
		return minDialBackoff
	}
	return max(minDialBackoff, min(budget, 2*dialDuration))
}

// recordRecovery handles proof that recovered is reachable. The caller holds the mutex.
func (t *Transport) recordRecovery(recovered *peer) {
	failedCount := len(t.redials.failedQueues)
	for _, queue := range recovered.queues {
		delete(t.redials.failedQueues, queue)
	}
	if len(t.redials.failedQueues) == failedCount {
		return
	}
	t.redials.recoveryTime = time.Now()
	for queue := range t.redials.failedQueues {
		t.dispatchQueue(queue)
	}
}
