package uplink

import "time"

const (
	// A backlog from an outage is expected to shrink by 1/catchUpDivisor of the time that passes.
	catchUpDivisor = 4
	// minOutageDuration of silence is more than a retransmission timeout causes.
	minOutageDuration = 400 * time.Millisecond
)

// catchUp tracks the backlog of an outage. While one connection clears it, more would only reorder it:
// on a link that queues each connection by itself, later pieces take the rate from the oldest.
type catchUp struct {
	hasSample bool
	lag       time.Duration
	// expectedLag is what remains, at lagSetAt, of the lag of an outage at the least rate of catching up.
	expectedLag, lagSetAt, receivedAt time.Duration
}

// SetLag reports the age of the oldest unacked byte. It precedes each Update from Resume on.
func (s *Scheduler) SetLag(now, lag time.Duration) {
	c := &s.catchUp
	if !s.IsSilent(now) {
		c.receivedAt = now
	}
	c.expectedLag = min(lag, max(0, c.expectedLag-(now-c.lagSetAt)/catchUpDivisor))
	if !c.hasSample || now-c.receivedAt > minOutageDuration {
		c.expectedLag = lag
	}
	c.lag, c.lagSetAt, c.hasSample = lag, now, true
}

// limitBacklogAge returns the part of age that no outage explains.
func (c *catchUp) limitBacklogAge(age time.Duration) time.Duration {
	if c.expectedLag == 0 {
		return age
	}
	return min(age, c.lag-c.expectedLag)
}
