package revocation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

var seedCount = flag.Uint64("seeds", 4, "number of seeds of TestConfirmedRevocationsHoldUnderRandomFaults")

func (c *testCluster) isStale(node *world.Node) bool { return c.verifiers[node].isStale }

func (c *testCluster) requireFreshFor(duration time.Duration, nodes []*world.Node) {
	c.t.Helper()
	require.False(c.t, c.RunUntil(duration, func() bool { return slices.ContainsFunc(nodes, c.isStale) }), "a node refuses tokens")
}

func crashNodes(nodes []*world.Node) {
	for _, node := range nodes {
		node.Crash()
	}
}

func TestRestartNeedsNoQuorumOfTheList(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	majority, others := c.splitNodes()
	restarted := others[0]
	restarted.Crash()
	restarted.Disk.Wipe()
	require.NoError(t, c.startRevocations(majority[0], "key", time.Hour, generateIDs("a", maxPageEntryCount+1)...)())
	crashNodes(majority)
	restarted.Start()
	require.True(t, c.RunUntil(5*time.Second, func() bool { return !c.isStale(restarted) }))
	require.Equal(t, maxPageEntryCount+1, c.countEntries(restarted))
	c.requireFreshFor(2*freshnessTimeout, others)
}

func TestCopyCountsAfterAProcessRestart(t *testing.T) {
	t.Parallel()
	c := newClusterWithMap(t, 1, world.NewMap(4, 1, testShardCount))
	acceptors := c.Nodes[0].InitialMap.GetAcceptors(rootName)
	c.GetNode(acceptors[0]).Crash()
	c.GetNode(acceptors[1]).Crash()
	node := c.GetNode(acceptors[2])
	node.KillProcess()
	node.Start()
	require.True(t, c.RunUntil(2*time.Second, func() bool { return !c.isStale(node) }))
}

func TestRolledBackCopyDoesNotCount(t *testing.T) {
	t.Parallel()
	c := newClusterWithMap(t, 1, world.NewMap(3, 1, testShardCount))
	revoking, rolledBack, isolated := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	snapshot := rolledBack.Disk.TakeSnapshot()
	c.Network.Isolate(isolated.ID)
	require.NoError(t, c.startRevocation(revoking, "a")())
	crashNodes(c.Nodes[:2])
	c.RunFor(time.Second)
	rolledBack.Disk.RestoreSnapshot(snapshot)
	rolledBack.Start()
	c.Network.Heal()
	c.RunFor(freshnessTimeout)
	require.True(t, c.isStale(rolledBack))
	require.True(t, c.isStale(isolated))
}

func TestRolledBackCopyDoesNotCountWithAWitnessThatMissedABoot(t *testing.T) {
	t.Parallel()
	c := newClusterWithMap(t, 1, world.NewMap(3, 1, testShardCount))
	revoking, rolledBack, isolated := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	rolledBack.KillProcess()
	memory, snapshot := rolledBack.WitnessMemory, rolledBack.Disk.TakeSnapshot()
	rolledBack.WitnessMemory = nil
	rolledBack.Start()
	c.RunFor(pollInterval)
	c.Network.Isolate(isolated.ID)
	require.NoError(t, c.startRevocation(revoking, "a")())
	crashNodes(c.Nodes[:2])
	isolated.KillProcess()
	c.RunFor(time.Second)
	rolledBack.Disk.RestoreSnapshot(snapshot)
	rolledBack.WitnessMemory = memory
	c.Network.Heal()
	rolledBack.Start()
	isolated.Start()
	c.RunFor(freshnessTimeout)
	require.True(t, c.isStale(rolledBack))
	require.True(t, c.isStale(isolated))
}

func TestPartitionedNodesStopAcceptingTokens(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	majority, others := c.splitNodes()
	c.blockLinks(others[:3], slices.Concat(majority, others[3:]))
	require.NoError(t, c.startRevocation(majority[0], "a")())
	c.RunFor(freshnessTimeout)
	for _, node := range others[:3] {
		require.True(t, c.isStale(node))
	}
	c.Network.Heal()
	c.requireListsAfter(2*time.Second, "a")
	c.requireFreshFor(time.Second, c.Nodes)
}

func TestRevocationIsNotConfirmedWhileMostNodesCanMissIt(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	majority, others := c.splitNodes()
	c.blockLinks(majority, others)
	err := c.startRevocation(majority[0], "a")()
	require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(err))
	require.ErrorContains(t, err, string(others[0].ID))
	require.Equal(t, 1, c.countEntries(majority[1]))
	c.Network.Heal()
	c.requireListsAfter(pollInterval, "a")
}

func TestReplyOfAnEarlierBootConfirmsNothing(t *testing.T) {
	t.Parallel()
	c := newClusterWithMap(t, 1, world.NewMap(3, 1, testShardCount))
	c.Nodes[2].Crash()
	c.Network.Filter = func(packet world.Packet) world.Action {
		if _, isReply := packet.Message.(*copyReply); isReply && packet.From.Node == c.Nodes[1].ID {
			c.AfterFunc(time.Microsecond, func() {
				c.Nodes[1].KillProcess()
				c.Nodes[1].Start()
			})
		}
		return world.Deliver
	}
	require.ErrorContains(t, c.startRevocation(c.Nodes[0], "a")(), "did not confirm")
}

func TestPausedNodeKeepsItsConnections(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.Nodes[0].Pause()
	c.RunFor(2 * freshnessTimeout)
	c.Nodes[0].Resume()
	c.requireFreshFor(freshnessTimeout, c.Nodes)
}

func TestShardMovesKeepCopiesFreshWithoutAQuorumOfTheList(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	for _, node := range c.Nodes {
		c.services[node].values = unreadableValues{c.services[node].values}
	}
	c.RunFor(pollInterval)
	c.Nodes[0].Run(func() {
		c.engines[c.Nodes[0]].Membership.DrainNodes([]topology.NodeID{"a/1", "b/1", "c/1", "d/1", "e/1"}, func(err error) { require.NoError(t, err) })
	})
	c.requireFreshFor(2*freshnessTimeout, c.Nodes)
	require.NotContains(t, c.Nodes[0].Env.Topology.Map().GetAcceptors(rootName), topology.NodeID("a/1"))
}

type unreadableValues struct{ Values }

func (unreadableValues) ReadValue(_ string, done func(lease.ClusterValue, error)) {
	done(lease.ClusterValue{}, protocol.Errorf(protocol.CodeNoQuorum, "no acceptor replied"))
}

func (c *testCluster) injectFault(snapshots map[*world.Node]world.DiskImage) {
	node := c.Nodes[c.Random.IntN(len(c.Nodes))]
	switch c.Random.IntN(8) {
	case 0, 1, 2:
		nodes, count := slices.Clone(c.Nodes), c.Random.IntN(len(c.Nodes))
		c.Random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
		c.Network.Heal()
		c.blockLinks(nodes[:count], nodes[count:])
	case 3:
		node.KillProcess()
		snapshots[node] = node.Disk.TakeSnapshot()
		node.Start()
	case 4, 5:
		node.Crash()
		if node.Site == c.Nodes[0].Site {
			node.Disk.RestoreSnapshot(snapshots[node])
		}
		node.Start()
	case 6:
		node.Run(func() { c.engines[node].Membership.DrainNodes([]topology.NodeID{node.ID}, func(error) {}) })
	default:
		node.Run(func() { c.engines[node].Membership.UndrainNodes([]topology.NodeID{node.ID}, func(error) {}) })
	}
}

func TestConfirmedRevocationsHoldUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			if seed > 1 {
				testenv.SkipSlowTest(t)
			}
			t.Parallel()
			c := newClusterWithMap(t, seed, world.NewMap(3+int(seed%3), 2-int(seed/3%2), testShardCount))
			require.NoError(t, c.startRevocation(c.Nodes[0], "first")())
			snapshots, confirmedAt := map[*world.Node]world.DiskImage{}, map[string]time.Duration{"first": c.Now()}
			checkCopies := func() bool {
				for node, verifier := range c.verifiers {
					if !node.IsRunning() || verifier.isStale {
						continue
					}
					if c.Now() > verifier.staleAt {
						t.Fatalf("node %s accepts tokens after its timeout", node.ID)
					}
					for tokenID, at := range confirmedAt {
						if at < verifier.staleAt-freshnessTimeout && verifier.pages[rootName][tokenID] == 0 {
							t.Fatalf("node %s has verified a copy that lacks token %q", node.ID, tokenID)
						}
					}
				}
				return false
			}
			for _, tokenID := range generateIDs("a", 20) {
				c.injectFault(snapshots)
				node := c.Nodes[c.Random.IntN(len(c.Nodes))]
				node.Run(func() {
					c.services[node].Revoke(Token{ID: tokenID, ExpiresAt: c.WallTime().Add(time.Hour)}, func(err error) {
						if err == nil {
							confirmedAt[tokenID] = c.Now()
						}
					})
				})
				c.RunUntil(c.DrawDuration(c.DrawDuration(freshnessTimeout)), checkCopies)
			}
			c.Network.Heal()
			require.True(t, c.RunUntil(freshnessTimeout, func() bool { return !slices.ContainsFunc(c.Nodes, c.isStale) }))
		})
	}
}
