package transport

import "time"

const (
	minLinkWindowBytes = 30_000
	// The window shrinks by lossGain times the loss rate, to at least minShrinkFactor of its size.
	lossGain, minShrinkFactor = 4, 0.7
	// minWindowGrowthBytes per round trip lets the links of one bottleneck converge to equal shares.
	minWindowGrowthBytes = 3000
	// A round trip is constant if it varies by at most maxRouteJitter in constantSampleCount samples.
	maxRouteJitter, constantSampleCount = maxQueueDelay / 5, 5
)

// linkWindow limits the bytes in flight on all connections of a link after the queue of its path has overflowed.
// BBR ignores loss, so its connections would keep that queue overflowing for as long as they have a backlog, and
// the lost heartbeats and late commits would cause takeovers that add to the backlog.
type linkWindow struct {
	// sizeBytes is 0 while TCP alone limits the link.
	sizeBytes int
	// peakBytes is the most that was in flight since the last sample.
	peakBytes  int
	shrinkTime time.Time
	// The last constantCount samples were within maxRouteJitter of constantRoundTrip, with this range of peakBytes.
	constantRoundTrip                         time.Duration
	constantCount, minPeakBytes, maxPeakBytes int
}

// recordRoundTrip reports whether roundTrip stayed constant while the bytes in flight varied. A queue would not.
func (w *linkWindow) recordRoundTrip(roundTrip time.Duration) (isConstant bool) {
	if w.constantCount++; (roundTrip - w.constantRoundTrip).Abs() > maxRouteJitter {
		w.constantRoundTrip, w.constantCount, w.minPeakBytes, w.maxPeakBytes = roundTrip, 1, w.peakBytes, w.peakBytes
	}
	w.minPeakBytes, w.maxPeakBytes = min(w.minPeakBytes, w.peakBytes), max(w.maxPeakBytes, w.peakBytes)
	return w.constantCount >= constantSampleCount && w.maxPeakBytes > w.minPeakBytes*5/4
}

func (w *linkWindow) isActive() bool { return w.sizeBytes > 0 }

// takeFreeBytes records inFlightBytes, and returns how many more bytes may be written.
func (w *linkWindow) takeFreeBytes(inFlightBytes int) int {
	if w.peakBytes = max(w.peakBytes, inFlightBytes); !w.isActive() {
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
