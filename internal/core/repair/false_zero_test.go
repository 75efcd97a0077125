package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/archive/fakearchive"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestPeersThatWereCutOffDoNotConfirmARolledBackDisk(t *testing.T) {
	for name, startsTwice := range map[string]bool{"one start": false, "two starts": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.Network.Isolate("d/1")
			c.Network.Isolate("e/1")
			c.RunFor(20 * time.Second)
			snapshot := c.Nodes[0].Disk.TakeSnapshot()
			c.publishSegments(2)
			c.RunFor(3 * time.Minute)
			for _, node := range c.Nodes[:3] {
				node.Crash()
			}
			c.Nodes[0].Disk.RestoreSnapshot(snapshot)
			if startsTwice { // The witness verifies the second start only against the first.
				c.Nodes[0].Start()
				c.RunFor(20 * time.Second)
				c.Nodes[0].KillProcess()
			}
			c.RunFor(time.Second) // No heartbeat of the old boot remains in flight.
			c.Network.Heal()
			for _, node := range c.Nodes[:3] {
				node.Start()
			}
			c.waitUntil(func() bool { return c.countStoredCopies() == 2*3 })
		})
	}
}

func TestRecentSegmentsOfALostFileAreCounted(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	sealed := c.publishSegments(1)
	c.RunFor(3 * time.Second)
	c.blockRepair()
	disk := c.Nodes[1].Disk
	disk.DiscardChunks(getKey(sealed))
	disk.IsRebuildingIndex = true
	c.waitUntil(c.engines[c.Nodes[1]].Lease.MayLackData)
	disk.IsRebuildingIndex = false
	c.RunFor(time.Second)
	c.requireNonzeroCount()
}

func TestRecentSegmentWithTwoReplicasIsCounted(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	c.Nodes[2].Crash()
	c.RunFor(20 * time.Second)
	require.Len(t, c.publishSegments(1).Replicas, 2)
	c.blockRepair()
	c.Nodes[2].Start()
	c.requireNonzeroCount()
}

func TestRecentSegmentThatOnlyAnotherStoreHasIsCounted(t *testing.T) {
	c := newCluster(t, withArchive(true))
	c.publishSegments(1)
	c.waitUntil(func() bool {
		descriptors := c.listDescriptors()
		return len(descriptors) > 0 && len(descriptors[0].Replicas) == 0
	})
	c.store, c.options.Repair.ArchiveLocation = &fakearchive.Store{}, "other store"
	for _, node := range c.Nodes {
		node.Restart()
	}
	c.RunFor(2 * time.Second) // The first tick of a boot sets the gauge.
	for start := c.Now(); c.Now() < start+2*time.Minute; c.RunFor(200 * time.Millisecond) {
		require.NotZero(t, c.sumGauge("baton_archive_backlog_segments"), "after %v", c.Now()-start)
	}
}
