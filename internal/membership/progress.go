package membership

import (
	"slices"

	"github.com/covey-live/baton/internal/topology"
)

// Progress says how far the cluster is from the membership that operators asked for.
type Progress struct {
	MapVersion uint64 `json:"map_version"`
	// PendingShardCount is the number of shards that are moving or must still move.
	PendingShardCount int `json:"pending_shard_count"`
	// HasSegmentCounts is false until every acceptor has counted segments under this map version.
	HasSegmentCounts bool `json:"has_segment_counts"`
	// AwaitedNodes are current or planned acceptors that did not reply.
	AwaitedNodes []topology.NodeID `json:"awaited_nodes,omitempty"`
	Nodes        []NodeProgress    `json:"nodes"`
}

// NodeProgress says what one node holds.
type NodeProgress struct {
	Name topology.NodeID `json:"name"`
	// State is "active", "draining", "removing", "removed" or "lost".
	State      string `json:"state"`
	ShardCount int    `json:"shard_count"`
	// SegmentCount estimates the segments that list the node. It is counted for inactive nodes only.
	SegmentCount int `json:"segment_count,omitempty"`
}

// GetProgress surveys the acceptors. It needs no quorum.
func (s *Service) GetProgress(done func(Progress)) {
	s.runSurvey(true, func(result *survey) {
		if result.clusterMap != s.env.Topology.Map() { // Nodes with the later map did not reply.
			s.GetProgress(done)
			return
		}
		progress := Progress{
			MapVersion:        result.clusterMap.Version,
			PendingShardCount: s.countPendingShards(result.clusterMap),
			HasSegmentCounts:  result.hasCompleteCensus(),
			AwaitedNodes:      slices.Sorted(slices.Values(result.silentNodes)),
		}
		shardCounts := countShardsByNode(result.clusterMap)
		for _, node := range result.clusterMap.Nodes {
			entry := NodeProgress{Name: node.ID, State: node.State.String(), ShardCount: shardCounts[node.ID], SegmentCount: result.estimateSegmentCount(node.ID)}
			if isAwaitingRemoval(node) {
				entry.State = "removing"
			}
			progress.Nodes = append(progress.Nodes, entry)
		}
		done(progress)
	})
}
