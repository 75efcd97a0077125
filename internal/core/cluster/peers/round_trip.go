package peers

import (
	"slices"
	"time"
)

const (
	// roundTripDrift is the rate at which the estimate rises in any case. A standing queue raises it no faster.
	roundTripDrift = 0.002
	// routeSampleCount pongs of a replica candidate span 3 s, and so a keyframe of each stream.
	routeSampleCount = 8
	// A queue is taken to be at most maxQueueSpreadRatio times as long as it varies in that time.
	maxQueueSpreadRatio = 8
	// maxRouteRoundTrip is that of a detour around the earth.
	maxRouteRoundTrip = 500 * time.Millisecond
)

// estimateRoundTrip returns the propagation delay, without queueing. A delay that does not vary is that of
// a longer route: sending less would not shorten it.
func (p *peer) estimateRoundTrip(now, sentAt time.Duration) time.Duration {
	sample := now - sentAt
	p.samples[p.sampleCount%routeSampleCount] = sample
	p.sampleCount++
	if p.sampleCount == 1 {
		return sample
	}
	lowest, highest := slices.Min(p.samples[:]), slices.Max(p.samples[:])
	drifted := p.status.RoundTrip + time.Duration(roundTripDrift*float64(now-p.pongReceivedAt))
	if lowest > maxRouteRoundTrip {
		return min(sample, drifted)
	}
	return min(sample, max(drifted, lowest-maxQueueSpreadRatio*(highest-lowest)))
}
