package ratecontrol

import "time"

const (
	// The recent round trip is the least of the last one to two recentPeriods, and the base round
	// trip that of one to two basePeriods.
	recentPeriod = time.Second
	basePeriod   = 2 * time.Minute
	// The recent round trip is steady if it has stayed within steadyTolerance for steadyDuration. The
	// queue of a TCP flow rises and falls by more.
	steadyTolerance, steadyDuration = 10 * time.Millisecond, 2 * time.Second
)

// periodMinimum is the least value of the current and the previous period.
type periodMinimum struct{ startedAt, current, previous time.Duration }

func (m *periodMinimum) addValue(now, period, value time.Duration) time.Duration {
	if now-m.startedAt >= period {
		m.startedAt, m.previous, m.current = now, m.current, value
	}
	m.current = min(m.current, value)
	return min(m.current, m.previous)
}

// route tells the length of the route from its queue. A steady round trip above the base becomes the
// base, unless it falls when the sender has less in flight.
type route struct {
	base, recent                   periodMinimum
	baseRoundTrip, recentRoundTrip time.Duration
	steadyRoundTrip, steadySince   time.Duration
	// probedAt is 0 unless the sender must reduce its window to drain its own queue.
	probedAt time.Duration
}

func newRoute(now, roundTrip time.Duration) route {
	minimum := periodMinimum{now, roundTrip, roundTrip}
	return route{base: minimum, recent: minimum, baseRoundTrip: roundTrip, recentRoundTrip: roundTrip, steadyRoundTrip: roundTrip, steadySince: now}
}

// recordRoundTrip takes that of one packet, and the last time at which the sender had nothing to send.
func (r *route) recordRoundTrip(now, roundTrip, idleAt time.Duration) {
	r.baseRoundTrip, r.recentRoundTrip = r.base.addValue(now, basePeriod, roundTrip), r.recent.addValue(now, recentPeriod, roundTrip)
	if (r.recentRoundTrip - r.steadyRoundTrip).Abs() > steadyTolerance {
		r.steadyRoundTrip, r.steadySince, r.probedAt = r.recentRoundTrip, now, 0
	}
	switch {
	case !r.hasStandingQueue() || now-r.steadySince < steadyDuration:
		r.probedAt = 0
	case idleAt > r.steadySince || r.probedAt != 0 && now-roundTrip > r.probedAt+r.recentRoundTrip+windowMargin:
		*r = newRoute(now, r.recentRoundTrip)
	case r.probedAt == 0:
		r.probedAt = now
	}
}

func (r *route) hasStandingQueue() bool {
	return r.recentRoundTrip-r.baseRoundTrip >= maxEmptyQueueDelay
}
