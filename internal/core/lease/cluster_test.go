package lease

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const (
	testStream                                        = "news"
	nodeA, nodeB, nodeC, nodeD, nodeE topology.NodeID = "a/1", "b/1", "c/1", "d/1", "e/1"
	// The proposers are in no group.
	proposerP, proposerQ topology.NodeID = "p/1", "q/1"
)

// testCluster runs one Service per node of a simulated world.
type testCluster struct {
	*world.World
	t        testing.TB
	services map[topology.NodeID]*Service
}

// newStartingCluster returns acceptorCount acceptors and two proposers that have not caught up.
func newStartingCluster(t testing.TB, seed uint64, acceptorCount, shardCount int) *testCluster {
	c := &testCluster{t: t, services: map[topology.NodeID]*Service{}}
	clusterMap := world.NewMap(acceptorCount, 1, shardCount).WithNodes([]topology.Node{
		{ID: proposerP, Site: "p", Region: "p"}, {ID: proposerQ, Site: "q", Region: "q"},
	})
	c.World = world.New(world.Config{Seed: seed, Map: clusterMap, EncodeMessages: true, OnStart: func(node *world.Node) {
		service, err := NewService(node.Env, node.Registers)
		require.NoError(t, err)
		c.services[node.ID] = service
	}})
	return c
}

func newCluster(t testing.TB, acceptorCount int) *testCluster {
	c := newStartingCluster(t, 1, acceptorCount, 1)
	c.waitUntilAllCaughtUp()
	return c
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(30*time.Second, condition), "condition is still false after 30 s")
}

func (c *testCluster) isCaughtUp(node topology.NodeID) bool {
	return c.services[node].GetStatus().IsCaughtUp
}

func (c *testCluster) waitUntilCaughtUp(node topology.NodeID) {
	c.t.Helper()
	c.waitUntil(func() bool { return c.isCaughtUp(node) })
}

func (c *testCluster) waitUntilAllCaughtUp() {
	c.t.Helper()
	for _, node := range c.Nodes {
		c.waitUntilCaughtUp(node.ID)
	}
}

func (c *testCluster) restartWithDisk(id topology.NodeID, image world.DiskImage) {
	node := c.GetNode(id)
	node.Crash()
	node.Disk.RestoreSnapshot(image)
	node.Start()
}

func (c *testCluster) restartEmpty(id topology.NodeID) { c.restartWithDisk(id, world.DiskImage{}) }

// restrictLinks blocks the links from one node to all others but reachable.
func (c *testCluster) restrictLinks(from topology.NodeID, reachable ...topology.NodeID) {
	for _, node := range c.Nodes {
		if slices.Contains(reachable, node.ID) {
			c.Network.Unblock(from, node.ID)
		} else {
			c.Network.Block(from, node.ID)
		}
	}
}

// filterMessages applies getAction to the messages of type M, and delivers all others.
func filterMessages[M env.Message](c *testCluster, getAction func(world.Packet, M) world.Action) {
	c.Network.Filter = func(packet world.Packet) world.Action {
		if message, matches := packet.Message.(M); matches {
			return getAction(packet, message)
		}
		return world.Deliver
	}
}

// startOperation starts an operation on a node, and returns a function that waits for its result.
func startOperation[T any](c *testCluster, node topology.NodeID, start func(*Service, func(T))) (waitForResult func() T) {
	var result *T
	c.GetNode(node).Run(func() {
		start(c.services[node], func(value T) {
			require.Nil(c.t, result, "done was called twice")
			result = &value
		})
		require.Nil(c.t, result, "done was called in the starting event")
	})
	return func() T {
		c.waitUntil(func() bool { return result != nil })
		return *result
	}
}

// runQuery runs an operation that is expected to succeed.
func runQuery[T any](c *testCluster, node topology.NodeID, start func(*Service, func(T, error))) T {
	return startOperation(c, node, func(s *Service, done func(T)) {
		start(s, func(value T, err error) {
			require.NoError(c.t, err)
			done(value)
		})
	})()
}

func (c *testCluster) startPrepare(node topology.NodeID, epoch protocol.Epoch, claim Claim) func() Vote {
	return startOperation(c, node, func(s *Service, done func(Vote)) { s.Prepare(testStream, epoch, claim, done) })
}

func (c *testCluster) runPrepare(node topology.NodeID, epoch protocol.Epoch) Vote {
	return c.startPrepare(node, epoch, Claim{})()
}

func (c *testCluster) startAccept(node topology.NodeID, proposal record.Record) func() Vote {
	return startOperation(c, node, func(s *Service, done func(Vote)) { s.Accept(testStream, proposal, done) })
}

func (c *testCluster) runAccept(node topology.NodeID, proposal record.Record) Outcome {
	return c.startAccept(node, proposal)().Outcome
}

func (c *testCluster) runRead(node topology.NodeID) Snapshot {
	return runQuery(c, node, func(s *Service, done func(Snapshot, error)) { s.Read(testStream, done) })
}

func newRecord(epoch protocol.Epoch, version uint64) record.Record {
	return record.Record{Revision: record.Revision{Epoch: epoch, Version: version}, Owner: proposerP}
}
