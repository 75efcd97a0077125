package sim_test

import "testing"

func TestReplacedSessionNeverResumes(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		append a => acked=100
		connect b encoder=second => resumed=100
		connect c => session_replaced
		append b => acked=200
		finish b => ended
		connect c => session_replaced
	`)
}

func TestLateHelloDoesNotDisturbTheLiveOwner(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		pause e
		connect e wait=100ms => pending
		connect b => resumed=0
		resume e
		await e => stale_attempt
		append b => acked=100
	`)
}

func TestSessionOfAnEndedStreamIsRefused(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		append a => acked=100
		end b
		connect c => stream_ended
		follow c offset=100 => ended
	`)
}

func TestLostEndConfirmationIsRepeated(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		append a => acked=100
		finish a wait=15ms => pending
		crash a
		connect b => ended
	`)
}

func TestChunkAfterAGapIsRejected(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		append a => acked=100
		append a skip=true
		append a => offset_gap
		read b => [0, 100)
		connect b => acked=300
	`)
}
