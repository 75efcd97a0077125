package sim_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim"
)

func TestUncommittedChunkIsNotRead(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		follow b wait=100ms => pending
		slow-disk a latency=10s
		drop Append to=c
		append a wait=50ms => pending # Only b has the chunk.
		follow b wait=500ms => pending
		read b => [0, 0)
	`)
}

func TestCommittedOffsetSurvivesARestartOfAllReplicas(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		append a => acked=100
		read b => [0, 100)
		restart a b c
		read c => [0, 100)
	`)
}

func TestCommittedOffsetIncludesATailThatItsOwnerHasNotCommitted(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		drop Append from=a to=c
		append a => acked=100
		crash a
		connect b wait=30ms => pending
		hold roundReply to=b # The record is chosen, but b does not know yet.
		run 100ms
		read e wait=300ms => pending
		heal
		read e => [0, 100)
	`)
}

func TestWatermarkOfANewSegmentDoesNotExposeAStaleTail(t *testing.T) {
	config := newClusterConfig(t, 5)
	// As the only node of its region, a is also a replica of d's segment.
	config.Map.Nodes[3].Region, config.Map.Nodes[4].Region = config.Map.Nodes[1].Region, config.Map.Nodes[2].Region
	require.NoError(t, sim.RunScript(config, `
		connect a => resumed=0
		follow e wait=100ms => pending
		drop Append from=a
		append a wait=10ms => pending
		drop Fence to=a
		drop roundReply to=e # e misses the takeover, and the first chunk after it.
		connect d encoder=second => resumed=0
		drop push to=e
		append d => acked=100
		append d => acked=200
		deliver push
		append d => acked=300
		run 600ms
		heal
		follow e => [0, 300)
	`))
}

func TestReaderConfirmsTheRecordWithoutARouteToTheOwner(t *testing.T) {
	runScript(t, 3, `
		drop from=b to=c
		drop from=c to=b
		connect b => resumed=0 # Of the acceptors that c reaches, only a has the record.
		append b => acked=100
		follow c => [0, 100)
		read c => [0, 100)
		append b => acked=200
	`)
}
