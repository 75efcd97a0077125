package sim_test

import "testing"

func TestTakeoverDoesNotAwaitTheUnackedTailOfTheOldOwner(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		append a => acked=100
		run 1s
		drop Append from=a to=b,c
		append a bytes=100000 wait=100ms => pending
		drop ReadTailReply from=a
		hold FenceReply from=c
		connect b wait=100ms => pending
		release FenceReply
		await b wait=1s => acked=100100
	`)
}

func TestTakeoverAwaitsATailThatOnlyAWipedReplicaCouldDeny(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		drop Append to=b
		append a bytes=100000 => acked=100000
		restart-process a
		wipe c
		run 300ms
		hold ReadTailReply
		connect b wait=1200ms => pending
		heal
		await b => resumed=100000
	`)
}

func TestOwnerSealsWhenTheDisksAreFull(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		append a => acked=100
		run 1s
		fill-disk b c
		drop Append to=b,c
		append a => no_quorum
		run 10s
		read b => [0, 100)
		end c
	`)
}

func TestReaderAwaitsAnOwnerWhoseRenewalsAreQueued(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		append a => acked=100
		run 1s
		hold Append from=a to=b,c
		run 2s
		hold probeReply from=a
		trim b offset=0 wait=200ms => pending # It resolves the record as a reader does.
		heal
		run 1s
		append a => acked=200
	`)
}
