package read

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"math"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// maxPongDelay allows for the batching of control messages, and for a busy event loop, on both nodes.
const maxPongDelay = 80 * time.Millisecond

func (s *Service) updateSiteNodes(clusterMap *topology.Map) {
	for _, st := range s.streams {
		st.hasRelayScores = false
	}
	self, isMember := clusterMap.FindNode(s.env.Self)
	s.siteNodes = []topology.NodeID{s.env.Self}
	for _, node := range clusterMap.Nodes {
		if isMember && node.Site == self.Site && node.ID != self.ID && !clusterMap.IsLost(node.ID) {
			s.siteNodes = append(s.siteNodes, node.ID)
		}
	}
}

// isNearby reports whether node is reachable and in this node's site.
func (s *Service) isNearby(node topology.NodeID) bool {
	return slices.Contains(s.siteNodes, node) && s.dependencies.Peers.GetStatus(node).IsReachable
}

func (s *Service) hasNearbyReplica(segment record.Descriptor) bool {
	return slices.ContainsFunc(segment.Replicas, func(replica record.Replica) bool { return s.isNearby(replica.Node) })
}

// sortReplicas returns the replicas of segment, nearest first and unreachable ones last.
func (s *Service) sortReplicas(segment record.Descriptor) []topology.NodeID {
	nodes := make([]topology.NodeID, len(segment.Replicas))
	for index, replica := range segment.Replicas {
		nodes[index] = replica.Node
	}
	slices.SortStableFunc(nodes, func(a, b topology.NodeID) int { return cmp.Compare(s.getDistance(a), s.getDistance(b)) })
	return nodes
}

func (s *Service) getDistance(node topology.NodeID) time.Duration {
	switch status := s.dependencies.Peers.GetStatus(node); {
	case !status.IsReachable:
		return math.MaxInt64
	case s.isNearby(node):
		return -1
	default:
		return status.RoundTrip
	}
}

// findRelay returns the other node of this site, if any, through which to read a stream that has no
// copy here. The relay is the responsive node with the highest rendezvous score that is no outlier. A node
// only uses a relay that outscores it, so relays form no cycle even if nodes disagree on which respond.
func (st *stream) findRelay() (relay topology.NodeID, found bool) {
	if st.avoidsIntermediaries() {
		return "", false
	}
	for _, node := range st.listBetterRelays() {
		if st.isResponsive(node) && !st.service.isOutlier(node) {
			return node, true
		}
	}
	return "", false
}

func (st *stream) listBetterRelays() []topology.NodeID {
	if !st.hasRelayScores {
		scores := map[topology.NodeID][]byte{}
		for _, node := range st.service.siteNodes {
			score := sha256.Sum256([]byte(st.name + " " + string(node)))
			scores[node] = score[:]
		}
		ranked := slices.SortedFunc(slices.Values(st.service.siteNodes), func(a, b topology.NodeID) int { return bytes.Compare(scores[b], scores[a]) })
		st.betterRelays, st.hasRelayScores = ranked[:slices.Index(ranked, st.env.Self)], true
	}
	return st.betterRelays
}

// isResponsive reports that node answers heartbeats. A follower also needs it not to be excluded, and
// to send chunks or answer pings promptly.
func (st *stream) isResponsive(node topology.NodeID) bool {
	if f := st.follower; f != nil && (st.env.Now() < f.upstream.excludedUntil[node] || st.service.isPongOverdue(node) && !f.upstream.isReceivingFrom(node)) {
		return false
	}
	return st.service.dependencies.Peers.GetStatus(node).IsReachable
}

func (s *Service) isPongOverdue(node topology.NodeID) bool {
	return s.dependencies.Peers.GetPongDelay(node) > maxPongDelay+s.env.ReplyMargin
}

func (s *Service) isOutlier(node topology.NodeID) bool {
	return s.dependencies.Peers.GetStatus(node).IsOutlier
}
