package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
)

// statusTimeout covers the longest round trip and a slow sync. A dead node delays each status poll by it.
const statusTimeout = 750 * time.Millisecond

type statusRequest struct {
	MapVersion uint64 `cbor:"1,keyasint"`
	// PrefetchShards lists the shards whose next group has the receiver.
	PrefetchShards []int `cbor:"2,keyasint,omitempty"`
	// CountsSegments asks the receiver to keep its segment counts current.
	CountsSegments bool `cbor:"3,keyasint,omitempty"`
	// Loss asks for only a lossReport, under any map version. The receiver stores it, unless it has no nodes.
	Loss *lease.PendingLoss `cbor:"4,keyasint,omitempty"`
	// AcceptsDataLoss, with Loss, lets the receiver vote whatever it has lost.
	AcceptsDataLoss bool `cbor:"5,keyasint,omitempty"`
	// SilentNodes did not answer the sender's previous poll. With CountsSegments, their shards are counted at a majority.
	SilentNodes []topology.NodeID `cbor:"10,keyasint,omitempty"`
}

// statusReply is sent only by a node that has the request's map version and a working store.
type statusReply struct {
	VotingShards     []int `cbor:"1,keyasint,omitempty"`
	PrefetchedShards []int `cbor:"2,keyasint,omitempty"`
	// SegmentCounts is the result of the receiver's reference scan under that map, or nil if it has none.
	SegmentCounts map[topology.NodeID]int `cbor:"3,keyasint"`
	// BaseBoot is for topology.Move.BaseBoots.
	BaseBoot topology.BootID `cbor:"4,keyasint,omitempty"`
	// Loss answers statusRequest.Loss.
	Loss *lossReport `cbor:"5,keyasint,omitempty"`
	// ConfirmedShards are the shards for which SegmentCounts covers every chosen value.
	ConfirmedShards []int `cbor:"10,keyasint,omitempty"`
}

func (*statusRequest) Route() env.Route { return env.Route{Kind: 150} }
func (*statusReply) Route() env.Route   { return env.Route{Kind: 151} }

// statusPoll is the state of all current and planned acceptors under one map.
type statusPoll struct {
	clusterMap *topology.Map
	replies    map[topology.NodeID]*statusReply
	boots      map[topology.NodeID]topology.BootID
	// moveTargets is the result of listMoveTargets for which the poll asked for prefetches.
	moveTargets [][]topology.NodeID
	// unresponsiveNodes did not reply.
	unresponsiveNodes []topology.NodeID
}

func (s *Service) serveStatus(_ env.Sender, request *statusRequest, respond func(*statusReply)) {
	if request.Loss != nil {
		reply := &statusReply{Loss: s.buildLossReport(request)}
		s.lease.WaitUntilSynced(func() { respond(reply) })
		return
	}
	clusterMap := s.env.Topology.Map()
	if request.MapVersion != clusterMap.Version {
		return
	}
	reply := &statusReply{VotingShards: s.lease.ListLocalShards(), BaseBoot: s.lease.GetBaseBoot()}
	for _, shardIndex := range request.PrefetchShards {
		isPrefetched := shardIndex >= 0 && shardIndex < clusterMap.ShardCount && s.lease.PrefetchShard(shardIndex)
		if isPrefetched {
			reply.PrefetchedShards = append(reply.PrefetchedShards, shardIndex)
		}
	}
	if request.CountsSegments {
		scan := s.references.pollCounts(request.SilentNodes)
		if scan != nil {
			reply.SegmentCounts, reply.ConfirmedShards = s.addDirectInput(scan.counts), scan.confirmedShards
		}
	}
	s.lease.WaitUntilSynced(func() { respond(reply) })
}

// addDirectInput counts the direct input of a draining node as one segment, so that a receiver of release 4 waits for it too.
func (s *Service) addDirectInput(segmentCounts map[topology.NodeID]int) map[topology.NodeID]int {
	segmentCounts = maps.Clone(segmentCounts)
	for _, node := range s.env.Topology.Map().Nodes {
		if s.isDrainingDirectInput(node) {
			segmentCounts[node.ID]++
		}
	}
	return segmentCounts
}

func (s *Service) isDrainingDirectInput(node topology.Node) bool {
	return node.State == topology.NodeDraining && s.peers.GetStatus(node.ID).HasDirectInput
}

// needsMove reports whether a shard has no move and another planned group.
func (s *Service) needsMove(clusterMap *topology.Map, shardIndex int) bool {
	shard := clusterMap.Shards[shardIndex]
	return shard.Move == nil && !slices.Equal(shard.Group.Members, s.getPlannedMembers(clusterMap, shardIndex))
}

// listPrefetchShards returns an entry for this node and for each current or planned acceptor.
func (s *Service) listPrefetchShards(clusterMap *topology.Map, moveTargets [][]topology.NodeID) map[topology.NodeID][]int {
	shardIndexes := map[topology.NodeID][]int{s.env.Self: nil}
	for _, shard := range clusterMap.Shards {
		for _, node := range shard.Group.Members {
			if !clusterMap.IsLost(node) {
				shardIndexes[node] = nil
			}
		}
	}
	for shardIndex, members := range moveTargets {
		for _, node := range members {
			shardIndexes[node] = append(shardIndexes[node], shardIndex)
		}
	}
	return shardIndexes
}

func (s *Service) pollStatus(countsSegments bool, done func(*statusPoll)) {
	moveTargets := s.listMoveTargets(s.env.Topology.Map())
	prefetchShards := s.listPrefetchShards(s.env.Topology.Map(), moveTargets)
	s.pollNodes(slices.Sorted(maps.Keys(prefetchShards)), func(node topology.NodeID) (statusRequest, time.Duration) {
		return statusRequest{PrefetchShards: prefetchShards[node], CountsSegments: countsSegments, SilentNodes: s.silentNodes}, statusTimeout
	}, func(result *statusPoll) {
		s.silentNodes, result.moveTargets = result.unresponsiveNodes, moveTargets
		done(result)
	})
}

func (s *Service) pollNodes(nodes []topology.NodeID, buildRequest func(topology.NodeID) (request statusRequest, timeout time.Duration), done func(*statusPoll)) {
	result := &statusPoll{clusterMap: s.env.Topology.Map(), replies: map[topology.NodeID]*statusReply{}, boots: map[topology.NodeID]topology.BootID{}}
	for _, node := range nodes {
		request, timeout := buildRequest(node)
		request.MapVersion = result.clusterMap.Version
		env.Call(s.env.Router, node, &request, timeout, func(from env.Sender, reply *statusReply, err error) {
			if err != nil {
				result.unresponsiveNodes = append(result.unresponsiveNodes, node)
				s.lease.ExchangeMaps(node)
			} else {
				result.replies[node], result.boots[node] = reply, from.Boot
			}
			if len(result.replies)+len(result.unresponsiveNodes) == len(nodes) {
				done(result)
			}
		})
	}
}

func (p *statusPoll) hasReply(node topology.NodeID) bool { return p.replies[node] != nil }

func (p *statusPoll) hasMajority(group topology.Group) bool {
	return len(filterNodes(group.Members, p.hasReply)) >= group.CountMajority()
}

// countReplies returns how many of nodes replied, and how many of those replies match.
func (p *statusPoll) countReplies(nodes []topology.NodeID, matches func(*statusReply) bool) (repliedCount, matchingCount int) {
	for _, node := range nodes {
		if reply := p.replies[node]; reply != nil {
			repliedCount++
			if matches(reply) {
				matchingCount++
			}
		}
	}
	return repliedCount, matchingCount
}

func (p *statusPoll) countVoters(shardIndex int) (repliedCount, votingCount int) {
	return p.countReplies(p.clusterMap.Shards[shardIndex].Group.Members, func(reply *statusReply) bool {
		return slices.Contains(reply.VotingShards, shardIndex)
	})
}

// hasAllSegmentCounts reports whether every acceptor has counted, except the silent ones of a confirmed shard.
func (p *statusPoll) hasAllSegmentCounts() bool {
	for shardIndex, shard := range p.clusterMap.Shards {
		_, confirmationCount := p.countReplies(shard.Group.Members, func(reply *statusReply) bool { return slices.Contains(reply.ConfirmedShards, shardIndex) })
		lacksCounts := func(node topology.NodeID) bool {
			return !p.clusterMap.IsLost(node) && (p.hasReply(node) && p.replies[node].SegmentCounts == nil || !p.hasReply(node) && confirmationCount == 0)
		}
		if shard.Move != nil || slices.ContainsFunc(shard.Group.Members, lacksCounts) {
			return false
		}
	}
	return true
}

// estimateSegmentCount returns about how many segments list node. It is 0 only if no acceptor has one.
func (p *statusPoll) estimateSegmentCount(node topology.NodeID) int {
	total, groupSize := 0, len(p.clusterMap.Shards[0].Group.Members)
	for _, reply := range p.replies {
		total += reply.SegmentCounts[node]
	}
	return (total + groupSize - 1) / groupSize
}
