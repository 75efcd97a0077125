package flow

import (
	"math"
	"time"
)

const (
	// slackRatio of the rate that last caused a queue is left free.
	slackRatio = 0.15
	// A ceiling then doubles within ceilingDoublingTime, and grows by at least minCeilingGrowth bytes a second.
	ceilingDoublingTime, minCeilingGrowth = 4 * time.Second, 512 << 10
)

// ceiling stops optional traffic short of the load that last caused a queue. A window alone keeps a standing
// queue, which a keyframe then overflows, and each lost packet holds up required copies for a round trip.
type ceiling struct {
	// limitBytes in flight were allowed at queuedAt, the last tick with a queue. It is 0 before the first.
	limitBytes, allowedBytes float64
	queuedAt                 time.Duration
}

func (c *ceiling) hasCapacity(inFlightBytes int) bool {
	return c.limitBytes == 0 || float64(inFlightBytes) < c.allowedBytes
}

// isLimiting reports a queue within ceilingDoublingTime.
func (c *ceiling) isLimiting(now time.Duration) bool {
	return c.limitBytes > 0 && now < c.queuedAt+ceilingDoublingTime
}

func (c *ceiling) update(now time.Duration, isQueued bool, unqueuedBytes float64) {
	if isQueued {
		c.limitBytes, c.queuedAt = max(fairnessBytes, (1-slackRatio)*unqueuedBytes), now
	}
	age := now - c.queuedAt
	c.allowedBytes = c.limitBytes*getRecoveryFactor(age, ceilingDoublingTime) + minCeilingGrowth*age.Seconds()
}

// getRecoveryFactor raises a limit that was last exceeded age ago: slowly at first, and then ever faster, as CUBIC does.
func getRecoveryFactor(age, doublingTime time.Duration) float64 {
	doublings := float64(age) / float64(doublingTime)
	return math.Exp2(doublings * doublings)
}

// usesUplink excludes a silent link, whose bytes in flight occupy nothing.
func (l *Link) usesUplink() bool {
	return (l.isOutbound() || l.isBulkLane) && l.silence <= TickInterval
}

func (c *Controller) countUplinkBytes() (byteCount int) {
	for _, link := range c.links {
		if link.usesUplink() {
			byteCount += link.countInFlightBytes()
		}
	}
	return byteCount
}

// updateUplink sets the ceiling and the pacing rate of all links together. TCP and the CPU's scheduler divide evenly among connections,
// so one link may have no queue while required copies wait on another. The node takes itself for the cause if most
// required copies meet a queue, or if they lag on any link whose receiver is on time.
func (c *Controller) updateUplink(elapsed time.Duration) {
	var queueDelays, latestQueueDelays, networkDelays []time.Duration
	var unqueuedBytes float64
	var isLagging bool
	for _, link := range c.links {
		if !link.usesUplink() {
			continue
		}
		unqueuedBytes += link.countUnqueuedBytes()
		if link.requiredLag.isMeasured {
			schedulingDelay := link.getOptionalSchedulingDelay()
			queueDelays = append(queueDelays, link.getLastingQueueDelay()-schedulingDelay)
			latestQueueDelays = append(latestQueueDelays, link.queueDelays[0]-schedulingDelay)
			networkDelays = append(networkDelays, link.getNetworkQueueDelay())
			isLagging = isLagging || link.receiverDelay < LateThreshold && link.getLateness() > maxOnTimeDelay+c.foreignQueue.toleratedDelay+schedulingDelay
		}
	}
	c.updateForeignQueue(getLowerMedian(networkDelays), elapsed)
	maxQueueDelay := minQueueDelay + c.foreignQueue.toleratedDelay
	c.hasUplinkQueue = getLowerMedian(latestQueueDelays) > maxQueueDelay
	isQueued := getLowerMedian(queueDelays) > maxQueueDelay
	c.uplink.update(c.env.Now(), isLagging || isQueued, unqueuedBytes)
	c.updatePacingRate(isQueued, elapsed)
}
