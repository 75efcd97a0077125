package sim_test

import (
	"strings"
	"testing"
)

func TestReplicaThatLostDataCannotTruncateTheLog(t *testing.T) {
	for _, damage := range []string{"wipe b", "roll-back b", "corrupt b offset=100\nrestart b"} {
		runScript(t, 5, `
			connect a => resumed=0
			append a => acked=100
			snapshot b
			drop Append to=c
			append a => acked=200
			pause a
			`+damage+`
			connect d => no_quorum
			status d => caught_up=true awaited=[a]
			heal
			resume a
			connect d => resumed=200
			read e => [0, 200)
		`)
	}
}

func TestAckedChunksSurvivePowerLossOfAllSites(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		slow-disk a latency=100ms
		slow-disk b latency=100ms
		slow-disk c latency=100ms
		append a => acked=100
		restart a b c
		connect b within=2s => resumed=100
		read c => [0, 100)
	`)
}

func TestFailedDiskAcknowledgesNothing(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		pause c
		append a wait=11ms => pending
		fail-disk b # The sync of the chunk is pending.
		await a wait=10s => no_quorum
		resume c
		connect a within=2s => resumed=100
		record => sealed=0 owner=a replicas=[a c]
	`)
}

func TestFullOrSlowDiskMovesTheSegment(t *testing.T) {
	for _, fault := range []string{"fill-disk b", "slow-disk b latency=500ms"} {
		runScript(t, 5, `
			connect a => resumed=0
			`+fault+`
			append a wait=50ms => acked=100
			record within=5s => sealed=100 owner=a replicas=[a c d]
			append a => acked=200
		`)
	}
}

func TestTailIsDurableBeforeItsRecordIsProposed(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		drop Append to=c
		append a => acked=100
		crash a
		drop Append from=d
		connect d wait=300ms => pending
		crash d
		heal
		connect e within=3s => resumed=100
		read c => [0, 100)
	`)
}

func TestInheritedTailSurvivesOwnersThatCrashDuringRecovery(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		drop Append from=a to=c
		append a => acked=100
		crash a
		drop acceptRequest from=b to=c,d
		connect b wait=150ms => pending
		restart b
		run 200ms
		drop acceptRequest from=c to=b,d
		connect c wait=150ms => pending
		restart c
		run 200ms
		drop acceptRequest from=d to=b,c
		connect d wait=150ms => pending
		restart d a
		heal
		connect e => resumed=100
		read b => [0, 100)
	`)
}

func TestHighestPromiseDoesNotSelectTheLog(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		isolate c
		connect b => resumed=0
		append b => acked=100
		connect c => no_quorum # c has the highest promise, the oldest record and no chunk.
		crash b
		heal
		connect c within=2s => resumed=100
	`)
}

func TestBackToBackTakeoversKeepChunksAboveTheWatermark(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		drop Append from=a to=c
		append a => acked=100
		crash a
		connect b => resumed=100
		connect c => resumed=100
		append c => acked=200
		connect b => resumed=200
		connect c => resumed=200
		read e => [0, 200)
	`)
}

func TestStaleTailIsNeverRead(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		append a => acked=100
		isolate a
		append a wait=50ms => pending
		crash a
		connect b encoder=second => resumed=100
		append b bytes=30 => acked=130
		append b bytes=100 => acked=230
		finish b => ended
		heal
		restart a
		read a within=2s => [0, 230)
	`)
}

func TestOneSilentNodeDoesNotDelayATakeover(t *testing.T) {
	for _, silent := range []string{"a", "b", "c", "e"} {
		runScript(t, 5, strings.ReplaceAll(`
			connect a => resumed=0
			append a => acked=100
			isolate SILENT
			connect d wait=50ms => resumed=100 # two round trips
			append d wait=25ms => acked=200
		`, "SILENT", silent))
	}
}

func TestRollSealsAtTheCommittedOffset(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		hold Append to=b,c
		append a => acked=200
		record => sealed=100 owner=a replicas=[a d e]
		heal
		append a => acked=300
		read b => [0, 300)
	`)
}

func TestTailWithOneCopyGetsASecond(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		drop Append from=a to=c
		slow-disk a latency=10s
		append a wait=50ms => pending
		crash a
		connect d => resumed=100
		read e => [0, 100)
	`)
}

func TestTakeoverFencesTheSegmentThatTheRecordNames(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		append a skip=true
		drop ReleaseFenced
		connect d early=true wait=0 => pending
		abandon d # The token still names the first segment.
		run 200ms
		connect e => resumed=200
	`)
}

func TestMovedTailIsNotReportedAsDataLoss(t *testing.T) {
	runScript(t, 7, `
		connect a => resumed=0
		drop Append from=a to=c
		append a => acked=100
		wipe a
		drop ReleaseFenced
		hold Fence from=d
		connect d wait=100ms => pending
		connect e encoder=second => resumed=100
		wipe b # The first segment has no copy left, and needs none.
		release Fence
		await d => session_replaced
	`)
}

func TestChunkWithTwoCopiesIsNotCopiedAgain(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a wait=15ms => pending
		crash a # b and c have the chunk, but no watermark.
		connect d => resumed=100
		counter baton_tail_copies_total => zero
	`)
}

func TestTailCopyToSilentReplicasIsRetriedElsewhere(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		drop Append from=a to=c
		append a => acked=100
		crash a e # d has not noticed, and chooses both as replicas.
		connect d => resumed=100
	`)
}
