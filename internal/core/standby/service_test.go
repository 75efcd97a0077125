package standby_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/standby"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// idlePublisher has a bitrate, and never waits for a commit.
type idlePublisher struct {
	advice  standby.Advice
	session *standby.Session
	movedTo topology.NodeID
}

func (*idlePublisher) GetStream() string        { return "news" }
func (*idlePublisher) GetHome() topology.NodeID { return "" }
func (*idlePublisher) GetBitrate() int64        { return flow.AssumedBitrate }
func (*idlePublisher) IsWaiting() bool          { return false }
func (*idlePublisher) RecordAdvice(bool, bool)  {}

// testCluster has the regions a, b and c, with two nodes each. Each node of a has 30 sessions.
type testCluster struct {
	*world.World
	engines    map[topology.NodeID]*engine.Engine
	publishers []*idlePublisher
	// cpuUtilizations gives nodes the load of 10 streams at that utilization.
	cpuUtilizations map[topology.NodeID]float64
}

func startCluster() *testCluster {
	c := &testCluster{engines: map[topology.NodeID]*engine.Engine{}, cpuUtilizations: map[topology.NodeID]float64{}}
	c.World = world.New(world.Config{Seed: 1, Map: world.NewMap(3, 2, 1), EncodeMessages: true, OnStart: c.startEngine})
	c.RunFor(3 * time.Second)
	for index := range 60 {
		node, publisher := c.Nodes[index%2], &idlePublisher{}
		c.publishers = append(c.publishers, publisher)
		node.Run(func() {
			publisher.session = c.engines[node.ID].Standby.OpenSession(publisher, func(advice standby.Advice) {
				if publisher.advice = advice; advice.MoveTo != "" {
					publisher.movedTo = advice.MoveTo
				}
			})
		})
		c.RunFor(20 * time.Millisecond)
	}
	c.RunFor(time.Second)
	return c
}

func (c *testCluster) startEngine(node *world.Node) {
	options := engine.DefaultOptions()
	options.Flow.GetCPUUtilization = func() float64 { return c.cpuUtilizations[node.ID] }
	started, err := engine.New(node.Env, node.Chunks, node.Registers, options)
	if err != nil {
		panic(err)
	}
	c.engines[node.ID] = started
	node.Env.RunPeriodically(100*time.Millisecond, func() { started.Flow.RecordGrowth(flow.AssumedBitrate) })
}

func (c *testCluster) countSessions(getNode func(*idlePublisher) topology.NodeID) map[topology.NodeID]int {
	counts := map[topology.NodeID]int{}
	for _, publisher := range c.publishers {
		counts[getNode(publisher)]++
	}
	return counts
}

func getStandby(publisher *idlePublisher) topology.NodeID { return publisher.advice.Standby }

func TestStandbysAreSpreadOverOtherRegions(t *testing.T) {
	c := startCluster()
	for _, node := range c.Nodes[2:] {
		count := c.countSessions(getStandby)[node.ID]
		require.InDelta(t, 15, count, 3, "node=%s", node.ID)
		require.EqualValues(t, count*flow.AssumedBitrate, node.GetGauge("baton_standby_reserved_bytes_per_second"))
	}
	for index, publisher := range c.publishers {
		c.Nodes[index%2].Run(publisher.session.Close)
	}
	c.RunFor(time.Second)
	require.Zero(t, c.Nodes[2].GetGauge("baton_standby_reserved_bytes_per_second"))
}

func TestStandbyKeepsOnlyWhatItsSpareCapacityCovers(t *testing.T) {
	c := startCluster()
	c.cpuUtilizations["b/1"] = 0.6
	c.RunFor(10 * time.Second)
	spareStreamCount := c.engines["b/1"].Flow.GetSpareCapacity() / flow.AssumedBitrate
	require.Less(t, spareStreamCount, int64(10))
	require.LessOrEqual(t, c.countSessions(getStandby)["b/1"], int(spareStreamCount))
	require.Zero(t, c.Nodes[0].GetGauge("baton_sessions_without_reservation"))
}

func TestSessionsKeepAStandbyWhenAllDecline(t *testing.T) {
	c := startCluster()
	for _, node := range c.Nodes[2:] {
		c.cpuUtilizations[node.ID] = 0.6
	}
	c.RunFor(10 * time.Second)
	require.Zero(t, c.countSessions(getStandby)[""])
	require.Positive(t, c.Nodes[0].GetGauge("baton_sessions_without_reservation"))
}

func TestFailedAndDrainingStandbysAreReplaced(t *testing.T) {
	c := startCluster()
	c.GetNode("b/1").Crash()
	c.GetNode("c/1").Run(c.engines["c/1"].Peers.StartDraining)
	c.RunFor(2 * time.Second)
	counts := c.countSessions(getStandby)
	require.Equal(t, len(c.publishers), counts["b/2"]+counts["c/2"])
}

// waitingPublisher always has an unacked chunk.
type waitingPublisher struct{ idlePublisher }

func (*waitingPublisher) IsWaiting() bool { return true }

func TestOwnerSendsNoClientOnWhileAnySessionCommits(t *testing.T) {
	c := startCluster()
	starved, commitCount, commitsPerTick := &waitingPublisher{}, uint64(0), uint64(1)
	c.engines["a/1"].Standby.CountCommits = func() uint64 {
		commitCount += commitsPerTick
		return commitCount
	}
	c.Nodes[0].Run(func() {
		c.engines["a/1"].Standby.OpenSession(starved, func(advice standby.Advice) { starved.advice = advice })
	})
	c.Network.Isolate("a/1")
	c.RunFor(time.Second)
	require.False(t, starved.advice.IsStalled)
	commitsPerTick = 0
	c.RunFor(500 * time.Millisecond)
	require.True(t, starved.advice.IsStalled)
}

func TestOverloadedOwnerPacesMovesWithinItsRegion(t *testing.T) {
	c := startCluster()
	getTarget := func(publisher *idlePublisher) topology.NodeID { return publisher.movedTo }
	c.RunFor(15 * time.Second)
	c.cpuUtilizations["a/1"] = 1
	c.RunFor(4 * time.Second)
	require.Equal(t, len(c.publishers), c.countSessions(getTarget)[""])
	c.RunFor(8 * time.Second)
	require.Len(t, c.countSessions(getTarget), 2)
	require.InDelta(t, 28, c.countSessions(getTarget)["a/2"], 1, "four per second, for 7 s")
}

func TestOverloadedRegionMovesSessionsOnlyToNodesWithRoom(t *testing.T) {
	c := startCluster()
	getTarget := func(publisher *idlePublisher) topology.NodeID { return publisher.movedTo }
	c.RunFor(15 * time.Second)
	for _, node := range c.Nodes {
		c.cpuUtilizations[node.ID] = 1
	}
	c.RunFor(10 * time.Second)
	require.Equal(t, len(c.publishers), c.countSessions(getTarget)[""])
	c.cpuUtilizations["c/2"] = 0
	c.RunFor(4 * time.Second)
	require.Len(t, c.countSessions(getTarget), 2)
	require.Positive(t, c.countSessions(getTarget)["c/2"])
}
