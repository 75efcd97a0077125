package sim_test

import "testing"

const streamWithKey = `
	issue-key c => key=1
	connect a key=1 => resumed=0
	append a => acked=100
`

func TestIssuingAKeyChangesNoStream(t *testing.T) {
	runScript(t, 3, `
		issue-key a => key=1
		read b => not_found
		reset-key b => key=2
		issue-key c => key=2
		read b => not_found
	`)
	runScript(t, 3, `
		connect a => resumed=0
		issue-key b => key=1
		append a => acked=100
		finish a => ended
	`)
}

func TestKeyResetFencesAPausedOwner(t *testing.T) {
	runScript(t, 5, streamWithKey+`
		pause a
		append a wait=100ms => pending
		reset-key d => key=2
		resume a
		await a => lease_lost
		connect a key=1 => token_revoked
		connect b key=1 encoder=second => token_revoked
		connect b key=2 encoder=second => resumed=100
		connect c key=1 => token_revoked
		read e => [0, 100)
	`)
}

func TestRevokedKeyDoesNotDisturbThePublisher(t *testing.T) {
	runScript(t, 3, `
		reset-key a => key=2
		connect a key=2 => resumed=0
		connect b key=1 encoder=second => token_revoked
		append a => acked=100
		finish a => ended
	`)
}

func TestSessionCannotSwitchToARevokedKey(t *testing.T) {
	runScript(t, 3, `
		reset-key a => key=2
		connect a => resumed=0
		connect b key=1 => token_revoked
		connect b key=2 => resumed=0
	`)
}

func TestTakeoverWaitsForTheKeyCheck(t *testing.T) {
	runScript(t, 3, `
		reset-key a => key=2
		connect a => resumed=0
		hold readRequest from=b
		connect b key=1 wait=300ms => pending
		heal
		await b => token_revoked
	`)
}

func TestKeyResetRefusesADelayedFirstTakeover(t *testing.T) {
	runScript(t, 5, `
		issue-key a => key=1
		hold prepareRequest from=b
		connect b key=1 wait=200ms => pending # Both checks of the key have passed.
		reset-key a => key=2
		heal
		await b => token_revoked
	`)
}

func TestKeyAddsNoRoundTrip(t *testing.T) {
	runScript(t, 3, `
		issue-key c => key=1
		run 1s
		connect a key=1 wait=75ms => resumed=0 # Three round trips.
		append a => acked=100
		drop readRequest from=b
		connect b key=1 wait=55ms => resumed=100 # Two, and no read.
		issue-key b wait=10ms => pending
	`)
}

func TestRepeatedKeyResetKeepsTheNewSession(t *testing.T) {
	runScript(t, 3, streamWithKey+`
		reset-key b key=2 => conflict
		reset-key b key=1 => key=2
		connect b key=2 encoder=second => resumed=100
		reset-key c key=1 => key=2
		connect b key=2 encoder=second => resumed=100
		append b => acked=200
	`)
}

func TestDeletionRevokesTheKey(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		issue-key b => key=1
		delete b epoch=1
		connect c key=1 encoder=second => token_revoked
		issue-key b => key=2
		delete a epoch=1
		connect c key=2 encoder=second => resumed=0
	`)
	runScript(t, 3, `
		issue-key a => key=1
		delete b
		connect c key=1 => token_revoked
	`)
}
