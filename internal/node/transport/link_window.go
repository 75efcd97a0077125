package transport

import "time"

const (
	minLinkWindowBytes = 30_000
	// The window shrinks by lossGain times the loss rate, to at least minShrinkFactor of its size.
	lossGain, minShrinkFactor = 4, 0.7
	// minWindowGrowthBytes per round trip lets the links of one bottleneck converge to equal shares.
	minWindowGrowthBytes = 3000
	// congestionMemory is how long a window lasts after its latest reduction.
	congestionMemory = 10 * time.Second
)

// A round trip is constant if sampleCount successive samples are within maxJitter of the first. A route with more
// jitter takes more samples to tell from a queue.
var constantRoundTripCriteria = [...]struct {
	maxJitter   time.Duration
	sampleCount int
}{{maxQueueDelay / 5, 5}, {maxQueueDelay * 2 / 3, 20}}

// linkWindow limits the bytes in flight on all connections of a link after the queue of its path has overflowed.
// BBR ignores loss, so its connections would keep that queue overflowing for as long as they have a backlog, and
// the lost heartbeats and late commits would cause takeovers that add to the backlog.
type linkWindow struct {
	// sizeBytes is 0 while TCP alone limits the link.
	sizeBytes int
	// peakBytes is the most that was in flight since the last sample.
	peakBytes  int
	shrinkTime time.Time
	// series is parallel to constantRoundTripCriteria.
	series [len(constantRoundTripCriteria)]roundTripSeries
}

// roundTripSeries describes the latest samples that are within a maxJitter of firstRoundTrip.
type roundTripSeries struct {
	firstRoundTrip                          time.Duration
	sampleCount, minPeakBytes, maxPeakBytes int
}

// recordRoundTrip reports whether roundTrip stayed constant while the bytes in flight varied. A queue would not.
func (w *linkWindow) recordRoundTrip(roundTrip time.Duration) (isConstant bool) {
	for index, criterion := range constantRoundTripCriteria {
		s := &w.series[index]
		if (roundTrip - s.firstRoundTrip).Abs() > criterion.maxJitter {
			*s = roundTripSeries{firstRoundTrip: roundTrip, minPeakBytes: w.peakBytes}
		}
		s.sampleCount, s.minPeakBytes, s.maxPeakBytes = s.sampleCount+1, min(s.minPeakBytes, w.peakBytes), max(s.maxPeakBytes, w.peakBytes)
		isConstant = isConstant || s.sampleCount >= criterion.sampleCount && s.maxPeakBytes > s.minPeakBytes*5/4
	}
	return isConstant
}

func (w *linkWindow) isActive() bool { return w.sizeBytes > 0 }

// takeFreeBytes records inFlightBytes, and returns how many more bytes may be written.
func (w *linkWindow) takeFreeBytes(inFlightBytes int) int {
	w.peakBytes = max(w.peakBytes, inFlightBytes)
	if !w.isActive() {
		return maxBatchBytes
	}
	return w.sizeBytes - inFlightBytes
}

// recordOverflow ignores the loss of packets that were sent before the last reduction.
func (w *linkWindow) recordOverflow(lossRate float64, roundTrip time.Duration, now time.Time) {
	if now.Sub(w.shrinkTime) > 2*roundTrip {
		if w.isActive() {
			w.peakBytes = min(w.peakBytes, w.sizeBytes)
		}
		w.sizeBytes, w.shrinkTime = max(minLinkWindowBytes, w.sizeBytes/2, int(float64(w.peakBytes)*max(minShrinkFactor, 1-lossGain*lossRate))), now
	}
	w.peakBytes = 0
}

// recordDelivery takes a round trip without an overflow.
func (w *linkWindow) recordDelivery(hasQueue bool, now time.Time) {
	switch {
	case now.Sub(w.shrinkTime) > congestionMemory:
		w.sizeBytes = 0
	case w.peakBytes < w.sizeBytes*3/4:
	case hasQueue:
		w.sizeBytes += max(minWindowGrowthBytes, w.sizeBytes/64)
	default:
		w.sizeBytes += w.sizeBytes / 4
	}
	w.peakBytes = 0
}
