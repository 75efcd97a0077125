package flow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func TestStarvedNewSessionMustBeAdmittedAgain(t *testing.T) {
	c := startFiveSites(t, 80*time.Millisecond)
	established := c.establishStreams(c.Nodes[0], 10)
	c.engines[c.Nodes[0]].Flow.RecordShortage(20) // The next session stays new.
	starved := c.offerStreams(c.Nodes[0], 1, time.Millisecond, 0)[0]
	c.Network.Filter = func(packet world.Packet) world.Action {
		if message, isAppend := packet.Message.(*segment.Append); isAppend && message.Key.Stream == starved.hello.Stream {
			return world.Drop
		}
		return world.Deliver
	}
	require.True(t, c.RunUntil(10*time.Second, func() bool { return starved.err != nil }))
	require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(starved.err))
	require.Zero(t, starved.hello.State.AdmittedAt)
	require.Len(t, established.listOpen(), 10)
}
