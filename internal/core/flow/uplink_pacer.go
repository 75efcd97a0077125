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
	// minBatchDuration and the reserve of PriorityOptional add up to half the queue of a shallow link.
	minBatchDuration = 10 * time.Millisecond
	pacingInterval   = 5 * time.Millisecond
)

// reservedDurations is the credit that each priority leaves to the higher ones, as a time at the pacing rate.
var reservedDurations = [priorityCount]time.Duration{PriorityNew: 7500 * time.Microsecond, PriorityOptional: 15 * time.Millisecond}

// uplinkPacer is a token bucket for the appends of all links, which makes the priorities strict among links. Windows react to a queue
// a round trip later, so the bursts of a storm would overflow the uplink, and each loss holds up a whole link. See journal/uplink-pacing.md.
type uplinkPacer struct {
	// The rates are in bytes per second.
	rate, peakRate float64
	creditBytes    float64
	refilledAt     time.Duration
	// batchInterval is Options.GetBatchInterval at the last tick.
	batchInterval time.Duration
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
	c.refillPacingCredit()
	return c.pacer.creditBytes > c.getPacingRate()*reservedDurations[priority].Seconds()
}

// getBurstDuration leaves every priority the credit for one batch. A copy that lacks it would wait for the next batch,
// and a takeover must write the chunks that only one remaining replica has.
func (c *Controller) getBurstDuration() time.Duration {
	return reservedDurations[PriorityOptional] + max(minBatchDuration, c.pacer.batchInterval)
}

// refillPacingCredit forgives a debt beyond one burst, so that a large chunk does not stop the other streams.
func (c *Controller) refillPacingCredit() {
	p, now, rate := &c.pacer, c.env.Now(), c.getPacingRate()
	burstBytes := rate * c.getBurstDuration().Seconds()
	maxCreditBytes := max(burstBytes, p.creditBytes)
	if p.isWakeDue { // A late timer must not lower the rate.
		maxCreditBytes = rate * LateThreshold.Seconds()
	}
	p.creditBytes, p.refilledAt = min(maxCreditBytes, max(-burstBytes, p.creditBytes)+rate*(now-p.refilledAt).Seconds()), now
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
	if c.options.GetBatchInterval != nil {
		p.batchInterval = c.options.GetBatchInterval()
	}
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
