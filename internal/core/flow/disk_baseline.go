package flow

import "time"

const (
	// An excess that recurs within maxPacerPause for minExcessDuration starts a measurement.
	minExcessDuration = 2 * time.Second
	// A measurement needs minMeasurementDuration and minMeasurementSyncCount syncs without a new lowest latency.
	minMeasurementDuration, minMeasurementSyncCount = 3 * time.Second, 16
	// A latency stands once it has been high for minStandingDuration and minStandingSyncCount syncs.
	minStandingDuration, minStandingSyncCount = 600 * time.Millisecond, 8
	// Both also need highTimeFactor times as long as the latency was high without optional traffic.
	highTimeFactor = 6
	// The backoff quadruples with each measurement that leaves no tolerance, as on a device that optional traffic fills.
	minBaselineBackoff, maxBaselineBackoff = 4 * time.Second, 2 * time.Minute
	// peakTimeConstant ends the tolerance of a disk that has become faster.
	peakTimeConstant = 30 * time.Second
)

// diskBaseline measures the latency that a disk has without optional traffic. Yielding to that would not shorten it, whatever
// its cause or distribution. A measurement stops the optional traffic until the latency no longer falls. Its peaks are then
// tolerated, unless the latency stands near them, which shows a queue. See journal/disk-priority.md.
type diskBaseline struct {
	// toleratedLatency is 0 without a valid measurement. It falls with recentPeak.
	toleratedLatency, recentPeak time.Duration
	// sample is the running measurement, or the last one.
	sample      latencySample
	isMeasuring bool
	// excessStart and excessEnd span the latest series of ticks with an excess.
	excessStart, excessEnd     time.Duration
	nextMeasurementAt, backoff time.Duration
}

// latencySample sums the latencies of the ticks since startedAt.
type latencySample struct {
	startedAt, first, sum, peak time.Duration
	tickCount                   int
	// lowAt is the last tick whose latency was in the lower part of the range, and longestHigh the longest time without one.
	lowAt, longestHigh time.Duration
}

func (s *latencySample) getMean() time.Duration { return s.sum / time.Duration(max(1, s.tickCount)) }

// recordLevel returns for how long the latency has been in the upper part of the range.
func (s *latencySample) recordLevel(now, latency, toleratedLatency time.Duration) time.Duration {
	if latency <= max(s.getMean()+s.peak, toleratedLatency)/2+minQueueDelay {
		s.lowAt = now
	}
	return now - s.lowAt
}

// update ends a tick with latency, to which optional traffic yields if hasExcess is set.
func (b *diskBaseline) update(now, elapsed, latency time.Duration, hasExcess bool) {
	b.recentPeak = updatePeak(b.recentPeak, latency, elapsed)
	b.toleratedLatency = min(b.toleratedLatency, 2*b.recentPeak)
	if b.isMeasuring {
		b.measureTick(now, latency)
		return
	}
	s := &b.sample
	if s.recordLevel(now, latency, b.toleratedLatency) > max(minStandingDuration, minStandingSyncCount*s.getMean(), 2*b.toleratedLatency, highTimeFactor*s.longestHigh) {
		b.toleratedLatency = 0
	}
	if hasExcess {
		b.recordExcess(now)
	}
}

func (b *diskBaseline) recordExcess(now time.Duration) {
	if now > b.excessEnd+maxPacerPause {
		b.excessStart = now
	}
	if now > b.nextMeasurementAt+maxBaselineBackoff {
		b.backoff = 0
	}
	b.excessEnd = now
	if now >= max(b.excessStart+minExcessDuration, b.nextMeasurementAt) {
		b.isMeasuring, b.sample = true, latencySample{}
	}
}

func (b *diskBaseline) measureTick(now, latency time.Duration) {
	s := &b.sample
	if s.tickCount == 0 || latency < s.first-minQueueDelay/2 { // A queue may still be draining.
		*s = latencySample{startedAt: now, first: latency, lowAt: now}
	}
	s.sum, s.peak, s.tickCount = s.sum+latency, max(s.peak, latency), s.tickCount+1
	s.longestHigh = max(s.longestHigh, s.recordLevel(now, latency, 0))
	if now < s.startedAt+max(minMeasurementDuration, minMeasurementSyncCount*s.getMean(), highTimeFactor*s.longestHigh) {
		return
	}
	b.backoff = min(max(minBaselineBackoff, 4*b.backoff), maxBaselineBackoff)
	if b.toleratedLatency > 2*minQueueDelay {
		b.backoff = minBaselineBackoff
	}
	// A few seconds do not show the highest latency, so the spread counts twice.
	b.toleratedLatency = max(b.toleratedLatency, s.peak+(s.peak-s.getMean()))
	b.isMeasuring, s.lowAt, b.nextMeasurementAt, b.excessEnd = false, now, now+b.backoff, 0
}

func updatePeak(peak, sample, elapsed time.Duration) time.Duration {
	return max(sample, time.Duration(smooth(float64(peak), 0, elapsed, peakTimeConstant)))
}
