package sim_test

import "testing"

func TestFailedTakeoverReportsNoHealthyOwnerAsLost(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		drop prepareRequest from=d
		connect d wait=3s => no_quorum
		await a => lease_lost
		heal
		run 10s
		connections => a:lease_lost
	`)
}

func TestResumeAfterASealCorrectsTheReasonOfAHealthyOwner(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		drop prepareRequest from=d
		connect d wait=3s => no_quorum
		await a => lease_lost
		heal
		drop endRequest
		run 7s
		connections => a:node_lost
		heal
		connect b => resumed=100
		run 10s
		connections => a:lease_lost b:
	`)
}
