package sim_test

import "testing"

func TestReadErrorOnAllReplicasTruncatesNoAckedTail(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		drop Append to=c
		append a => acked=100
		fail-reads a b c d e
		restart a b c d e
		heal
		run 10s
		connect d => no_quorum
		allow-reads a b c d e
		run 10s
		connect d => resumed=100
	`)
}
