package sim_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/sim"
)

// runEarlyScript continues a stream that a has written 100 bytes of, to itself, b and c. A round trip takes 20 ms.
func runEarlyScript(t *testing.T, script string) {
	t.Helper()
	runScriptWithEarlyHellos(t, "connect a => resumed=0\nappend a => acked=100\n"+script)
}

func runScriptWithEarlyHellos(t *testing.T, script string) {
	t.Helper()
	config := newClusterConfig(t, 5)
	config.Options.Ingest.AcceptsEarlyHellos = true
	require.NoError(t, sim.RunScript(config, script))
}

func TestHelloAfterAnEarlyTakeoverNeedsNoRoundTrip(t *testing.T) {
	runEarlyScript(t, `
		crash a
		early-hello b
		run 100ms
		connect b wait=1ms => resumed=100
		append b => acked=200
		connections => a:node_lost b:
	`)
}

func TestHelloAttachesToATakeoverInProgress(t *testing.T) {
	runEarlyScript(t, `
		crash a
		append a wait=1ms => pending
		hold acceptRequest
		early-hello b
		run 100ms
		connect b early=true wait=100ms => pending # Nothing is acked before the record is chosen.
		release acceptRequest
		await b => acked=200
		counter baton_attached_takeovers_total => positive
	`)
}

func TestAttachedTakeoverRetriesWithTheAttemptOfItsHello(t *testing.T) {
	runEarlyScript(t, `
		crash a
		hold prepareRequest
		early-hello b
		connect b wait=10ms => pending
		drop acceptRequest to=d,e
		release prepareRequest
		deliver prepareRequest
		await b wait=1010ms => pending # Only b and c have the record, which has the attempt of the Hello.
		heal
		await b => resumed=100
		counter baton_takeover_retries_total => positive
		counter baton_attached_takeovers_total => positive
	`)
}

func TestEarlyTakeoverFencesAnOwnerBehindAOneWayCut(t *testing.T) {
	runEarlyScript(t, `
		drop from=a to=b
		early-hello b
		run 100ms
		append a => lease_lost
		connect b => acked=200
		read d => [0, 200)
	`)
}

func TestZombieCommitsNothingAfterAnEarlyTakeover(t *testing.T) {
	runEarlyScript(t, `
		pause a
		append a wait=1ms => pending
		early-hello b
		run 100ms
		resume a
		await a => lease_lost
		read d => [0, 100)
		connect b => acked=200
	`)
}

// The encoder may hear the old owner before the standby, and would not retry after stale_attempt.
func TestChunkOfAnIdleAttemptGetsLeaseLostAfterAnEarlyTakeover(t *testing.T) {
	runEarlyScript(t, `
		stop-input a
		run 100ms
		early-hello b
		run 100ms
		append a => lease_lost
		connect b => acked=200
	`)
}

func TestEarlyHelloStartsNothingBeforeRelease4(t *testing.T) {
	config := newClusterConfig(t, 5)
	config.Map, config.Options.Ingest.AcceptsEarlyHellos = config.Map.WithMinRelease(topology.Release3), true
	cluster := sim.NewCluster(config)
	require.Nil(t, cluster.GetEngine(cluster.Nodes[0]).Ingest.NewEarlyTakeover())
}

func TestFirstAckAfterAnEarlyTakeoverSurvivesTheLossOfItsSite(t *testing.T) {
	runEarlyScript(t, `
		drop Append to=c
		append a => acked=200 # The tail is on a and b.
		heal
		pause a
		early-hello b
		run 200ms
		connect b => resumed=200
		append b => acked=300
		destroy b
		resume a
		read d wait=5s => [0, 300)
	`)
}

func TestEarlyTakeoverOnARolledBackDiskTruncatesNothing(t *testing.T) {
	runEarlyScript(t, `
		snapshot b
		drop Append to=c
		append a => acked=200
		heal
		isolate a
		roll-back b
		run 600ms
		early-hello b
		run 100ms
		connect b wait=500ms => pending # Only a has the second chunk.
		heal
		await b => resumed=200
	`)
}

func TestEarlyTakeoverWithoutAHelloSealsTheStream(t *testing.T) {
	runEarlyScript(t, `
		crash a
		early-hello b
		run 1200ms
		connections => a:node_lost b:closed
		connect b => resumed=100
		counter baton_attached_takeovers_total => zero
	`)
}

func TestHelloElsewhereNeedsNoRetryAfterAnEarlyTakeover(t *testing.T) {
	runEarlyScript(t, `
		crash a
		early-hello b
		run 100ms
		connect c => resumed=100
		counter baton_takeover_retries_total => zero
		run 2s
		append c => acked=200
	`)
}

func TestLateEarlyHelloDoesNotDisturbTheLiveOwner(t *testing.T) {
	runEarlyScript(t, `
		pause b
		early-hello b
		connect c => resumed=100
		resume b
		run 2s
		append c => acked=200
	`)
}

func TestEarlyHelloOfAReplacedSessionIsRefused(t *testing.T) {
	runEarlyScript(t, `
		connect c encoder=second => resumed=100
		early-hello b
		run 100ms
		connect b => session_replaced
		append c => acked=200
	`)
}

func TestOtherSessionDoesNotAttachToAnEarlyTakeover(t *testing.T) {
	runScriptWithEarlyHellos(t, `
		connect a => resumed=0
		drop prepareRequest from=d
		connect d encoder=second wait=100ms => pending
		connect d encoder=second wait=1ms => pending # Its token has epoch 1 too, and its next attempt is 3.
		early-hello b
		run 100ms
		connect b encoder=second => resumed=0
		counter baton_attached_takeovers_total => zero
	`)
}

func TestHelloWithAHigherAckedOffsetDoesNotAttach(t *testing.T) {
	runEarlyScript(t, `
		pause b
		early-hello b
		append a => acked=200
		resume b
		run 100ms
		connect b => resumed=200
		counter baton_attached_takeovers_total => zero
	`)
}

func TestHelloWithAnotherKeyDoesNotAttach(t *testing.T) {
	runScriptWithEarlyHellos(t, `
		issue-key a => key=1
		reset-key a key=1 => key=2
		connect a key=2 => resumed=0
		early-hello b key=2
		run 100ms
		connect b key=1 => token_revoked
	`)
}

func TestEarlyHelloWithARevokedKeyFencesNothing(t *testing.T) {
	runScriptWithEarlyHellos(t, `
		issue-key a => key=1
		reset-key a key=1 => key=2
		connect a key=2 => resumed=0
		early-hello b key=1
		run 100ms
		append a => acked=100
	`)
}

func TestEarlyHelloWithoutAQuorumStartsNothing(t *testing.T) {
	runEarlyScript(t, `
		isolate b
		run 3s
		early-hello b
		run 100ms
		counter baton_early_takeovers_total => zero
		connect b => no_quorum
	`)
}

func TestEarlyHelloAtADrainingNodeStartsNothing(t *testing.T) {
	runEarlyScript(t, `
		drain b
		run 10ms
		early-hello b
		run 100ms
		counter baton_early_takeovers_total => zero
		append a => acked=200
	`)
}

func TestSeedsWithEarlyHellosKeepThePromises(t *testing.T) {
	for _, firstSeed := range []uint64{sim.EarlyHelloSeedBit, sim.EarlyHelloSeedBit + sim.FirstIdleSeed} {
		result := sim.Soak(t.Context(), firstSeed, 50, func(err error) { assert.NoError(t, err) })
		require.Positive(t, result.Paths["baton_attached_takeovers_total"].SeedCount)
	}
}
