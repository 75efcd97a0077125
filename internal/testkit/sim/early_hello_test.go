package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/protocol"
)

func newRunWithEarlyHellos(seed uint64, acceptsEarlyHellos bool) *singleFaultRun {
	options := engine.DefaultOptions()
	options.Ingest.AcceptsEarlyHellos = acceptsEarlyHellos
	return newSingleFaultRunWith(options, seed, nil)
}

func TestEarlyHellosShortenTheHandoffAfterAPowerLoss(t *testing.T) {
	sumAckDelays := func(acceptsEarlyHellos bool) (sum time.Duration) {
		for seed := range uint64(12) {
			run := newRunWithEarlyHellos(seed, acceptsEarlyHellos)
			run.injectFault(singleFaults[1])
			sum += run.maxAckDelay
		}
		return sum
	}
	require.Greater(t, sumAckDelays(false)-sumAckDelays(true), 12*20*time.Millisecond)
}

func TestSilenceOfOneSideStartsNoEarlyTakeover(t *testing.T) {
	run := newRunWithEarlyHellos(1, true)
	client := run.clients[0]
	standby := client.standby
	client.sendWatch(standby.createEarlyHello())
	run.RunFor(time.Second)
	run.Network.Block(client.home.ID, standby.node.ID)
	run.RunFor(time.Second)
	require.Positive(t, standby.node.GetCounter("baton_standby_silent_owners_total"))
	require.Zero(t, standby.node.GetCounter("baton_early_takeovers_total"))
	require.Zero(t, client.moveCount)
}

// The owner's frames may reach the client again before the standby's notice does.
func TestShortPauseOfTheOwnerCostsOneMoveAtMost(t *testing.T) {
	for pause := 150 * time.Millisecond; pause <= 350*time.Millisecond; pause += 20 * time.Millisecond {
		run := newRunWithEarlyHellos(1, true)
		client := run.clients[0]
		client.home.Pause()
		run.AfterFunc(pause, client.home.Resume)
		run.RunFor(2 * time.Second)
		require.LessOrEqual(t, client.moveCount, 1, "pause=%v", pause)
		require.Less(t, run.maxAckDelay, time.Second, "pause=%v", pause)
	}
}

func TestOwnerThatHasJustReturnedFromASilenceGetsNoEarlyTakeover(t *testing.T) {
	for earlierSilence, expectedCount := range map[time.Duration]int{0: 1, 160 * time.Millisecond: 0} {
		run := newRunWithEarlyHellos(1, true)
		client := run.clients[0]
		standby := client.standby
		run.Network.Block(client.home.ID, standby.node.ID)
		run.RunFor(earlierSilence)
		run.Network.Unblock(client.home.ID, standby.node.ID)
		run.RunFor(200 * time.Millisecond)
		run.Network.Block(client.home.ID, standby.node.ID)
		require.True(t, run.RunUntil(time.Second, func() bool { return standby.watch.GetState() == protocol.OwnerSilent }))
		require.Same(t, standby, client.standby)
		client.sendWatch(standby.createEarlyHello())
		run.RunFor(200 * time.Millisecond)
		require.EqualValues(t, expectedCount, standby.node.GetCounter("baton_early_takeovers_total"), "earlier_silence=%v", earlierSilence)
	}
}

// A standby that is cut off also delays the owner's commits, and thus the acks that its client hears.
func TestEarlyHellosMoveNoClientOfAHealthyNode(t *testing.T) {
	for _, fault := range singleFaults {
		if fault.name != "partition from nodes" && fault.name != "inbound partition" {
			continue
		}
		for seed := range uint64(6) {
			require.NoError(t, recoverViolation(func() { newRunWithEarlyHellos(seed, true).injectFault(fault) }), "%s, seed %d", fault.name, seed)
		}
	}
}
