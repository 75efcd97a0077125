package sim_test

import "testing"

func TestOwnerWhoseSealIsRejectedEndsTheStreamInALaterEpoch(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		drop Fence
		connect d wait=15ms => pending
		crash d
		heal
		finish a => ended preempted
	`)
}

func TestOwnerWhoseRollIsRejectedKeepsItsConnection(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		drop Fence
		connect d wait=15ms => pending
		restart d
		heal
		fill-disk b c
		append a => acked=100 preempted
	`)
}

func TestReaderFinishesTheTakeoverOfACrashedProposer(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		disconnect a
		record within=1s => sealed=100
		connect d wait=15ms => pending
		crash d
		read e wait=3s => [0, 100)
		counter baton_lease_expiries_total => positive
	`)
}

func TestReaderDoesNotDisturbALiveOwnerAfterACrashedProposer(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		drop Fence
		connect d wait=15ms => pending
		crash d
		heal
		read e => [0, 100)
		follow e offset=100 wait=10s => pending
		append a => acked=200
	`)
}

func TestReaderSealsASegmentWithoutALiveOwner(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		crash a
		read e wait=3s => [0, 100)
		record => sealed=100
		connect b => resumed=100
	`)
}

func TestExpirySealsAnEmptySegment(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		crash a
		record within=7s => sealed=0
	`)
}

func TestCorruptUnackedTailIsDroppedOnceAllReplicasAnswer(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		drop Append from=a
		append a wait=50ms => pending
		corrupt a offset=100
		restart a b
		heal
		connect d encoder=second => resumed=100
	`)
}

const deadSiteAndRestart = `
	connect a => resumed=0
	append a => acked=100
	crash a
	restart b
	run 10s
`

// blockedSegment leaves a dead site and a restarted replica, which S4 cannot recover from.
const blockedSegment = deadSiteAndRestart + `
	connect d => no_quorum
	status d => caught_up=true awaited=[a]
`

func TestBlockedSegmentRecoversWhenTheNodeReturns(t *testing.T) {
	runScript(t, 5, blockedSegment+`
		restart a
		connect d => resumed=100
	`)
}

func TestBlockedSegmentRecoversWhenTheNodeIsDeclaredLost(t *testing.T) {
	runScript(t, 5, blockedSegment+`
		destroy a
		declare-lost a via=e => conflict # The disk of b may be a snapshot.
		declare-lost a via=e accept_data_loss=unconfirmed,unread
		connect d => resumed=100
		read e => [0, 100)
	`)
}

// blockedGroup leaves a dead site and a restarted acceptor in the only group, which also holds the
// cluster map. L5 keeps the restarted one from voting.
const blockedGroup = deadSiteAndRestart + `
	connect c => no_quorum
	status b => caught_up=false awaited=[a]
`

func TestBlockedGroupRecoversWhenTheNodeReturns(t *testing.T) {
	runScript(t, 3, blockedGroup+`
		restart a
		connect c => resumed=100
	`)
}

func TestBlockedGroupRecoversWhenTheNodeIsDeclaredLost(t *testing.T) {
	runScript(t, 3, blockedGroup+`
		declare-lost a via=c => conflict # The disk of b may be a snapshot.
		declare-lost a via=c accept_data_loss=unconfirmed,unread
		connect c => resumed=100
		append c => acked=200
		restart a # A lost node never rejoins.
		run 10s
		status a => caught_up=false awaited=[]
		record => sealed=100 owner=c replicas=[b c]
		connect a => no_quorum
	`)
}

func TestReaderDoesNotDisturbAnOwnerWhoseFirstAppendIsDelayed(t *testing.T) {
	runScript(t, 5, `
		hold Append from=a
		connect a => resumed=0
		hold probeReply from=a # The replicas answer first, and have not heard of the segment.
		read e wait=200ms => pending
		heal
		append a => acked=100
	`)
}

func TestSegmentIsSealedAfterAllReplicasRestartAndAProbeFails(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		drop probeReply
		restart a b c
		run 2m
		record => sealed=0 owner=a replicas=[a b c]
		heal
		record within=6m => sealed=0 # The longest retry delay is 32 audit delays.
	`)
}

const sealedStream = `
	connect a => resumed=0
	append a => acked=100
	disconnect a
	record within=1s => sealed=100
`

func TestReaderDoesNotWaitForItsOwnFailedTakeover(t *testing.T) {
	runScript(t, 5, sealedStream+`
		connect d wait=15ms => pending
		crash d
		hold acceptRequest from=e
		read e wait=1500ms => pending
		crash e
		hold prepareRequest from=b
		read b wait=1500ms => pending
		release acceptRequest from=e to=a
		run 20ms
		release prepareRequest from=b # Nodes b and c promise, and a refuses.
		counter baton_lease_expiries_total => zero
		counter baton_lease_expiries_total within=600ms => positive
		read b => [0, 100)
	`)
}

func TestReaderAppliesTheRecordThatRefusedItsTakeover(t *testing.T) {
	runScript(t, 5, sealedStream+`
		drop acceptRequest from=d to=b,c,e
		connect d wait=100ms => pending # Only a and d have the record.
		crash d
		drop readRequest from=e to=a
		drop prepareRequest from=e to=c
		read e wait=3s => [0, 100)
	`)
}
