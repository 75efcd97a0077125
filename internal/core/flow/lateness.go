package flow

import (
	"cmp"
	"slices"
	"time"
)

const (
	// LateThreshold is the lateness from which copies and commits are late. It exceeds the queue of any window.
	LateThreshold = 200 * time.Millisecond
	// LateSessionThreshold is the same for a session. A move costs about 500 ms more, and healthy machines stall for 300.
	LateSessionThreshold = 350 * time.Millisecond
	// A node is on time once neither its commits nor its timers have lagged by maxOnTimeDelay for onTimeDuration.
	maxOnTimeDelay, onTimeDuration = 60 * time.Millisecond, time.Second
	// maxCaughtUpLateness exceeds the jitter of sessions on hosts that stall briefly.
	maxCaughtUpLateness = LateThreshold / 2
	// lateMemory spans the gaps in the lateness of a node that is short of CPU time.
	lateMemory = 2 * time.Second
	// A late node keeps keptRatio of the sessions that it can carry, so that those catch up.
	keptRatio = 0.9
	// servedTimeConstant follows a node that loses most of its capacity within LateSessionThreshold.
	servedTimeConstant = 250 * time.Millisecond
	// maxLagWeight is a little more than a punctual stream of 6 Mbps has in flight. A few backlogs then do not
	// outweigh many live streams, and many small streams do not hide the large ones.
	maxLagWeight = 128 << 10
)

// lateness is what a node knows about its own.
type lateness struct {
	// commits covers the copies that commits wait for, and copies the optional ones. sessions also covers what waits
	// in front of the node.
	commits, copies, sessions lagEstimate
	// servedCount is how many sessions the node can carry, whatever limits it. One whose lateness grows
	// by half a second each second is half served.
	servedCount float64
	// sessionGrowth sums that growth since sampledAt.
	sessionGrowth, sampledAt time.Duration
	// caughtUpAt is the last sampledAt at which the sessions' lateness was at most maxCaughtUpLateness.
	caughtUpAt time.Duration
	// timerLag sums the delays of the ticks, which fade over lateMemory.
	timerLag                       time.Duration
	onTimeAt, lateSince, lateUntil time.Duration
	isLateReceiver, hasLateSender  bool
}

// SetVerdicts records whether most senders find this node late, and whether any does. Slow syncs make it late at any
// load, so nothing yields to that.
func (c *Controller) SetVerdicts(isLateReceiver, hasLateSender bool) {
	hasSlowSyncs := c.disk.excess.getOwnLatency() >= LateThreshold && c.disk.excess.getDelay() <= minQueueDelay
	c.isLateReceiver, c.hasLateSender = isLateReceiver && !hasSlowSyncs, hasLateSender && !hasSlowSyncs
}

// IsLate reports that most of this node's commits stay late, or that most of its sessions fall further behind. The
// latter shows sooner, but counts only if the node has a delay of its own, since the clients' links may be the cause.
func (c *Controller) IsLate() bool {
	isFallingBehind := c.sessions.ages[0] > LateSessionThreshold && c.servedCount < keptRatio*float64(c.sessionCount)
	return c.commits.ages.getStanding() > LateThreshold || isFallingBehind && !c.IsOnTime()
}

// GetOwnLateness returns the lateness that no client can cause: the standing one of most commits, or GetStarvation.
func (c *Controller) GetOwnLateness() time.Duration {
	return max(c.commits.ages.getStanding(), c.GetStarvation())
}

// GetStarvation returns the part of the sessions' lateness that a lack of CPU time explains. Commits do not show it,
// since the chunks wait in front of the node, and no other node can cause it. It is 0 if HasSmallSessions.
func (c *Controller) GetStarvation() time.Duration {
	if c.HasSmallSessions() {
		return 0
	}
	return min(c.sessions.ages[0], c.timerLag)
}

// GetLatenessGrowth returns the seconds per second by which most sessions have fallen behind, since they last kept up.
func (c *Controller) GetLatenessGrowth() float64 {
	duration := max(TickInterval, c.sampledAt-c.caughtUpAt-TickInterval/2) // They began to between two samples.
	return min(1, float64(max(0, c.sessions.ages[0]-maxCaughtUpLateness))/float64(duration))
}

// HasSmallSessions reports that a move costs as much CPU time as several seconds of a session, and so prolongs a shortage of it.
func (c *Controller) HasSmallSessions() bool { return c.GetMeanBitrate() < StreamOverhead }

// GetMaxLateness is the highest of the node's signs of lateness. After a pause, no sample may have been taken yet.
func (c *Controller) GetMaxLateness() time.Duration {
	return max(c.commits.ages[0], c.sessions.ages[0], c.env.GetLongestPause(lateMemory))
}

// WasLate reports that the node was late within lateMemory.
func (c *Controller) WasLate() bool { return c.env.Now() < c.lateUntil }

func (c *Controller) recordLateness() {
	if !c.WasLate() {
		c.lateSince = c.env.Now()
	}
	c.lateUntil = c.env.Now() + lateMemory
}

// IsOnTime reports that the node may take further work. It is not the opposite of IsLate: a node may be neither.
func (c *Controller) IsOnTime() bool { return c.env.Now() >= c.onTimeAt }

// IsTrailing reports that most third copies are late, so the node has little room.
func (c *Controller) IsTrailing() bool { return c.copies.ages.getStanding() > LateThreshold }

// CountExcessSessions returns how many sessions would have to leave for the rest to catch up.
func (c *Controller) CountExcessSessions() int {
	return max(0, c.sessionCount-int(keptRatio*max(0, c.servedCount)))
}

// GetServedRate returns the part of GetPublishedRate that the node can carry.
func (c *Controller) GetServedRate() int64 {
	return int64(c.servedCount * float64(c.GetPublishedRate()) / float64(max(1, c.sessionCount)))
}

func (c *Controller) updateLateness(elapsed time.Duration) {
	c.timerLag = time.Duration(smooth(float64(c.timerLag), 0, elapsed, lateMemory)) + max(0, elapsed-TickInterval)
	if c.isLateReceiver || max(c.commits.ages[0], elapsed-TickInterval) > maxOnTimeDelay {
		c.onTimeAt = c.env.Now() + onTimeDuration
	}
	if c.IsLate() || c.isLateReceiver {
		c.recordLateness()
	}
	c.env.Metrics.Set(&latenessMetric, c.commits.ages[0].Seconds())
}

// RecordLag adds a sample for a segment whose replica lacks byteCount bytes, which may be none.
func (l *Link) RecordLag(priority Priority, age time.Duration, byteCount int) {
	l.activate()
	if priority != PriorityOptional {
		l.requiredLag.addSample(age, byteCount)
		return
	}
	l.optionalLag.addSample(age, byteCount)
	l.controller.copies.addSample(age-l.getBaseLatency(), byteCount)
}

// RecordCommitLag is like RecordLag, for the link that a segment's commits wait for.
func (l *Link) RecordCommitLag(age time.Duration, byteCount int) {
	l.controller.commits.addSample(age-l.getBaseLatency(), byteCount)
}

// CompleteSamples follows the calls of RecordLag, RecordCommitLag and Session.RecordTick for all open segments.
func (c *Controller) CompleteSamples() {
	elapsed := max(TickInterval, c.env.Now()-c.sampledAt)
	servedCount := float64(c.sessionCount) - float64(c.sessionGrowth)/float64(elapsed)
	c.sampledAt, c.sessionGrowth = c.env.Now(), 0
	if c.hasProgress() { // An outage says nothing about capacity.
		c.servedCount = smooth(c.servedCount, servedCount, elapsed, servedTimeConstant)
	}
	for _, estimate := range []*lagEstimate{&c.commits, &c.copies, &c.sessions} {
		estimate.update()
	}
	if c.sessions.ages[0] <= maxCaughtUpLateness {
		c.caughtUpAt = c.sampledAt
	}
	c.updateRequiredCopyCount()
	for _, link := range c.links {
		link.requiredLag.update()
		link.optionalLag.update()
	}
	if c.IsLate() { // On a starved CPU, the next tick may be 400 ms away.
		c.updateLateness(0)
		c.OnTick()
	}
}

// lagEstimate is a median, over segments, of the age of the oldest chunk that a replica lacks.
type lagEstimate struct {
	ages       history
	isMeasured bool
	samples    []lagSample
}

type lagSample struct {
	age    time.Duration
	weight int
}

func (e *lagEstimate) addSample(age time.Duration, byteCount int) {
	e.samples = append(e.samples, lagSample{max(0, age), min(byteCount, maxLagWeight)})
}

func (e *lagEstimate) update() {
	slices.SortFunc(e.samples, func(a, b lagSample) int { return cmp.Compare(a.age, b.age) })
	remainingWeight := 0
	for _, sample := range e.samples {
		remainingWeight += sample.weight
	}
	var median time.Duration
	for _, sample := range e.samples {
		median, remainingWeight = sample.age, remainingWeight-2*sample.weight
		if remainingWeight <= 0 {
			break
		}
	}
	e.ages.add(median)
	e.isMeasured, e.samples = len(e.samples) > 0, e.samples[:0]
}
