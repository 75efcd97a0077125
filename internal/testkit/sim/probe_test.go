package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// The replicas delay their replies for an overdue renewal, and meanwhile get other bytes from the owner's node.
func TestSparseMediaOfOtherStreamsKeepsNoSegmentLive(t *testing.T) {
	state := startScript(1, 5, committedStream+"restart-process a")
	state.Network.Filter = func(packet world.Packet) world.Action {
		if packet.From.Node == "a/1" && packet.Message.Route().Lane == env.LaneMedia {
			return world.Drop
		}
		return world.Deliver
	}
	for _, delay := range []time.Duration{time.Second, 2300 * time.Millisecond} {
		for _, replica := range state.Nodes[1:3] {
			state.AfterFunc(delay, func() { replica.Run(func() { replica.Env.Router.RecordMediaInput("a/1") }) })
		}
	}
	state.RunFor(2 * time.Second)
	var resolved *record.Record
	state.runOnEngine(state.GetNode("e/1"), func(e *engine.Engine) {
		e.Ingest.ResolveRecord("s", func(chosen record.Record, err error) {
			require.NoError(t, err)
			resolved = &chosen
		})
	})
	require.True(t, state.RunUntil(maxReadLag, func() bool { return resolved != nil }))
	require.Nil(t, resolved.Open)
}
