package uplink

import (
	"math"
	"slices"
	"time"
)

const (
	// maxSlowness still lets a client whose address has changed rejoin within 2 s.
	maxSlowness      = time.Second
	slownessHalfLife = 5 * time.Second
	// A frame passes wakeupsPerFrame run queues of this host, in each of which it waits as long as a timer does.
	wakeupsPerFrame = 4
)

// slowness is a decaying maximum of the delays that a lack of CPU time, at the node or here, adds to a
// heartbeat. A dial would add to that load, so a silence must be longer by as much to cause one.
type slowness struct {
	peak, peakAt time.Duration
	// updateDueAt is the latest time for the next Update, or 0 before the first.
	updateDueAt time.Duration
}

// GetSlowness returns the time that a silence gets, in addition to its timeout, before it justifies a dial.
func (s *slowness) GetSlowness(now time.Duration) time.Duration {
	return min(maxSlowness, time.Duration(float64(s.peak)*math.Exp2(-float64(now-s.peakAt)/float64(slownessHalfLife))))
}

// RaiseSlowness makes GetSlowness at least delay, or maxSlowness.
func (s *slowness) RaiseSlowness(now, delay time.Duration) {
	if delay > s.GetSlowness(now) {
		s.peak, s.peakAt = min(delay, 2*maxSlowness), now
	}
}

// SetHostDelay extends every timeout that causes a dial by delay, for which an answer may wait on this host.
func (s *Scheduler) SetHostDelay(delay time.Duration) {
	for _, p := range s.paths {
		p.hostDelay = delay
	}
}

// recordUpdate measures how late this host runs its timers.
func (s *Scheduler) recordUpdate(now time.Duration) {
	if s.updateDueAt > 0 {
		s.RaiseSlowness(now, wakeupsPerFrame*(now-s.updateDueAt))
	}
	s.updateDueAt = now + s.getIdlePollInterval()
}

// mayBeSlow reports that slowness explains the silence of p. A slow node is silent on every path, and closes no connection.
// A sparse stream always awaits a second heartbeat, because a node may have thousands, which would all dial at once.
func (s *Scheduler) mayBeSlow(now time.Duration, p *path) bool {
	return s.IsSilent(now) && !p.isSilent(now-max(s.GetSlowness(now), 2*p.heartbeatDelay))
}

// hasWorkingLink reports that the first dial of the current silence has connected, so no outage caused that silence.
func (p *path) hasWorkingLink() bool {
	return slices.ContainsFunc(p.connections, func(c *Connection) bool { return c.isFirstRedial && c.state == stateHandshaking })
}
