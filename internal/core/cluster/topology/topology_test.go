package topology

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func newNodes(regionCount, siteCount, nodesPerSite int) (nodes []Node) {
	for siteIndex := range siteCount {
		for nodeIndex := range nodesPerSite {
			site := fmt.Sprint("site", siteIndex)
			nodes = append(nodes, Node{ID: NodeID(fmt.Sprint(site, "/", nodeIndex)), Site: site, Region: fmt.Sprint("region", siteIndex%regionCount)})
		}
	}
	return nodes
}

func TestGroupsSpreadEvenlyOverRegions(t *testing.T) {
	for _, test := range []struct {
		regionCount, siteCount int
		expectedCounts         []int
	}{
		{6, 30, []int{1, 1, 1, 1, 1}},
		{4, 9, []int{1, 1, 1, 2}},
		{3, 12, []int{1, 2, 2}},
		{3, 5, []int{1, 2, 2}},
		{1, 5, []int{5}},
		{3, 4, []int{1, 1, 1}},
		{2, 3, []int{1, 2}},
	} {
		clusterMap := NewMap(newNodes(test.regionCount, test.siteCount, 3), DefaultShardCount)
		require.NoError(t, clusterMap.Validate())
		for _, shard := range clusterMap.Shards {
			counts := map[string]int{}
			for _, id := range shard.Group.Members {
				node, _ := clusterMap.FindNode(id)
				counts[node.Region]++
			}
			require.Equal(t, test.expectedCounts, slices.Sorted(maps.Values(counts)), "%+v", test)
		}
	}
}

func TestDrainMovesOnlyTheNodesShards(t *testing.T) {
	clusterMap := NewMap(newNodes(5, 30, 2), DefaultShardCount)
	drained := clusterMap.Nodes[7].ID
	for index, members := range clusterMap.WithNodeState([]NodeID{drained}, NodeDraining).PlanGroups() {
		current := clusterMap.Shards[index].Group.Members
		require.Equal(t, slices.Contains(current, drained), !slices.Equal(current, members))
	}
}

// Nodes compute version 1 of the map independently, so placement must be the same in every release.
func TestPlacementIsStable(t *testing.T) {
	clusterMap := NewMap(newNodes(5, 30, 2), DefaultShardCount)
	require.Equal(t, "238 [site0/0 site11/0 site17/1 site3/1 site4/1]", fmt.Sprint(clusterMap.GetShardIndex("news"), clusterMap.GetAcceptors("news")))
}

func TestLostNodeNeverChangesState(t *testing.T) {
	ids := []NodeID{"site0/0"}
	for _, state := range []NodeState{NodeLost, NodeRemoved} {
		require.True(t, NewMap(newNodes(3, 3, 1), 1).WithNodeState(ids, state).WithNodeState(ids, NodeActive).IsLost(ids[0]))
	}
}

func TestValidateNamesTheProblem(t *testing.T) {
	valid := newNodes(3, 3, 1)
	withNodes := func(extra ...Node) *Map { return NewMap(slices.Concat(valid, extra), 1) }
	sharedSite := withNodes(Node{ID: "site0/1", Site: "site0", Region: "region0"})
	sharedSite.Shards[0].Group.Members = []NodeID{"site0/0", "site0/1", "site1/0"}
	for expected, invalid := range map[string]*Map{
		"site_count=2":      NewMap(newNodes(2, 2, 5), 1),
		"site_count=0":      NewMap(nil, 1),
		"shard_count=0":     NewMap(valid, 0),
		"duplicated":        withNodes(valid[0]),
		"empty field":       withNodes(Node{ID: "x/1"}),
		"in both region":    withNodes(Node{ID: "site0/1", Site: "site0", Region: "other"}),
		"same peer_address": withNodes(Node{ID: "x/1", Site: "x", Region: "x", PeerAddress: "x:1"}, Node{ID: "x/2", Site: "x", Region: "x", PeerAddress: "x:1"}),
		"shares its site":   sharedSite,
	} {
		require.ErrorContains(t, invalid.Validate(), expected)
	}
}

func TestSelectNodesMatchesNamesAndSites(t *testing.T) {
	nodes := newNodes(3, 3, 2)
	selected, err := SelectNodes(nodes, []string{"site1/0", "site0", "site0/1"})
	require.NoError(t, err)
	require.Equal(t, nodes[:3], selected)
	_, err = SelectNodes(nodes, []string{"site0", "region0"})
	require.ErrorContains(t, err, `"region0"`)
}

func TestNoRegionAmongThreeHoldsAMajority(t *testing.T) {
	for regions, expectedSize := range map[string]int{"wwwsn": 3, "wwwwwwsn": 3, "wwwssn": 5, "wwwsne": 5, "wwwws": 5} {
		nodes := newNodes(1, len(regions), 2)
		for index := range nodes {
			nodes[index].Region = string(regions[index/2])
		}
		clusterMap := NewMap(nodes, 1)
		require.Len(t, clusterMap.PlanGroups()[0], expectedSize, regions)
		require.Len(t, clusterMap.Shards[0].Group.Members, MaxGroupSize, "version 1 is that of every release")
	}
}
