package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/membership"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func withoutScrubber() func(*testCluster) {
	return withOptions(func(options *repair.Options) { options.ScrubBytesPerSecond = 0 })
}

// publishTwoCopies seals a segment that only the first two nodes have, and blocks its repair.
func (c *testCluster) publishTwoCopies() record.Descriptor {
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		return repair.IsCopyRequest(packet.Message) || hasType(packet, "*read.fetchRequest") ||
			hasType(packet, "*segment.Append") && packet.To != c.Nodes[0].ID && packet.To != c.Nodes[1].ID
	})
	sealed := c.publishSegments(1)
	require.Equal(c.t, 2, c.countStoredCopies())
	return sealed
}

// corruptCopy makes a read of node's copy find a corrupt chunk.
func (c *testCluster) corruptCopy(node *world.Node, sealed record.Descriptor, chunkIndex int) {
	offset := sealed.Start + protocol.Offset(chunkIndex*chunkBytes)
	require.True(c.t, node.Disk.CorruptChunk(getKey(sealed), offset))
	sealed.Replicas = []record.Replica{{Node: node.ID}}
	node.Run(func() {
		source := read.SegmentRange{Stream: stream, Segment: sealed, From: offset, End: sealed.End}
		c.engines[node].Reads.FetchChunks(source, read.PurposeRepair, func([]protocol.Chunk, func()) {}, func(error) {})
	})
	c.RunFor(time.Second)
}

// requireLastingRefusal repeats the declaration before, during and after the scans that follow a fault.
func (c *testCluster) requireLastingRefusal(commanded, lost *world.Node, expected string) {
	c.t.Helper()
	for range 20 {
		c.RunFor(3 * time.Second)
		var refusal error
		commanded.Run(func() {
			c.engines[commanded].Membership.DeclareLost([]topology.NodeID{lost.ID}, nil, func(err error) { refusal = err })
		})
		c.RunUntil(time.Minute, func() bool { return refusal != nil })
		require.ErrorContains(c.t, refusal, expected)
	}
}

func TestKnownCorruptionMakesADeclarationNeedTheFlag(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2), withoutScrubber())
	sealed := c.publishTwoCopies()
	c.Nodes[1].Crash()
	c.corruptCopy(c.Nodes[0], sealed, 1)
	c.requireLastingRefusal(c.Nodes[2], c.Nodes[1], `[a/1] have unreadable copies that are not repaired yet, as of stream "news"`)

	c.Network.Filter = nil
	c.Nodes[1].Start()
	c.RunFor(3 * time.Minute)
	c.Nodes[1].Crash()
	c.RunFor(3 * time.Second)
	require.NoError(t, c.awaitDeclaration(c.Nodes[1]))
	c.requireReadable(0)
}

func TestSilentNodeMakesADeclarationNeedTheFlag(t *testing.T) {
	for name, silenceNode := range map[string]func(*testCluster, *world.Node){
		"stopped": func(_ *testCluster, node *world.Node) { node.Crash() },
		"cut off from the commanded node": func(c *testCluster, node *world.Node) {
			c.Network.Block(node.ID, c.Nodes[2].ID)
			c.Network.Block(c.Nodes[2].ID, node.ID)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.publishTwoCopies()
			holder, wiped := c.Nodes[0], c.Nodes[1]
			holder.Crash()
			wipeNode(wiped)
			c.RunFor(5 * time.Second)
			silenceNode(c, wiped)
			c.requireLastingRefusal(c.Nodes[2], holder, "[b/1] did not report on their disks")
		})
	}
}

func TestSilentNodeNeedsNoFlagOnceOthersHaveEveryCopy(t *testing.T) {
	c := newAuditedCluster(t, 2)
	c.Nodes[0].Crash()
	c.Nodes[1].Crash()
	c.RunFor(3 * time.Second)
	require.ErrorContains(t, c.attemptDeclaration(c.Nodes[0]), "[b/1] did not report")
	c.RunFor(time.Minute)
	require.NoError(t, c.attemptDeclaration(c.Nodes[0]))
	c.requireReadable(0)
}

func TestDeadSiteAndAnAuditedRebootNeedNoFlag(t *testing.T) {
	c := newAuditedCluster(t, 2)
	c.Nodes[0].Crash()
	c.Nodes[1].Restart()
	c.RunFor(3 * time.Second)
	require.ErrorContains(t, c.attemptDeclaration(c.Nodes[0]), "[b/1] may have lost data: they rebooted")
	c.RunFor(30 * time.Second)
	require.True(t, c.engines[c.Nodes[1]].Repair.DescribeDisk().IsConfirmed)
	require.NoError(t, c.attemptDeclaration(c.Nodes[0]))
}

func TestRepeatedDeclarationAdvancesTheScansThatItAwaits(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(5, 1, 10))
	c.publishSegments(1)
	c.Nodes[0].Crash()
	c.Nodes[1].Restart()
	deadline := c.Now() + 13*time.Second // The HTTP API repeats the command for 14 s.
	for c.attemptDeclaration(c.Nodes[0]) != nil {
		require.Less(t, c.Now(), deadline)
		c.RunFor(time.Second)
	}
}

func TestReportsSufficeWhileCanEraseRefuses(t *testing.T) {
	c := newCluster(t)
	c.publishTwoCopies()
	c.Nodes[0].Crash()
	c.Nodes[1].KillProcess()
	c.Nodes[1].Start()
	c.RunFor(time.Minute)
	c.requireEraseRefused(c.Nodes[0], "lack another copy too")
	require.NoError(t, c.awaitDeclaration(c.Nodes[0]))
}

func TestLossThatOnlyAScanFoundMakesADeclarationNeedTheFlag(t *testing.T) {
	c := newCluster(t, withoutScrubber())
	sealed := c.publishTwoCopies()
	c.Nodes[1].Run(func() { c.Nodes[1].Chunks.Delete(getKey(sealed), func(error) {}) })
	c.Nodes[0].Crash()
	c.RunFor(30 * time.Second)
	require.ErrorContains(t, c.attemptDeclaration(c.Nodes[0]), `acked data: 1 segments have no complete copy on any other node; see stream "news"`)
}

func TestDiskThatRelease3ConfirmedIsAuditedAgain(t *testing.T) {
	const inventoryKey, baseBootKey, auditedBaseBootKey = "inventory.v1", 7, 9
	c := newAuditedCluster(t, 1)
	upgraded := c.Nodes[0]
	registers := upgraded.Disk.ListRegisters()
	var stored map[int]any
	require.NoError(t, cbor.Unmarshal(registers[slices.IndexFunc(registers, func(entry env.KeyValue) bool { return entry.Key == inventoryKey })].Value, &stored))
	stored[baseBootKey] = stored[auditedBaseBootKey]
	delete(stored, auditedBaseBootKey)
	value, err := cbor.Marshal(stored)
	require.NoError(t, err)
	upgraded.Run(func() { upgraded.Registers.Write([]env.KeyValue{{Key: inventoryKey, Value: value}}, func(error) {}) })
	c.RunFor(time.Second)
	upgraded.KillProcess()
	upgraded.Start()
	require.False(t, c.engines[upgraded].Repair.DescribeDisk().IsConfirmed)
	c.waitUntil(func() bool { return c.engines[upgraded].Repair.DescribeDisk().IsConfirmed })
}

func TestWitnessDetectsARollbackOfARepairCopy(t *testing.T) {
	c := newCluster(t)
	sealed := c.publishTwoCopies()
	target := c.Nodes[4]
	c.Network.Filter = nil
	snapshot := target.Disk.TakeSnapshot()
	c.runOperation(func(e *engine.Engine, done func(error)) { e.Repair.RequestCopy(target.ID, stream, sealed, done) })
	target.KillProcess()
	target.Disk.RestoreSnapshot(snapshot)
	target.Start()
	require.True(t, c.engines[target].Lease.MayLackData())
}

// returnToEarlierDisk runs the first node on an empty disk without its witness, and calls useNewDisk. It then
// stops the nodes that remember that boot, and starts the first with its earlier disk and witness.
func (c *testCluster) returnToEarlierDisk(informedNodes []*world.Node, useNewDisk func()) {
	moved := c.Nodes[0]
	moved.KillProcess()
	memory, snapshot := moved.WitnessMemory, moved.Disk.TakeSnapshot()
	moved.WitnessMemory = nil
	wipeNode(moved)
	c.RunFor(3 * time.Minute)
	useNewDisk()
	for _, node := range informedNodes {
		node.KillProcess()
	}
	moved.Disk.RestoreSnapshot(snapshot)
	moved.WitnessMemory = memory
	moved.Start()
}

func TestEarlierDiskWithItsOwnWitnessIsNoEvidence(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	moved, holder, behind := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.publishSegments(1)
	c.RunFor(3 * time.Minute)
	c.returnToEarlierDisk(c.Nodes, func() {
		behind.KillProcess()
		c.RunFor(5 * time.Second)
		c.publishSegments(1)
	})
	c.RunFor(time.Second)
	require.False(t, c.engines[moved].Repair.DescribeDisk().IsConfirmed, "no peer has replied yet")
	behind.Start()
	c.RunFor(5 * time.Second)
	moved.KillProcess()
	moved.Start()
	c.requireLastingRefusal(behind, holder, "[a/1] may have lost data that is not restored")
	require.False(t, c.engines[moved].Repair.DescribeDisk().IsConfirmed)

	holder.Start()
	c.waitUntil(func() bool { return !c.engines[moved].Lease.MayLackData() })
	c.requireReadable(0)
}

func TestEarlierDiskWithItsOwnWitnessIsAudited(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(7, 1, 8), withoutScrubber())
	require.True(t, c.isMissingCopyRestoredAfterAMissedBoot())
}

func TestKnownIssueNodeWithoutAShardTrustsAWitnessThatMissedABoot(t *testing.T) {
	knownissue.ExpectFailure(t, "K1426", "the audit was skipped")
	c := newClusterWithMap(t, world.NewMap(7, 1, 1), withoutScrubber())
	require.NotContains(t, c.Nodes[0].InitialMap.GetAcceptors(stream), c.Nodes[0].ID)
	require.True(t, c.isMissingCopyRestoredAfterAMissedBoot(), "the audit was skipped")
}

// isMissingCopyRestoredAfterAMissedBoot has peers in two sites miss the other boot, so they agree that the node may skip its audit.
func (c *testCluster) isMissingCopyRestoredAfterAMissedBoot() bool {
	c.RunFor(3 * time.Minute)
	informedNodes := c.Nodes[:5]
	for _, node := range c.Nodes[5:] {
		c.Network.Isolate(node.ID)
	}
	var sealed record.Descriptor
	c.returnToEarlierDisk(informedNodes, func() {
		sealed = c.publishSegments(1)
		c.RunFor(3 * time.Minute)
		require.Contains(c.t, c.Nodes[0].Disk.ListSegments(), getKey(sealed))
	})
	c.Network.Heal()
	c.RunFor(5 * time.Second)
	for _, node := range informedNodes[1:] {
		node.Start()
	}
	c.RunFor(3 * time.Minute)
	return slices.Contains(c.Nodes[0].Disk.ListSegments(), getKey(sealed))
}

func TestDeclarationReadsTheCopyThatWouldBecomeTheLast(t *testing.T) {
	for name, isCorrupt := range map[string]bool{"intact": false, "corrupt": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, withoutScrubber())
			sealed := c.publishTwoCopies()
			require.True(t, !isCorrupt || c.Nodes[0].Disk.CorruptChunk(getKey(sealed), chunkBytes))
			c.Nodes[1].Crash()
			c.RunFor(3 * time.Second)
			if !isCorrupt {
				require.NoError(t, c.awaitDeclaration(c.Nodes[1]))
				return
			}
			require.ErrorContains(t, c.awaitDeclaration(c.Nodes[1]), "[obstacle damaged:a/1]")
			waivers := []membership.Obstacle{{Kind: membership.ObstacleDamaged, Subject: "a"}, {Kind: membership.ObstacleLastCopies, Subject: "0"}}
			require.ErrorContains(t, c.awaitDeclaration(c.Nodes[1], waivers...), `see stream "news" [obstacle last-copies:1]`)
			waivers[1].Subject = "1"
			require.NoError(t, c.awaitDeclaration(c.Nodes[1], waivers...))
		})
	}
}

func TestDeclarationReadsTheCopiesOfABlockedOpenSegment(t *testing.T) {
	c := newCluster(t, withoutScrubber())
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		return hasType(packet, "*segment.Append") && packet.To != c.Nodes[0].ID && packet.To != c.Nodes[1].ID
	})
	c.openSegment(record.SessionAttributes{})
	c.Nodes[0].Crash()
	c.Nodes[1].Restart()
	c.RunFor(time.Minute)
	require.True(t, c.Nodes[1].Disk.CorruptChunk(getKey(*c.readRecord().Open), 0))
	require.ErrorContains(t, c.awaitDeclaration(c.Nodes[0], membership.Obstacle{Kind: membership.ObstacleUnconfirmed}), "[obstacle damaged:b/1]")
	require.NotNil(t, c.readRecord().Open)
}

func TestOpenSegmentOfAMissedBootVoidsTheConfirmation(t *testing.T) {
	for name, hasMissedBoot := range map[string]bool{"missed boot": true, "process restart": false} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithMap(t, world.NewMap(7, 1, 1), withoutScrubber())
			moved := c.Nodes[0]
			require.NotContains(t, moved.InitialMap.GetAcceptors(stream), moved.ID, "an incarnation would show the missed boot")
			c.RunFor(3 * time.Minute)
			var holder *world.Node
			publishAndStop := func() {
				c.openSegment(record.SessionAttributes{})
				holder = c.GetNode(c.readRecord().Open.Replicas[1].Node)
				third := c.GetNode(c.readRecord().Open.Replicas[2].Node)
				for _, node := range c.Nodes {
					node.KillProcess()
				}
				third.WitnessMemory = nil // The segment stays open.
			}
			if hasMissedBoot {
				c.returnToEarlierDisk(nil, publishAndStop)
			} else {
				publishAndStop()
			}
			for _, node := range c.Nodes {
				if node != holder && !node.IsRunning() {
					node.Start()
				}
			}
			c.RunFor(time.Minute)
			require.True(t, c.engines[moved].Repair.DescribeDisk().IsConfirmed)
			third := c.readRecord().Open.Replicas[2].Node
			err := c.awaitDeclaration(holder, membership.Obstacle{Kind: membership.ObstacleUnconfirmed, Subject: string(third)})
			if hasMissedBoot {
				require.ErrorContains(t, err, "[obstacle unconfirmed:a/1]")
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestOpenSegmentOnRelease4CountsAsUnread(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(5, 1, 2).WithMinRelease(topology.Release4), withoutScrubber(), func(c *testCluster) { c.release4Node = "b/1" })
	c.openSegment(record.SessionAttributes{})
	declared, older := c.Nodes[0], c.Nodes[1]
	declared.Crash()
	older.Restart()
	c.RunFor(time.Minute)
	c.filterPackets(world.Hold, func(packet world.Packet) bool {
		return packet.To == older.ID && hasType(packet, "*repair.transferRequest")
	})
	require.ErrorContains(t, c.awaitDeclaration(declared, membership.Obstacle{Kind: membership.ObstacleUnconfirmed}), "[obstacle unread]")
	require.Empty(t, c.Network.Held)
}
