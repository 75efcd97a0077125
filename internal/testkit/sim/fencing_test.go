package sim_test

import (
	"strings"
	"testing"
)

func TestZombieOwnerCannotCommit(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		pause a
		append a wait=0 => pending
		connect d encoder=second => resumed=100
		append d bytes=50 => acked=150
		resume a
		await a => lease_lost
		counter baton_fenced_writes_total => positive
		read e => [0, 150)
	`)
}

func TestFenceThatMissesOneReplicaStopsTheZombie(t *testing.T) {
	for _, missed := range []string{"a", "b", "c"} {
		runScript(t, 5, strings.ReplaceAll(`
			connect a => resumed=0
			append a => acked=100
			drop ReleaseFenced
			drop Fence to=MISSED
			connect d encoder=second => resumed=100
			append a => lease_lost
			append d bytes=50 => acked=150
			read MISSED => [0, 150)
		`, "MISSED", missed))
	}
}

func TestFenceCoversASegmentThatTheReplicaHasNotSeen(t *testing.T) {
	runScript(t, 5, `
		hold Append from=a
		connect a => resumed=0
		append a wait=50ms => pending
		drop Fence to=a
		drop ReleaseFenced
		connect d encoder=second => resumed=0
		release Append
		await a => lease_lost
	`)
}

func TestFenceSurvivesPowerLoss(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		drop Fence to=a
		drop ReleaseFenced
		connect d encoder=second => resumed=0
		restart b c
		append a => lease_lost
		read e => [0, 0)
	`)
}

func TestFenceWaitsForPendingWrites(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		run 100ms # The version that starts the broadcast is chosen.
		drop Append to=c
		slow-disk b latency=300ms
		append a wait=20ms => pending
		drop Fence ReleaseFenced to=a
		connect d => resumed=200 # b had taken the chunk, and a will commit it.
		await a => acked=200
	`)
}

func TestLateFramesOfAnOldConnectionChangeNothing(t *testing.T) {
	runScript(t, 3, `
		connect a as=old => resumed=0
		append old => acked=100
		stall old
		append old wait=0 => pending
		connect a => acked=200
		append a => acked=300
		unstall old
		await old => lease_lost
		append a => acked=400
		read b => [0, 400)
	`)
}

func TestDeletionKeepsTheFence(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		connect a => resumed=100
		drop Fence ReleaseFenced to=a
		hold Append from=a
		append a wait=10ms => pending
		delete d
		pause a # An idle owner would learn of the deletion by proposing a version.
		run 60s
		release Append
		resume a
		await a => lease_lost
		read a => not_found
		connect b encoder=second => resumed=100
	`)
}

func TestCleanupOfAPausedOwnerIsFenced(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		pause a
		disconnect a # On waking, a seals its segment and expires its leases.
		run 10ms
		drop Fence ReleaseFenced to=a
		connect c => resumed=100
		append c => acked=200
		run 20s
		resume a
		run 10s
		append c => acked=300
		record => sealed=100 owner=c replicas=[c d e]
	`)
}

func TestNodeWithoutQuorumRefusesAndNothingOfItIsRead(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		append a skip=true
		isolate d
		connect d early=true => no_quorum
		heal
		run 10s
		read d => [0, 100)
	`)
}

func TestRejectedSealOfAZombieCountsAsAFencedWrite(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		run 100ms # The version that starts the broadcast is chosen.
		pause a
		disconnect a
		run 10ms
		connect c => resumed=100
		run 20s
		drop Append from=a
		resume a
		run 10s
		counter baton_fenced_writes_total => positive
	`)
}
