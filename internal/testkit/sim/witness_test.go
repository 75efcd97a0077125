package sim_test

import "testing"

func TestProcessRestartWithADeadSiteBlocksNoSegment(t *testing.T) {
	for _, faults := range []string{
		"crash a\nrestart-process b",
		"crash b\nrun 1s\nrestart-process a",
		"crash a\nrestart-process b c\nrun 1ms\nrestart-process b c\nrun 100ms\nrestart-process b",
	} {
		for _, siteCount := range []int{3, 5} {
			runScript(t, siteCount, `
				connect a => resumed=0
				append a => acked=100
				`+faults+`
				connect c => resumed=100
				append c => acked=200
				read c => [0, 200)
			`)
		}
	}
}

func TestExpirySealsASegmentAfterAProcessRestart(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		crash a
		restart-process b
		record within=10s => sealed=100
	`)
}

func TestRestartedReplicaIsAuthoritativeForASegmentThatItNeverSaw(t *testing.T) {
	runScript(t, 5, `
		drop Append to=b
		connect a => resumed=0
		append a => acked=100
		crash a
		restart-process b
		heal
		connect d => resumed=100
	`)
}

func TestProcessRestartWithTwoDeadAcceptorsBlocksNoShard(t *testing.T) {
	runScript(t, 5, `
		crash d e
		run 30s
		connect a => resumed=0
		append a => acked=100
		disconnect a
		record within=2s => sealed=100
		restart-process c
		status c within=100ms => caught_up=true awaited=[]
		connect a => resumed=100
	`)
}

func TestWitnessDetectsAReplicaThatLostData(t *testing.T) {
	for _, damage := range []string{
		"restart-process b disk=empty",
		"restart-process b disk=old",
		"restart-process b disk=old\nrun 100ms\nrestart-process b",
		"roll-back b\nrun 100ms\nrestart-process b",
		"corrupt b offset=100\nrestart-process b",
	} {
		runScript(t, 5, `
			connect a => resumed=0
			append a => acked=100
			snapshot b
			drop Append to=c
			append a => acked=200
			pause a
			`+damage+`
			connect d => no_quorum
			heal
			resume a
			connect d => resumed=200
			read e => [0, 200)
		`)
	}
}

func TestWitnessDetectsAnAcceptorThatLostData(t *testing.T) {
	for _, damage := range []string{
		"restart-process b disk=empty",
		"restart-process b disk=old",
		"restart-process b disk=old\nrun 100ms\nrestart-process b",
		"restart-process b disk=empty\nrun 100ms\nrestart-process b disk=old",
	} {
		runScript(t, 3, `
			snapshot b
			isolate c
			connect a => resumed=0
			append a => acked=100
			pause a
			`+damage+`
			heal
			run 2s
			status b => caught_up=false awaited=[a]
			connect c encoder=second => no_quorum
			resume a
			connect c encoder=second within=2s => resumed=100
		`)
	}
}
