package api

import (
	"net/http"
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/protocol"
)

func handleLiveness(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, map[string]string{"status": "ok"})
}

// writeReadiness keeps only the code of readinessErr, which may name nodes, unless authorize succeeds.
func writeReadiness(w http.ResponseWriter, readinessErr error, authorize func() error) {
	if readinessErr != nil && authorize() != nil {
		readinessErr = protocol.Errorf(protocol.GetCode(readinessErr), "the node is not ready: for the reason, send a token that may read all streams")
	}
	writeResult(w, map[string]string{"status": "ready"}, readinessErr)
}

// CheckReadiness returns the reason why clients should avoid this node, or nil.
func (s *Server) CheckReadiness() error {
	err := protocol.Errorf(protocol.CodeDraining, "the node has stopped")
	s.Loop.Run(func() { err = s.findReadinessError() })
	return err
}

// findReadinessError runs in an event.
func (s *Server) findReadinessError() error {
	self := s.Engine.Env.Self
	member, isMember := s.Engine.Env.Topology.Map().FindNode(self)
	releaseErr := s.Engine.Peers.CheckMinRelease()
	switch status := s.Engine.Lease.GetStatus(); {
	case !isMember:
		return protocol.Errorf(protocol.CodeUnavailable, "node %s is not in the cluster map: add it with 'baton cluster add'", self)
	case member.State == topology.NodeDraining && member.IsLeaving && !s.canReachQuorum():
		// Its removal disconnects the node before it gets that map, so it cannot tell the removal from a partition.
		return protocol.Errorf(protocol.CodeDraining, "node %s was removed, or lost its quorum during its removal: run 'baton cluster status' against another node", self)
	case member.State == topology.NodeDraining || s.Engine.Peers.GetStatus(self).IsDraining:
		return protocol.Errorf(protocol.CodeDraining, "node %s is draining", self)
	case s.Engine.Env.Topology.Map().IsLost(self):
		return protocol.Errorf(protocol.CodeUnavailable, "node %s was removed from the cluster", self)
	case status.StoreError != nil:
		return protocol.Errorf(protocol.CodeUnavailable, "the disk of node %s failed", self)
	case status.LostShardCount > 0:
		return protocol.Errorf(protocol.CodeUnavailable, "node %s %s", self, lease.DescribeLostShards(status.LostShardCount))
	case releaseErr != nil:
		return releaseErr
	case !status.IsCaughtUp:
		return protocol.Errorf(protocol.CodeUnavailable, "node %s is catching up, and awaits %v: start those nodes, or run 'baton cluster declare-lost' for one that will never run", self, status.AwaitedNodes)
	case !s.canReachQuorum():
		return protocol.Errorf(protocol.CodeNoQuorum, "node %s cannot reach a quorum", self)
	case s.Engine.Peers.LacksMediaLanes():
		return protocol.Errorf(protocol.CodeNoQuorum, "the peers of node %s answer heartbeats, but receive none of its media: check that it can dial their peer ports", self)
	case !s.Engine.Peers.CanReachWriteQuorum():
		return protocol.Errorf(protocol.CodeNoQuorum, "node %s has no write quorum: fewer than 2 reachable sites have a disk that is neither full nor failed", self)
	}
	return s.Keyring.CheckFreshness()
}

// canReachQuorum requires a majority in most shards and not in all, because three dead acceptors
// of one shard must not take every node out of service.
func (s *Server) canReachQuorum() bool {
	shards, reachableCount := s.Engine.Env.Topology.Map().Shards, 0
	for _, shard := range shards {
		if len(slices.DeleteFunc(slices.Clone(shard.Group.Members), s.cannotVote)) >= shard.Group.CountMajority() {
			reachableCount++
		}
	}
	return 2*reachableCount > len(shards)
}

func (s *Server) cannotVote(node topology.NodeID) bool {
	storage, _ := s.Engine.Peers.GetStorageState(node)
	if node == s.Engine.Env.Self { // Its entry lags behind the status that the caller has checked.
		storage.IsCatchingUp = storage.IsCatchingUp && s.Engine.Chunks.GetHealth().IsWaitingForSpace
	}
	return !s.Engine.Peers.GetStatus(node).IsReachable || storage.IsCatchingUp
}
