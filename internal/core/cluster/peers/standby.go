package peers

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

const (
	// probeInterval spaces the pings of ProbeNode.
	probeInterval = 90 * time.Millisecond
	// meanPongCount pongs of a replica candidate span 6 s. Each counts up to maxPongSample, so one pause changes the mean little.
	meanPongCount, maxPongSample = 16, 150 * time.Millisecond
)

// GetNode returns the map's entry of node; the zero value if it is lost or not in the map.
func (m *Monitor) GetNode(node topology.NodeID) topology.Node {
	if known, found := m.byID[node]; found {
		return known.Node
	}
	return topology.Node{}
}

// ListReplicaCandidates returns the nodes on which this one places segments, best first.
func (m *Monitor) ListReplicaCandidates() []topology.NodeID {
	m.refreshReplicaCandidates()
	nodes := make([]topology.NodeID, len(m.replicaCandidates))
	for index, replicaCandidate := range m.replicaCandidates {
		nodes[index] = replicaCandidate.ID
	}
	return nodes
}

// ProbeNode pings node unless it just has, and returns the age of its latest pong.
func (m *Monitor) ProbeNode(node topology.NodeID) time.Duration {
	known, found := m.byID[node]
	switch now := m.env.Now(); {
	case known == m.self:
		return 0
	case !found:
		return now
	case now >= known.pingSentAt+probeInterval:
		m.sendPing(known)
	}
	return m.env.Now() - known.pongReceivedAt
}

// GetPongDelay returns by how much the oldest unanswered ping to node has exceeded its round trip, or 0.
func (m *Monitor) GetPongDelay(node topology.NodeID) time.Duration {
	known, found := m.byID[node]
	if !found || !known.isAwaitingPong {
		return 0
	}
	return max(0, m.env.GetRunningTime()-known.awaitingSince-known.status.RoundTrip)
}

func (p *peer) recordPongDelay(delay time.Duration) {
	p.pongDelay = delay
	p.meanPongDelay += (min(delay, maxPongSample) - p.meanPongDelay) / meanPongCount
}

// GetMeanPongDelay returns by how much the recent pongs of node have exceeded its round trip. It shows a
// host that lacks CPU time or has a queue, also while that host is not late.
func (m *Monitor) GetMeanPongDelay(node topology.NodeID) time.Duration {
	known, found := m.byID[node]
	if !found {
		return 0
	}
	return known.meanPongDelay
}
