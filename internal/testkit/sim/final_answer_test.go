package sim_test

import "testing"

func TestRefusalOfASessionIsFinal(t *testing.T) {
	for code, request := range map[string]string{"stream_ended": "end c", "session_replaced": "connect c encoder=second"} {
		t.Run(code, func(t *testing.T) {
			runScript(t, 3, sealedStream+`
				drop acceptRequest from=c
				`+request+` wait=100ms => pending # Only c has the record.
				restart c
				run 2s
				heal
				connect c => `+code+`
				isolate c
				connect a => `+code+`
			`)
		})
	}
}

func TestConflictOfADeletionIsFinal(t *testing.T) {
	runScript(t, 3, sealedStream+`
		drop acceptRequest from=c
		connect c encoder=second wait=100ms => pending # Only c has the new session.
		restart c
		run 2s
		heal
		delete c epoch=1 => conflict
		isolate c
		delete a epoch=1 => conflict
		read a => [0, 100)
	`)
}

func TestDeletionThatTookEffectIsNoConflict(t *testing.T) {
	runScript(t, 3, sealedStream+`
		delete c epoch=1 wait=45ms => pending
		drop roundReply to=c # The deletion is chosen, and c does not learn it.
		run 50ms
		connect a encoder=second => resumed=100
		heal
		await-request => ok
		read a => [100, 100)
	`)
}

func TestRepeatedEndThatLosesItsRepliesIsAConflict(t *testing.T) {
	runScript(t, 3, sealedStream+`
		end c epoch=1
		end c epoch=1 wait=45ms => pending
		drop roundReply to=c
		run 50ms
		connect a encoder=second => resumed=100
		heal
		await-request => conflict
	`)
}

func TestRequestWhoseProposalWasLostIsAConflict(t *testing.T) {
	for _, command := range []string{"end", "delete"} {
		runScript(t, 3, sealedStream+`
			drop acceptRequest from=c # Only c gets the proposal.
			`+command+` c epoch=1 wait=45ms => pending
			isolate c
			connect a encoder=second => resumed=100
			heal
			await-request => conflict
			read a => [0, 100)
		`)
	}
}

func TestDeletionThatLosesItsRepliesRevokesTheKey(t *testing.T) {
	runScript(t, 3, sealedStream+`
		issue-key a => key=1
		delete c epoch=1 wait=45ms => pending
		drop roundReply to=c
		run 50ms
		connect a encoder=second => resumed=100
		heal
		await-request => ok
		connect b key=1 encoder=third => token_revoked
	`)
}

func TestEndThatTookEffectIsNoConflict(t *testing.T) {
	runScript(t, 3, sealedStream+`
		end c epoch=1 wait=45ms => pending
		drop roundReply to=c
		run 50ms
		connect a encoder=second => resumed=100
		append a => acked=200
		heal
		await-request => ok
		append a => acked=300
	`)
}
