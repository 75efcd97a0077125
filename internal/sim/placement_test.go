package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/record"
	"github.com/covey-live/baton/internal/sim"
	"github.com/covey-live/baton/internal/sim/world"
	"github.com/covey-live/baton/internal/topology"
)

func TestReplicaSetsAreFewAndSpanSites(t *testing.T) {
	const siteCount, nodesPerSite, segmentsPerNode = 10, 3, 67
	config := newClusterConfig(t, siteCount)
	config.Map = world.NewMap(siteCount, nodesPerSite, 1)
	cluster := sim.NewCluster(config)
	cluster.RunFor(3 * time.Second)

	replicaSets := map[string]bool{}
	for _, owner := range cluster.Nodes {
		for range segmentsPerNode {
			var nodes []topology.NodeID
			sites := map[string]bool{}
			for _, replica := range cluster.GetEngine(owner).Peers.ChooseReplicas() {
				nodes, sites[cluster.GetNode(replica.Node).Site] = append(nodes, replica.Node), true
			}
			require.Len(t, sites, record.ReplicaCount)
			slices.Sort(nodes)
			replicaSets[fmt.Sprint(nodes)] = true
		}
	}
	// Uniformly random placement would use about 1,500 of the 3,240 possible sets.
	require.LessOrEqual(t, len(replicaSets), 5*len(cluster.Nodes))
}
