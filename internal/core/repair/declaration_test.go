package repair_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/membership"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/node/archive/fakearchive"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func (c *testCluster) attemptDeclaration(node *world.Node, waivers ...membership.Obstacle) error {
	return c.declareNodesLost([]topology.NodeID{node.ID}, waivers)
}

func (c *testCluster) declareNodesLost(nodes []topology.NodeID, waivers membership.Waivers) error {
	_, err := awaitResult(c, func(e *engine.Engine, done func(bool, error)) {
		e.Membership.DeclareLost(nodes, waivers, func(err error) { done(true, err) })
	})
	return err
}

// overrideDeclaration waives every obstacle that a refusal names.
func (c *testCluster) overrideDeclaration(nodes ...topology.NodeID) {
	c.t.Helper()
	var waivers membership.Waivers
	for err := c.declareNodesLost(nodes, nil); err != nil; err = c.declareNodesLost(nodes, waivers) {
		var refusal *membership.ObstacleError
		require.ErrorAs(c.t, err, &refusal)
		require.NotContains(c.t, waivers, refusal.Obstacles[0])
		waivers = append(waivers, refusal.Obstacles...)
	}
}

// awaitDeclaration repeats a declaration for as long as the HTTP API does.
func (c *testCluster) awaitDeclaration(node *world.Node, waivers ...membership.Obstacle) error {
	for deadline := c.Now() + 14*time.Second; ; c.RunFor(time.Second) {
		err := c.attemptDeclaration(node, waivers...)
		if err == nil || c.Now() >= deadline {
			return err
		}
	}
}

func TestTwoRebootsShowALossOnlyForARolledBackDisk(t *testing.T) {
	for name, isRolledBack := range map[string]bool{"intact": false, "rolled back": true} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithMap(t, world.NewMap(3, 1, 2))
			lost, rebooted := c.Nodes[0], c.Nodes[1]
			snapshot := rebooted.Disk.TakeSnapshot()
			c.publishSegments(2)
			c.RunFor(3 * time.Minute)
			lost.Crash()
			rebooted.Crash()
			if isRolledBack {
				rebooted.Disk.RestoreSnapshot(snapshot)
			}
			for range 2 {
				rebooted.Restart()
				c.RunFor(30 * time.Second)
			}
			require.Equal(t, isRolledBack, c.engines[rebooted].Lease.MayLackData())
			require.ErrorContains(t, c.attemptDeclaration(lost), "[b/1] may have lost data")
		})
	}
}

func TestPeerThatMissedABootReportsOnlyARolledBackDisk(t *testing.T) {
	testenv.SkipSlowTest(t)
	for name, isRolledBack := range map[string]bool{"intact": false, "rolled back": true} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithMap(t, world.NewMap(5, 1, 2))
			lost, rebooted, isolated := c.Nodes[0], c.Nodes[1], c.Nodes[4]
			c.publishSegments(2)
			c.RunFor(3 * time.Minute)
			c.Network.Isolate(isolated.ID)
			rebooted.Restart()
			c.RunFor(3 * time.Minute)
			snapshot := rebooted.Disk.TakeSnapshot()
			rebooted.Restart()
			c.RunFor(3 * time.Minute)
			lost.Crash()
			rebooted.Crash()
			if isRolledBack {
				rebooted.Disk.RestoreSnapshot(snapshot)
			}
			c.Network.Heal()
			rebooted.Start()
			c.Network.Filter = func(packet world.Packet) world.Action {
				if hasType(packet, "*repair.backlogReply") { // The audit of a large disk takes hours.
					return world.Drop
				}
				return world.Deliver
			}
			c.RunFor(30 * time.Second)
			require.Equal(t, isRolledBack, c.engines[rebooted].Lease.MayLackData())
			require.ErrorContains(t, c.attemptDeclaration(lost), "[b/1] may have lost data")
			c.Network.Filter = nil
			c.RunFor(time.Minute)
			require.NoError(t, c.attemptDeclaration(lost))
		})
	}
}

func TestRolledBackDiskMakesADeclarationNeedTheFlag(t *testing.T) {
	for name, test := range map[string]struct {
		snapshotDelay time.Duration
		stopNode      func(*world.Node)
		restartsPeer  bool
	}{
		"a peer knows, and the snapshot is audited":   {3 * time.Minute, (*world.Node).Crash, false},
		"a peer knows, and the snapshot is unaudited": {6 * time.Second, (*world.Node).Crash, false},
		"only the witness knows":                      {3 * time.Minute, (*world.Node).KillProcess, true},
		"nobody knows":                                {3 * time.Minute, (*world.Node).Crash, true},
	} {
		t.Run(name, func(t *testing.T) {
			requireRefusalAfterRollback(t, test.snapshotDelay, test.stopNode, test.restartsPeer)
		})
	}
}

// requireRefusalAfterRollback rolls back one of the two disks with a segment, and declares the other one lost.
func requireRefusalAfterRollback(t *testing.T, snapshotDelay time.Duration, stopNode func(*world.Node), restartsPeer bool) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	restored, holder, absent := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.publishSegments(1)
	c.RunFor(3 * time.Minute)
	absent.Crash()
	restored.Restart() // A peer cannot confirm this disk, so an audit starts.
	c.RunFor(time.Second)
	absent.Start()
	c.RunFor(snapshotDelay)
	snapshot := restored.Disk.TakeSnapshot()
	c.RunFor(3 * time.Minute)
	absent.Crash()
	c.RunFor(20 * time.Second)
	c.publishSegments(1)
	c.RunFor(3 * time.Minute)

	c.blockRepair()
	stopNode(restored)
	restored.Disk.RestoreSnapshot(snapshot)
	c.RunFor(time.Second)
	if restartsPeer {
		holder.Restart()
	}
	restored.Start()
	absent.Start()
	c.RunFor(time.Minute)
	holder.Crash()
	c.RunFor(5 * time.Second)
	require.ErrorContains(t, c.attemptDeclaration(holder), "[a/1] may have lost data")

	c.Network.Filter = nil
	holder.Start()
	c.waitUntil(func() bool { return !c.engines[restored].Lease.MayLackData() })
}

func TestErasedDiskIsNotRestoredWhileItLacksAnUnauditedSegment(t *testing.T) {
	for name, isSealed := range map[string]bool{"sealed": true, "open": false} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithMap(t, world.NewMap(3, 1, 2))
			erased, holder, absent := c.Nodes[0], c.Nodes[1], c.Nodes[2]
			absent.Crash()
			c.RunFor(5 * time.Second)
			sealSegment := c.openSegment(record.SessionAttributes{})
			if isSealed {
				sealSegment()
				c.waitUntil(func() bool { return c.readRecord().Open == nil })
			}
			c.filterPackets(world.Drop, func(packet world.Packet) bool {
				return hasType(packet, "*read.fetchReply") || hasType(packet, "*read.fetchPiece") || hasType(packet, "*segment.Append")
			})
			wipeNode(erased)
			absent.Start()
			c.RunFor(time.Minute)
			holder.Crash()
			c.RunFor(5 * time.Second)
			require.ErrorContains(t, c.attemptDeclaration(holder), "[a/1] may have lost data")

			c.Network.Filter = nil
			holder.Start()
			c.waitUntil(func() bool { return !c.engines[erased].Lease.MayLackData() })
		})
	}
}

func TestErasedDiskIsNotRestoredWhileAnArchivedSegmentHasOneCopy(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2), withArchive(false))
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		return hasType(packet, "*segment.Append") && packet.To == "c/1"
	})
	c.publishSegments(1)
	c.Nodes[2].Crash()
	c.waitUntil(func() bool {
		descriptors := c.listDescriptors()
		return len(descriptors) > 0 && descriptors[0].Archived
	})
	require.False(t, c.listDescriptors()[0].IsAudited)
	c.store.IsUnavailable = true
	c.blockRepair()
	wipeNode(c.Nodes[0])
	c.Nodes[2].Start()
	c.RunFor(time.Minute)
	require.True(t, c.engines[c.Nodes[0]].Lease.MayLackData())
}

func TestSecondDeclarationNeedsNoFlagOnceNothingDependsOnItsNode(t *testing.T) {
	testenv.SkipSlowTest(t)
	c := newClusterWithMap(t, world.NewMap(7, 1, 8))
	sealed := c.publishSegments(1)
	c.RunFor(3 * time.Minute)
	first, second := c.GetNode(sealed.Replicas[0].Node), c.GetNode(sealed.Replicas[1].Node)
	c.blockRepair()
	first.Crash()
	c.RunFor(5 * time.Second)
	require.NoError(t, c.awaitDeclaration(first))
	c.RunFor(time.Minute)
	second.Crash()
	c.RunFor(time.Minute)
	require.ErrorContains(t, c.attemptDeclaration(second), "[a/1] are lost, and their data is not repaired yet")
	c.Network.Filter = nil
	c.RunFor(3 * time.Minute)
	require.NoError(t, c.attemptDeclaration(second))
	c.waitForCopies(3)
	c.requireReadable(0)
}

func TestDeclarationNamesAnUnrecoverableStreamUntilItsDeletion(t *testing.T) {
	c := newCluster(t)
	c.setDisksFull(true)
	c.Nodes[0].Disk.IsFull, c.Nodes[1].Disk.IsFull = false, false
	c.RunFor(5 * time.Second)
	c.publishSegments(2)
	c.Nodes[0].Crash()
	c.Nodes[1].Crash()
	c.setDisksFull(false)
	c.RunFor(5 * time.Second)
	getUnrecoverableStream := func() string {
		progress, err := awaitResult(c, func(e *engine.Engine, done func(membership.Progress, error)) { e.Membership.GetProgress(done) })
		require.NoError(t, err)
		return progress.Nodes[0].UnrecoverableStream
	}
	c.overrideDeclaration(c.Nodes[0].ID)
	c.RunFor(time.Minute)
	require.Empty(t, getUnrecoverableStream(), "the other replica may return")
	c.overrideDeclaration(c.Nodes[1].ID)
	c.RunFor(time.Minute)
	require.Equal(t, stream, getUnrecoverableStream())
	c.deleteStream()
	require.Empty(t, getUnrecoverableStream())
	c.publishSegments(1)
	require.Empty(t, getUnrecoverableStream(), "the new broadcast is intact")
	c.waitUntil(func() bool { return c.Nodes[2].Env.Topology.Map().Nodes[0].IsRepaired })
}

// stopArchivedReplicas archives a segment, and stops the two nodes that keep a copy.
func (c *testCluster) stopArchivedReplicas() (sealed record.Descriptor, stopped []topology.NodeID) {
	c.publishSegments(1)
	c.waitForCopies(2)
	c.waitForStoredCopies(2)
	sealed = c.listDescriptors()[0]
	for _, replica := range sealed.Replicas {
		c.GetNode(replica.Node).Crash()
		stopped = append(stopped, replica.Node)
	}
	return sealed, stopped
}

// findUnrecoverableStream returns "" if the progress of no lost node names a stream.
func (c *testCluster) findUnrecoverableStream() (name string) {
	progress, err := awaitResult(c, func(e *engine.Engine, done func(membership.Progress, error)) { e.Membership.GetProgress(done) })
	require.NoError(c.t, err)
	for _, node := range progress.Nodes {
		name = cmp.Or(name, node.UnrecoverableStream)
	}
	return name
}

func TestSegmentThatTheArchiveDoesNotReturnIsNamedAndSalvaged(t *testing.T) {
	for name, injectFault := range map[string]func(*fakearchive.Store, record.SegmentKey){
		"missing object": func(store *fakearchive.Store, key record.SegmentKey) { store.Objects.Delete(key) },
		"truncated object": func(store *fakearchive.Store, key record.SegmentKey) {
			chunks, _ := store.Objects.Get(key)
			store.Objects.Set(key, chunks[:1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, withArchive(false))
			sealed, lostNodes := c.stopArchivedReplicas()
			injectFault(c.store, getKey(sealed))
			c.RunFor(5 * time.Second)
			c.overrideDeclaration(lostNodes...)
			c.waitUntil(func() bool { return c.findUnrecoverableStream() == stream })

			holder := c.GetNode(lostNodes[0])
			c.filterPackets(world.Drop, func(packet world.Packet) bool {
				return !packet.Message.Route().IsSalvage && (packet.To == holder.ID || packet.From.Node == holder.ID)
			})
			c.startWithSalvage(holder)
			c.RunFor(time.Minute)
			holder.Crash()
			c.requireReadable(0)
			require.Empty(t, c.findUnrecoverableStream())
		})
	}
}

func TestOutageOfTheArchiveNamesNoStream(t *testing.T) {
	c := newCluster(t, withArchive(false))
	_, lostNodes := c.stopArchivedReplicas()
	c.store.IsUnavailable = true
	c.RunFor(5 * time.Second)
	c.overrideDeclaration(lostNodes...)
	hasUnrepairedNode := func() bool {
		return slices.ContainsFunc(c.getRunningNode().Env.Topology.Map().Nodes, topology.Node.IsUnrepaired)
	}
	for range 30 {
		c.RunFor(3 * time.Second)
		require.Empty(t, c.findUnrecoverableStream())
		require.True(t, hasUnrepairedNode())
	}
	c.store.IsUnavailable = false
	c.waitUntil(func() bool { return !hasUnrepairedNode() })
	c.requireReadable(0)
}

func TestSegmentThatTheArchiveReturnsIsNotNamed(t *testing.T) {
	c := newCluster(t, withArchive(false))
	_, lostNodes := c.stopArchivedReplicas()
	c.RunFor(5 * time.Second)
	c.overrideDeclaration(lostNodes...)
	c.waitUntil(func() bool {
		require.Empty(t, c.findUnrecoverableStream())
		return !slices.ContainsFunc(c.getRunningNode().Env.Topology.Map().Nodes, topology.Node.IsUnrepaired)
	})
	c.store.IsUnavailable = true
	c.requireReadable(0)
}

func TestRepeatedDeclarationIsStoredOnce(t *testing.T) {
	c := newCluster(t)
	c.Nodes[4].Crash()
	c.RunFor(5 * time.Second)
	c.filterPackets(world.Drop, func(packet world.Packet) bool { return hasType(packet, "*membership.statusReply") })
	for range 5 {
		require.ErrorContains(t, c.attemptDeclaration(c.Nodes[4]), "needs a reply from a majority")
	}
	leases := c.engines[c.Nodes[1]].Lease
	require.Len(t, leases.ListPendingLosses(), 1)
	c.Network.Filter = nil
	c.waitUntil(func() bool { return len(leases.ListPendingLosses()) == 0 })
}
