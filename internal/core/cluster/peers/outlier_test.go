package peers

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
)

// simulateAppends starts one transfer per tick to each replica candidate of owner. It completes getDelay after the round trip.
func (c *testCluster) simulateAppends(owner topology.NodeID, getDelay func(topology.NodeID) time.Duration) {
	m := c.monitors[owner]
	replicaCandidates := m.ListReplicaCandidates()
	m.env.RunPeriodically(flow.TickInterval, func() {
		for _, node := range replicaCandidates {
			link, latency := m.flow.GetLink(node), m.GetStatus(node).RoundTrip+getDelay(node)
			transfer := link.Start(flow.PriorityRequired, 1000)
			link.RecordLag(flow.PriorityRequired, latency, 1000)
			m.env.AfterFunc(latency, func() { link.Complete(transfer, flow.Feedback{}) })
		}
		m.flow.CompleteSamples()
	})
}

func TestOneTickEjectsNoMoreThanAQuarterOfTheNeighbors(t *testing.T) {
	c := startCluster(4, 3)
	m, slowNodes := c.monitors["a0"], []topology.NodeID{"b0", "b1", "b2", "c0", "c1"}
	require.Len(t, m.ListReplicaCandidates(), 11)
	c.simulateAppends("a0", func(node topology.NodeID) time.Duration {
		return time.Duration(countIf(slices.Contains(slowNodes, node))) * 800 * time.Millisecond
	})
	countEjected := func() int { return len(slices.DeleteFunc(m.ListReplicaCandidates(), m.IsHealthy)) }
	require.True(t, c.RunUntil(3*time.Second, func() bool { return countEjected() > 0 }))
	require.Equal(t, 3, countEjected())
}
