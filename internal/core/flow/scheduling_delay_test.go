package flow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestSchedulingDelayIncludesBothEndsAndIsLimitedInBytes(t *testing.T) {
	simulated := world.New(world.Config{Seed: 1, Map: world.NewMap(2, 1, 1), OnStart: func(*world.Node) {}})
	sender := simulated.Nodes[0]
	controller := flow.NewController(sender.Env, sender.Registers, flow.Options{GetBatchInterval: func() time.Duration { return 40 * time.Millisecond }})
	link := controller.GetLink(simulated.Nodes[1].ID)
	sender.Run(func() {
		link.Complete(link.Start(flow.PriorityOptional, 1000), flow.Feedback{SchedulingDelay: 70 * time.Millisecond})
	})
	simulated.RunFor(3 * flow.TickInterval)
	require.Equal(t, 30*time.Millisecond, controller.NewFeedback(0).SchedulingDelay, "the stretch of the batch interval")
	require.Equal(t, 100*time.Millisecond, link.GetSchedulingDelay())

	controller.OpenSession(67*flow.AssumedBitrate, false, nil)
	require.Equal(t, 21*time.Millisecond, link.GetSchedulingDelay().Round(time.Millisecond), "67 video streams may fill the link")
}

func TestTickDelayIsNoSchedulingDelayOnceNoTickIsPunctual(t *testing.T) {
	const stall = 50 * time.Millisecond
	simulated := world.New(world.Config{Seed: 1, Map: world.NewMap(1, 1, 1), OnStart: func(*world.Node) {}})
	node := simulated.Nodes[0]
	controller := flow.NewController(node.Env, node.Registers, flow.Options{})
	node.CPU.Cores, controller.OnTick = 1, func() { node.CPU.Stall(flow.TickInterval + stall) }
	node.Run(func() { controller.RecordGrowth(1 << 20) })
	simulated.RunFor(time.Second)
	require.InDelta(t, stall, controller.NewFeedback(0).SchedulingDelay, float64(time.Millisecond))
	simulated.RunFor(time.Second)
	require.Zero(t, controller.NewFeedback(0).SchedulingDelay)
}

func TestThirdCopiesIgnoreNoDelayWhileThePathHasAQueue(t *testing.T) {
	const latency, transferBytes = 80 * time.Millisecond, 100_000
	for pathQueueDelay, expected := range map[time.Duration]bool{10 * time.Millisecond: true, latency: false} {
		simulated := world.New(world.Config{Seed: 1, Map: world.NewMap(2, 1, 1), OnStart: func(*world.Node) {}})
		sender := simulated.Nodes[0]
		controller := flow.NewController(sender.Env, sender.Registers, flow.Options{GetPathQueueDelay: func(topology.NodeID) time.Duration { return pathQueueDelay }})
		link := controller.GetLink(simulated.Nodes[1].ID)
		for range 50 {
			sender.Run(func() {
				transfer := link.Start(flow.PriorityRequired, transferBytes)
				sender.Env.AfterFunc(latency, func() { link.Complete(transfer, flow.Feedback{SchedulingDelay: latency}) })
			})
			simulated.RunFor(latency / 4)
		}
		sender.Run(func() { link.Complete(link.Start(flow.PriorityOptional, 1), flow.Feedback{SchedulingDelay: latency}) }) // No probe is due then.
		require.Equal(t, expected, link.HasCapacity(flow.PriorityOptional), "path_queue_delay=%v", pathQueueDelay)
		require.True(t, link.HasCapacity(flow.PriorityRequired))
	}
}
