package transport

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/node/tcpsocket"
)

const (
	// maxStripeCount carries 600 Mbit/s with Reno at a round trip of 80 ms and 0.5% loss.
	maxStripeCount = 256
	// minGrowthLimit is how many connections a link may add at once; a larger link may double.
	// Their initial windows hold a keyframe of a 6 Mbps stream.
	minGrowthLimit     = 32
	initialWindowBytes = tcpsocket.InitialWindowPackets * 1400
	// maxQueueDelay is the rise of the round trip that shows a saturated path.
	maxQueueDelay = 15 * time.Millisecond
	// baseRoundTripDrift is the rate at which the base round trip follows a longer route.
	baseRoundTripDrift = 0.001
	// Loss above these rates is caused by the link's own connections, on a path with and without a
	// queue. A rate counts from minLostPackets.
	maxQueuedLossRate, maxLossRate, minLostPackets = 0.01, 0.04, 4
	// congestionMemory is how long after such loss a link adds only one connection at a time.
	congestionMemory = 10 * time.Second
)

// stripeLimiter decides how many connections a link uses: as many as its backlog needs, unless the
// path or the receiver is the limit.
type stripeLimiter struct {
	metrics  *metrics
	maxCount int
	// roundTrip is the median of the connections in use, and baseRoundTrip its minimum.
	roundTrip, baseRoundTrip time.Duration
	isSaturated              bool
	// The packet counts cover the time since sampleTime.
	sentPackets, lostPackets                   float64
	sampleTime, nextGrowthTime, congestionTime time.Time
}

func (l *stripeLimiter) recordPackets(sentCount, retransmittedCount uint32) {
	l.sentPackets += float64(sentCount)
	l.lostPackets += float64(retransmittedCount)
}

func (l *stripeLimiter) isCongested() bool {
	return l.sampleTime.Sub(l.congestionTime) < congestionMemory
}

// measurePath takes one sample per round trip.
func (l *stripeLimiter) measurePath(connections []*connection, now time.Time) {
	if now.Sub(l.sampleTime) < l.roundTrip {
		return
	}
	var roundTrips []time.Duration
	for _, c := range connections {
		if now.Sub(c.stripe.lastWriteTime) < 2*l.roundTrip {
			roundTrips = append(roundTrips, c.stripe.RoundTrip)
		}
	}
	l.addSample(roundTrips, now)
}

// addSample takes the round trip of each connection in use.
func (l *stripeLimiter) addSample(roundTrips []time.Duration, now time.Time) {
	if l.roundTrip = l.baseRoundTrip; len(roundTrips) > 0 {
		slices.Sort(roundTrips)
		l.roundTrip = roundTrips[(len(roundTrips)-1)/2]
	}
	l.baseRoundTrip = min(l.roundTrip, l.baseRoundTrip+time.Duration(baseRoundTripDrift*float64(now.Sub(l.sampleTime))))
	lossRate := maxLossRate
	if l.isSaturated = l.roundTrip > l.baseRoundTrip+maxQueueDelay; l.isSaturated {
		lossRate = maxQueuedLossRate
	}
	if l.lostPackets >= max(minLostPackets, lossRate*l.sentPackets) && len(roundTrips) > 0 {
		l.maxCount, l.congestionTime = max(1, min(l.maxCount, len(roundTrips))*3/4), now
		// A path looks empty while TCP recovers, and for longer after a higher loss.
		l.postponeGrowth(now.Add(l.roundTrip + time.Duration(float64(congestionMemory/2)*min(1, l.lostPackets/l.sentPackets))))
	}
	l.metrics.sentPackets.Add(l.sentPackets)
	l.metrics.retransmittedPackets.Add(l.lostPackets)
	l.sentPackets, l.lostPackets, l.sampleTime = 0, 0, now
}

// raiseLimit handles backlogBytes that found no free window.
func (l *stripeLimiter) raiseLimit(connections []*connection, backlogBytes int, now time.Time) {
	if l.isSaturated || now.Before(l.nextGrowthTime) {
		return
	}
	count, excessBytes := min(l.maxCount, len(connections)), float64(backlogBytes)
	for _, c := range connections[:count] {
		if c.stripe.IsReceiverFull {
			return
		}
		if !c.stripe.isStalled {
			excessBytes -= float64(c.stripe.WindowBytes) * float64(targetDelay) / float64(l.roundTrip)
		}
	}
	if excessBytes <= 0 {
		return
	}
	addedCount := min(1+int(excessBytes)/initialWindowBytes, max(minGrowthLimit, count))
	if l.isCongested() {
		addedCount = 1
	}
	l.maxCount = max(l.maxCount, min(count+addedCount, maxStripeCount))
	l.postponeGrowth(now.Add(l.roundTrip))
}

func (l *stripeLimiter) postponeGrowth(growthTime time.Time) {
	if growthTime.After(l.nextGrowthTime) {
		l.nextGrowthTime = growthTime
	}
}
