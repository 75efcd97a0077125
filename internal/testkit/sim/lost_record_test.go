package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestTakeoverAfterAnAcceptedLossSkipsTheLostEpochs(t *testing.T) {
	state := startScript(1, 3, "connect a => resumed=0\nappend a => acked=100\ndrop mapNotice to=c")
	for _, node := range state.Nodes[:2] {
		node.Run(state.GetEngine(node).Lease.AcceptDataLoss)
	}
	state.continueScript(`
		run 10s
		append a => acked=200
		connect c => resumed=200
		append c => acked=300
		crash c
		read b wait=3s => [0, 300)
		connect b encoder=second => resumed=300`)
	require.Greater(t, int(state.stream.GetRecord().Sealed[1].ID.Epoch), 1<<30)
}

// bootstrapWithoutASurvivor returns a cluster in which only the erased acceptors of the stream run.
func bootstrapWithoutASurvivor() (*scriptState, []topology.NodeID) {
	state := newScriptState(ClusterConfig{Seed: 1, Map: world.NewMap(4, 1, 16), Options: engine.DefaultOptions()})
	acceptors := state.Nodes[0].Env.Topology.Map().GetAcceptors(state.stream.Name)
	state.RunFor(time.Second)
	for _, node := range state.Nodes {
		node.Crash()
	}
	for _, id := range acceptors {
		node := state.GetNode(id)
		node.Disk.Wipe()
		node.CanBootstrap = true
		node.Start()
	}
	state.RunFor(10 * time.Second)
	return state, acceptors
}

func TestBootstrapWithoutASurvivorSkipsTheLostEpochs(t *testing.T) {
	for _, restartsAgain := range []bool{false, true} {
		state, acceptors := bootstrapWithoutASurvivor()
		if restartsAgain {
			state.GetNode(acceptors[0]).Restart()
			state.RunFor(10 * time.Second)
		}
		state.continueScript("connect " + state.GetNode(acceptors[0]).Site + " => resumed=0")
		require.Greater(t, int(state.stream.GetRecord().Open.ID.Epoch), 1<<30)
	}
}

func TestSurvivorThatPrecedesThePublisherSkipsTheLostEpochs(t *testing.T) {
	for _, restartsAgain := range []bool{false, true} {
		state, acceptors := bootstrapWithoutASurvivor()
		for _, node := range state.Nodes {
			if !node.IsRunning() {
				node.Start()
			} else if restartsAgain {
				node.Restart()
			}
		}
		state.RunFor(10 * time.Second)
		state.continueScript("connect " + state.GetNode(acceptors[0]).Site + " => resumed=0")
		require.Greater(t, int(state.stream.GetRecord().Open.ID.Epoch), 1<<30)
	}
}

// eraseCluster replaces every disk, and bootstraps the nodes again.
func (s *scriptState) eraseCluster() {
	for _, node := range s.Nodes {
		node.Crash()
		node.Disk.Wipe()
		node.CanBootstrap = true
	}
	for _, node := range s.Nodes {
		node.Start()
	}
	s.RunFor(10 * time.Second)
}

func TestErasedClusterStartsItsEpochsAtTheClock(t *testing.T) {
	state := startScript(1, 3, "run 1s")
	erasedAt := state.WallTime().UnixMilli()
	state.eraseCluster()
	state.continueScript("connect a => resumed=0")
	require.Greater(t, int64(state.stream.GetRecord().Open.ID.Epoch), erasedAt)
}

func TestKeyAfterLostRecordsRepeatsNoGeneration(t *testing.T) {
	// A second cluster, started later, is what remains after every record was lost.
	var previous uint64
	for _, script := range []string{"", "run 1m"} {
		state := startScript(1, 3, script)
		state.continueScript("issue-key a => key=1\nreset-key b => key=2\ndelete c => ok\nissue-key a => key=3")
		generations := state.stream.ListKeyGenerations()
		require.Greater(t, generations[0], previous)
		previous = generations[2]
	}
}

func TestConcurrentIssuersReturnTheSameKey(t *testing.T) {
	for seed := range uint64(20) {
		state := startScript(seed, 5, "connect a => resumed=0")
		var generations []uint64
		for _, node := range state.Nodes {
			node.Run(func() {
				state.GetEngine(node).Ingest.IssueKey(state.stream.Name, func(generation uint64, err error) {
					require.NoError(t, err)
					generations = append(generations, generation)
				})
			})
			state.RunFor(time.Duration(1+seed) * time.Millisecond)
		}
		require.True(t, state.RunUntil(10*time.Second, func() bool { return len(generations) == len(state.Nodes) }))
		require.Len(t, slices.Compact(generations), 1, "seed %d", seed)
	}
}

func TestDelayedKeyResetSparesAPublisherThatFollowsADeletion(t *testing.T) {
	startScript(1, 3, `
		issue-key a => key=1
		delete b => ok
		connect a => resumed=0
		reset-key c key=1 => key=2
		append a => acked=100
		finish a => ended
	`)
}
