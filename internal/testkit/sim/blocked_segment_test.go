package sim_test

import "testing"

// unchosenSegment has catch-up copy an unchosen record, whose open segment has only rebooted replicas.
const unchosenSegment = `
	connect a => resumed=0
	append a => acked=100
	disconnect a
	run 2s
	drop acceptRequest to=c,d,e
	connect a wait=100ms => pending
	restart a b c d e
	heal
`

func TestUnchosenSegmentIsSealedAfterARebootOfItsReplicas(t *testing.T) {
	runScript(t, 5, unchosenSegment+`
		run 40s
		crash a
		connect d => resumed=100
	`)
}

func TestUnchosenSegmentSurvivesAnOutageSoonAfterAReboot(t *testing.T) {
	runScript(t, 5, unchosenSegment+`
		run 5s
		crash a
		connect d => resumed=100
	`)
}

func TestSuccessorPlacesNoReplicaOnTheCrashedOwner(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		run 1s
		crash a
		connect d => resumed=100
		append d => acked=200
		restart a
		crash d
		run 10s
		connect b wait=10s => resumed=200
	`)
}

// In both executions a is unreachable, and b and c store 100 bytes. No resume offset is correct for both.
func TestRecoveryBlocksForBothARebootedAndARolledBackReplica(t *testing.T) {
	for expectedOffset, fault := range map[string]string{
		"100": "isolate a\nrestart b",
		"200": "append a => acked=200\nisolate a\nroll-back b",
	} {
		runScript(t, 5, `
			connect a => resumed=0
			append a => acked=100
			run 1s
			snapshot b
			drop from=a to=c,d,e
			`+fault+`
			run 10s
			connect d => no_quorum
			heal
			run 5s
			connect d => resumed=`+expectedOffset)
	}
}
