package flow

import "time"

const (
	// minToleratedDelay raises the target queue of third copies to that of required ones.
	minToleratedDelay = 80 * time.Millisecond
	// A trial needs a mean queue of minForeignDelay. Keyframes cause as much only on a nearly full link.
	minForeignDelay = 15 * time.Millisecond
	// It also needs third copies that have yielded so much and so long that a queue of their own has drained.
	minYieldRatio, minYieldLateness = 0.75, time.Second
	// Third copies starve if they trail by starvationLateness, and by starvationRatio of the time since they began to.
	// They then tolerate any queue that remained without them.
	starvationLateness, starvationRatio = 20 * time.Second, 0.8
	// foreignQueueTimeout spans a cycle of a bulk TCP connection.
	foreignQueueTimeout = 10 * time.Second
	// The backoff quadruples with each trial that ends before the third copies have caught up.
	minTrialBackoff, maxTrialBackoff = 2 * time.Second, 2 * time.Minute
	// trialDrainTime covers the backlog of required copies that a failed trial leaves.
	trialDrainTime = time.Second
)

// foreignQueue detects a queue that other traffic keeps on the uplink, to which third copies would yield forever. A queue that
// remains while they yield is either that, or one of the required copies. A trial tells them apart: the third copies
// ignore the queue, and only the node's own grows with them. See journal/bugs/k1270-third-copies-behind-a-standing-queue.md.
type foreignQueue struct {
	// toleratedDelay is 0 outside a trial. peakDelay is the highest recent queue while the third copies yielded.
	toleratedDelay, peakDelay time.Duration
	// These are moving averages of the queue, and of the part of their need that the third copies do not get.
	meanDelay  time.Duration
	yieldRatio float64
	// isStarved lasts until the third copies have caught up, which they last had at caughtUpAt.
	isStarved  bool
	caughtUpAt time.Duration
	// observedAt is the last tick with a queue.
	observedAt           time.Duration
	nextTrialAt, backoff time.Duration
	// drainedAt is when the queue of the last failed trial has drained. Until then, no receiver is taken for the cause of lateness.
	drainedAt time.Duration
}

// updateForeignQueue takes the median queue of the required copies, without that of their disks.
func (c *Controller) updateForeignQueue(networkDelay, elapsed time.Duration) {
	q, now, ages := &c.foreignQueue, c.env.Now(), &c.copies.ages
	if networkDelay > minQueueDelay {
		q.observedAt = now
	}
	if !c.IsTrailing() {
		q.backoff, q.isStarved, q.caughtUpAt = 0, false, now
	}
	q.meanDelay = time.Duration(smooth(float64(q.meanDelay), float64(networkDelay), elapsed, rateTimeConstant))
	q.yieldRatio = smooth(q.yieldRatio, max(0, float64(ages[0]-ages[1])/float64(elapsed)), elapsed, rateTimeConstant)
	if q.toleratedDelay == 0 && q.yieldRatio > minYieldRatio {
		q.peakDelay = updatePeak(q.peakDelay, networkDelay, elapsed)
	}
	trialDelay, maxCommitDelay := minToleratedDelay, maxOnTimeDelay
	q.isStarved = q.isStarved || ages[0] > starvationLateness && float64(ages[0]) > starvationRatio*float64(now-q.caughtUpAt)
	if q.isStarved {
		trialDelay, maxCommitDelay = max(minToleratedDelay, q.peakDelay), LateThreshold+q.peakDelay
	}
	switch {
	case networkDelay > minQueueDelay+trialDelay, c.commits.ages[0] > networkDelay+maxCommitDelay: // The node lacks capacity.
		if q.toleratedDelay > 0 {
			q.backoff = min(max(minTrialBackoff, 4*q.backoff), maxTrialBackoff)
			q.nextTrialAt, q.drainedAt = now+q.backoff, now+trialDrainTime
		}
		q.toleratedDelay, q.meanDelay = 0, 0
	case now > q.observedAt+foreignQueueTimeout:
		q.toleratedDelay, q.peakDelay = 0, 0
	case q.meanDelay > minForeignDelay && q.yieldRatio > minYieldRatio && ages[0] > minYieldLateness && now >= q.nextTrialAt:
		q.toleratedDelay = trialDelay
	}
}

// getForeignDelay returns the part of the link's queue to which optional traffic does not yield.
func (l *Link) getForeignDelay() time.Duration {
	if !l.isOutbound() {
		return 0
	}
	return min(l.controller.foreignQueue.toleratedDelay+l.getOptionalSchedulingDelay(), l.getNetworkQueueDelay())
}

func (l *Link) getNetworkQueueDelay() time.Duration { return max(0, l.queueDelays[0]-l.diskDelay) }
