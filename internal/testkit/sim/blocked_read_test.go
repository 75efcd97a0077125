package sim_test

import "testing"

func TestSealedSegmentIsReadWhileTheOpenOneIsBlocked(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		connect a as=second => resumed=100
		append second => acked=200
		crash a
		wipe b
		run 30s
		connect d => no_quorum # Its promises leave the record unconfirmed.
		follow e wait=3s => [0, 100)
		read e wait=20s => unavailable
		restart a
		run 5s
		connect d => resumed=200
		read e => [0, 200)
	`)
}
