package flow_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// crashOwner returns a stream whose takeover on successor needs the fence reply of late.
func crashOwner(c *cluster) (moved *stream, successor, late *world.Node) {
	moved = c.establishStreams(c.Nodes[0], 1)[0]
	replicas := moved.hello.State.Segment.Replicas
	successor, late, moved.isResumed = c.GetNode(replicas[1].Node), c.GetNode(replicas[2].Node), false
	c.Nodes[0].Crash()
	return moved, successor, late
}

// crashOwnerBesideLateReplica gives late a round trip of 1.8 s.
func crashOwnerBesideLateReplica(c *cluster) (moved *stream, successor, late *world.Node) {
	moved, successor, late = crashOwner(c)
	for roundTrip := 200 * time.Millisecond; roundTrip <= 1800*time.Millisecond; roundTrip += 200 * time.Millisecond {
		c.Network.SetLatency(successor.ID, late.ID, roundTrip/2)
		c.RunFor(200 * time.Millisecond)
	}
	return moved, successor, late
}

func (c *cluster) countPackets(messageType string, to *world.Node) *int {
	count := new(int)
	c.Network.OnSend = func(packet world.Packet) {
		if packet.To == to.ID && fmt.Sprintf("%T", packet.Message) == messageType {
			*count++
		}
	}
	return count
}

func TestTakeoverAwaitsOneLateReplica(t *testing.T) {
	c := startFiveSites(t, 100*time.Millisecond)
	moved, successor, _ := crashOwnerBesideLateReplica(c)
	moved.connectTo(successor)
	c.RunFor(2500 * time.Millisecond)
	require.NoError(t, moved.err)
	require.True(t, moved.isResumed)
}

func TestTakeoverRefusesInTimeBesideADelayedReplicaThatOnlySends(t *testing.T) {
	for helloDelay := time.Duration(0); helloDelay <= 1500*time.Millisecond; helloDelay += 750 * time.Millisecond {
		t.Run(helloDelay.String(), func(t *testing.T) {
			c := startFiveSites(t, 100*time.Millisecond)
			moved, successor, late := crashOwner(c)
			c.offerStreams(late, 1, time.Millisecond, 0)
			c.RunFor(2 * time.Second)
			c.Network.Filter = func(packet world.Packet) world.Action {
				if packet.To == late.ID {
					return world.Hold
				}
				return world.Deliver
			}
			c.RunFor(helloDelay)
			moved.connectTo(successor)
			c.RunFor(1501 * time.Millisecond)
			require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(moved.err))
		})
	}
}

func TestTakeoverRefusesInTimeOnceItsLateReplicaIsSilent(t *testing.T) {
	c := startFiveSites(t, 100*time.Millisecond)
	moved, successor, late := crashOwnerBesideLateReplica(c)
	c.Network.Filter = func(packet world.Packet) world.Action {
		if packet.To == late.ID { // Its own requests still arrive.
			return world.Drop
		}
		return world.Deliver
	}
	c.RunFor(1300 * time.Millisecond) // The last replies arrive 0.5 s after the Hello.
	moved.connectTo(successor)
	c.RunFor(1501 * time.Millisecond)
	require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(moved.err))
}

// countReadRequests returns how many requests of roundCount rounds the first node sends to the second.
func (c *cluster) countReadRequests(roundCount int) int {
	proposer, requestCount := c.Nodes[0], c.countPackets("*lease.readRequest", c.Nodes[1])
	proposer.Run(func() {
		for index := range roundCount {
			c.engines[proposer].Lease.Read(fmt.Sprint("stream", index), func(lease.Snapshot, error) {})
		}
	})
	c.RunFor(lease.RoundTimeout)
	return *requestCount
}

func TestSilentAcceptorGetsOneRetransmissionPerInterval(t *testing.T) {
	const roundCount, intervalCount = 100, 5
	c := startFiveSites(t, 100*time.Millisecond)
	c.Network.Isolate(c.Nodes[0].ID)
	require.InDelta(t, roundCount, c.countReadRequests(roundCount), intervalCount)
}

func TestUnreachableAcceptorGetsNoRetransmission(t *testing.T) {
	c := startFiveSites(t, 100*time.Millisecond)
	c.Network.Isolate(c.Nodes[0].ID)
	c.RunFor(2 * time.Second)
	require.Equal(t, 1, c.countReadRequests(1))
}

func TestSilentReplicaGetsOneRepeatedFencePerInterval(t *testing.T) {
	const streamCount, intervalCount = 20, 4
	c := startFiveSites(t, 100*time.Millisecond)
	moved := c.establishStreams(c.Nodes[0], streamCount)
	for _, crashed := range c.Nodes[:2] {
		crashed.Crash()
	}
	c.dropMessages("*segment.FenceReply")
	fenceCount := c.countPackets("*segment.Fence", c.Nodes[0])
	for _, s := range moved {
		s.connectTo(c.Nodes[2])
	}
	c.RunFor(1500 * time.Millisecond)
	require.InDelta(t, streamCount, *fenceCount, intervalCount)
}

func TestPeerThatAnswersLeaseRequestsStaysReachable(t *testing.T) {
	c := startFiveSites(t, 100*time.Millisecond)
	proposer := c.Nodes[0]
	c.Network.Filter = func(packet world.Packet) world.Action {
		if packet.To == proposer.ID && fmt.Sprintf("%T", packet.Message) == "*peers.pong" {
			return world.Hold
		}
		return world.Deliver
	}
	c.Network.SetLatency(proposer.ID, c.Nodes[1].ID, 10*time.Millisecond)
	for range 10 {
		proposer.Run(func() { c.engines[proposer].Lease.Read("stream", func(lease.Snapshot, error) {}) })
		c.RunFor(300 * time.Millisecond)
	}
	require.True(t, c.engines[proposer].Peers.GetStatus(c.Nodes[1].ID).IsReachable)
}
