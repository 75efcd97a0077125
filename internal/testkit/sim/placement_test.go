package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim"
	"github.com/covey-live/baton/internal/testkit/sim/world"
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
			for _, replica := range cluster.GetEngine(owner).Peers.ChooseReplicas(peers.Placement{Load: flow.AssumedBitrate}) {
				nodes, sites[cluster.GetNode(replica.Node).Site] = append(nodes, replica.Node), true
			}
			require.Len(t, sites, record.ReplicaCount)
			slices.Sort(nodes)
			replicaSets[fmt.Sprint(nodes)] = true
		}
	}
	// Uniformly random placement would use about 1,500 of the 3,240 possible sets.
	require.LessOrEqual(t, len(replicaSets), 6*len(cluster.Nodes))
}

func TestTailCopyUsesASuspectNodeAsItsThirdReplica(t *testing.T) {
	runScript(t, 3, `
		connect b => resumed=0
		drop Append from=b to=c
		append b => acked=100
		record within=6s => sealed=100 owner=b replicas=[a b] # b now suspects c.
		heal
		connect c => resumed=100
		drop Append from=c
		append c wait=100ms => pending
		crash a
		connect b as=last wait=500ms => resumed=200
	`)
}
