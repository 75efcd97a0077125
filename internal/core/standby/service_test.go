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
	"github.com/covey-live/baton/protocol"
)

// idlePublisher has a bitrate, and never waits for a commit.
type idlePublisher struct {
	advice   standby.Advice
	session  *standby.Session
	replicas []topology.NodeID
}

func (*idlePublisher) GetStream() string                 { return "news" }
func (*idlePublisher) GetPreferredNode() topology.NodeID { return "" }
func (*idlePublisher) GetBitrate() int64                 { return flow.AssumedBitrate }
func (*idlePublisher) EstimateBitrate() int64            { return flow.AssumedBitrate }
func (*idlePublisher) GetChunkInterval() time.Duration   { return 0 }
func (*idlePublisher) GetLoad() int64                    { return flow.AssumedBitrate }
func (*idlePublisher) GetLateness() time.Duration        { return 0 }
func (*idlePublisher) GetUncommittedAge() time.Duration  { return 0 }
func (*idlePublisher) IsWaiting() bool                   { return false }
func (p *idlePublisher) ListReplicas() []topology.NodeID { return p.replicas }
func (*idlePublisher) RecordAdvice(standby.Advice)       {}

// testCluster has the regions a, b and c, with two nodes each. Each node of a has 30 sessions.
type testCluster struct {
	*world.World
	engines    map[topology.NodeID]*engine.Engine
	publishers []*idlePublisher
}

func startCluster(replicas ...topology.NodeID) *testCluster {
	c := &testCluster{engines: map[topology.NodeID]*engine.Engine{}}
	c.World = world.New(world.Config{Seed: 1, Map: world.NewMap(3, 2, 1), EncodeMessages: true, OnStart: c.startEngine})
	c.RunFor(3 * time.Second)
	for index := range 60 {
		node, publisher := c.Nodes[index%2], &idlePublisher{replicas: append([]topology.NodeID{c.Nodes[index%2].ID}, replicas...)}
		c.publishers = append(c.publishers, publisher)
		node.Run(func() {
			publisher.session = c.engines[node.ID].Standby.OpenSession(publisher, func(advice standby.Advice) { publisher.advice = advice })
		})
		c.RunFor(20 * time.Millisecond)
	}
	c.RunFor(time.Second)
	return c
}

func (c *testCluster) startEngine(node *world.Node) {
	started, err := engine.New(node.Env, node.Chunks, node.Registers, engine.DefaultOptions())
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
		require.InDelta(t, 15, c.countSessions(getStandby)[node.ID], 3, "node=%s", node.ID)
	}
}

func TestStandbyIsAReplica(t *testing.T) {
	counts := startCluster("b/2", "c/1").countSessions(getStandby)
	require.InDelta(t, 30, counts["b/2"], 3)
	require.Equal(t, 60, counts["b/2"]+counts["c/1"])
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
	starved, commitCount, commitsPerTick := &waitingPublisher{idlePublisher{replicas: []topology.NodeID{"a/1"}}}, uint64(0), uint64(1)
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

// latePublisher has a chunk whose ack is overdue.
type latePublisher struct{ waitingPublisher }

func (*latePublisher) GetLateness() time.Duration { return time.Second }

func (c *testCluster) openLateSession(replicas ...topology.NodeID) *latePublisher {
	late := &latePublisher{waitingPublisher{idlePublisher{replicas: replicas}}}
	c.GetNode(replicas[0]).Run(func() {
		c.engines[replicas[0]].Standby.OpenSession(late, func(advice standby.Advice) { late.advice = advice })
	})
	return late
}

// recordNotices returns the states of owner that watcher reports from now on.
func (c *testCluster) recordNotices(t *testing.T, watcher, owner topology.NodeID) *[]protocol.OwnerState {
	var states []protocol.OwnerState
	c.GetNode(watcher).Run(func() {
		_, err := c.engines[watcher].Standby.WatchOwner(owner, func(state protocol.OwnerState) { states = append(states, state) })
		require.NoError(t, err)
	})
	return &states
}

func TestStandbyThatCannotCommitReportsUnknown(t *testing.T) {
	c := startCluster()
	states := c.recordNotices(t, "b/1", "a/1")
	c.openLateSession("b/1")
	c.RunFor(400 * time.Millisecond)
	require.Equal(t, []protocol.OwnerState{protocol.OwnerUnknown}, *states)
}

func TestStandbyIsNotReplacedWhileCommitsAreLate(t *testing.T) {
	c := startCluster()
	late := c.openLateSession("a/1", "b/1")
	c.RunFor(200 * time.Millisecond)
	late.replicas = []topology.NodeID{"a/1", "c/1"}
	c.RunFor(500 * time.Millisecond)
	require.EqualValues(t, "b/1", late.advice.Standby)
}
