package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestStreamsStayLiveDuringASingleFault(t *testing.T) {
	testenv.SkipSlowTest(t)
	const maxDelay = 1200 * time.Millisecond
	for _, fault := range singleFaults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			var ackDelays, readDelays []time.Duration
			for seed := range uint64(12) {
				require.NoError(t, recoverViolation(func() {
					run := newSingleFaultRun(seed, nil)
					run.injectFault(fault)
					ackDelays, readDelays = append(ackDelays, run.maxAckDelay.Round(time.Millisecond)), append(readDelays, run.maxReadDelay.Round(time.Millisecond))
				}), "seed %d", seed)
			}
			t.Logf("ack_delays=%v, read_delays=%v", ackDelays, readDelays)
			if fault.name != "partition from clients" { // The standby still reaches the owner.
				require.Less(t, slices.Max(ackDelays), maxDelay)
			}
		})
	}
}

func TestPauseOfAllNodesMovesNoClient(t *testing.T) {
	testenv.SkipSlowTest(t)
	for seed := range uint64(12) {
		run := newSingleFaultRun(seed, nil)
		for _, node := range run.Nodes {
			node.Pause()
			run.AfterFunc(1400*time.Millisecond+run.DrawDuration(200*time.Millisecond), node.Resume)
		}
		run.RunFor(singleFaultDuration)
		for _, client := range run.clients {
			require.Zero(t, client.moveCount, "seed %d", seed)
		}
	}
}

func TestOneWitnessMovesNoClient(t *testing.T) {
	run := newSingleFaultRun(1, nil)
	client := run.clients[0]
	first := client.standby.node
	run.Network.Block(client.home.ID, first.ID)
	run.RunFor(singleFaultDuration)
	require.Positive(t, first.GetCounter("baton_standby_silent_owners_total"))
	require.Zero(t, client.moveCount)
	require.NotEqual(t, first.ID, client.standby.node.ID)
}

func TestOwnerThatLosesBothOtherReplicasKeepsItsClient(t *testing.T) {
	run := newSingleFaultRun(1, nil)
	client := run.clients[0]
	for _, replica := range client.stream.GetRecord().Open.Replicas[1:] {
		run.Network.Block(client.home.ID, replica.Node)
		run.isCutFromClients[run.GetNode(replica.Node)] = true
	}
	run.RunFor(singleFaultDuration)
	require.Zero(t, client.moveCount)
}

// The standby is one of those replicas, so it can take over before the owner has rolled.
func TestOwnerThatCannotReachItsReplicasCostsOneMoveAtMost(t *testing.T) {
	run := newSingleFaultRun(1, nil)
	client := run.clients[0]
	for _, replica := range client.stream.GetRecord().Open.Replicas[1:] {
		run.Network.Block(client.home.ID, replica.Node)
	}
	run.RunFor(singleFaultDuration)
	require.LessOrEqual(t, client.moveCount, 1)
	require.Less(t, run.maxAckDelay, 1200*time.Millisecond)
}

func TestClientReturnsOnceItsHomeHasBeenHealthy(t *testing.T) {
	run := newSingleFaultRun(1, nil)
	client := run.clients[0]
	run.failed = run.listRegionNodes(client.home.Region)
	run.injectFault(singleFaults[0])
	for _, node := range run.failed {
		run.startNode(node)
	}
	run.RunFor(10 * time.Second)
	require.NotEqual(t, client.home.Region, client.connection.node.Region)
	run.RunFor(30 * time.Second)
	require.Equal(t, client.home.ID, client.connection.node.ID)
	require.Equal(t, 2, client.moveCount)
}

// All links of such a node are late, so its verdicts say nothing about their receivers.
func TestNodeThatReceivesNothingMakesNoOtherNodeAnOutlier(t *testing.T) {
	testenv.SkipSlowTest(t)
	for seed := range uint64(32) {
		run := newSingleFaultRun(seed, nil)
		for _, node := range run.failed {
			run.blockPeers(node, false, true)
		}
		hasHealthyOutlier := run.RunUntil(2*time.Second, func() bool {
			return slices.ContainsFunc(run.Nodes, func(node *world.Node) bool {
				return !slices.Contains(run.failed, node) && run.GetEngine(node).Peers.IsOutlier()
			})
		})
		require.False(t, hasHealthyOutlier, "seed %d", seed)
	}
}

// In these seeds, streams of a healthy node have timestamps at half of the real speed.
func TestSlowTimestampsMoveNoStreamOffAHealthyNode(t *testing.T) {
	slowDisk := singleFaults[slices.IndexFunc(singleFaults, func(fault singleFault) bool { return fault.name == "slow disk" })]
	for _, seed := range []uint64{98, 169, 325} {
		require.NoError(t, recoverViolation(func() { newSingleFaultRun(seed, nil).injectFault(slowDisk) }), "seed %d", seed)
	}
}
