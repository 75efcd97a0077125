package repair

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
)

const (
	tickInterval = time.Second
	// failoverTimeout is how long a node may be unreachable before its streams get another coordinator.
	failoverTimeout = 5 * time.Second
	// A page takes under 1 ms to decode, so a scan uses at most a tenth of the event loop.
	scanPageSize  = 256
	scanPageDelay = 10 * time.Millisecond
)

// presence classifies the time for which a node has been unreachable.
type presence uint8

const (
	nodePresent presence = iota
	// nodeAbsent follows failoverTimeout.
	nodeAbsent
	// nodeTimedOut follows Options.UnreachableTimeout.
	nodeTimedOut
)

// nodeCondition is the state of a node whose every change calls for an audit.
type nodeCondition struct {
	boot            topology.BootID
	state           topology.NodeState
	presence        presence
	acceptsSegments bool
}

// scanner finds the streams that a change of a node or of a shard affects. It reads the local
// registers only after such a change.
type scanner struct {
	conditions  map[topology.NodeID]nodeCondition
	reachableAt map[topology.NodeID]time.Duration
	// generations has the group generation of each shard in which this node votes.
	generations map[int]uint64
	// next accumulates the changes for the next scan.
	next          *scan
	isScanning    bool
	hasAbsentNode bool
}

// scan is one pass over the local registers.
type scan struct {
	changedNodes  map[topology.NodeID]bool
	changedShards map[int]bool
	// needsQuorum is false if nodes have only become absent, which their encoders and lease expiry handle.
	needsQuorum  bool
	shardIndexes []int
	cursor       lease.Cursor
}

func newScan() *scan {
	return &scan{changedNodes: map[topology.NodeID]bool{}, changedShards: map[int]bool{}}
}

func (s *Service) startScanner() {
	s.scanner = scanner{
		conditions:  map[topology.NodeID]nodeCondition{},
		reachableAt: map[topology.NodeID]time.Duration{},
		generations: map[int]uint64{},
		next:        newScan(),
	}
	s.node.Lease.OnAccept(s.handleAccept)
	s.env.RunPeriodically(tickInterval, func() {
		s.detectNodeChanges()
		s.startScan(s.detectShardChanges())
		s.sendReports()
	})
}

func (s *Service) handleAccept(stored lease.StoredRegister) {
	if sealed := stored.Descriptor; sealed != nil && sealed.Version == 0 && sealed.End > s.node.Lease.GetLocalRecord(stored.Stream).StartOffset {
		return // The record that sealed the segment was reported.
	}
	if isFirstSegment := stored.Record != nil && stored.Record.Open != nil && stored.Record.SealedEnd == 0; !isFirstSegment {
		s.reportRegister(stored, false)
	}
}

func (s *Service) detectNodeChanges() {
	now := s.env.Now()
	s.scanner.hasAbsentNode = false
	for _, node := range s.env.Topology.Map().Nodes {
		previous, isKnown := s.scanner.conditions[node.ID]
		current := previous
		current.state = node.State
		switch status := s.node.Peers.GetStatus(node.ID); {
		case status.IsReachable || !isKnown:
			s.scanner.reachableAt[node.ID] = now
			current.boot, current.acceptsSegments, current.presence = status.Boot, status.AcceptsSegments, nodePresent
		case now-s.scanner.reachableAt[node.ID] > s.options.UnreachableTimeout:
			current.presence = nodeTimedOut
		case now-s.scanner.reachableAt[node.ID] > failoverTimeout:
			current.presence = nodeAbsent
		}
		if current != previous || !isKnown {
			s.scanner.conditions[node.ID], s.scanner.next.changedNodes[node.ID] = current, true
			s.scanner.next.needsQuorum = s.scanner.next.needsQuorum || current.presence != nodeAbsent || current.state != previous.state
		}
		s.scanner.hasAbsentNode = s.scanner.hasAbsentNode || current.presence == nodeAbsent && node.State == topology.NodeActive
	}
}

// detectShardChanges marks the shards whose registers arrived through catch-up or a move.
func (s *Service) detectShardChanges() (localShards []int) {
	localShards = s.node.Lease.ListLocalShards()
	for shardIndex, shard := range s.env.Topology.Map().Shards {
		if _, isLocal := slices.BinarySearch(localShards, shardIndex); !isLocal {
			delete(s.scanner.generations, shardIndex)
		} else if generation, found := s.scanner.generations[shardIndex]; !found || generation != shard.Group.Generation {
			s.scanner.generations[shardIndex], s.scanner.next.changedShards[shardIndex] = shard.Group.Generation, true
			s.scanner.next.needsQuorum = true
		}
	}
	return localShards
}

func (s *Service) startScan(localShards []int) {
	pass := s.scanner.next
	if s.scanner.isScanning || len(pass.changedNodes)+len(pass.changedShards) == 0 {
		return
	}
	s.scanner.next, s.scanner.isScanning = newScan(), true
	pass.shardIndexes = slices.DeleteFunc(localShards, func(shardIndex int) bool { return len(pass.changedNodes) == 0 && !pass.changedShards[shardIndex] })
	s.resetRetryDelays()
	s.continueScan(pass)
}

func (s *Service) continueScan(pass *scan) {
	for remaining := scanPageSize; remaining > 0; {
		if len(pass.shardIndexes) == 0 {
			s.scanner.isScanning = false
			return
		}
		page, next, err := s.node.Lease.ListLocalRegisters(pass.shardIndexes[0], pass.cursor, remaining)
		for _, stored := range page {
			if s.isAffected(stored, pass) {
				s.reportRegister(stored, pass.needsQuorum)
			}
		}
		// After a store error, the other acceptors report the shard.
		if pass.cursor = next; next == "" || err != nil {
			pass.shardIndexes, pass.cursor = pass.shardIndexes[1:], ""
		}
		remaining -= len(page) + 1
	}
	s.env.AfterFunc(scanPageDelay, func() { s.continueScan(pass) })
}

func (s *Service) isAffected(stored lease.StoredRegister, pass *scan) bool {
	segments := listSegments(stored)
	if len(segments) == 0 && !isAwaitingReconnect(*stored.Record) && !stored.IsUnconfirmed() {
		return false
	}
	for _, listed := range segments {
		if listed.End == 0 && pass.changedNodes[listed.Owner] || slices.ContainsFunc(listed.Replicas, func(replica record.Replica) bool { return pass.changedNodes[replica.Node] }) {
			return true
		}
	}
	// A coordinator's tasks are only in its memory.
	return pass.changedShards[pass.shardIndexes[0]] ||
		slices.ContainsFunc(s.listSuccession(stored.Stream), func(node topology.NodeID) bool { return pass.changedNodes[node] })
}

// listSegments returns, ascending, the descriptors in a register.
func listSegments(stored lease.StoredRegister) []record.Descriptor {
	switch {
	case stored.Descriptor != nil:
		return []record.Descriptor{*stored.Descriptor}
	case stored.Record.Open != nil:
		return append(slices.Clip(stored.Record.Sealed), *stored.Record.Open)
	default:
		return stored.Record.Sealed
	}
}

// listSuccession returns the absent acceptors that would otherwise coordinate stream, and then its coordinator.
func (s *Service) listSuccession(stream string) []topology.NodeID {
	acceptors := s.node.Lease.GetAcceptors(stream)
	first := crc32.ChecksumIEEE([]byte(stream)) % uint32(len(acceptors))
	rotated := slices.Concat(acceptors[first:], acceptors[:first])
	index := slices.IndexFunc(rotated, func(node topology.NodeID) bool { return s.scanner.conditions[node].presence == nodePresent })
	return rotated[:max(index, 0)+1]
}

func (s *Service) findCoordinator(stream string) topology.NodeID {
	succession := s.listSuccession(stream)
	return succession[len(succession)-1]
}
