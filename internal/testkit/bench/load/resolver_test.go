package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/workload"
)

func TestResolver(t *testing.T) {
	plan := createPlan(t, `
sites: [{name: a, region: east, node_count: 6}, {name: b, region: east}, {name: c}, {name: d}]
rtt_ms: [[a, d, 40]]
faults:
  - {at_s: 10, duration_s: 10, type: kill, target: a}
  - {at_s: 11, duration_s: 10, type: pause, target: b}
  - {at_s: 12, duration_s: 10, type: partition, target: c, peer: clients}
  - {at_s: 10, duration_s: 10, type: partition, target: d}`)
	directory, err := newDirectory(plan, nil)
	require.NoError(t, err)
	resolver := directory.newResolver(workload.Client{Home: plan.Sites[0]})
	resolveSites := func(seconds time.Duration, policy workload.ReconnectPolicy, lastNode *topology.Node) (sites string) {
		for _, server := range resolver.resolve(seconds*time.Second, policy, lastNode) {
			sites += server.Site
		}
		return sites
	}
	for seconds, expected := range map[time.Duration]string{0: "aaaabdc", 14: "aaaabdc", 15: "bdc", 16: "dc", 17: "d", 20: "aaaad", 22: "aaaabdc"} {
		require.Equal(t, expected, resolveSites(seconds, workload.ReconnectOtherRegion, nil), int(seconds))
	}
	nodeA, nodeC := &plan.Nodes[5], &plan.Nodes[7]
	require.Equal(t, "aaaabdc", resolveSites(0, workload.ReconnectNearest, nodeC))
	require.Equal(t, "caaaabd", resolveSites(0, workload.ReconnectSameNode, nodeC))
	require.Equal(t, "bdcaaaa", resolveSites(0, workload.ReconnectOtherSite, nodeA))
	require.Equal(t, "dcaaaab", resolveSites(0, workload.ReconnectOtherRegion, nodeC))

	for policy, expectedCount := range map[workload.ReconnectPolicy]int{workload.ReconnectSameNode: 1, workload.ReconnectNearest: 6, workload.ReconnectAny: 9} {
		firstNodes := map[topology.NodeID]bool{}
		for range 200 {
			firstNodes[resolver.resolve(0, policy, nodeA)[0].ID] = true
		}
		require.Len(t, firstNodes, expectedCount, policy)
	}
}
