package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/lease/record"
)

const (
	// A node has room for new sessions up to maxSessionImbalance times the mean of the replica candidates, plus sessionMargin.
	maxSessionImbalance, sessionMargin = 1.1, 8 * flow.AssumedBitrate
	// Moves may fill a node to moveMarginRatio above the median of the replica candidates, and at least to minMoveMarginCount sessions above it.
	moveMarginRatio, minMoveMarginCount = 0.25, 4
	// arrivalTime covers a client's handshake, and the heartbeat that then shows its session.
	arrivalTime = 1500 * time.Millisecond
	// A node that carries less than slowRatio of what another does is the slower machine, and not just as full.
	slowRatio = 0.7
)

// AcceptsSession reports whether a session may move to node by choice.
func (m *Monitor) AcceptsSession(node topology.NodeID) bool {
	known, found := m.byID[node]
	return found && m.acceptsSession(known, m.getMoveLimit())
}

// CanRecoverSegment reports that enough of replicas answer this node for a takeover. Otherwise only a roll can help.
func (m *Monitor) CanRecoverSegment(replicas []topology.NodeID) bool {
	silentCount := 0
	for _, node := range replicas {
		known, found := m.byID[node]
		silentCount += countIf(!found || known != m.self && m.isStatusOutdated(known))
	}
	return silentCount < record.WriteQuorum
}

func (m *Monitor) acceptsSession(known *peer, loadLimit int64) bool {
	isFasterOrIdle := !known.status.IsTrailing || float64(m.flow.GetServedRate()) < slowRatio*float64(known.status.PublishedRate)
	return m.isSessionTarget(known) && !m.isStatusOutdated(known) && isFasterOrIdle && m.getSessionLoad(known) <= loadLimit
}

// canMoveSessions reports that the shortage is this node's own, and that a replica candidate has room for its sessions.
func (m *Monitor) canMoveSessions() bool {
	loadLimit := m.getMoveLimit()
	return m.isMostlyOnTime && slices.ContainsFunc(m.replicaCandidates, func(known *peer) bool {
		return known.Site != m.self.Site && known.ClientURL != "" && m.acceptsSession(known, loadLimit)
	})
}

// getMoveLimit uses the median of all replica candidates, which moves do not raise. A node is on time until it is full, so that
// says nothing about its room. The margin lets four replica candidates take all sessions of this node.
func (m *Monitor) getMoveLimit() int64 {
	m.refreshReplicaCandidates()
	if len(m.replicaCandidates) == 0 {
		return 0
	}
	loads := make([]int64, len(m.replicaCandidates))
	for index, known := range m.replicaCandidates {
		loads[index] = known.status.PublishedRate
	}
	slices.Sort(loads)
	median := loads[len(loads)/2]
	margin := int64(moveMarginRatio * float64(max(median, m.flow.GetPublishedRate())))
	return median + max(margin, minMoveMarginCount*(m.flow.GetMeanBitrate()+flow.StreamOverhead))
}

func (m *Monitor) isSessionTarget(known *peer) bool {
	return m.getHealth(known) == healthy && !m.isSimilarlyLate(known) && !known.status.WasOutlier && !m.isStarved(known)
}

// getSessionLoad includes the sessions that this node has sent to known, and that its heartbeats may not show yet.
func (m *Monitor) getSessionLoad(known *peer) int64 {
	if m.env.Now() < known.expectedLoadUntil {
		return max(known.expectedLoad, known.status.PublishedRate)
	}
	return known.status.PublishedRate
}

// AddSession counts a session that was sent to node, so that a burst spreads out.
func (m *Monitor) AddSession(node topology.NodeID, bytesPerSecond int64) {
	if known, found := m.byID[node]; found {
		known.expectedLoad = m.getSessionLoad(known) + bytesPerSecond + flow.StreamOverhead
		known.expectedLoadUntil = m.env.Now() + arrivalTime
	}
}

// ChooseRedirect returns the replica candidate in this region that a new session should use instead, or "".
func (m *Monitor) ChooseRedirect() topology.NodeID {
	m.refreshReplicaCandidates()
	targets := slices.DeleteFunc(slices.Clone(m.replicaCandidates), func(known *peer) bool {
		return known.Region != m.self.Region || known.ClientURL == "" || !m.isSessionTarget(known)
	})
	lacksCapacity := m.IsOutlier() || !m.flow.HasSmallSessions() && m.flow.CheckAdmission(false) != nil
	if len(targets) == 0 || !lacksCapacity && m.isBalancedWith(targets) {
		return ""
	}
	target := slices.MinFunc(targets, func(a, b *peer) int { return cmp.Compare(m.getSessionLoad(a), m.getSessionLoad(b)) })
	m.AddSession(target.ID, cmp.Or(m.flow.GetMeanBitrate(), flow.AssumedBitrate))
	return target.ID
}

// isBalancedWith reports that this node publishes little more than the mean of others.
func (m *Monitor) isBalancedWith(others []*peer) bool {
	var totalLoad int64
	for _, known := range others {
		totalLoad += m.getSessionLoad(known)
	}
	return float64(m.flow.GetPublishedRate()) <= maxSessionImbalance*float64(totalLoad)/float64(len(others))+sessionMargin
}
