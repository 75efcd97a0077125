package sim_test

import "testing"

// rejectedProposal leaves d with a chosen proposal that it takes for failed, and with early data on its replicas.
const rejectedProposal = `
	hold acceptRequest from=d
	connect d early=true wait=200ms => pending
	drop roundReply to=d
	release acceptRequest
	append d wait=1s => pending
`

func TestRetriedTakeoverWritesItsEarlyDataAgain(t *testing.T) {
	runEventScript(t, `
		connect a => resumed=0
		append a => acked=100
	`+rejectedProposal+`
		heal
		await d => acked=200
		events within=1s => [started@0 interrupted@100 resumed@100]
		read e => [0, 200)
	`)
}

func TestRetriedTakeoverKeepsTheTailBelowItsEarlyData(t *testing.T) {
	runEventScript(t, `
		connect a => resumed=0
		drop Append from=a to=c
		append a => acked=100
		crash a
	`+rejectedProposal+`
		heal
		await d => acked=200
		counter baton_tail_copies_total => positive
		events within=1s => [started@0 interrupted@100 resumed@100]
		read e => [0, 200)
	`)
}

func TestRetriedTakeoverKeepsEarlyDataThatAnotherNodeHasSealed(t *testing.T) {
	runEventScript(t, suspendedOwner+`
		hold acceptRequest from=b
		append b wait=200ms => pending
		hold roundReply to=b
		release acceptRequest
		run 100ms
		pause b
		read e within=3s => [0, 200)
		resume b
		release
		await b => acked=200
		append b => acked=300
		read e => [0, 300)
	`)
}

// The pause does not count toward lease.RoundTimeout, so the replies are held until the proposal has timed out.
func TestTimedOutProposalKeepsEarlyDataThatAnotherNodeHasSealed(t *testing.T) {
	runEventScript(t, suspendedOwner+`
		hold acceptRequest from=b
		append b wait=200ms => pending
		hold roundReply to=b
		release acceptRequest
		run 100ms
		pause b
		read e within=3s => [0, 200)
		resume b
		counter baton_lease_round_timeouts_total within=2s => positive
		release
		await b => acked=200
		append b => acked=300
		read e => [0, 300)
	`)
}
