package flow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/flow"
)

func TestNodeIsOnTimeAfterItsLastSessionClosedLate(t *testing.T) {
	c := startThreeSites(t, 100, roundTrip)
	owner := c.Nodes[0]
	streams := c.establishStreams(owner, 1)
	for _, replica := range c.Nodes[1:] {
		replica.Disk.Fail()
	}
	c.RunFor(10 * time.Second)
	require.Empty(t, streams.listOpen())
	require.Zero(t, owner.GetGauge("baton_lateness_seconds"))
	require.True(t, c.engines[owner].Flow.IsOnTime())
}

func TestIdleSessionsAreNotInExcess(t *testing.T) {
	c := startThreeSites(t, 100, roundTrip)
	owner := c.Nodes[0]
	streams := c.establishStreams(owner, 20)
	expectedCount := c.engines[owner].Flow.CountExcessSessions()
	for _, idle := range streams[:15] {
		idle.isResumed = false
	}
	c.RunFor(20 * time.Second)
	require.InDelta(t, expectedCount, c.engines[owner].Flow.CountExcessSessions(), 1)
}

func TestLateTimersAreNoReasonToMoveSmallSessions(t *testing.T) {
	for bitrate, isStarved := range map[int64]bool{4000: false, streamRate: true} {
		n := startPacedNode()
		session := n.controller.OpenSession(bitrate, true, nil)
		n.Nodes[0].Run(func() {
			n.controller.RecordGrowth(1) // It starts the ticks.
			session.RecordTick(time.Second)
			n.controller.CompleteSamples()
		})
		n.Nodes[0].Pause()
		n.RunFor(time.Second)
		n.Nodes[0].Resume()
		n.RunFor(flow.TickInterval)
		require.Equal(t, isStarved, n.controller.GetStarvation() > flow.LateSessionThreshold, "bitrate=%d", bitrate)
	}
}
