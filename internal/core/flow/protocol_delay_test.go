package flow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestProtocolDelayOfALaneIsNoQueue(t *testing.T) {
	const latency, mediaDelay = 150 * time.Millisecond, 120 * time.Millisecond
	simulated := world.New(world.Config{Seed: 1, Map: world.NewMap(2, 1, 1), OnStart: func(*world.Node) {}})
	sender, receiver := simulated.Nodes[0], simulated.Nodes[1]
	protocolDelays := [env.LaneCount]time.Duration{env.LaneMedia: mediaDelay}
	controller := flow.NewController(sender.Env, sender.Registers, flow.Options{
		GetProtocolDelay: func(_ topology.NodeID, lane env.Lane) time.Duration { return protocolDelays[lane] },
	})
	media, bulk := controller.GetLink(receiver.ID), controller.GetBulkLink(receiver.ID)
	sender.Run(func() {
		for _, link := range []*flow.Link{media, bulk} {
			transfer := link.Start(flow.PriorityOptional, 1000)
			sender.Env.AfterFunc(latency, func() { link.Complete(transfer, flow.Feedback{}) })
		}
	})
	simulated.RunFor(latency + flow.TickInterval)
	require.Equal(t, latency-mediaDelay, media.GetQueueDelay())
	require.Equal(t, latency, bulk.GetQueueDelay())
}
