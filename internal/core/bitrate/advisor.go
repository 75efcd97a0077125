// Package bitrate recommends a bitrate to an encoder, from the acks of its publisher. It does no I/O.
// typescript/src/bitrate.ts is a port, and testdata/trace.json keeps the two equal.
//
// While acks are late the uplink is saturated, so their rate is its capacity. The recommendation is
// below that by enough to clear the backlog. Timely acks say nothing about capacity, so the estimate
// then rises until acks are late again, or until it limits nothing.
package bitrate

import "time"

const (
	// MinBitsPerSecond is the least recommendation. It carries speech and a small picture.
	MinBitsPerSecond = 200_000

	// sampleCount samples of minSampleDuration cover a keyframe interval of 2 s and half of the next.
	minSampleDuration, sampleCount = 250 * time.Millisecond, 12
	// minLateSampleCount consecutive late samples measure the capacity.
	minLateSampleCount = 4

	// Acks are late from lateDelay above the base delay, until they are timelyDelay above it. A keyframe
	// that takes less than lateDelay to send therefore limits nothing.
	lateDelay, timelyDelay = 500 * time.Millisecond, 200 * time.Millisecond
	// The base delay is the least delay of the last one or two baseDelayPeriods, so it follows a longer
	// route. maxBaseDelay keeps a standing backlog from counting as one.
	baseDelayPeriod, maxBaseDelay = 30 * time.Second, 1200 * time.Millisecond

	// utilization leaves room for keyframes and for an encoder that overshoots.
	utilization = 0.85
	// The recommendation would clear the backlog in drainDuration, but stays above minUtilization.
	drainDuration, minUtilization = 5 * time.Second, 0.25
	// The estimate rises by growthPerSecond from holdDuration after the last late sample, and is
	// discarded at maxHeadroom times the rate of acks.
	holdDuration, growthPerSecond, maxHeadroom = 5 * time.Second, 0.03, 2

	// pacedShare keeps a paced backlog below its maximum age, at which writes stop until it has drained.
	pacedShare = 0.75
)

type sample struct {
	byteCount int64
	// delay is the least of the sample's acks.
	duration, delay time.Duration
}

// Advisor follows one publisher. All times are on one monotonic clock. The zero value is ready for use.
type Advisor struct {
	// samples has the latest first. The first lateSampleCount are late.
	samples         [sampleCount]sample
	lateSampleCount int
	lateAt          time.Duration
	// capacity is in bits per second, and 0 while no limit is known.
	capacity float64

	// The open sample began at sampleStart.
	hasAck                   bool
	sampleStart, sampleDelay time.Duration
	sampleBytes              int64

	periodStart, periodDelay, previousPeriodDelay time.Duration
}

// RecordAck takes an ack of byteCount more bytes, the oldest of which was written delay before now.
func (a *Advisor) RecordAck(now time.Duration, byteCount int64, delay time.Duration) {
	if !a.hasAck {
		a.hasAck, a.sampleStart, a.periodStart, a.periodDelay, a.previousPeriodDelay = true, now, now, delay, delay
		return
	}
	if now-a.periodStart >= baseDelayPeriod {
		a.periodStart, a.periodDelay, a.previousPeriodDelay = now, delay, a.periodDelay
	}
	a.periodDelay = min(a.periodDelay, delay)
	if a.sampleBytes == 0 || delay < a.sampleDelay {
		a.sampleDelay = delay
	}
	a.sampleBytes += byteCount
	if now-a.sampleStart >= minSampleDuration {
		a.closeSample(now)
	}
}

func (a *Advisor) closeSample(now time.Duration) {
	closed := sample{a.sampleBytes, now - a.sampleStart, a.sampleDelay}
	copy(a.samples[1:], a.samples[:])
	a.samples[0], a.sampleStart, a.sampleBytes = closed, now, 0

	queueDelay := a.sampleDelay - a.getBaseDelay()
	if queueDelay > lateDelay || a.lateSampleCount > 0 && queueDelay > timelyDelay {
		a.lateSampleCount, a.lateAt = min(a.lateSampleCount+1, sampleCount), now
		if a.lateSampleCount >= minLateSampleCount {
			a.measureCapacity(a.samples[:a.lateSampleCount])
		}
		return
	}
	a.lateSampleCount = 0
	if now-a.lateAt > holdDuration {
		a.capacity *= 1 + growthPerSecond*min(closed.duration.Seconds(), 1)
		if a.capacity > maxHeadroom*max(a.GetAckRate(), MinBitsPerSecond) {
			a.capacity = 0
		}
	}
}

// measureCapacity lowers the estimate only if a queue causes the delay. On a longer route the rate of acks
// follows the encoder, and each recommendation would lower the next.
func (a *Advisor) measureCapacity(late []sample) {
	rate, delay := measureRate(late), late[0].delay
	if a.capacity == 0 || rate > a.capacity || delay > late[len(late)-1].delay+timelyDelay || delay > maxBaseDelay+timelyDelay {
		a.capacity = rate
	}
}

func (a *Advisor) getBaseDelay() time.Duration {
	return min(a.periodDelay, a.previousPeriodDelay, maxBaseDelay)
}

// GetAckRate returns the recent bits per second of acked bytes, or 0 before two samples.
func (a *Advisor) GetAckRate() float64 { return measureRate(a.samples[:]) }

// measureRate omits the longest sample, which may span an outage or a handoff.
func measureRate(samples []sample) float64 {
	var total, longest sample
	for _, added := range samples {
		total.byteCount, total.duration = total.byteCount+added.byteCount, total.duration+added.duration
		if added.duration > longest.duration {
			longest = added
		}
	}
	if total.duration == longest.duration {
		return 0
	}
	return 8 * float64(total.byteCount-longest.byteCount) / (total.duration - longest.duration).Seconds()
}

// RecommendBitrate returns the bits per second to write, or 0 if no limit is known. The oldest of the
// backlogBytes that are unacked was written backlogAge ago.
func (a *Advisor) RecommendBitrate(backlogBytes int64, backlogAge time.Duration) int64 {
	capacity, queueDelay := a.capacity, backlogAge-a.getBaseDelay()
	if capacity == 0 && queueDelay > 2*lateDelay { // An outage has no acks to measure.
		capacity = a.GetAckRate()
	}
	if capacity == 0 {
		return 0
	}
	var queuedBits float64
	if queueDelay > timelyDelay {
		queuedBits = 8 * float64(backlogBytes) * (queueDelay - timelyDelay).Seconds() / backlogAge.Seconds()
	}
	return int64(max(utilization*capacity-queuedBits/drainDuration.Seconds(), minUtilization*capacity, MinBitsPerSecond))
}

// IsBacklogFull reports whether a write must wait to keep the backlog's age below maxAge. The age alone
// would admit all that the encoder has queued at once, and then block it for longer each time. The
// bytes that the uplink carries in a part of maxAge pace the encoder at the uplink's rate instead.
func (a *Advisor) IsBacklogFull(backlogBytes int64, backlogAge, maxAge time.Duration) bool {
	rate := a.GetAckRate()
	return backlogAge > maxAge || rate > 0 && 8*float64(backlogBytes) > rate*pacedShare*maxAge.Seconds()
}
