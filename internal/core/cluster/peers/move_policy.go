package peers

import (
	"time"

	"github.com/covey-live/baton/internal/core/flow"
)

const (
	// An outlier moves its first session at a projected lateness of firstMoveLateness, which is what a move costs, and
	// its last at lastMoveLateness. The projection adds the growth that is expected within projectionTime.
	firstMoveLateness, lastMoveLateness, projectionTime = 500 * time.Millisecond, time.Second, time.Second
	// transientLoadTime covers the takeovers and rolls after a failure, and the dials and audits after a return.
	transientLoadTime = 5 * time.Second
	// minMoveRate is the number of sessions per second that an outlier may move, however small they are.
	minMoveRate = 50
)

// CountExcessSessions returns how many sessions should leave an outlier: twice its excess, so that the others catch
// up as fast as they fell behind.
func (m *Monitor) CountExcessSessions() int { return 2 * m.flow.CountExcessSessions() }

// MovePolicy says which sessions an outlier may move now. See journal/passing-lateness.md.
type MovePolicy struct {
	// CountPerSecond includes the moves of the last second.
	CountPerSecond int
	// expectedGrowth is 0 if the cause of the lateness may end by itself.
	expectedGrowth time.Duration
}

// GetMovePolicy takes the number of recent moves that are over a second old. Those raise the rate, unless the load is transient.
// A move costs CPU time for the session's messages and not for its bytes, so small sessions leave more slowly.
func (m *Monitor) GetMovePolicy(earlierMoveCount int) MovePolicy {
	policy := MovePolicy{CountPerSecond: minMoveRate + int(m.flow.GetPublishedBitrate()/flow.StreamOverhead)}
	if !m.hasTransientLoad() {
		policy.CountPerSecond += earlierMoveCount
		policy.expectedGrowth = time.Duration(m.flow.GetLatenessGrowth() * float64(projectionTime))
	}
	return policy
}

// GetMinLateness returns the lateness from which a session may leave, once movedRatio of the node's sessions have.
// Further sessions thus leave only while the lateness rises despite the earlier moves.
func (p MovePolicy) GetMinLateness(movedRatio float64) time.Duration {
	return firstMoveLateness + time.Duration(movedRatio*float64(lastMoveLateness-firstMoveLateness)) - p.expectedGrowth
}

// hasTransientLoad reports that nodes of other sites have just failed or returned. If most have, this node's own link is the cause.
func (m *Monitor) hasTransientLoad() bool {
	changedCount := 0
	for _, known := range m.peers {
		changedCount += countIf(known.Site != m.self.Site && m.env.Now() < known.transientLoadUntil)
	}
	return changedCount > 0 && 2*changedCount <= len(m.peers)
}

// recordPresenceChange records that known has become silent, unreachable or reachable.
func (m *Monitor) recordPresenceChange(known *peer) {
	known.transientLoadUntil = m.env.Now() + transientLoadTime
}
