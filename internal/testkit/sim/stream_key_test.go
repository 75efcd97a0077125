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
		await a => token_revoked
		connect a key=1 => token_revoked
		connect b key=1 encoder=second => token_revoked
		connect b key=2 encoder=second => resumed=100
		connect c key=1 => token_revoked
		read e => [0, 100)
	`)
}

func TestRevokedKeyDoesNotDisturbThePublisher(t *testing.T) {
	runScript(t, 3, `
		raise-key a => key=2
		connect a => resumed=0
		connect b key=1 encoder=second => token_revoked
		append a => acked=100
		finish a => ended
	`)
	runScript(t, 3, `
		reset-key a => key=2
		connect a key=2 => resumed=0
		connect b key=1 => token_revoked # It has the publisher's resume token.
		append a => acked=100
		finish a => ended
	`)
}

func TestSessionCannotSwitchToARevokedKey(t *testing.T) {
	runScript(t, 3, `
		raise-key a => key=2
		connect a => resumed=0
		connect b key=1 => token_revoked
		connect b key=2 => resumed=0
	`)
}

func TestTakeoverWaitsForTheKeyCheck(t *testing.T) {
	runScript(t, 3, `
		raise-key a => key=2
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
		append b => acked=200
		finish b => ended
	`)
}

func TestDelayedKeyResetKeepsTheNewSession(t *testing.T) {
	runScript(t, 3, streamWithKey+`
		raise-key b => key=2
		hold prepareRequest from=c
		reset-key c key=1 wait=200ms => pending
		reset-key b key=1 => key=2
		connect b key=2 encoder=second => resumed=100
		heal
		await-request => key=2
		append b => acked=200
		finish b => ended
	`)
}

func TestKeyResetIsReportedToTheConnectedPublisher(t *testing.T) {
	runScript(t, 3, streamWithKey+`
		reset-key b => key=2
		append a => token_revoked
	`)
	runScript(t, 3, streamWithKey+`
		drop readRequest from=a
		connect b key=1 => resumed=100
		append a wait=400ms => lease_lost # An encoder that may be able to resume waits for no quorum.
	`)
	runScript(t, 3, streamWithKey+`
		drop readRequest from=a
		reset-key b => key=2
		append a wait=1600ms => no_quorum # The owner cannot find out whether it is replaced.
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

func TestFirstDeletionRevokesTheKeyAfterAnotherEpoch(t *testing.T) {
	runScript(t, 3, `
		issue-key a => key=1 # The stream has a deleted record with epoch=1.
		end b                # Any takeover without an encoder raises that epoch, and revokes nothing.
		delete b epoch=1
		connect c key=1 => token_revoked
	`)
}

func TestDelayedDeletionSparesALaterBroadcastAndItsKey(t *testing.T) {
	const laterBroadcast = `
		connect a => resumed=0
		issue-key b => key=1
		delete b epoch=1
		issue-key b => key=2
	`
	runScript(t, 3, laterBroadcast+`
		drop acceptRequest to=c
		connect a key=2 encoder=second => resumed=0
		append a => acked=100
		heal
		pause b # Only a has the record of the later broadcast, so a read does not confirm it (L3).
		delete c epoch=1 => conflict
		resume b
		issue-key b => key=2
		append a => acked=200
		connect a key=2 encoder=third => resumed=200
	`)
	runScript(t, 3, `
		issue-key b => key=1
		hold prepareRequest from=c
		delete c epoch=1 wait=200ms => pending # It has read the record and the key.
		connect a key=1 => resumed=0
		heal
		await-request => conflict
		issue-key b => key=1
		append a => acked=100
	`)
}

func TestInterruptedDeletionRevokesTheKey(t *testing.T) {
	runScript(t, 3, streamWithKey+`
		delete b wait=55ms => pending # Three round trips reach the record, and not the key's register.
		crash b
		connect c key=1 encoder=second => token_revoked
		issue-key c => key=2
		connect c key=2 encoder=second => resumed=100
	`)
}

func TestFencedOwnerWithAKeySendsNoResume(t *testing.T) {
	runScript(t, 3, streamWithKey+`
		run 1s
		hold acceptRequest from=b
		connect b key=1 as=first wait=100ms => pending
		hold roundReply to=b
		release acceptRequest
		run 30ms
		deliver roundReply
		connect b key=1 as=second => resumed=100
		await first wait=0 => pending
		release roundReply # The first attempt learns that its record was chosen.
		await first => lease_lost
		append second => acked=200
	`)
}
