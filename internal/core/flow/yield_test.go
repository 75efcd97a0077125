package flow_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// crashDuringLateReplies delays all pongs, and crashes an owner whose encoders do not return.
func crashDuringLateReplies(t *testing.T) *cluster {
	c := startFiveSites(t, 100*time.Millisecond)
	for _, node := range c.Nodes {
		c.establishStreams(node, 4)
	}
	c.Network.Filter = func(packet world.Packet) world.Action {
		if fmt.Sprintf("%T", packet.Message) != "*peers.pong" {
			return world.Deliver
		}
		c.AfterFunc(450*time.Millisecond, func() { c.Network.Release(func(held world.Packet) bool { return held.Message == packet.Message }) })
		return world.Hold
	}
	c.RunFor(2 * time.Second)
	require.Positive(t, c.Nodes[1].Env.ReplyMargin)
	for _, s := range c.streams {
		s.isResumed = s.node != c.Nodes[0]
	}
	crashed := env.Sender{Node: c.Nodes[0].ID, Boot: c.Nodes[0].Env.Boot}
	c.Nodes[0].Crash()
	c.Network.Held = slices.DeleteFunc(c.Network.Held, func(held world.Packet) bool { return held.From == crashed })
	c.RunFor(100 * time.Millisecond) // Its last packets arrive.
	for _, node := range c.Nodes[1:] {
		node.Run(func() { c.engines[node].Peers.HandleDisconnect(crashed.Node) })
	}
	return c
}

func TestExpiriesYieldToLateRepliesForALimitedTime(t *testing.T) {
	testenv.SkipSlowTest(t)
	c := crashDuringLateReplies(t)
	hasExpiry := func() bool { return c.GetCounter("baton_lease_expiries_total") > 0 }
	require.False(t, c.RunUntil(9*time.Second, hasExpiry))
	require.True(t, c.RunUntil(3*time.Second, hasExpiry))
}
