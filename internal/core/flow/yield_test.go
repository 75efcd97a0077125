package flow_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// crashDuringLateReplies delays all pongs, and crashes an owner whose encoders do not return, and which has the third copy of other streams.
// It returns a function that counts the rolls and the expiries since.
func crashDuringLateReplies(t *testing.T) (c *cluster, countWork func() (rollCount, expiryCount int)) {
	c = startFiveSites(t, 100*time.Millisecond)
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
	before := c.ListCounters()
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
	countSince := func(name string) int { return c.GetCounter(name) - before[name] }
	return c, func() (int, int) {
		return countSince("baton_segment_rolls_total"), countSince("baton_lease_expiries_total")
	}
}

func TestRollsAndExpiriesYieldToLateRepliesForALimitedTime(t *testing.T) {
	c, countWork := crashDuringLateReplies(t)
	c.RunFor(env.MaxYieldDuration - time.Second)
	earlyRollCount, _ := countWork()
	c.RunFor(4 * time.Second)
	rollCount, expiryCount := countWork()
	require.Less(t, earlyRollCount, rollCount/2, "only a stream with late commits rolls at once")
	require.Zero(t, expiryCount)
	c.RunFor(4 * time.Second)
	_, expiryCount = countWork()
	require.Positive(t, expiryCount)
}

func TestYieldingEndsWithTheLateReplies(t *testing.T) {
	c, countWork := crashDuringLateReplies(t)
	c.RunFor(2 * time.Second)
	earlyRollCount, _ := countWork()
	hasRun := false
	c.Nodes[1].Run(func() { c.Nodes[1].Env.RunAfterYielding(func() { hasRun = true }) })
	require.False(t, hasRun)
	c.Network.Filter = nil
	c.RunFor(2 * time.Second)
	rollCount, _ := countWork()
	require.Greater(t, rollCount, earlyRollCount)
	require.True(t, hasRun)
}

func TestRepairAuditsYieldToATakeover(t *testing.T) {
	c, _ := crashDuringLateReplies(t)
	auditCount := 0
	c.Network.OnSend = func(packet world.Packet) {
		if fmt.Sprintf("%T", packet.Message) == "*repair.auditRequest" {
			auditCount++
		}
	}
	c.RunFor(time.Second)
	moved := c.streams[:4]
	for _, s := range moved {
		s.connectTo(c.Nodes[1])
	}
	c.RunFor(env.MaxYieldDuration - time.Second)
	for _, s := range moved {
		require.True(t, s.isResumed)
	}
	require.Zero(t, auditCount)
	require.True(t, c.RunUntil(4*time.Second, func() bool { return auditCount > 0 }))
}
