package sim

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// laneFaultSeeds have failed, and are run besides the first three.
var laneFaultSeeds = map[string][]uint64{
	"cut outbound connections":  {10, 12, 13, 21, 57},
	"slow outbound media lane":  {3, 4, 35, 45, 84, 98},
	"slow inbound control lane": {4, 12},
}

func checkLaneFault(t *testing.T, name string, seeds []uint64, editRun func(*laneFaultRun)) {
	faults := listLaneFaults()
	fault := faults[slices.IndexFunc(faults, func(fault laneFault) bool { return fault.name == name })]
	for _, seed := range seeds {
		require.NoError(t, recoverViolation(func() {
			run := newLaneFaultRun(seed, nil)
			editRun(run)
			run.injectLaneFault(fault)
		}), "seed %d", seed)
	}
}

func TestTimeLimitsHoldDuringALaneFault(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, fault := range listLaneFaults() {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			checkLaneFault(t, fault.name, append([]uint64{0, 1, 2}, laneFaultSeeds[fault.name]...), func(*laneFaultRun) {})
		})
	}
}

func TestNodeWithoutDataConnectionsRefusesAHelloUntilTheyReturn(t *testing.T) {
	state := startScriptState(5)
	state.Network.Filter = func(packet world.Packet) world.Action {
		if packet.From.Node == "a/1" && packet.Message.Route().Lane != env.LaneControl {
			return world.Drop
		}
		return world.Deliver
	}
	state.runLines(t, `
		run 3s
		connect a => no_quorum
	`)
	state.Network.Filter = nil
	state.runLines(t, `
		run 1s
		connect a => resumed=0
		append a => acked=100
	`)
}

func TestKnownIssueControlLaneThatIsSecondsLateDelaysNoRead(t *testing.T) {
	knownissue.ExpectFailure(t, "K2000", "promise 4")
	checkLaneFault(t, "slow outbound control lane", []uint64{34, 36, 55, 60, 66, 74, 78}, func(run *laneFaultRun) { run.maxControlDelay = math.MaxInt64 })
}

func TestKnownIssueRegionWithoutDataConnectionsAcksOnlyReadableChunks(t *testing.T) {
	knownissue.ExpectFailure(t, "K2001", "promise 4")
	checkLaneFault(t, "slow outbound data lanes", []uint64{1, 47, 54, 62}, func(run *laneFaultRun) { run.failed = run.listRegionNodes(run.Nodes[0].Region) })
}
