package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/faults"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func (n *testNode) blockFrom(peers ...topology.NodeID) {
	n.config.Faults.SetConditions(faults.Conditions{BlockedFrom: peers})
}

func TestInjectedDelayAppliesToDialsAndOutlivesTheSender(t *testing.T) {
	t.Parallel()
	const roundTrip = 200 * time.Millisecond
	sender, receiver := newPair(t, withFaults)
	setRoundTrip(sender, receiver, roundTrip)
	startWithOneDialer(sender, receiver)
	sendTime := time.Now()
	sender.sendMessage(receiver, env.LaneControl, 0, nil)
	receiver.requireMessage(sender, 0)
	require.GreaterOrEqual(t, time.Since(sendTime), 2*roundTrip+roundTrip/2)

	sendTime = time.Now()
	sender.sendMessage(receiver, env.LaneControl, 1, nil)
	sender.waitForQueue(receiver, env.LaneControl, isFlushed)
	sender.Close()
	receiveValue(t, receiver.disconnects)
	require.GreaterOrEqual(t, time.Since(sendTime), roundTrip/2)
	require.Len(t, receiver.messages, 1)
	require.Positive(t, receiver.readMetric("baton_injected_delay_lateness_seconds"))
}

func TestBlockedDirectionResumesWithoutLoss(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	sender, receiver := newPair(t, withFaults)
	startWithOneDialer(sender, receiver)
	exchangeOnEveryLane(sender, receiver)
	receiver.blockFrom(sender.entry.ID)
	payload := make([]byte, 100_000)
	for index := range 100 {
		sender.sendMessage(receiver, env.LaneControl, index, payload)
	}
	receiver.sendMessage(sender, env.LaneControl, 0, nil)
	sender.requireMessage(receiver, 0)
	time.Sleep(drainTimeout + observationPeriod)
	require.Empty(t, receiver.messages)
	receiver.blockFrom()
	for index := range 100 {
		receiver.requireMessage(sender, index)
	}
	require.Empty(t, sender.disconnects)
	require.Empty(t, receiver.disconnects)
}

func TestDialDoesNotCompleteWhileEitherDirectionIsBlocked(t *testing.T) {
	t.Parallel()
	for blockedIndex := range 2 {
		dialer, acceptor := newPair(t, withFaults)
		blocked := []*testNode{dialer, acceptor}[blockedIndex]
		blocked.blockFrom(dialer.entry.ID, acceptor.entry.ID)
		startWithOneDialer(dialer, acceptor)
		dialer.sendMessage(acceptor, env.LaneControl, 0, nil)
		time.Sleep(observationPeriod)
		require.Zero(t, dialer.readMetric("baton_peer_connections")+acceptor.readMetric("baton_peer_connections"))
		blocked.blockFrom()
		require.Equal(t, dialer.config.Self, receiveValue(t, acceptor.connects))
	}
}

func TestCloseDiscardsDelayedAndBlockedMessages(t *testing.T) {
	t.Parallel()
	sender, receiver := newPair(t, withFaults)
	startWithOneDialer(sender, receiver)
	exchangeOnEveryLane(sender, receiver)
	setRoundTrip(sender, receiver, time.Hour)
	sender.blockFrom(receiver.entry.ID)
	sender.sendMessage(receiver, env.LaneControl, 0, nil)
	receiver.sendMessage(sender, env.LaneControl, 0, nil)
	time.Sleep(observationPeriod)
	sender.Close()
	receiver.Close()
	require.Empty(t, sender.messages)
	require.Empty(t, receiver.messages)
}
