package workload

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// NodeFault is a fault as it applies to one node of its target.
type NodeFault struct {
	Fault
	Interval
}

// Schedule lists the faults of each node. They may overlap.
type Schedule map[topology.NodeID][]NodeFault

// Matches reports whether fault has this type.
func (t FaultType) Matches(fault Fault) bool { return fault.Type == t }

// StopsProcess reports whether the node's process exits and is restarted when the fault ends.
func (f Fault) StopsProcess() bool { return f.Type == FaultKill || f.Type == FaultTerminate }

// ChangesMembership reports whether the fault adds or removes its target.
func (f Fault) ChangesMembership() bool { return f.Type == FaultAdd || f.Type == FaultRemove }

// BlocksClients reports whether the fault stops traffic from its target to clients.
func (f Fault) BlocksClients() bool { return f.Type == FaultPartition && f.includesClients() }

func (f Fault) includesClients() bool { return f.Peer == peerClients || f.Peer == peerAll }

// BlocksPeer reports whether the fault stops traffic from its target to peer.
func (f Fault) BlocksPeer(peer topology.Node) bool {
	switch {
	case f.Type != FaultPartition || f.Peer == peerClients:
		return false
	case f.Peer == peerNodes || f.Peer == peerAll:
		return !f.Target.Matches(peer)
	default:
		return f.Peer.Matches(peer)
	}
}

// HasFault reports whether a fault that satisfies matches applies to node at the given time.
func (s Schedule) HasFault(node topology.NodeID, at time.Duration, matches func(Fault) bool) bool {
	return slices.ContainsFunc(s[node], func(fault NodeFault) bool { return fault.Contains(at) && matches(fault.Fault) })
}

// FindIntervals returns the times at which a fault that satisfies matches applies to node.
func (s Schedule) FindIntervals(node topology.NodeID, matches func(Fault) bool) Intervals {
	var intervals []Interval
	for _, fault := range s[node] {
		if matches(fault.Fault) {
			intervals = append(intervals, fault.Interval)
		}
	}
	return MergeIntervals(intervals)
}

// FindJoinTime returns when node is added, unless it is a member from the start.
func (s Schedule) FindJoinTime(node topology.NodeID) (at time.Duration, joinsLater bool) {
	at = s.FindIntervals(node, FaultAdd.Matches).FindNext(0).Start
	return at, at < Forever
}

// FindOutages returns the times at which node is stopped, paused, partitioned from clients or not a member.
func (s Schedule) FindOutages(node topology.NodeID) Intervals {
	outages := s.FindIntervals(node, func(f Fault) bool {
		return f.StopsProcess() || f.Type == FaultPause || f.BlocksClients() || f.Type == FaultRemove
	})
	if joinTime, joinsLater := s.FindJoinTime(node); joinsLater {
		return MergeIntervals(outages, []Interval{{-Forever, joinTime}})
	}
	return outages
}

// IsBlocked reports whether a partition stops traffic from sender to receiver at the given time.
func (s Schedule) IsBlocked(sender, receiver topology.Node, at time.Duration) bool {
	return sender.ID != receiver.ID &&
		(s.HasFault(sender.ID, at, func(f Fault) bool { return f.BlocksPeer(receiver) }) ||
			s.HasFault(receiver.ID, at, func(f Fault) bool { return !f.OneWay && f.BlocksPeer(sender) }))
}

// FindIsolations returns, by site, the times at which the site is partitioned from all other
// sites: it can send to none of their nodes, or receive from none.
func (s Schedule) FindIsolations(nodes []topology.Node) map[string]Intervals {
	boundaries := s.ListBoundaries(FaultPartition.Matches)
	nodesBySite := map[string][]topology.Node{}
	for _, node := range nodes {
		nodesBySite[node.Site] = append(nodesBySite[node.Site], node)
	}
	isolations := map[string]Intervals{}
	for site, members := range nodesBySite {
		for index := 1; index < len(boundaries); index++ {
			if s.isIsolated(members, nodes, boundaries[index-1]) {
				isolations[site] = MergeIntervals(isolations[site], []Interval{{boundaries[index-1], boundaries[index]}})
			}
		}
	}
	return isolations
}

// ListBoundaries returns the sorted times at which a fault that satisfies matches starts or ends.
func (s Schedule) ListBoundaries(matches func(Fault) bool) []time.Duration {
	var boundaries []time.Duration
	for _, faults := range s {
		for _, fault := range faults {
			if matches(fault.Fault) {
				boundaries = append(boundaries, fault.Start, fault.End)
			}
		}
	}
	slices.Sort(boundaries)
	return slices.Compact(boundaries)
}

func (s Schedule) isIsolated(members, nodes []topology.Node, at time.Duration) bool {
	canSend, canReceive := false, false
	for _, member := range members {
		for _, other := range nodes {
			if other.Site == member.Site {
				continue
			}
			canSend = canSend || !s.IsBlocked(member, other, at)
			canReceive = canReceive || !s.IsBlocked(other, member, at)
			if canSend && canReceive {
				return false
			}
		}
	}
	return true
}

// GetSnapshotTime returns when the data directory is copied for a restart with an old disk.
func (f Fault) GetSnapshotTime() time.Duration { return f.At.Duration / 2 }
