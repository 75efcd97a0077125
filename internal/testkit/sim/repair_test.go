package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim"
)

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

func TestCopyThatIsCorruptedAfterItsVerificationIsRestored(t *testing.T) {
	config := newClusterConfig(t, 3)
	config.HasArchive, config.Options.Repair.ArchiveSurvivesSiteLoss = true, false
	require.NoError(t, sim.RunScript(config, `
		connect a => resumed=0
		append a => acked=100
		disconnect a
		counter baton_archived_bytes_total within=2m => positive
		run 1s
		hold transferReply # Repair verifies the copies on a and b, and then drops that on c.
		held within=2m => true
		run 100ms
		corrupt b offset=0
		forget-loss => true
		stored => 3
		release transferReply
		counter baton_repaired_bytes_total within=5s => positive
		stored within=2m => 2
		copies => 3
		read b => [0, 100)
	`))
}

func TestCopyThatASweepHasJustMissedWaitsForOneStartDelay(t *testing.T) {
	config := newClusterConfig(t, 5)
	config.Options.Repair.AuditDelay, config.Options.Repair.SweepInterval = time.Second, 8*time.Second
	require.NoError(t, sim.RunScript(config, `
		connect a => resumed=0 # The first pass listed the empty disks 2 s ago.
		drop Append
		drop Fence to=a
		append a wait=50ms => pending
		connect d encoder=second => resumed=0
		heal
		stored => 1
		stored within=11700ms => 0 # The interval and the longest start delay add up to 14 s.
	`))
}
