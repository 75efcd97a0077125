package transport

import (
	"math/rand/v2"
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

const (
	// redialSpacing, times the number of failed queues, is their mean backoff. With the backoff's jitter, a node
	// then makes 13 redials per second however many peers have failed.
	redialSpacing = 100 * time.Millisecond
	// recoverySpacing applies instead after a recovery. The handshakes then take about 4% of a core, and few pairs
	// of nodes dial each other at once.
	recoverySpacing = 25 * time.Millisecond
	// For recoveryDuration after a failed dial, the links to a peer open their idle connections redialSpacing apart.
	// They are most of the handshakes of a return.
	recoveryDuration = 30 * time.Second
)

// redialBudget limits the redials of all queues together. Each site with a failure gets an equal share, so the outage
// of a region hardly delays the redial of one route to another. See journal/peer-links.md.
type redialBudget struct {
	// failedQueues need a link, and their latest dial has failed. countsBySite counts them by dialer.failedSite.
	failedQueues map[*sendQueue]struct{}
	countsBySite map[string]int
	// nextStripeTime is the earliest start of the next idle connection to a recovered peer.
	nextStripeTime time.Time
}

func (b *redialBudget) addQueue(queue *sendQueue) {
	b.removeQueue(queue)
	if len(b.failedQueues) == 0 {
		b.countsBySite = map[string]int{}
	}
	b.failedQueues[queue], queue.failedSite = struct{}{}, queue.peer.site
	b.countsBySite[queue.failedSite]++
	if queue.peer.boot != 0 { // The start of a cluster is no outage.
		queue.peer.failureTime = time.Now()
	}
}

func (b *redialBudget) removeQueue(queue *sendQueue) {
	if _, found := b.failedQueues[queue]; !found {
		return
	}
	site := queue.failedSite
	delete(b.failedQueues, queue)
	b.countsBySite[site]--
	if b.countsBySite[site] == 0 {
		delete(b.countsBySite, site)
	}
}

// getBackoff returns the backoff with which queue stays within its share.
func (b *redialBudget) getBackoff(queue *sendQueue) time.Duration {
	return time.Duration(len(b.countsBySite)*b.countsBySite[queue.peer.site]) * redialSpacing
}

// getRetryTime applies to a queue with messages.
func (b *redialBudget) getRetryTime(queue *sendQueue) time.Time {
	earliest, withinBudget := queue.backoff.getRetryTime(maxDialBackoff), queue.backoff.getRetryTime(max(maxDialBackoff, b.getBackoff(queue)))
	switch {
	case queue.recoveryDialTime.IsZero() || queue.recoveryDialTime.After(withinBudget):
		return withinBudget
	case queue.recoveryDialTime.After(earliest):
		return queue.recoveryDialTime
	default:
		return earliest
	}
}

// getMinBackoff follows a failed dial. It grows with each queue that fails, so the redials after the loss of a site are
// within the budget at once, and the first ones still come soon. A data lane beside a working control lane is exempt.
func (b *redialBudget) getMinBackoff(queue *sendQueue) time.Duration {
	backoff := b.getBackoff(queue)
	if backoff <= maxDialBackoff || queue.peer.getQueue(env.LaneControl).isConnected() {
		return minDialBackoff
	}
	return backoff
}

// limitStripeDials returns how many of count additional connections may be dialed now. After 0, the writer of the link asks again.
func (b *redialBudget) limitStripeDials(target *peer, stripedLink *link, count int) int {
	switch now := time.Now(); {
	case stripedLink.isBlocked || now.Sub(target.failureTime) > recoveryDuration:
		return count
	case now.Before(b.nextStripeTime):
		stripedLink.wakeTime = b.nextStripeTime
		return 0
	default:
		b.nextStripeTime = now.Add(redialSpacing)
		return 1
	}
}

// recordRecovery handles proof that recovered is reachable. That may be the end of a partition, so every other
// failed queue gets one redial outside the budget. The caller holds the mutex.
func (t *Transport) recordRecovery(recovered *peer) {
	failedCount := len(t.redials.failedQueues)
	for _, queue := range recovered.queues {
		t.redials.removeQueue(queue)
	}
	if len(t.redials.failedQueues) == failedCount {
		return
	}
	for queue := range t.redials.failedQueues {
		if queue.recoveryDialTime.IsZero() {
			queue.recoveryDialTime = time.Now().Add(rand.N(time.Duration(failedCount) * recoverySpacing))
			t.dispatchQueue(queue)
		}
	}
}
