// Package ratecontrol decides when a live sender may send its next packet. It does no I/O; times are
// durations on the caller's monotonic clock. journal/quic.md has the measurements behind the rules.
//
// A pacing rate and a window are set after each sample of feedback:
//
//	no queue                     the rate rises to a multiple of the delivery rate, whatever the random loss
//	a queue, sender keeps up     the window follows the delivery rate, but carries a multiple of the media rate
//	a queue, sender is behind    the window rises linearly and falls at a loss, so that TCP keeps a share
//	heavy loss                   in addition, the rate is limited to the delivery rate for a while
//	neither for a few seconds    the rate is at least that of a new connection
package ratecontrol

import "time"

const (
	// InitialBytesPerSecond carries the keyframes of initialMediaBytesPerSecond without slow start.
	InitialBytesPerSecond      = 1_600_000
	initialMediaBytesPerSecond = 750_000
	minBytesPerSecond          = 8000
	// rateTimeout exceeds a keyframe interval, so it does not pass on a link that the keyframes fill.
	rateTimeout = 3 * time.Second
	// maxKeyframeDuration of backlog shows that the rate no longer fits the media.
	maxKeyframeDuration = 400 * time.Millisecond

	packetBytes    = 1250
	minWindowBytes = 4 * packetBytes

	// maxEmptyQueueDelay exceeds the node's delay of acks.
	maxEmptyQueueDelay = 20 * time.Millisecond
	// A live sender does not slow down for a queue below maxJitter, which a cellular link has without load.
	maxJitter = 50 * time.Millisecond
	// windowMargin is the sender's own queue, and covers acks that come in batches.
	windowMargin = 60 * time.Millisecond

	// minGrowthFactor rises to maxGrowthFactor during growthRoundTrips in which the link takes all it is offered.
	minGrowthFactor, maxGrowthFactor = 1.25, 2.0
	growthRoundTrips                 = 12

	// liveRateRatio times the media rate sends a keyframe of 400 ms of media in under 300 ms. Behind the
	// standing queue of another flow it has less time, and a loss takes longer to repair.
	liveRateRatio, sharedRateRatio = 1.35, 2.75
	// A sender that has had a backlog for behindDelay, over a keyframe interval, is behind.
	behindDelay = 2500 * time.Millisecond

	// A sender that is behind competes like one TCP flow.
	increaseBytesPerRoundTrip = 0.7 * packetBytes
	// contentionDuration keeps the increase linear while the other flow, which has backed off too, refills the queue.
	contentionDuration = 1500 * time.Millisecond
	decreaseFactor     = 0.7

	// overflowLossFraction is below what minGrowthFactor loses at a full queue, and above random loss.
	overflowLossFraction  = 0.15
	maxRandomLossFraction = 0.2
	rateLimitDuration     = time.Second
	// A link reorders if over overflowLossFraction of the packets have arrived after they counted as lost, in
	// minReorderedSamples consecutive samples. A change of route affects fewer.
	minReorderedSamples = 3
	// maxRepeatCount pending retransmissions are more than random loss causes between two acks.
	maxRepeatCount = 6

	// ProbeInterval spaces packets while no ack arrives. It replaces QUIC's exponential probe timeout,
	// so the end of an outage is noticed within this time and a round trip.
	ProbeInterval = 25 * time.Millisecond
	// Probes follow minProbedPacketCount unacked packets, so they add little to the load of a stalled node.
	minProbedPacketCount = 16
	// minOutageDuration is the gap between acks that is neither batching nor jitter.
	minOutageDuration = 100 * time.Millisecond

	// A sender may be pacingQuantum early, so that one wake-up sends several packets, and keeps
	// maxPacingCredit when it is late.
	pacingQuantum   = 2 * time.Millisecond
	maxPacingCredit = 2 * time.Millisecond
)

// Controller belongs to one connection. It is not safe for concurrent use.
type Controller struct {
	bytesPerSecond, windowBytes float64
	// rateLimit applies until rateLimitedUntil. isLimitProvisional says that the overflowing queue was
	// deep, so that its absence shows when the link has room again.
	rateLimit float64
	// unlimitedRate is the rate before the latest limit.
	unlimitedRate      float64
	rateLimitedUntil   time.Duration
	isLimitProvisional bool
	randomLossFraction float64
	// reducedAt is the time of the last reaction to loss. Earlier packets cause no further one.
	reducedAt      time.Duration
	contendedUntil time.Duration
	// growingSince is the last time at which the sender was idle or the link was full.
	growingSince time.Duration
	// queuedAt is the time of the last sample with a queue.
	queuedAt time.Duration
	// packetInterval is that of the delivered packets. peakBytesPerSecond is the highest delivery rate of the last round trips.
	packetInterval     periodMinimum
	peakBytesPerSecond float64

	nextSendAt, sentAt time.Duration
	// backlogSince is valid while hasBacklog is set.
	backlogSince time.Duration
	hasBacklog   bool
	// reorderedCount counts the latest consecutive samples with heavy reordering.
	reorderedCount int
	// retransmissionCount packets are lost and not sent again yet. shouldRepeat applies to them.
	retransmissionCount int
	shouldRepeat        bool

	media   mediaMeter
	sampler sampler
}

// New returns the Controller of a connection whose handshake took roundTrip.
func New(now, roundTrip time.Duration) *Controller {
	c := &Controller{bytesPerSecond: InitialBytesPerSecond, media: mediaMeter{bytesPerSecond: initialMediaBytesPerSecond, lastBytesPerSecond: initialMediaBytesPerSecond, periodStart: now, isDelivered: true}, growingSince: now}
	c.sampler, c.queuedAt = sampler{ackedAt: now, route: newRoute(now, roundTrip)}, now
	c.packetInterval = periodMinimum{now, time.Second, time.Second}
	c.windowBytes = c.getPacedWindow()
	return c
}

// Estimate is what a Controller has learned about the access link and the media.
type Estimate struct {
	bytesPerSecond, mediaBytesPerSecond float64
	isMediaMeasured                     bool
}

// GetEstimate returns the input of RaiseRate for a later connection.
func (c *Controller) GetEstimate() Estimate {
	return Estimate{c.bytesPerSecond, c.media.bytesPerSecond, c.media.isMeasured}
}

// RaiseRate ignores a lower pacing rate, which may have been that of a slow node.
func (c *Controller) RaiseRate(earlier Estimate) {
	if earlier.isMediaMeasured {
		c.media.bytesPerSecond, c.media.lastBytesPerSecond, c.media.isMeasured, c.media.isDelivered = earlier.mediaBytesPerSecond, earlier.mediaBytesPerSecond, true, true
	}
	c.bytesPerSecond = max(c.bytesPerSecond, earlier.bytesPerSecond)
	c.windowBytes = max(c.windowBytes, c.getPacedWindow())
}

// GetRoundTrip returns the least round trip of the last seconds.
func (c *Controller) GetRoundTrip() time.Duration { return c.sampler.recentRoundTrip }

// GetBaseRoundTrip returns the round trip without a queue.
func (c *Controller) GetBaseRoundTrip() time.Duration { return c.sampler.baseRoundTrip }

// GetWindowBytes returns the bytes in flight from which only probes are sent.
func (c *Controller) GetWindowBytes() int {
	if c.sampler.probedAt != 0 {
		return int(decreaseFactor * c.windowBytes)
	}
	return int(c.windowBytes)
}

// GetSendTime returns when to wake up for the next packet.
func (c *Controller) GetSendTime(inFlightBytes int) time.Duration {
	if inFlightBytes < c.GetWindowBytes() {
		return c.nextSendAt
	}
	return max(c.nextSendAt, c.sentAt+ProbeInterval, c.sampler.ackedAt+minOutageDuration)
}

// CanSend reports whether a packet may be sent now.
func (c *Controller) CanSend(now time.Duration, inFlightBytes int) bool {
	return now+pacingQuantum >= c.GetSendTime(inFlightBytes)
}

// SetBacklog reports whether the application has bytes that wait for the transport.
func (c *Controller) SetBacklog(now time.Duration, hasBacklog bool) {
	if !c.hasBacklog {
		c.backlogSince = now
	}
	c.hasBacklog = hasBacklog
}

// getIdleTime returns the last time without a backlog.
func (c *Controller) getIdleTime(now time.Duration) time.Duration {
	if c.hasBacklog {
		return c.backlogSince
	}
	return now
}

func (c *Controller) isBehind(now time.Duration) bool { return now-c.getIdleTime(now) >= behindDelay }

// IsReordering reports that the link reorders so much that the transport resends most packets needlessly.
func (c *Controller) IsReordering() bool { return c.reorderedCount >= minReorderedSamples }

// GetProbeTime returns when to start sending a packet every ProbeInterval, with or without data, unless an ack arrives.
func (c *Controller) GetProbeTime() (at time.Duration, isPending bool) {
	if len(c.sampler.packets) < minProbedPacketCount {
		return 0, false
	}
	return max(c.sampler.packets[0].sentAt+c.GetRoundTrip(), c.sampler.ackedAt) + windowMargin, true
}

// RecordSend takes each packet that elicits an ack. Numbers must increase. It reports whether to send
// the packet twice: a retransmission that is lost too delays all later frames by another round trip.
func (c *Controller) RecordSend(now time.Duration, number int64, byteCount int) (isRepeated bool) {
	isRepeated = c.retransmissionCount > 0 && c.shouldRepeat
	if isRepeated {
		byteCount *= 2
	}
	c.retransmissionCount = max(0, c.retransmissionCount-1)
	c.nextSendAt = max(c.nextSendAt, now-maxPacingCredit) + time.Duration(float64(byteCount)/c.bytesPerSecond*float64(time.Second))
	c.sentAt = now
	c.sampler.recordSend(now, number)
	return isRepeated
}

// RecordLoss takes a packet that the transport has declared lost.
func (c *Controller) RecordLoss(number int64) {
	c.sampler.recordLoss(number)
	c.retransmissionCount++
	isLinkFull := c.sentAt < c.rateLimitedUntil || c.isBehind(c.sentAt) || c.sampler.hasStandingQueue()
	c.shouldRepeat = c.retransmissionCount <= maxRepeatCount && !isLinkFull && c.reorderedCount == 0
}

// RecordSpuriousLoss follows the ack of a packet that RecordLoss has taken.
func (c *Controller) RecordSpuriousLoss() { c.sampler.current.spuriousCount++ }

// RecordAck takes an acked packet, after the RecordLoss calls that result from the same ack.
func (c *Controller) RecordAck(now time.Duration, number int64, byteCount int) {
	c.media.addBytes(now, byteCount, c.getIdleTime(now))
	baseRoundTrip := c.sampler.baseRoundTrip
	completed, isComplete := c.sampler.recordAck(now, number, byteCount, c.getIdleTime(now))
	if isComplete {
		c.applySample(now, completed)
	}
	if c.sampler.baseRoundTrip >= baseRoundTrip+maxJitter { // The rate was lowered for a queue that does not exist.
		c.queuedAt, c.reducedAt, c.contendedUntil = 0, 0, 0
	}
	c.expireRate(now)
}

// expireRate returns to the rate of a new connection if the link has not been full for rateTimeout.
// It keeps a rate that carries the media, because the higher one overflows the queue of a slow link.
func (c *Controller) expireRate(now time.Duration) {
	s := &c.sampler
	isExpired := now-max(c.queuedAt, c.reducedAt, s.returnedAt) > rateTimeout && s.lastRoundTrip-s.baseRoundTrip < maxJitter
	isUnused := s.wasIdle() || c.peakBytesPerSecond < minBytesPerSecond
	if isExpired && c.bytesPerSecond < InitialBytesPerSecond && (isUnused || now-c.getIdleTime(now) > maxKeyframeDuration) {
		c.bytesPerSecond = InitialBytesPerSecond
		c.windowBytes = max(c.windowBytes, c.getPacedWindow())
	}
}

func (c *Controller) applySample(now time.Duration, s sample) {
	queueDelay := s.minRoundTrip - c.sampler.baseRoundTrip
	c.peakBytesPerSecond = packetBytes / c.packetInterval.addValue(now, s.minRoundTrip, time.Duration(packetBytes/s.getDeliveryRate()*float64(time.Second))).Seconds()
	isNewLoss := s.lostCount > 0 && s.firstSentAt >= c.reducedAt
	if float64(s.spuriousCount) > overflowLossFraction*float64(s.ackedCount+s.lostCount) {
		c.undoRateLimit(now)
		c.reorderedCount++
	} else {
		c.reorderedCount = 0
		if s.firstSentAt >= c.reducedAt {
			c.classifyLoss(now, s, queueDelay)
		}
	}
	c.growingSince = max(c.growingSince, c.getIdleTime(now))
	switch hasQueue := queueDelay >= maxEmptyQueueDelay; {
	case c.isBehind(now) && (hasQueue || now < c.contendedUntil):
		c.competeForQueue(now, s, isNewLoss && hasQueue)
	case queueDelay >= maxJitter:
		c.followDelivery(now, s)
	default:
		c.growRate(now, s, hasQueue)
	}
	if now < c.rateLimitedUntil {
		c.bytesPerSecond, c.growingSince = min(c.bytesPerSecond, c.rateLimit), now
	}
	if queueDelay >= maxJitter || queueDelay >= maxEmptyQueueDelay && c.hasBacklog { // The node delays the ack of a single packet.
		c.queuedAt = now
	}
	c.bytesPerSecond, c.windowBytes = max(c.bytesPerSecond, minBytesPerSecond), max(c.windowBytes, minWindowBytes)
}

// classifyLoss takes loss for random if it persists at the rate limit, and for an overflow if it is far above that.
func (c *Controller) classifyLoss(now time.Duration, s sample, queueDelay time.Duration) {
	excess, maxExcess := s.getLossFraction()-c.randomLossFraction, overflowLossFraction
	if now < c.rateLimitedUntil || excess < 0 {
		c.randomLossFraction = min(c.randomLossFraction+excess/8, maxRandomLossFraction)
	}
	if now < c.rateLimitedUntil {
		maxExcess *= 2
	}
	if excess > maxExcess {
		c.unlimitedRate = c.bytesPerSecond
		c.rateLimit = max(c.getCarriedRate(s), c.bytesPerSecond*(1-excess)/maxGrowthFactor)
		c.rateLimitedUntil, c.isLimitProvisional, c.reducedAt = now+rateLimitDuration, queueDelay > 2*maxEmptyQueueDelay, now
	}
}

// undoRateLimit follows evidence that the loss was reordering.
func (c *Controller) undoRateLimit(now time.Duration) {
	if now < c.rateLimitedUntil {
		c.bytesPerSecond, c.rateLimitedUntil = max(c.bytesPerSecond, c.unlimitedRate), 0
	}
}

// getCarriedRate adds the packets that have used the link before their random loss.
func (c *Controller) getCarriedRate(s sample) float64 {
	return s.getDeliveryRate() / (1 - min(c.randomLossFraction, s.getLossFraction()))
}

func (c *Controller) growRate(now time.Duration, s sample, hasQueue bool) {
	if hasQueue {
		c.growingSince = now
	} else if c.isLimitProvisional {
		c.rateLimitedUntil = 0
	}
	progress := min(1, float64(now-c.growingSince)/float64(growthRoundTrips*(c.sampler.baseRoundTrip+minSampleDuration)))
	c.bytesPerSecond = max(c.bytesPerSecond, (minGrowthFactor+progress*(maxGrowthFactor-minGrowthFactor))*c.getCarriedRate(s))
	c.windowBytes = max(c.windowBytes, c.getPacedWindow())
}

// followDelivery keeps the sender's own queue short. The recent round trip includes the standing queue
// of another flow, which would otherwise reduce the rate to nothing.
func (c *Controller) followDelivery(now time.Duration, s sample) {
	liveRate, recentRoundTrip := liveRateRatio*c.media.bytesPerSecond, c.sampler.recentRoundTrip
	if c.sampler.hasStandingQueue() {
		liveRate = sharedRateRatio * c.media.bytesPerSecond
	}
	ownWindow := minGrowthFactor * s.getDeliveryRate() * (c.sampler.baseRoundTrip + windowMargin).Seconds()
	c.windowBytes, c.growingSince = max(ownWindow, liveRate*(recentRoundTrip+windowMargin).Seconds()), now
	c.bytesPerSecond = max(minGrowthFactor*min(s.getDeliveryRate(), ownWindow/s.minRoundTrip.Seconds()), liveRate)
}

// competeForQueue leaves a live sender enough to catch up, for as long as the link gives it that.
func (c *Controller) competeForQueue(now time.Duration, s sample, isNewLoss bool) {
	// The rate may have been the limit, and the window far above what was in flight. One sample may span the pause after a decrease.
	c.windowBytes = min(c.windowBytes, maxGrowthFactor*c.peakBytesPerSecond*s.minRoundTrip.Seconds())
	if isNewLoss {
		// A window that fills no queue takes nothing from another flow.
		c.windowBytes = max(decreaseFactor*c.windowBytes, c.getCarriedRate(s)*(c.sampler.baseRoundTrip+maxEmptyQueueDelay/2).Seconds())
		c.reducedAt, c.contendedUntil = now, now+contentionDuration
	} else {
		c.windowBytes += increaseBytesPerRoundTrip * float64(s.ackedBytes) / c.windowBytes
	}
	if c.media.isDelivered {
		c.windowBytes = max(c.windowBytes, liveRateRatio*c.media.bytesPerSecond*c.sampler.recentRoundTrip.Seconds())
	}
	c.bytesPerSecond, c.growingSince = minGrowthFactor*c.windowBytes/s.minRoundTrip.Seconds(), now
}

// getPacedWindow returns the window that does not limit the pacing rate on an empty link.
func (c *Controller) getPacedWindow() float64 {
	return c.bytesPerSecond * (c.sampler.baseRoundTrip + windowMargin).Seconds()
}
