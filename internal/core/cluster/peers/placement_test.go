package peers

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func isAlwaysLate(topology.NodeID) bool { return true }

type testCluster struct {
	*world.World
	monitors map[topology.NodeID]*Monitor
}

// startCluster places the regions a, b, ... on a line, 40 ms of round trip apart. Region a has
// the sites a0, a1, ..., each with one node of the same name.
func startCluster(regionCount, sitesPerRegion int) *testCluster {
	var nodes []topology.Node
	for regionIndex := range regionCount {
		for siteIndex := range sitesPerRegion {
			site := fmt.Sprintf("%c%d", 'a'+regionIndex, siteIndex)
			nodes = append(nodes, topology.Node{ID: topology.NodeID(site), Site: site, Region: site[:1]})
		}
	}
	c := &testCluster{monitors: map[topology.NodeID]*Monitor{}}
	c.World = world.NewStopped(world.Config{Map: topology.NewMap(nodes, 1), EncodeMessages: true, OnStart: func(node *world.Node) {
		c.monitors[node.ID] = NewMonitor(node.Env, node.Chunks, flow.NewController(node.Env, node.Registers, flow.Options{}), func() int { return 0 })
	}})
	for _, from := range c.Nodes {
		for _, to := range c.Nodes {
			distance := time.Duration(from.Region[0]) - time.Duration(to.Region[0])
			c.Network.SetLatency(from.ID, to.ID, max(5, 20*distance.Abs())*time.Millisecond)
		}
	}
	for _, node := range c.Nodes {
		node.Start()
	}
	c.RunFor(3 * time.Second)
	return c
}

func (c *testCluster) chooseNodes(owner topology.NodeID) []string {
	var nodes []string
	for _, replica := range c.monitors[owner].ChooseReplicas(Placement{}) {
		nodes = append(nodes, string(replica.Node))
	}
	return nodes
}

func (c *testCluster) slowDownDisk(node topology.NodeID) {
	disk := c.GetNode(node).Disk
	disk.ChunkSyncLatency, disk.RegisterSyncLatency = 200*time.Millisecond, 200*time.Millisecond
}

func TestPlacementAvoidsUnhealthyNodes(t *testing.T) {
	for _, testCase := range []struct {
		name       string
		applyFault func(c *testCluster)
		expected   []string
	}{
		{"crashed", func(c *testCluster) { c.GetNode("b0").Crash() }, []string{"a0", "c0", "d0"}},
		{"one-way partition", func(c *testCluster) { c.Network.Block("a0", "b0") }, []string{"a0", "c0", "d0"}},
		{"full disk", func(c *testCluster) { c.GetNode("b0").Disk.IsFull = true }, []string{"a0", "c0", "d0"}},
		{"own full disk", func(c *testCluster) { c.GetNode("a0").Disk.IsFull = true }, []string{"b0", "c0", "d0"}},
		{"slow disk", func(c *testCluster) { c.slowDownDisk("c0") }, []string{"a0", "b0", "d0"}},
		{"draining", func(c *testCluster) { c.GetNode("b0").Run(c.monitors["b0"].StartDraining) }, []string{"a0", "c0", "d0"}},
		{"two sites left", func(c *testCluster) { c.GetNode("b0").Crash(); c.GetNode("c0").Pause() }, []string{"a0", "d0"}},
		{"isolated", func(c *testCluster) { c.Network.Isolate("a0") }, []string{"a0"}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			c := startCluster(4, 1)
			require.Equal(t, []string{"a0", "b0", "c0"}, c.chooseNodes("a0"))
			initial := c.monitors["a0"].ChooseReplicas(Placement{})
			require.False(t, c.monitors["a0"].CanImprove(initial, isAlwaysLate))

			testCase.applyFault(c)
			c.RunFor(2 * time.Second)
			require.Equal(t, testCase.expected, c.chooseNodes("a0"))
			require.True(t, c.monitors["a0"].CanImprove(initial, isAlwaysLate))
			require.False(t, c.monitors["a0"].CanImprove(c.monitors["a0"].ChooseReplicas(Placement{}), isAlwaysLate))
		})
	}
}

func TestOnlyReachableNodesCountAsUnwritableDisks(t *testing.T) {
	c := startCluster(4, 1)
	c.GetNode("a0").Disk.IsFull, c.GetNode("b0").Disk.IsFull = true, true
	c.GetNode("c0").Crash()
	c.RunFor(2 * time.Second)
	require.Equal(t, 2, c.monitors["a0"].CountUnwritableDisks())
}

func TestTailCopyUsesADrainingNodeOnlyForItsWriteQuorum(t *testing.T) {
	for regionCount, expected := range map[int][]topology.NodeID{2: {"a0", "b0"}, 3: {"a0", "c0"}, 4: {"a0", "c0", "d0"}} {
		c := startCluster(regionCount, 1)
		c.GetNode("b0").Run(c.monitors["b0"].StartDraining)
		c.RunFor(2 * time.Second)
		c.monitors["a0"].ReportStall("d0")
		var chosen []topology.NodeID
		for _, replica := range c.monitors["a0"].ChooseReplicas(Placement{HasTail: true}) {
			chosen = append(chosen, replica.Node)
		}
		require.Equal(t, expected, chosen)
	}
}

func TestPlacementUsesDistinctSitesWithinOneRegion(t *testing.T) {
	require.ElementsMatch(t, []string{"a0", "a1", "a2"}, startCluster(1, 3).chooseNodes("a1"))
}

func TestPlacementSpansRegionsWhileAllOtherRegionsAreSuspect(t *testing.T) {
	c := startCluster(3, 3)
	for _, node := range c.Nodes {
		if node.Region != "a" {
			c.monitors["a0"].ReportStall(node.ID)
		}
	}
	require.Equal(t, []string{"a0", "b0"}, c.chooseNodes("a0"))
}

func TestNodeOfSameSiteSubstitutesForFullDisk(t *testing.T) {
	monitors := map[topology.NodeID]*Monitor{}
	c := &testCluster{monitors: monitors, World: world.New(world.Config{Map: world.NewMap(3, 2, 1), OnStart: func(node *world.Node) {
		monitors[node.ID] = NewMonitor(node.Env, node.Chunks, flow.NewController(node.Env, node.Registers, flow.Options{}), func() int { return 0 })
	}})}
	c.GetNode("a/1").Disk.IsFull = true
	c.RunFor(2 * time.Second)
	require.Equal(t, []string{"a/2", "b/1", "c/1"}, c.chooseNodes("a/1"))
}

func TestPlacementKeepsSlowDiskAsThirdCopy(t *testing.T) {
	c := startCluster(3, 1)
	c.slowDownDisk("b0")
	c.RunFor(2 * time.Second)
	require.Equal(t, []string{"a0", "c0", "b0"}, c.chooseNodes("a0"))
}

func TestNodesOfOneRegionChooseDifferentReplicaCandidates(t *testing.T) {
	c := startCluster(3, 4)
	for index := range 4 {
		expected := []string{fmt.Sprint("a", index), fmt.Sprint("b", index), fmt.Sprint("c", index)}
		require.Equal(t, expected, c.chooseNodes(topology.NodeID(expected[0])))
	}
}

func TestBurstSpreadsOverReplicaCandidates(t *testing.T) {
	c := startCluster(3, 4)
	counts := map[topology.NodeID]int{}
	for range 48 {
		counts[c.monitors["a0"].ChooseReplicas(Placement{Load: flow.AssumedBitrate})[1].Node]++
	}
	require.Equal(t, map[topology.NodeID]int{"b0": 16, "b1": 16, "b3": 16}, counts)
}

func TestRestartInvalidatesPlacement(t *testing.T) {
	c := startCluster(3, 1)
	initial := c.monitors["a0"].ChooseReplicas(Placement{})
	c.GetNode("b0").Restart()
	c.RunFor(time.Second)
	require.True(t, c.monitors["a0"].CanImprove(initial, isAlwaysLate))
	require.Equal(t, c.GetNode("b0").Env.Boot, c.monitors["a0"].ChooseReplicas(Placement{})[1].Boot)
}

func TestStalledNodeOfAnotherRegionPrecedesOwnRegion(t *testing.T) {
	c := startCluster(3, 3)
	for _, node := range c.Nodes[3:] {
		c.monitors["a0"].ReportStall(node.ID)
	}
	require.Equal(t, []string{"a0", "b0"}, c.chooseNodes("a0"))
}

func TestStalledNodeIsAvoidedTemporarily(t *testing.T) {
	c := startCluster(3, 1)
	c.monitors["a0"].ReportStall("b0")
	require.Equal(t, []string{"a0", "c0"}, c.chooseNodes("a0"))
	c.RunFor(suspicionDuration + replicaCandidateRefreshInterval)
	require.Equal(t, []string{"a0", "b0", "c0"}, c.chooseNodes("a0"))
}

func TestCopiesSpreadWhenOneSiteOfRegionIsNearest(t *testing.T) {
	const nodesPerSite = 4
	var nodes []topology.Node
	for _, site := range []string{"a0", "a1", "a2", "b0", "b1", "b2", "c0"} {
		for index := range nodesPerSite {
			nodes = append(nodes, topology.Node{ID: topology.NodeID(fmt.Sprint(site, "/", index)), Site: site, Region: site[:1]})
		}
	}
	c := &testCluster{monitors: map[topology.NodeID]*Monitor{}}
	c.World = world.NewStopped(world.Config{Map: topology.NewMap(nodes, 1), OnStart: func(node *world.Node) {
		c.monitors[node.ID] = NewMonitor(node.Env, node.Chunks, flow.NewController(node.Env, node.Registers, flow.Options{}), func() int { return 0 })
	}})
	for _, from := range c.Nodes {
		latency := 40 * time.Millisecond
		switch from.Site {
		case "b1":
			latency /= 2
		case "c0":
			latency *= 2
		}
		for _, to := range c.Nodes {
			c.Network.SetLatency(from.ID, to.ID, latency)
		}
		from.Start()
	}
	c.RunFor(4 * time.Second)
	const segmentCount = 60
	counts := map[topology.NodeID]int{}
	for _, owner := range nodes[:3*nodesPerSite] {
		for range segmentCount {
			counts[c.monitors[owner.ID].ChooseReplicas(Placement{Load: flow.AssumedBitrate})[1].Node]++
		}
	}
	require.Len(t, counts, 3*nodesPerSite, "expected every node of region b")
	for node, count := range counts {
		require.Less(t, count, segmentCount*3/2, "node=%s has 1.5 times the mean", node)
	}
}
