package flow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// pacedNode sends backlogs on links that complete every transfer after roundTrip.
type pacedNode struct {
	*world.World
	controller    *flow.Controller
	batchInterval time.Duration
}

func startPacedNode() *pacedNode {
	n := &pacedNode{}
	n.World = world.New(world.Config{Map: world.NewMap(1, 1, 1), OnStart: func(node *world.Node) {
		n.controller = flow.NewController(node.Env, node.Registers, flow.Options{GetBatchInterval: func() time.Duration { return n.batchInterval }})
		n.controller.GetRoundTrip = func(topology.NodeID) time.Duration { return roundTrip }
	}})
	return n
}

// sendBacklog returns the count of the bytes sent so far, of which there is no end.
func (n *pacedNode) sendBacklog(receiver topology.NodeID, priority flow.Priority, transferBytes int) (sentBytes *int) {
	link, waiter, sentBytes := n.controller.GetLink(receiver), &flow.Waiter{}, new(0)
	waiter.Wake = func() {
		for link.HasCapacity(priority) {
			transfer := link.Start(priority, transferBytes)
			*sentBytes += transferBytes
			n.Nodes[0].Env.AfterFunc(roundTrip, func() { link.Complete(transfer, flow.Feedback{}) })
		}
		link.Wait(priority, waiter)
	}
	n.Nodes[0].Run(waiter.Wake)
	return sentBytes
}

func TestRequiredCopiesPrecedeOptionalOnesOfOtherLinks(t *testing.T) {
	n := startPacedNode()
	requiredBytes := n.sendBacklog("b", flow.PriorityRequired, 50_000)
	optionalBytes := n.sendBacklog("c", flow.PriorityOptional, 50_000)
	n.RunFor(2 * flow.TickInterval)
	require.InDelta(t, 5_000_000, *requiredBytes, 300_000, "expected 200 ms at 25 MB/s")
	require.LessOrEqual(t, *optionalBytes, 50_000, "expected one probe at most")
}

func TestPacingRateReachesAGigabitWithinASecondAndAHalf(t *testing.T) {
	n := startPacedNode()
	sentBytes := n.sendBacklog("b", flow.PriorityRequired, 50_000)
	n.RunFor(1400 * time.Millisecond)
	*sentBytes = 0
	n.RunFor(flow.TickInterval)
	require.Greater(t, *sentBytes, 12_500_000)
}

func TestLargeChunkDelaysOtherLinksByOneBurst(t *testing.T) {
	n := startPacedNode()
	sentBytes := n.sendBacklog("b", flow.PriorityRequired, 50_000)
	n.Nodes[0].Run(func() { n.controller.GetLink("c").Start(flow.PriorityRequired, 16<<20) })
	*sentBytes = 0
	n.RunFor(35 * time.Millisecond)
	require.Positive(t, *sentBytes)
}

func TestOptionalCopiesOfOneBatchStartTogether(t *testing.T) {
	const transferBytes = 10_000
	for batchInterval, expectedBytes := range map[time.Duration]int{0: 250_000, 10 * time.Millisecond: 250_000, 40 * time.Millisecond: 1_000_000} {
		n := startPacedNode()
		n.batchInterval = batchInterval
		link := n.controller.GetLink("b")
		n.Nodes[0].Run(func() { link.Start(flow.PriorityOptional, 1) }) // It starts the ticks, and no probe is due.
		n.RunFor(2 * flow.TickInterval)
		startedBytes := 0
		n.Nodes[0].Run(func() {
			for ; link.HasCapacity(flow.PriorityOptional); startedBytes += transferBytes {
				link.Cancel(link.Start(flow.PriorityOptional, transferBytes))
			}
		})
		require.InDelta(t, expectedBytes, startedBytes, transferBytes, "expected a batch of %s at 25 MB/s", batchInterval)
	}
}

func TestOptionalCopiesStopAtTheFirstTickWithAQueue(t *testing.T) {
	n := startPacedNode()
	required, optional := n.controller.GetLink("b"), n.controller.GetLink("c")
	node := n.Nodes[0]
	measureQueue := func(queueDelay time.Duration) {
		node.Run(func() {
			transfer := required.Start(flow.PriorityRequired, 1000)
			required.RecordLag(flow.PriorityRequired, 0, 1000)
			n.controller.CompleteSamples()
			node.Env.AfterFunc(roundTrip+queueDelay, func() { required.Complete(transfer, flow.Feedback{}) })
		})
		n.RunFor(flow.TickInterval)
	}
	measureQueue(0)
	require.True(t, optional.HasCapacity(flow.PriorityOptional))
	node.Run(func() { optional.Start(flow.PriorityOptional, 1000) }) // No probe is due.
	measureQueue(30 * time.Millisecond)
	require.False(t, optional.HasCapacity(flow.PriorityOptional))
	measureQueue(0)
	require.True(t, optional.HasCapacity(flow.PriorityOptional))
}

// An owner with a full disk sends three required copies of each stream.
func TestOwnerWithoutItsOwnCopyKeepsUpBehindAStandingQueue(t *testing.T) {
	c := startFiveSites(t, 60*time.Millisecond)
	c.Nodes[0].Disk.IsFull = true
	c.RunFor(3 * time.Second)
	streams := c.establishStreams(c.Nodes[0], 30)
	c.addStandingQueue(50 * time.Millisecond)
	c.RunFor(20 * time.Second)
	require.Less(t, streams.getMaxAckDelay(), 500*time.Millisecond)
}
