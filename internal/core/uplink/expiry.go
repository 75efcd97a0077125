package uplink

import (
	"slices"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// estimateTimeout is the time without a delivery after which a path's rate and queue are measured again.
	estimateTimeout = 2 * time.Second
	// steadyDuration spans two probes of a full link, whose queue rises and falls meanwhile.
	steadyDuration = 3 * shrinkDelay / 2
	// maxRouteRoundTrip exceeds that over a geostationary satellite.
	maxRouteRoundTrip = time.Second
	// A longer route is confirmed if the connections that it allows deliver minRouteGain times as much, after
	// routeTrialRoundTrips for their handshakes and one meterPeriod.
	minRouteGain, routeTrialRoundTrips = 1.2, 15
)

// expireSaturatedRate discards the rate of a full link that has since delivered twice as much. It would excuse any lateness.
func (p *path) expireSaturatedRate(now time.Duration) {
	if float64(p.goodput.getBitsPerSecond(now)) > 2*8*p.saturatedBytesPerSecond {
		p.saturatedBytesPerSecond = 0
	}
}

// takeIdlePathProbe repeats a block on a bonded path that gets no pieces because it seems slow. Nothing else would show
// that its fade has ended. The block is in flight on another path too, so it delays no chunk.
func (s *Scheduler) takeIdlePathProbe(now time.Duration) (*Connection, *protocol.Piece) {
	if len(s.paths) == 1 || len(s.chunks) == 0 || s.chunks[0].sentBlockCount == 0 {
		return nil, nil
	}
	for _, p := range s.paths {
		if now-p.deliveredAt < estimateTimeout || !p.isInflated(p.estimateDelay(protocol.BlockBytes)) || !p.isHealthy(now) {
			continue
		}
		if c, _ := p.chooseConnection(now); c != nil && !slices.ContainsFunc(p.connections, func(c *Connection) bool { return len(c.inFlight) > 0 }) {
			return c, c.recordSend(now, s.chunks[0], 0, 1).createPiece()
		}
	}
	return nil, nil
}

// routeDetector tells a longer route from the queue of a full link, on TCP.
type routeDetector struct {
	// The round trips of the probes have been between minimum and maximum since steadySince.
	steadySince, minimum, maximum time.Duration
	// trialEndsAt is 0 outside a trial. earlierBase and earlierBitsPerSecond are the values at its start.
	trialEndsAt, earlierBase time.Duration
	earlierBitsPerSecond     int64
	nextTrialAt, trialDelay  time.Duration
}

// detectLongerRoute tries an inflated round trip of the probes as the base once it is steady. So is
// a short queue that is full, but more connections then deliver no more.
func (p *path) detectLongerRoute(now, roundTrip time.Duration, isLate bool) {
	d := &p.route
	d.minimum, d.maximum = min(d.minimum, roundTrip), max(d.maximum, roundTrip)
	switch {
	case d.trialEndsAt != 0 && (now >= d.trialEndsAt || !isLate):
		d.trialEndsAt = 0
		if isLate && float64(p.goodput.getBitsPerSecond(now)) < minRouteGain*float64(d.earlierBitsPerSecond) {
			p.baseRoundTrip.addSample(now, d.earlierBase)
			d.trialDelay = min(max(minTrialDelay, 4*d.trialDelay), maxRetryDelay)
			p.targetCount, d.nextTrialAt = min(p.targetCount, 2), now+d.trialDelay
		}
	case d.maximum-d.minimum > processingDelay || !p.isInflated(d.minimum) || roundTrip > maxRouteRoundTrip:
		d.steadySince, d.minimum, d.maximum = now, roundTrip, roundTrip
	case isLate && now >= max(d.steadySince+steadyDuration, d.nextTrialAt):
		d.trialEndsAt, d.earlierBase, d.earlierBitsPerSecond = now+routeTrialRoundTrips*d.minimum+meterPeriod, p.getBaseRoundTrip(), p.goodput.getBitsPerSecond(now)
		p.baseRoundTrip.hasSample, p.saturatedUntil, p.saturatedBytesPerSecond = false, 0, 0
		p.baseRoundTrip.addSample(now, d.minimum)
	}
}
