package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim"
)

func TestEncoderResumesOnlyOnceItsRecordIsChosen(t *testing.T) {
	runScript(t, 3, `
		drop acceptRequest
		connect a wait=3s => no_quorum
	`)
}

func TestOwnerProposesOneVersionAtATime(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		run 100ms # The version that starts the broadcast is chosen.
		hold roundReply to=a
		fill-disk b
		record within=5s => sealed=100 owner=a replicas=[a c d]
		finish a wait=100ms => pending
		heal
		await a => ended
	`)
}

func TestLateExpiryDoesNotDisturbTheLiveOwner(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		hold prepareRequest
		restart a
		run 8s
		deliver prepareRequest from=d to=a,e
		connect d => resumed=0
		heal
		append d => acked=100
		finish d => ended
	`)
}

func TestSessionOvertakesTheUnchosenRecordOfAnother(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		drop acceptRequest
		connect c encoder=second wait=100ms => pending # Only c has this session's record.
		restart c
		run 600ms # Its precedence ends.
		drop prepareRequest to=c
		connect b wait=400ms => pending # Only b has the first session's later record.
		restart b
		run 200ms
		heal
		drop prepareRequest to=a
		connect b => resumed=0
	`)
}

func TestRolledBackAcceptorDoesNotVoteBeforeCatchUp(t *testing.T) {
	runScript(t, 3, `
		snapshot b
		isolate c
		connect a => resumed=0
		append a => acked=100
		pause a
		roll-back b
		heal
		run 2s
		connect c encoder=second => no_quorum
		read c => no_quorum
		resume a
		connect c encoder=second within=2s => resumed=100
	`)
}

func TestVoteOfAWipedAcceptorDoesNotCount(t *testing.T) {
	// The peers must remember b's new incarnation across their own restarts and wipes.
	for _, fault := range []string{"", "restart c d e", "wipe c"} {
		runScript(t, 5, `
			hold acceptRequest to=c,d,e
			connect a wait=100ms => pending # a and b have accepted the record.
			drop from=b to=a
			wipe b
			run 150ms
			status b => caught_up=true awaited=[]
			pause b
			`+fault+`
			run 300ms
			release acceptRequest to=c
			await a wait=100ms => pending
			counter baton_lease_superseded_replies_total => positive
			heal
			await a => resumed=0
		`)
	}
}

func TestEveryNodeIsReplacedUnderAnOwnerWithAStaleMap(t *testing.T) {
	config := newClusterConfig(t, 3)
	config.Options.Repair.AuditDelay = time.Minute
	require.NoError(t, sim.RunScript(config, `
		connect a => resumed=0
		append a => acked=100
		add-node d e f via=b
		run 1s
		pause a
		append a wait=0 => pending
		drop auditRequest transferRequest # The old nodes keep their segments, and so still run.
		remove-node a b c via=b
		run 20s
		connect d encoder=second => resumed=100
		drop mapNotice to=a
		resume a
		await a => lease_lost
		append d bytes=50 => acked=150
		run 4s
		heal
		read a within=5s => [0, 150)
		status a within=5m => destroyed
		read e => [0, 150)
	`))
}
