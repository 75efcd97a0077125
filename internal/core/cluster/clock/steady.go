package clock

import "time"

// stepProbation is the least time for which steadyClock ignores a forward step: long enough for an operator to correct it.
const stepProbation = 72 * time.Hour

// steadyClock follows a wall clock, but a forward step only after one to two times stepProbation. The zero value has no reading.
type steadyClock struct {
	// An origin is a wall time minus the monotonic time of its reading. These are the earliest of two consecutive periods.
	previousOrigin, currentOrigin time.Time
	periodEnd                     time.Duration
}

// addReading returns the steady time, which is not after wallTime.
func (c *steadyClock) addReading(wallTime time.Time, now time.Duration) time.Time {
	origin := wallTime.Add(-now)
	if c.currentOrigin.IsZero() {
		c.currentOrigin, c.periodEnd = origin, now
	}
	if now >= c.periodEnd {
		c.previousOrigin, c.currentOrigin, c.periodEnd = c.currentOrigin, origin, now+stepProbation
	}
	c.currentOrigin = selectEarlier(c.currentOrigin, origin)
	return selectEarlier(c.previousOrigin, c.currentOrigin).Add(now)
}

func selectEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
