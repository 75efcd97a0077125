package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestGroupWithoutAnIntactMajorityDoesNotAnswer(t *testing.T) {
	for _, erased := range [][]topology.NodeID{{nodeA, nodeB}, {nodeA, nodeB, nodeC}} {
		c := newCluster(t, 3)
		c.restrictLinks(proposerP, nodeA, nodeB)
		require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))
		for _, id := range erased {
			c.restartEmpty(id)
		}
		c.RunFor(10 * time.Second)
		require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 1).Outcome)
		require.Equal(t, 1, c.services[nodeA].GetStatus().LostShardCount)

		for _, id := range erased {
			c.GetNode(id).Crash()
			c.GetNode(id).CanBootstrap = true
			c.GetNode(id).Start()
		}
		c.waitUntilAllCaughtUp()
	}
}

func TestEpochOfALostRecordIsNotPromisedAgain(t *testing.T) {
	for _, usesBootstrapFile := range []bool{false, true} {
		c := newCluster(t, 3)
		c.restrictLinks(proposerP, nodeA, nodeB)
		require.Equal(t, Granted, c.runAccept(proposerP, newRecord(5, 1)))
		c.restartEmpty(nodeA)
		c.restartEmpty(nodeB)
		c.RunFor(10 * time.Second)
		for _, id := range []topology.NodeID{nodeA, nodeB} {
			if node := c.GetNode(id); usesBootstrapFile {
				node.Crash()
				node.CanBootstrap = true
				node.Start()
			} else {
				node.Run(c.services[id].AcceptDataLoss)
			}
		}
		c.waitUntilAllCaughtUp()
		for _, id := range []topology.NodeID{nodeA, nodeB} { // The minimum outlasts the disks that first had it.
			c.RunFor(30 * time.Second)
			c.restartEmpty(id)
			c.waitUntilAllCaughtUp()
		}
		c.RunFor(30 * time.Second)
		vote := c.runPrepare(proposerQ, 5)
		require.Equal(t, Preempted, vote.Outcome)
		require.Equal(t, Granted, c.runPrepare(proposerQ, vote.Promised+1).Outcome)
	}
}

func TestBootstrapSkipsTheLostEpochs(t *testing.T) {
	c := newCluster(t, 3)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(5, 1)))
	for _, node := range c.Nodes {
		node.Crash()
		node.Disk.Wipe()
	}
	c.RunFor(10 * time.Second)
	for _, node := range c.Nodes {
		node.CanBootstrap = true
		node.Start()
	}
	c.waitUntilAllCaughtUp()
	c.RunFor(10 * time.Second)
	require.Equal(t, Preempted, c.runPrepare(proposerQ, 5).Outcome)
}

func TestBootstrapFileIsIgnoredIfAPeerKnowsAnEarlierDisk(t *testing.T) {
	c := newCluster(t, 3)
	for _, id := range []topology.NodeID{nodeA, nodeB} {
		c.GetNode(id).Crash()
		c.GetNode(id).Disk.Wipe()
		c.GetNode(id).CanBootstrap = true
		c.GetNode(id).Start()
	}
	c.RunFor(10 * time.Second)
	require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 1).Outcome)
}

func TestAcceptorGetsTheRecordsThatItMissed(t *testing.T) {
	c := newCluster(t, 3)
	c.restrictLinks(proposerP, nodeA, nodeB)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))
	c.waitUntil(func() bool { return c.services[nodeC].GetLocalRecord(testStream).Revision == newRecord(1, 1).Revision })
}

func TestEarlierDiskIsDetectedAfterARestart(t *testing.T) {
	for _, hasBootstrapFile := range []bool{false, true} {
		c := newCluster(t, 3)
		c.GetNode(nodeC).Crash()
		c.GetNode(nodeB).Crash()
		for _, id := range []topology.NodeID{nodeA, nodeB} {
			c.GetNode(id).Crash()
			c.GetNode(id).Disk.Wipe()
			c.GetNode(id).CanBootstrap = hasBootstrapFile
			c.GetNode(id).Start()
			c.RunFor(time.Second)
			c.GetNode(id).Restart()
		}
		c.GetNode(nodeC).Start()
		c.RunFor(10 * time.Second)
		require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 1).Outcome)
		require.True(t, c.services[nodeA].local.HasLostDisk)
	}
}

func TestNewClusterStartsAfterAPowerLossAtAnyTime(t *testing.T) {
	for uptime := time.Duration(0); uptime < 200*time.Millisecond; uptime += time.Millisecond / 2 {
		services := map[topology.NodeID]*Service{}
		w := world.New(world.Config{Seed: uint64(uptime), Map: world.NewMap(3, 1, 1), OnStart: func(node *world.Node) {
			var err error
			services[node.ID], err = NewService(node.Env, node.Registers)
			require.NoError(t, err)
		}})
		w.Network.Latency = 10 * time.Microsecond
		w.GetNode(nodeA).Disk.RegisterSyncLatency = 30 * time.Millisecond
		w.RunFor(uptime)
		for _, node := range w.Nodes {
			node.Restart()
		}
		w.RunFor(5 * time.Second)
		for id, service := range services {
			require.True(t, service.GetStatus().IsCaughtUp && !service.MayLackData(), "node=%s, uptime=%v", id, uptime)
		}
	}
}
