package transport

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/node/tcpsocket"
)

const (
	// maxStripeCount carries 600 Mbit/s with Reno at a round trip of 80 ms and 0.5% loss.
	maxStripeCount = 256
	// guaranteedStripeCount connections are available even on a path that looks saturated. Jitter looks
	// the same, and one connection that has carried little takes seconds to speed up.
	guaranteedStripeCount = 6
	// A link may add connections with initial windows of burstBytes at once, or double their number.
	// That is a keyframe of a 6 Mbps stream, and 32 connections with an MTU of 1,500 bytes.
	burstBytes = 450 << 10
	// bbrStartupGain is how many initial windows a new connection sends in three round trips. BBR
	// pays those once, and the other algorithms after every pause.
	bbrStartupGain = 7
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
	metrics *metrics
	usesBBR bool
	window  linkWindow
	// minCount connections stay open, and the first maxCount are in use.
	minCount, maxCount int
	// roundTrip is the median of the connections in use, and baseRoundTrip its minimum.
	roundTrip, baseRoundTrip time.Duration
	isSaturated              bool
	// The packet counts cover the time since sampleTime.
	sentPackets, lostPackets                             float64
	sampleTime, lossTime, nextGrowthTime, congestionTime time.Time
}

// countNeededConnections returns how many new connections like c send byteCount bytes at once.
func countNeededConnections(c *connection, byteCount int) int {
	return 1 + byteCount/(tcpsocket.InitialWindowPackets*c.stripe.PacketBytes)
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
	hasOverflow := l.lostPackets >= max(minLostPackets, lossRate*l.sentPackets) && len(roundTrips) > 0
	switch {
	case len(roundTrips) > 0 && l.window.recordRoundTrip(l.roundTrip) && l.isSaturated && l.lostPackets < 2*maxLossRate*l.sentPackets:
		l.window.sizeBytes = 0 // It would lower neither the delay of a longer route nor random loss.
	case hasOverflow && l.isSaturated && l.usesBBR:
		l.window.recordOverflow(l.lostPackets/l.sentPackets, l.roundTrip, now)
	default:
		l.window.recordDelivery(l.isSaturated || hasOverflow, now)
	}
	if hasOverflow {
		l.maxCount, l.congestionTime = max(min(l.maxCount, guaranteedStripeCount), min(l.maxCount, len(roundTrips))*3/4), now
		// A path looks empty while TCP recovers, and for longer after a higher loss.
		l.postponeGrowth(now.Add(l.roundTrip + time.Duration(float64(congestionMemory/2)*min(1, l.lostPackets/l.sentPackets))))
	}
	if l.lostPackets > 0 {
		l.lossTime = now
	}
	l.metrics.sentPackets.Add(l.sentPackets)
	l.metrics.retransmittedPackets.Add(l.lostPackets)
	l.sentPackets, l.lostPackets, l.sampleTime = 0, 0, now
}

// raiseLimit handles backlogBytes that found no free window.
func (l *stripeLimiter) raiseLimit(connections []*connection, backlogBytes int, now time.Time) {
	if l.isSaturated && l.maxCount >= guaranteedStripeCount || now.Before(l.nextGrowthTime) {
		return
	}
	count, excessBytes := min(l.maxCount, len(connections)), float64(backlogBytes)
	toleratedWindows := float64(targetDelay) / float64(l.roundTrip)
	if l.usesBBR && count == len(connections) {
		// BBR sends a window within the two round trips of a dial, and keeps the larger one that results.
		toleratedWindows = max(toleratedWindows, 1)
	}
	for _, c := range connections[:count] {
		if c.stripe.IsReceiverFull {
			return
		}
		if !c.stripe.isStalled {
			excessBytes -= float64(c.stripe.WindowBytes) * toleratedWindows
		}
	}
	if excessBytes <= 0 {
		return
	}
	if l.usesBBR {
		excessBytes /= bbrStartupGain
	}
	addedCount := min(countNeededConnections(connections[0], int(excessBytes)), max(countNeededConnections(connections[0], burstBytes), count))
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
