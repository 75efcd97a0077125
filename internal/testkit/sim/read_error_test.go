package sim_test

import "testing"

// The tail is only on a, so the recovery must read it. Once that fails, no reply may end before it.
func TestReadErrorOnAllReplicasTruncatesNoAckedTail(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		drop Append to=c
		append a => acked=100
		fail-reads a b c d e
		crash a b c d e
		wipe b
		restart a b c d e
		heal
		run 10s
		connect d => no_quorum
		allow-reads a b c d e
		run 10s
		connect d => resumed=100
	`)
}
