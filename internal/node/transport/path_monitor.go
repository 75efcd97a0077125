package transport

import (
	"slices"
	"time"
)

const (
	// maxQueueDelay is the rise of the round trip that shows a saturated path.
	maxQueueDelay = 15 * time.Millisecond
	// baseRoundTripDrift is the rate at which the base round trip follows a longer route.
	baseRoundTripDrift = 0.001
	// Loss above these rates is caused by the link's own connections, on a path with and without a
	// queue. A rate counts from minLostPackets.
	maxQueuedLossRate, maxLossRate, minLostPackets = 0.01, 0.04, 4
)

// pathMonitor measures the round trip and the loss of a striped link, and sets its window.
type pathMonitor struct {
	metrics *metrics
	usesBBR bool
	window  linkWindow
	// roundTrip is the median of the connections in use, and baseRoundTrip its minimum.
	roundTrip, baseRoundTrip time.Duration
	// The packet counts cover the time since sampleTime.
	sentPackets, lostPackets float64
	sampleTime, lossTime     time.Time
}

func (m *pathMonitor) hasQueue() bool { return m.roundTrip > m.baseRoundTrip+maxQueueDelay }

func (m *pathMonitor) recordPackets(sentCount, retransmittedCount uint32) {
	m.sentPackets += float64(sentCount)
	m.lostPackets += float64(retransmittedCount)
}

// measurePath takes one sample per round trip.
func (m *pathMonitor) measurePath(connections []*connection, now time.Time) {
	if now.Sub(m.sampleTime) < m.roundTrip {
		return
	}
	var roundTrips []time.Duration
	for _, c := range connections {
		if now.Sub(c.stripe.lastWriteTime) < 2*m.roundTrip {
			roundTrips = append(roundTrips, c.stripe.RoundTrip)
		}
	}
	m.addSample(roundTrips, now)
}

// addSample takes the round trip of each connection in use.
func (m *pathMonitor) addSample(roundTrips []time.Duration, now time.Time) {
	m.roundTrip = m.baseRoundTrip
	if len(roundTrips) > 0 {
		slices.Sort(roundTrips)
		m.roundTrip = roundTrips[(len(roundTrips)-1)/2]
	}
	m.baseRoundTrip = min(m.roundTrip, m.baseRoundTrip+time.Duration(baseRoundTripDrift*float64(now.Sub(m.sampleTime))))
	lossRate := maxLossRate
	if m.hasQueue() {
		lossRate = maxQueuedLossRate
	}
	hasOverflow := m.lostPackets >= max(minLostPackets, lossRate*m.sentPackets) && len(roundTrips) > 0
	switch {
	case len(roundTrips) > 0 && m.window.recordRoundTrip(m.roundTrip) && m.hasQueue() && m.lostPackets < 2*maxLossRate*m.sentPackets:
		m.window.sizeBytes = 0 // It would lower neither the delay of a longer route nor random loss.
	case hasOverflow && m.hasQueue() && m.usesBBR:
		m.window.recordOverflow(m.lostPackets/m.sentPackets, m.roundTrip, now)
	default:
		m.window.recordDelivery(m.hasQueue() || hasOverflow, now)
	}
	if m.lostPackets > 0 {
		m.lossTime = now
	}
	m.metrics.sentPackets.Add(m.sentPackets)
	m.metrics.retransmittedPackets.Add(m.lostPackets)
	m.sentPackets, m.lostPackets, m.sampleTime = 0, 0, now
}
