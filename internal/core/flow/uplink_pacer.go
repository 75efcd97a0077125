package flow

import "time"

const (
	// The pacing rate is probeGain times the highest recent delivery rate, or drainGain times that behind a queue.
	probeGain, drainGain = 1.15, 0.95
	// peakDecay per tick halves that rate in 14 s.
	peakDecay = 0.995
	// The pacing rate covers the required copies of the sessions' bitrates, which a takeover raises before any delivery,
	// plus catchUpRatio of those bitrates. It is at least minPacingRate bytes per second.
	catchUpRatio, minPacingRate = 0.6, 25e6
	// newSessionRate is added for each new session, whose bitrate is unknown: two copies of a keyframe within 200 ms.
	newSessionRate = 4 * AssumedBitrate
	// The rate grows by startupGain per tick once commits have waited for it, without a queue, in over maxLimitedTicks.
	startupGain, maxLimitedTicks = 1.25, 2
	// maxBurstDuration is half the queue of a shallow link.
	maxBurstDuration = 25 * time.Millisecond
	pacingInterval   = 5 * time.Millisecond
)

// reservedBurstRatios is the part of a burst that each priority leaves to the higher ones.
var reservedBurstRatios = [priorityCount]float64{PriorityNew: 0.3, PriorityOptional: 0.6}

// uplinkPacer is a token bucket for the appends of all links, which makes the priorities strict among links. Windows react to a queue
// a round trip later, so the bursts of a storm would overflow the uplink, and each loss holds up a whole link. See journal/uplink-pacing.md.
type uplinkPacer struct {
	// The rates are in bytes per second.
	rate, peakRate float64
	creditBytes    float64
	refilledAt     time.Duration
	// requiredCopyCount is the mean per session on outbound links. It is 3 while the node keeps no copy of its own.
	requiredCopyCount float64
	// deliveredBytes covers this tick and the previous one.
	deliveredBytes [2]int
	// isLimiting is set once a copy that a commit needs has waited in this tick. limitedTicks counts such ticks in a row.
	isLimiting   bool
	limitedTicks int
	isWakeDue    bool
}

func (c *Controller) getPacingRate() float64 {
	sessionRate := (max(1, c.pacer.requiredCopyCount) + catchUpRatio) * float64(c.publishedRate)
	return max(c.pacer.rate, minPacingRate, sessionRate+float64(len(c.newSessions))*newSessionRate)
}

// updateRequiredCopyCount must run while the links hold the samples of RecordLag.
func (c *Controller) updateRequiredCopyCount() {
	copyCount := 0
	for _, link := range c.links {
		if link.isOutbound() {
			copyCount += len(link.requiredLag.samples)
		}
	}
	c.pacer.requiredCopyCount = float64(copyCount) / float64(max(1, c.sessionCount))
}

func (c *Controller) hasPacingCredit(priority Priority) bool {
	burstBytes := c.refillPacingCredit()
	return c.pacer.creditBytes > burstBytes*reservedBurstRatios[priority]
}

// refillPacingCredit forgives a debt beyond one burst, so that a large chunk does not stop the other streams.
func (c *Controller) refillPacingCredit() (burstBytes float64) {
	p, now, rate := &c.pacer, c.env.Now(), c.getPacingRate()
	burstBytes = rate * maxBurstDuration.Seconds()
	maxCreditBytes := max(burstBytes, p.creditBytes)
	if p.isWakeDue { // A late timer must not lower the rate.
		maxCreditBytes = rate * LateThreshold.Seconds()
	}
	p.creditBytes, p.refilledAt = min(maxCreditBytes, max(-burstBytes, p.creditBytes)+rate*(now-p.refilledAt).Seconds()), now
	return burstBytes
}

// schedulePacingWake follows each check that has left a waiter of priority in the queue of l.
func (l *Link) schedulePacingWake(priority Priority) {
	c := l.controller
	if !l.isOutbound() || c.hasPacingCredit(priority) {
		return
	}
	c.pacer.isLimiting = c.pacer.isLimiting || priority != PriorityOptional
	if !c.pacer.isWakeDue {
		c.pacer.isWakeDue = true
		c.env.AfterElapsed(pacingInterval, func() {
			c.refillPacingCredit()
			c.pacer.isWakeDue = false
			c.wakeWaiters()
		})
	}
}

func (c *Controller) updatePacingRate(isQueued bool, elapsed time.Duration) {
	p := &c.pacer
	p.peakRate = max(peakDecay*p.peakRate, float64(p.deliveredBytes[0]+p.deliveredBytes[1])/(2*elapsed).Seconds())
	p.limitedTicks++
	if !p.isLimiting || isQueued {
		p.limitedTicks = 0
	}
	switch {
	case isQueued:
		p.rate = drainGain * p.peakRate
	case p.limitedTicks > maxLimitedTicks:
		p.rate = startupGain * c.getPacingRate()
	default:
		p.rate = probeGain * p.peakRate
	}
	p.deliveredBytes, p.isLimiting = [2]int{0, p.deliveredBytes[0]}, false
}

// recordPacedBytes takes a negative byteCount for a refund.
func (l *Link) recordPacedBytes(byteCount int) {
	if l.isOutbound() {
		l.controller.pacer.creditBytes -= float64(byteCount)
	}
}
