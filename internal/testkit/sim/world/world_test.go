package world_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

type numberedMessage struct {
	Number int `cbor:"1,keyasint"`
}

func (*numberedMessage) Route() env.Route { return env.Route{Kind: 1} }

// pair is a world of two nodes that records the messages which they receive.
type pair struct {
	*world.World
	sender, receiver *world.Node
	received         []int
}

func newPair(seed uint64) *pair {
	p := &pair{}
	p.World = world.New(world.Config{Seed: seed, Map: world.NewMap(2, 1, 1), EncodeMessages: true, OnStart: func(node *world.Node) {
		env.Handle(node.Env.Router, func(_ env.Sender, message *numberedMessage) { p.received = append(p.received, message.Number) })
	}})
	p.sender, p.receiver = p.Nodes[0], p.Nodes[1]
	return p
}

func (p *pair) sendMessages(count int) (numbers []int) {
	for number := range count {
		p.sender.Env.Router.Send(p.receiver.ID, &numberedMessage{number})
		numbers = append(numbers, number)
	}
	return numbers
}

func TestEventsRunByDeadlineWithPostedEventsFirst(t *testing.T) {
	p := newPair(1)
	env := p.sender.Env
	var order []string
	env.AfterFunc(2*time.Second, func() { order = append(order, "late") })
	env.AfterFunc(time.Second, func() {
		env.Post(func() { order = append(order, "posted") })
		order = append(order, "first")
	})
	env.AfterFunc(time.Second, func() { order = append(order, "second") })
	env.AfterFunc(time.Second, func() { order = append(order, "stopped") }).Stop()
	p.RunFor(3 * time.Second)
	require.Equal(t, []string{"first", "posted", "second", "late"}, order)
	require.Equal(t, 3*time.Second, env.Now())
}

func TestJitterKeepsTheOrderOfALane(t *testing.T) {
	p := newPair(1)
	p.Network.Faults.MaxJitter = time.Second
	sent := p.sendMessages(100)
	p.RunFor(2 * time.Second)
	require.Equal(t, sent, p.received)
}

func TestNetworkFaultsAreAFunctionOfTheSeed(t *testing.T) {
	receiveMessages := func(seed uint64) []int {
		p := newPair(seed)
		p.Network.Faults = world.NetworkFaults{LossProbability: 0.2, DuplicationProbability: 0.2, DelayProbability: 0.2, MaxDelay: time.Second}
		p.sendMessages(100)
		p.RunFor(2 * time.Second)
		return p.received
	}
	received := receiveMessages(1)
	require.Equal(t, received, receiveMessages(1))
	require.NotEqual(t, received, receiveMessages(2))
	distinct := slices.Compact(slices.Sorted(slices.Values(received)))
	require.Less(t, len(distinct), 100, "no message was lost")
	require.Less(t, len(distinct), len(received), "no message was duplicated")
	require.False(t, slices.IsSorted(received), "no message was reordered")
}

func TestBlockAffectsOneDirection(t *testing.T) {
	p := newPair(1)
	p.Network.Block(p.sender.ID, p.receiver.ID)
	p.sendMessages(1)
	p.receiver.Env.Router.Send(p.sender.ID, &numberedMessage{7})
	p.RunFor(time.Second)
	require.Equal(t, []int{7}, p.received)
}

func TestFilterHoldsAndDropsPackets(t *testing.T) {
	p := newPair(1)
	p.Network.Filter = func(packet world.Packet) world.Action {
		return []world.Action{world.Hold, world.Drop, world.Deliver}[packet.Message.(*numberedMessage).Number]
	}
	p.sendMessages(3)
	p.RunFor(time.Second)
	require.Equal(t, 1, p.Network.Release(nil))
	p.RunFor(time.Second)
	require.Equal(t, []int{2, 0}, p.received)
}

func TestPauseDefersEventsAndCrashDiscardsThem(t *testing.T) {
	p := newPair(1)
	p.receiver.Pause()
	sent := p.sendMessages(3)
	p.RunFor(time.Second)
	require.Empty(t, p.received)
	p.receiver.Resume()
	p.RunFor(0)
	require.Equal(t, sent, p.received)

	p.receiver.Pause()
	p.sendMessages(3)
	p.RunFor(time.Second)
	p.receiver.Restart()
	p.RunFor(time.Second)
	require.Equal(t, sent, p.received)
}

func TestMonotonicClockJumpIsAStallOfThatNode(t *testing.T) {
	p := newPair(1)
	var firedAt []time.Duration
	for _, node := range p.Nodes {
		node.Env.AfterFunc(5*time.Second, func() { firedAt = append(firedAt, p.Now(), node.Env.Now()) })
	}
	p.receiver.AdvanceMonotonicClock(4 * time.Second)
	p.RunFor(5 * time.Second)
	// The timer counts only the part of the jump that is within the tolerance of the stall monitor.
	require.Equal(t, []time.Duration{4850 * time.Millisecond, 8850 * time.Millisecond, 5 * time.Second, 5 * time.Second}, firedAt)
}
