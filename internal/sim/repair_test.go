package sim_test

import "testing"

// sealedSegment leaves a stream without an owner, and one segment on a, b and c.
const sealedSegment = `
	connect a => resumed=0
	append a => acked=100
	snapshot b
	append a => acked=200
	finish a => ended
	run 60s
	copies => 3
`

func TestSealedSegmentReturnsToThreeCopies(t *testing.T) {
	for _, damage := range []string{
		"wipe b",
		"roll-back b",
		"corrupt b offset=100\n read b => [0, 200)",
		"destroy b\n declare-lost b within=3s",
	} {
		runScript(t, 5, sealedSegment+damage+`
			copies => 2
			copies within=60s => 3
			read e => [0, 200)
		`)
	}
}

func TestLateRepairDoesNotRestoreTrimmedData(t *testing.T) {
	runScript(t, 5, sealedSegment+`
		hold fetchReply to=b
		wipe b
		counter baton_read_fetches_total within=60s => positive
		run 100ms
		trim d offset=200
		release fetchReply
		run 100ms
		follow b => offset_trimmed
		stored within=2m => 0
		read b => [200, 200)
	`)
}

func TestFailedRepairCopyReplacesNoReplica(t *testing.T) {
	runScript(t, 5, sealedSegment+`
		drop fetchReply
		remove-node a b via=c
		run 2m
		copies => 3
		heal
		status a within=10m => destroyed
		read e => [0, 200)
	`)
}
