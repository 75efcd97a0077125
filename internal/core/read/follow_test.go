package read_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

const (
	targetLag   = 300 * time.Millisecond
	promisedLag = 3 * time.Second
)

// startFollowers returns followers that have caught up. Later lag measurements exclude their start.
func (c *cluster) startFollowers(p *publisher, nodes ...topology.NodeID) (readers []*reader) {
	for _, node := range nodes {
		readers = append(readers, c.startReader(node, 0, true))
	}
	c.RunFor(2 * time.Second)
	clear(p.ackTimes)
	return readers
}

func (c *cluster) listNodes() (nodes []topology.NodeID) {
	for _, node := range c.Nodes {
		nodes = append(nodes, node.ID)
	}
	return nodes
}

func TestFollowersMeetTheLagTargetAcrossHandoffs(t *testing.T) {
	c := startCluster(t, 2)
	p := c.startPublisher("a/1", streamName)
	readers := c.startFollowers(p, c.listNodes()...)
	for _, node := range []topology.NodeID{"b/1", "e/2", "c/1", "c/2", "d/1", "a/1", "a/1"} {
		p.connectTo(node)
		c.RunFor(1030 * time.Millisecond)
	}
	p.endStream()
	for _, r := range readers {
		require.LessOrEqual(t, c.getMaxLag(p, r), targetLag)
		c.waitUntilStopped(r)
		require.ErrorIs(t, r.err, io.EOF)
	}
}

func TestPausedOldOwnerDoesNotStallFollowers(t *testing.T) {
	c := startCluster(t, 2)
	p := c.startPublisher("a/1", streamName)
	readers := c.startFollowers(p, c.listNodes()[1:]...)
	c.GetNode("a/1").Pause()
	p.connectTo("b/1")
	c.RunFor(3 * time.Second)
	c.GetNode("a/1").Resume()
	c.RunFor(time.Second)
	p.stopGenerating()
	for _, r := range readers {
		require.LessOrEqual(t, c.getMaxLag(p, r), targetLag)
	}
}

func TestLastAckedChunkOfAFailedOwnerReachesFollowers(t *testing.T) {
	for name, fail := range map[string]func(*world.Node){"crash": (*world.Node).Crash, "pause": (*world.Node).Pause, "restart": (*world.Node).Restart} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			p := c.startPublisher("a/1", streamName)
			readers := c.startFollowers(p, c.listNodes()[1:]...)
			p.stopGenerating()
			c.RunFor(300 * time.Millisecond)

			// The replicas get one more chunk, but never its watermark.
			chunk := newChunk(p.acked)
			p.connection.node.Run(func() { p.connection.owner.Write(chunk) })
			c.RunFor(maxLatency)
			for _, node := range c.listNodes() {
				c.Network.Block("a/1", node)
			}
			require.True(t, c.RunUntil(time.Second, func() bool { return p.acked == chunk.End() }))
			fail(c.GetNode("a/1"))
			c.Network.Heal()

			for _, r := range readers {
				lag := c.getMaxLag(p, r)
				require.Greater(t, lag, targetLag)
				require.LessOrEqual(t, lag, promisedLag)
			}
		})
	}
}

func TestSiteReceivesAtMostOneWideAreaCopy(t *testing.T) {
	c := startCluster(t, 3)
	p := c.startPublisher("a/1", streamName)
	bytesBySite := c.countWideAreaBytes()
	readers := c.startFollowers(p, append(c.listNodes(), c.listNodes()...)...)
	c.RunFor(20 * time.Second)
	p.stopGenerating()
	for _, r := range readers {
		require.LessOrEqual(t, c.getMaxLag(p, r), targetLag)
	}
	for _, replica := range p.state.Segment.Replicas {
		require.Zero(t, bytesBySite[c.GetNode(replica.Node).Site])
	}
	require.Len(t, bytesBySite, 2)
	for site, byteCount := range bytesBySite {
		require.EqualValues(t, p.acked, byteCount, "site %s", site)
	}
}

// findPushRoute returns the replica that pushes to the site of node, and the relay that receives it.
func (c *cluster) findPushRoute(node topology.NodeID) (replica, relay topology.NodeID) {
	site := c.GetNode(node).Site
	c.Network.Filter = func(packet world.Packet) world.Action {
		if isEgressPacket(packet) && packet.Message.Route().Lane == env.LaneRead && c.GetNode(packet.To).Site == site && c.GetNode(packet.From.Node).Site != site {
			replica, relay = packet.From.Node, packet.To
		}
		return world.Deliver
	}
	require.True(c.t, c.RunUntil(time.Second, func() bool { return relay != "" }))
	return replica, relay
}

func TestFollowersReplaceAFailedUpstream(t *testing.T) {
	testenv.SkipSlowTest(t)
	for name, fail := range map[string]func(c *cluster, replica, relay topology.NodeID){
		"crashed relay":   func(c *cluster, _, relay topology.NodeID) { c.GetNode(relay).Crash() },
		"paused relay":    func(c *cluster, _, relay topology.NodeID) { c.GetNode(relay).Pause() },
		"restarted relay": func(c *cluster, _, relay topology.NodeID) { c.GetNode(relay).Restart() },
		"failed route":    func(c *cluster, replica, relay topology.NodeID) { c.Network.Block(replica, relay) },
		"relay without wide-area links": func(c *cluster, _, relay topology.NodeID) {
			c.Network.Isolate(relay)
			for _, neighbor := range c.listSiteNodes(c.GetNode(relay).Site) {
				c.Network.Unblock(relay, neighbor)
				c.Network.Unblock(neighbor, relay)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			p := c.startPublisher("a/1", streamName)
			nodes := c.findSiteWithoutReplica(p.state.Segment)
			readers := c.startFollowers(p, nodes...)
			replica, relay := c.findPushRoute(nodes[0])
			fail(c, replica, relay)
			maxLag := 600 * time.Millisecond
			if name == "relay without wide-area links" { // It answers pings.
				maxLag = 2 * time.Second
			}
			c.RunFor(20 * time.Second)
			p.stopGenerating()
			for index, r := range readers {
				if nodes[index] != relay {
					require.LessOrEqual(t, c.getMaxLag(p, r), maxLag)
					require.LessOrEqual(t, r.receiveTimes[p.acked-chunkBytes]-p.ackTimes[p.acked-chunkBytes], targetLag)
				}
			}
		})
	}
}

func TestFollowersSurviveLostAndReorderedMessages(t *testing.T) {
	testenv.SkipSlowTest(t)
	runSeeds(t, 2, followWithMessageLoss)
}

func followWithMessageLoss(t *testing.T, c *cluster) {
	p := c.startPublisher("a/1", streamName)
	readers := c.startFollowers(p, c.listNodes()...)
	c.Network.Filter = func(packet world.Packet) world.Action {
		if !isEgressPacket(packet) || !c.DrawBool(0.1) {
			return world.Deliver
		}
		return []world.Action{world.Drop, world.Hold}[c.Random.IntN(2)]
	}
	for range 40 {
		c.RunFor(500 * time.Millisecond)
		c.Network.Release(nil)
	}
	p.stopGenerating()
	for _, r := range readers {
		require.LessOrEqual(t, c.getMaxLag(p, r), promisedLag)
	}
	require.Positive(t, c.GetCounter("baton_read_fetches_total"))
}

func TestPushesOfALaterSegmentDoNotHideAMissedRecord(t *testing.T) {
	c := startCluster(t, 1)
	p := c.startPublisher("a/1", streamName)
	node, dropsAppends := p.state.Segment.Replicas[1].Node, false
	c.Network.Filter = func(packet world.Packet) world.Action {
		_, isAppend := packet.Message.(*segment.Append)
		if hasTrueField(packet, "Subscribe") || isAppend && dropsAppends && packet.To == node {
			return world.Drop
		}
		return world.Deliver
	}
	r := c.startFollowers(p, node)[0]
	dropsAppends = true
	c.RunFor(2 * chunkInterval)
	dropsAppends = false
	p.connectTo("a/1")
	c.RunFor(5 * time.Second)
	p.stopGenerating()
	require.LessOrEqual(t, c.getMaxLag(p, r), promisedLag)
}

func TestUncommittedChunksAreNeverRead(t *testing.T) {
	c := startCluster(t, 1)
	p := c.startPublisher("a/1", streamName)
	r := c.startFollowers(p, "a/1")[0]
	p.stopGenerating()
	c.Network.Isolate("a/1")
	p.isGenerating = true

	c.waitUntilStopped(r)
	require.Greater(t, p.connection.nextOffset, p.acked)
	require.Equal(t, p.acked, r.offset)
	require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(r.err))
}

func TestIsolatedNodeFailsItsFollowersOnceHeartbeatsTimeOut(t *testing.T) {
	c := startCluster(t, 1)
	r := c.startFollowers(c.startPublisher("a/1", streamName), "e/1")[0]
	c.Network.Isolate("e/1")
	c.RunFor(1900 * time.Millisecond)
	require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(r.err))
}

func TestFollowerWaitsForAnOffsetPastTheEnd(t *testing.T) {
	c := startCluster(t, 1)
	p := c.startPublisher("a/1", streamName)
	reached, neverReached := c.startReader("d/1", 30*chunkBytes+1, true), c.startReader("d/1", 1<<40, true)
	c.RunFor(5 * time.Second)
	require.NoError(t, neverReached.err)
	p.endStream()

	c.waitUntilStopped(reached)
	require.ErrorIs(t, reached.err, io.EOF)
	require.Equal(t, p.acked, reached.offset)
	c.waitUntilStopped(neverReached)
	require.Equal(t, protocol.CodeBadOffset, protocol.GetCode(neverReached.err))
}

func TestFollowerWaitsThroughADisconnect(t *testing.T) {
	c := startCluster(t, 1)
	p := c.startPublisher("a/1", streamName)
	readers := c.startFollowers(p, c.listNodes()...)
	p.connection.isOpen = false
	p.connection.node.Run(p.connection.owner.Disconnect)
	c.RunFor(time.Minute)
	p.connectTo("c/1")
	c.RunFor(time.Second)
	p.stopGenerating()
	for _, r := range readers {
		require.LessOrEqual(t, c.getMaxLag(p, r), targetLag)
	}
}

func TestObsoleteEndDoesNotStopANewFollower(t *testing.T) {
	c := startCluster(t, 1)
	first := c.startPublisher("a/1", streamName)
	r := c.startFollowers(first, "d/1")[0]
	first.endStream()
	c.waitUntilStopped(r)

	second := c.startPublisher("b/1", streamName)
	r = c.startReader("d/1", first.acked, true)
	c.RunFor(2 * time.Second)
	require.NoError(t, r.err)
	require.Greater(t, r.offset, first.acked)

	second.stopGenerating()
	c.changeStream((*ingest.Service).DeleteStream)
	c.waitUntilStopped(r)
	require.Equal(t, protocol.CodeNotFound, protocol.GetCode(r.err))
}

func TestStreamWithoutReadersCostsNothing(t *testing.T) {
	c := startCluster(t, 2)
	for _, r := range c.startFollowers(c.startPublisher("a/1", streamName), c.listNodes()...) {
		r.err = context.Canceled
	}
	require.Positive(t, c.GetNode("e/1").GetGauge("baton_read_cache_bytes"))
	c.RunFor(30 * time.Second)

	c.Network.Filter = func(packet world.Packet) world.Action {
		require.False(t, isEgressPacket(packet), "%T", packet.Message)
		return world.Deliver
	}
	c.RunFor(10 * time.Second)
	for _, node := range c.Nodes {
		require.Zero(t, node.GetGauge("baton_read_streams"))
		require.Zero(t, node.GetGauge("baton_read_cache_bytes"))
	}
}
