package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/testkit/knownissue"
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

func TestLaterMapOfASurvivorSkipsTheLostEpochs(t *testing.T) {
	state, acceptors := bootstrapWithoutASurvivor()
	node := state.GetNode(acceptors[0])
	state.publishLaterMap(node)
	state.RunFor(time.Second)
	require.Greater(t, int(state.GetEngine(node).Lease.GetMinEpoch()), 1<<30)
}

func TestLaterMapBeforeTheFirstRegistrationSkipsTheLostEpochs(t *testing.T) {
	state, acceptors := bootstrapWithoutASurvivor()
	for _, id := range acceptors {
		node := state.GetNode(id)
		node.Crash()
		node.Disk.Wipe()
	}
	for _, id := range acceptors {
		state.bootstrapWithLaterMap(state.GetNode(id))
	}
	state.RunFor(10 * time.Second)
	require.Greater(t, int(state.GetEngine(state.GetNode(acceptors[0])).Lease.GetMinEpoch()), 1<<30)
}

func (s *scriptState) bootstrapWithLaterMap(node *world.Node) {
	node.CanBootstrap = true
	node.Start()
	s.publishLaterMap(node)
}

func (s *scriptState) publishLaterMap(node *world.Node) {
	later := *node.InitialMap
	later.Version++
	node.Run(func() { s.GetEngine(node).Lease.PublishMap(&later) })
}

func TestStaleBootstrapFileKeepsLowEpochs(t *testing.T) {
	state := newScriptState(ClusterConfig{Seed: 1, Map: world.NewMap(4, 1, 16), Options: engine.DefaultOptions()})
	node := state.Nodes[0]
	node.Crash()
	node.Disk.Wipe()
	state.bootstrapWithLaterMap(node)
	state.continueScript("run 10s\nconnect a => resumed=0")
	require.Less(t, int(state.stream.GetRecord().Open.ID.Epoch), 10)
}

func TestNewClusterKeepsLowEpochsWhileANodeCatchesUp(t *testing.T) {
	state := startScript(1, 5, "crash a b\nrestart a\nrun 10s\nconnect a => resumed=0")
	require.Less(t, int(state.stream.GetRecord().Open.ID.Epoch), 10)
}

func TestKnownIssueKeyAfterAnAcceptedLossRepeatsAGeneration(t *testing.T) {
	knownissue.ExpectFailure(t, "K1104", `"1" is not greater than`)
	state := startScript(1, 3, "")
	node := state.Nodes[0]
	var generation uint64
	node.Run(func() {
		state.GetEngine(node).Lease.AcceptDataLoss()
		state.GetEngine(node).Ingest.IssueKey("other", func(issued uint64, err error) {
			require.NoError(t, err)
			generation = issued
		})
	})
	require.True(t, state.RunUntil(10*time.Second, func() bool { return generation != 0 }))
	require.Greater(t, generation, uint64(1<<30))
}
