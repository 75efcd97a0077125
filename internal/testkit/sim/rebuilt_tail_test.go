package sim_test

import "testing"

// unackedTailScript leaves a tail that is too large for a fence reply on b. The encoder has missed its ack.
const unackedTailScript = `
	connect a => resumed=0
	append a => acked=100
	drop Append to=c
	append a bytes=60000 wait=1ms => pending
	abandon a
	follow a offset=100 => [100, 60100)
	crash a
	heal
`

func TestRebuiltTailKeepsWhatAReaderHasSeen(t *testing.T) {
	runScript(t, 5, unackedTailScript+`
		connect c early=true => resumed=60100
		counter baton_rebuilt_tails_total => positive
		crash b
		read d => [0, 60100)
	`)
}

func TestEarlyDataOvertakesASlowTailRead(t *testing.T) {
	runScript(t, 5, unackedTailScript+`
		hold ReadTailReply
		connect c early=true stall-after-hello=true wait=300ms => pending
		unstall c
		await c wait=100ms => resumed=60100
		counter baton_rebuilt_tails_total => positive
		release => ok
		append c => acked=60200
		read d => [0, 60200)
	`)
}

func TestTailIsFetchedWithoutEarlyDataOfItsSession(t *testing.T) {
	for _, options := range []string{"early=false", "early=true encoder=other"} {
		runScript(t, 5, unackedTailScript+`
			connect c `+options+` => resumed=60100
			counter baton_tail_copies_total => positive
			counter baton_rebuilt_tails_total => zero
			read d => [0, 60100)
		`)
	}
}

func TestTailOfOnlyTheLiveWriterIsDroppedAndNotRebuilt(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		drop Append from=a to=b,c
		append a bytes=60000 wait=50ms => pending
		heal
		hold FenceReply from=c
		drop ReadTailReply
		connect b early=true wait=200ms => pending
		deliver FenceReply
		release => ok
		await b => acked=60100
		counter baton_tail_copies_total => zero
	`)
}
