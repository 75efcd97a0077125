package flow_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// raiseRoundTrips adds 100 ms per 200 ms to all round trips, as the queues of saturated nodes do.
func (c *cluster) raiseRoundTrips(from, to time.Duration) {
	for roundTrip := from; roundTrip <= to; roundTrip += 100 * time.Millisecond {
		for index, node := range c.Nodes {
			for _, other := range c.Nodes[:index] {
				c.Network.SetLatency(node.ID, other.ID, roundTrip/2)
			}
		}
		c.RunFor(200 * time.Millisecond)
	}
}

func startFiveSites(t *testing.T, roundTrip time.Duration) *cluster {
	t.Parallel()
	return startCluster(t, 1, regionCount, 1, 1, func(byte, byte) time.Duration { return roundTrip })
}

func TestLateRepliesCauseNoRetries(t *testing.T) {
	const streamCount = 20
	c := startFiveSites(t, 100*time.Millisecond)
	moved := c.establishStreams(c.Nodes[0], streamCount)
	for _, s := range moved {
		s.isResumed = false
	}
	c.raiseRoundTrips(100*time.Millisecond, 1300*time.Millisecond)
	c.RunFor(time.Second)
	before := c.ListCounters()
	for _, s := range moved {
		s.node.Run(s.owner.Disconnect)
	}
	c.Nodes[0].Crash()
	for _, s := range moved {
		s.connectTo(c.Nodes[1])
	}
	c.RunFor(5 * time.Second)
	for _, s := range moved {
		require.NoError(t, s.err)
		require.True(t, s.isResumed)
	}
	for _, name := range []string{"baton_lease_retransmissions_total", "baton_lease_round_timeouts_total"} {
		require.Less(t, c.GetCounter(name)-before[name], streamCount, name)
	}
}

func TestIsolatedNodeRefusesInTimeOnceLateRepliesHaveEnded(t *testing.T) {
	c := startFiveSites(t, 100*time.Millisecond)
	c.raiseRoundTrips(100*time.Millisecond, 1300*time.Millisecond)
	c.raiseRoundTrips(100*time.Millisecond, 100*time.Millisecond)
	c.RunFor(2 * time.Second)
	c.Network.Isolate(c.Nodes[0].ID)
	refused := c.offerStreams(c.Nodes[0], 1, time.Millisecond, 0)[0]
	c.RunFor(2 * time.Second)
	require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(refused.err))
}

func TestFirstSessionOfAStreamRenewsNoPrecedence(t *testing.T) {
	c := startFiveSites(t, 100*time.Millisecond)
	prepareCount := 0
	c.Network.Filter = func(packet world.Packet) world.Action {
		switch fmt.Sprintf("%T", packet.Message) {
		case "*lease.prepareRequest":
			prepareCount++
		case "*lease.acceptRequest":
			return world.Drop
		}
		return world.Deliver
	}
	c.offerStreams(c.Nodes[0], 1, time.Millisecond, 0)
	c.RunFor(900 * time.Millisecond)
	require.Positive(t, prepareCount)
	require.LessOrEqual(t, prepareCount, len(c.Nodes))
}

type bitrateObserver struct{ flow.SessionObserver }

func (bitrateObserver) HandleBitrate(int64) {}

func TestLateCommitsLowerNoBitrate(t *testing.T) {
	node := world.New(world.Config{Seed: 1, Map: world.NewMap(2, 1, 1), OnStart: func(*world.Node) {}}).Nodes[0]
	session := flow.NewController(node.Env, node.Registers, flow.Options{}).OpenSession(streamRate, true, bitrateObserver{})
	for range 100 {
		session.RecordChunk(streamRate / 100)
		session.RecordTick(2 * time.Second)
	}
	require.EqualValues(t, streamRate, session.GetBitrate())
}

func TestSilentBulkLinkTakesOneTransferAtATime(t *testing.T) {
	simulated := world.New(world.Config{Seed: 1, Map: world.NewMap(2, 1, 1), OnStart: func(*world.Node) {}})
	sender := simulated.Nodes[0]
	link := flow.NewController(sender.Env, sender.Registers, flow.Options{}).GetBulkLink(simulated.Nodes[1].ID)
	var transfer flow.Transfer
	sender.Run(func() { transfer = link.Start(flow.PriorityOptional, 1000) })
	simulated.RunFor(time.Second)
	sender.Run(func() {
		link.Cancel(transfer)
		require.True(t, link.HasCapacity(flow.PriorityOptional))
		transfer = link.Start(flow.PriorityOptional, 1000)
		require.False(t, link.HasCapacity(flow.PriorityOptional))
		link.Complete(transfer, flow.Feedback{})
		link.Start(flow.PriorityOptional, 1000)
		require.True(t, link.HasCapacity(flow.PriorityOptional))
	})
}

func TestNodeThatIsIsolatedDuringLateRepliesRefusesInTime(t *testing.T) {
	c := startFiveSites(t, 100*time.Millisecond)
	c.raiseRoundTrips(100*time.Millisecond, 1300*time.Millisecond)
	c.RunFor(time.Second)
	c.Network.Isolate(c.Nodes[0].ID)
	c.RunFor(650 * time.Millisecond) // The last pongs arrive.
	refused := c.offerStreams(c.Nodes[0], 1, time.Millisecond, 0)[0]
	c.RunFor(2 * time.Second)
	require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(refused.err))
}
