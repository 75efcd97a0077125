package sim_test

import "testing"

func TestTakeoverOutlastsSlowDisks(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		append a => acked=100
		slow-disk a latency=1200ms
		slow-disk b latency=1200ms
		slow-disk c latency=1200ms
		connect b within=8s => resumed=100
		append b within=8s => acked=200
	`)
}

func TestNewStreamStartsInThreeLeaseRounds(t *testing.T) {
	runScript(t, 3, `connect a wait=65ms => resumed=0 # The read for the session, Prepare and Accept.`)
}

func TestOptimisticSessionStartsInTwoLeaseRounds(t *testing.T) {
	runScript(t, 3, `
		connect a optimistic=true wait=45ms => resumed=0
		finish a => ended
		connect b encoder=second optimistic=true wait=45ms => resumed=0
	`)
}

func TestOptimisticSessionFromALaggingAcceptorDisturbsNoOwner(t *testing.T) {
	runScript(t, 3, `
		drop acceptRequest to=c
		connect a => resumed=0
		heal
		connect c encoder=second optimistic=true => session_replaced
		append a => acked=100
		connect c encoder=second => resumed=100
	`)
}

func TestTailCopyDoesNotDependOnOnePeer(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		drop Append to=c
		append a => acked=100
		record within=4s => sealed=100 owner=a replicas=[a b] # c is suspect.
		heal
		drop Append to=b
		append a wait=50ms => pending
		connect a wait=300ms => resumed=200
	`)
}
