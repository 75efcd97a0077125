package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
)

const smallBitrate = 125_000

// openSessions gives every node sessionCount sessions, and waits for the heartbeats that report them.
func (c *testCluster) openSessions(sessionCount int) {
	for _, m := range c.monitors {
		for range sessionCount {
			m.flow.OpenSession(smallBitrate, true, nil)
		}
	}
	c.RunFor(time.Second)
}

// fillNode returns how many moves of owner's sessions target accepts, up to 1,000.
func (c *testCluster) fillNode(owner, target topology.NodeID) (moveCount int) {
	for m := c.monitors[owner]; moveCount < 1000 && m.AcceptsSession(target); moveCount++ {
		m.AddSession(target, smallBitrate)
	}
	return moveCount
}

func TestOnlyHealthyReplicaCandidateTakesAQuarterMoreSessions(t *testing.T) {
	c := startCluster(4, 1)
	c.openSessions(100)
	c.monitors["a0"].ReportStall("c0")
	c.monitors["a0"].ReportStall("d0")
	require.InDelta(t, 25, c.fillNode("a0", "b0"), 1)

	c.RunFor(time.Second) // Heartbeats have arrived, but not the clients.
	require.Zero(t, c.fillNode("a0", "b0"))
	c.RunFor(arrivalTime)
	require.InDelta(t, 25, c.fillNode("a0", "b0"), 1)
}

func TestStarvedNodeMovesNoSessionToAReplicaCandidateThatHasNotAnsweredSince(t *testing.T) {
	c := startCluster(4, 1)
	m, node := c.monitors["a0"], c.GetNode("a0")
	node.Run(func() { m.flow.RecordGrowth(flow.AssumedBitrate) }) // It starts the ticks.
	c.GetNode("b0").Crash()
	c.RunFor(flow.TickInterval)
	node.Pause()
	c.RunFor(3 * flow.TickInterval)
	node.Resume()
	c.RunFor(2 * flow.TickInterval)
	require.True(t, m.GetStatus("b0").IsReachable)
	require.False(t, m.AcceptsSession("b0"))
	require.True(t, m.AcceptsSession("c0"))
}

func TestRecentlyStarvedNodeGetsNoSessionOrCopy(t *testing.T) {
	c := startCluster(4, 2)
	m := c.monitors["a0"]
	starved := c.GetNode(topology.NodeID(c.chooseNodes("a0")[1]))
	for range 30 {
		starved.Run(func() { c.monitors[starved.ID].flow.RecordGrowth(flow.AssumedBitrate) }) // It keeps the ticks going.
		starved.Pause()
		c.RunFor(150 * time.Millisecond)
		starved.Resume()
		c.RunFor(10 * time.Millisecond)
	}
	c.RunFor(3 * time.Second)
	require.False(t, m.GetStatus(starved.ID).IsDelayed)
	require.False(t, m.AcceptsSession(starved.ID))
	require.NotContains(t, c.chooseNodes("a0"), string(starved.ID))

	c.RunFor(30 * time.Second)
	require.True(t, m.AcceptsSession(starved.ID))
}
