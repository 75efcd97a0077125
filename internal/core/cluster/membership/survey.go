package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// surveyTimeout covers the longest round trip and a slow sync. A dead node delays each survey by it.
const surveyTimeout = 750 * time.Millisecond

type surveyRequest struct {
	MapVersion uint64 `cbor:"1,keyasint"`
	// PrefetchShards lists the shards whose next group has the receiver.
	PrefetchShards []int `cbor:"2,keyasint,omitempty"`
	// CountsSegments asks the receiver to keep its census current.
	CountsSegments bool `cbor:"3,keyasint,omitempty"`
}

// surveyReply is sent only by a node that has the request's map version and a working store.
type surveyReply struct {
	VotingShards     []int `cbor:"1,keyasint,omitempty"`
	PrefetchedShards []int `cbor:"2,keyasint,omitempty"`
	// SegmentCounts is the result of the receiver's census under that map, or nil if it has none.
	SegmentCounts map[topology.NodeID]int `cbor:"3,keyasint"`
}

func (*surveyRequest) Route() env.Route { return env.Route{Kind: 150} }
func (*surveyReply) Route() env.Route   { return env.Route{Kind: 151} }

// survey is the state of all current and planned acceptors under one map.
type survey struct {
	clusterMap *topology.Map
	replies    map[topology.NodeID]*surveyReply
	boots      map[topology.NodeID]topology.BootID
	// silentNodes did not reply.
	silentNodes []topology.NodeID
}

func (s *Service) handleSurvey(_ env.Sender, request *surveyRequest, respond func(*surveyReply)) {
	clusterMap := s.env.Topology.Map()
	if request.MapVersion != clusterMap.Version {
		return
	}
	reply := &surveyReply{VotingShards: s.lease.ListLocalShards()}
	for _, shardIndex := range request.PrefetchShards {
		if shardIndex >= 0 && shardIndex < clusterMap.ShardCount && s.lease.PrefetchShard(shardIndex) {
			reply.PrefetchedShards = append(reply.PrefetchedShards, shardIndex)
		}
	}
	if request.CountsSegments {
		reply.SegmentCounts = s.census.pollCounts()
	}
	s.lease.WaitUntilSynced(func() { respond(reply) })
}

// needsMove reports whether a shard has no move and another planned group.
func (s *Service) needsMove(clusterMap *topology.Map, shardIndex int) bool {
	shard := clusterMap.Shards[shardIndex]
	return shard.Move == nil && !slices.Equal(shard.Group.Members, s.getPlannedMembers(clusterMap, shardIndex))
}

// listPrefetchShards returns an entry for this node and for each current or planned acceptor.
func (s *Service) listPrefetchShards(clusterMap *topology.Map) map[topology.NodeID][]int {
	shardIndexes := map[topology.NodeID][]int{s.env.Self: nil}
	for _, shard := range clusterMap.Shards {
		for _, node := range shard.Group.Members {
			if !clusterMap.IsLost(node) {
				shardIndexes[node] = nil
			}
		}
	}
	for shardIndex := range clusterMap.Shards {
		if s.needsMove(clusterMap, shardIndex) {
			for _, node := range s.getPlannedMembers(clusterMap, shardIndex) {
				shardIndexes[node] = append(shardIndexes[node], shardIndex)
			}
		}
	}
	return shardIndexes
}

func (s *Service) runSurvey(countsSegments bool, done func(*survey)) {
	result := &survey{clusterMap: s.env.Topology.Map(), replies: map[topology.NodeID]*surveyReply{}, boots: map[topology.NodeID]topology.BootID{}}
	prefetchShards := s.listPrefetchShards(result.clusterMap)
	for _, node := range slices.Sorted(maps.Keys(prefetchShards)) {
		request := &surveyRequest{MapVersion: result.clusterMap.Version, PrefetchShards: prefetchShards[node], CountsSegments: countsSegments}
		env.Call(s.env.Router, node, request, surveyTimeout, func(from env.Sender, reply *surveyReply, err error) {
			if err != nil {
				result.silentNodes = append(result.silentNodes, node)
				s.lease.ExchangeMaps(node)
			} else {
				result.replies[node], result.boots[node] = reply, from.Boot
			}
			if len(result.replies)+len(result.silentNodes) == len(prefetchShards) {
				done(result)
			}
		})
	}
}

// countReplies returns how many of nodes replied, and how many of those replies match.
func (v *survey) countReplies(nodes []topology.NodeID, matches func(*surveyReply) bool) (repliedCount, matchingCount int) {
	for _, node := range nodes {
		if reply := v.replies[node]; reply != nil {
			repliedCount++
			if matches(reply) {
				matchingCount++
			}
		}
	}
	return repliedCount, matchingCount
}

func (v *survey) countVoters(shardIndex int) (repliedCount, votingCount int) {
	return v.countReplies(v.clusterMap.Shards[shardIndex].Group.Members, func(reply *surveyReply) bool {
		return slices.Contains(reply.VotingShards, shardIndex)
	})
}

// hasCompleteCensus reports whether every acceptor has counted. A majority would not do: at the
// one member that it shares with a chosen value's majority, an unchosen value may hide that one.
func (v *survey) hasCompleteCensus() bool {
	lacksCensus := func(node topology.NodeID) bool {
		return !v.clusterMap.IsLost(node) && (v.replies[node] == nil || v.replies[node].SegmentCounts == nil)
	}
	return !slices.ContainsFunc(v.clusterMap.Shards, func(shard topology.Shard) bool {
		return shard.Move != nil || slices.ContainsFunc(shard.Group.Members, lacksCensus)
	})
}

// estimateSegmentCount returns about how many segments list node. It is 0 only if no census has one.
func (v *survey) estimateSegmentCount(node topology.NodeID) int {
	total, groupSize := 0, len(v.clusterMap.Shards[0].Group.Members)
	for _, reply := range v.replies {
		total += reply.SegmentCounts[node]
	}
	return (total + groupSize - 1) / groupSize
}
