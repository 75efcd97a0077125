package read_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/standby"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// adviseReader returns the live advice for a reader on node whose connection has accepted getOffset.
func (c *cluster) adviseReader(node topology.NodeID, getOffset func() protocol.Offset) *standby.Advice {
	latest := &standby.Advice{}
	c.GetNode(node).Run(func() {
		c.engines[node].AdviseReader(streamName, getOffset, func(advice standby.Advice) { *latest = advice })
	})
	return latest
}

func TestOnlyReadersThatFallBehindTogetherAreMoved(t *testing.T) {
	c := startCluster(t, 2)
	p := c.startPublisher("a/1", streamName)
	node := c.findSiteWithoutReplica(p.state.Segment)[0]
	live := c.startFollowers(p, node)[0]
	c.RunFor(10 * time.Second)
	startOffset := live.offset
	staying := []*standby.Advice{
		c.adviseReader(node, func() protocol.Offset { return live.offset }),
		c.adviseReader(node, func() protocol.Offset { return live.offset - 20*chunkBytes }),
		c.adviseReader(node, func() protocol.Offset { return min(live.offset, 2*(live.offset-startOffset)) }),
		c.adviseReader(node, func() protocol.Offset { return startOffset }),
	}
	requireNoMove := func(advices []*standby.Advice) {
		for index, advice := range advices {
			require.Empty(t, advice.MoveTo, "index=%d", index)
		}
	}
	c.RunFor(3 * time.Second)
	requireNoMove(staying)

	stalledOffset := live.offset
	second := c.adviseReader(node, func() protocol.Offset { return stalledOffset })
	require.True(t, c.RunUntil(time.Second, func() bool { return second.Standby != "" }))
	var repeated topology.NodeID
	c.GetNode(second.Standby).Run(func() {
		_, err := c.engines[second.Standby].Standby.WatchReaderNode(node, second.ReaderID, func(protocol.OwnerState) {}, func(target topology.NodeID) { repeated = target })
		require.NoError(t, err)
	})
	require.True(t, c.RunUntil(time.Second, func() bool { return repeated != "" }))
	require.Equal(t, second.MoveTo, repeated)
	require.NotEmpty(t, staying[3].MoveTo)
	requireNoMove(staying[:3])
}

func TestReadersLeaveANodeThatReceivesNoChunks(t *testing.T) {
	c := startCluster(t, 1)
	p := c.startPublisher("a/1", streamName)
	node := c.findSiteWithoutReplica(p.state.Segment)[0]
	r := c.startFollowers(p, node)[0]
	getOffset := func() protocol.Offset { return r.offset }
	first, second := c.adviseReader(node, getOffset), c.adviseReader(node, getOffset)
	c.Network.Filter = func(packet world.Packet) world.Action {
		if packet.To == node && packet.Message.Route().Lane == env.LaneRead {
			return world.Hold
		}
		return world.Deliver
	}
	require.True(t, c.RunUntil(1500*time.Millisecond, func() bool { return first.MoveTo != "" && second.MoveTo != "" }))
}

func TestPushesPauseWhileTheSubscriberAnswersNoPing(t *testing.T) {
	c := startCluster(t, 1)
	p := c.startPublisher("a/1", streamName)
	node := c.findSiteWithoutReplica(p.state.Segment)[0]
	r := c.startFollowers(p, node)[0]
	bytesBySite := c.countWideAreaBytes()
	c.GetNode(node).Pause()
	c.RunFor(2 * time.Second)
	require.LessOrEqual(t, bytesBySite[c.GetNode(node).Site], 7*chunkBytes)
	c.GetNode(node).Resume()
	p.stopGenerating()
	require.LessOrEqual(t, c.getMaxLag(p, r), promisedLag)
}
