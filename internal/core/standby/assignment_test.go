package standby_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/standby"
)

// stallRepeatedly pauses node for half of duration, each time too briefly to make it late.
func (c *testCluster) stallRepeatedly(node topology.NodeID, duration time.Duration) {
	for end := c.Now() + duration; c.Now() < end; {
		c.GetNode(node).Pause()
		c.RunFor(c.DrawDuration(160 * time.Millisecond))
		c.GetNode(node).Resume()
		c.RunFor(c.DrawDuration(160 * time.Millisecond))
	}
}

func (c *testCluster) listStandbys() (nodes []topology.NodeID) {
	for _, publisher := range c.publishers {
		nodes = append(nodes, publisher.advice.Standby)
	}
	return nodes
}

func TestStandbysLeaveADelayedReplicaUntilItRecovers(t *testing.T) {
	c := startCluster("b/2", "c/1")
	c.stallRepeatedly("b/2", 20*time.Second)
	require.True(t, c.engines["a/1"].Peers.IsHealthy("b/2"))
	require.Less(t, c.countSessions(getStandby)["b/2"], 15)

	c.RunFor(30 * time.Second)
	require.GreaterOrEqual(t, c.countSessions(getStandby)["b/2"], 15)
}

func TestOnePauseOfAStandbyReplacesNone(t *testing.T) {
	c := startCluster("b/2", "c/1")
	expected := c.listStandbys()
	c.GetNode("b/2").Pause()
	c.RunFor(300 * time.Millisecond)
	c.GetNode("b/2").Resume()
	c.RunFor(10 * time.Second)
	require.Equal(t, expected, c.listStandbys())
}

func TestStandbysFollowNewReplicasAtALimitedRate(t *testing.T) {
	c := startCluster("b/2", "c/1")
	for _, publisher := range c.publishers {
		publisher.replicas = []topology.NodeID{publisher.replicas[0], "b/1", "c/2"}
	}
	countFollowers := func() int { return c.countSessions(getStandby)["b/1"] + c.countSessions(getStandby)["c/2"] }
	c.RunFor(2 * time.Second)
	require.InDelta(t, 15, countFollowers(), 7, "each of the two owners replaces five per second at most")
	c.RunFor(10 * time.Second)
	require.GreaterOrEqual(t, countFollowers(), 40)
}

type sizedPublisher struct {
	idlePublisher
	load int64
}

func (p *sizedPublisher) GetLoad() int64 { return p.load }

func TestSmallStreamsAreSpreadLikeLargeOnes(t *testing.T) {
	c := startCluster()
	c.Network.SetLatency("b/1", "c/1", 30*time.Millisecond) // Its round trip is 40 ms longer than that of a/1.
	c.RunFor(time.Minute)
	counts := map[topology.NodeID]int{}
	for range 30 {
		publisher := &sizedPublisher{idlePublisher{replicas: []topology.NodeID{"b/1", "a/1", "c/1"}}, flow.AssumedBitrate / 6}
		c.GetNode("b/1").Run(func() {
			c.engines["b/1"].Standby.OpenSession(publisher, func(advice standby.Advice) { counts[advice.Standby]++ })
		})
		c.RunFor(50 * time.Millisecond)
	}
	require.InDelta(t, 10, counts["c/1"], 1)
	require.Equal(t, 30, counts["a/1"]+counts["c/1"])
}

// A session that has most of its owner's load would have that share at any standby.
func TestLargeStreamAmongSmallOnesKeepsItsStandby(t *testing.T) {
	const audioLoad, videoLoad = flow.StreamOverhead + 8_000, 8 * flow.AssumedBitrate
	c, adviceCount := startCluster(), 0
	for _, load := range append(slices.Repeat([]int64{audioLoad}, 60), videoLoad) {
		publisher := &sizedPublisher{idlePublisher{replicas: []topology.NodeID{"b/1", "a/1", "c/1"}}, load}
		c.GetNode("b/1").Run(func() { c.engines["b/1"].Standby.OpenSession(publisher, func(standby.Advice) { adviceCount++ }) })
	}
	c.RunFor(20 * time.Second)
	adviceCount = 0
	c.RunFor(20 * time.Second)
	require.Zero(t, adviceCount)
}

func TestLaggingReadersMoveToNoStarvedNode(t *testing.T) {
	c := startCluster()
	c.stallRepeatedly("a/2", 10*time.Second)
	c.RunFor(2 * time.Second)
	require.False(t, c.engines["a/1"].Peers.GetStatus("a/2").IsDelayed)
	targets := map[topology.NodeID]bool{}
	c.GetNode("a/1").Run(func() {
		for range 10 {
			c.engines["a/1"].Standby.OpenReaderSession(func() bool { return true }, func(advice standby.Advice) { targets[advice.MoveTo] = true })
		}
	})
	c.RunFor(time.Second)
	delete(targets, "")
	require.NotEmpty(t, targets)
	require.NotContains(t, targets, topology.NodeID("a/2"))
}
