package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestDamageThatAStartFindsIsCountedAndRepaired(t *testing.T) {
	testenv.SkipSlowTest(t)
	for name, damage := range map[string]func(*world.Disk, record.Descriptor){
		"lost file": func(disk *world.Disk, sealed record.Descriptor) { disk.DiscardChunks(getKey(sealed)) },
		"corrupt chunk": func(disk *world.Disk, sealed record.Descriptor) {
			disk.CorruptChunk(getKey(sealed), sealed.Start)
			disk.DamagedAtStart = []record.SegmentKey{getKey(sealed)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newAuditedCluster(t, 2, withOptions(func(options *repair.Options) { options.ScrubBytesPerSecond = 0 }))
			sealed := c.listDescriptors()[1]
			c.blockRepair()
			c.Nodes[1].KillProcess()
			damage(c.Nodes[1].Disk, sealed)
			c.Nodes[1].Start()
			c.requireNonzeroCount()
			c.Nodes[1].Restart()
			c.requireNonzeroCount()
			c.Nodes[2].Crash()
			c.requireEraseRefused(c.Nodes[2], "")
			c.Nodes[2].Start()
			c.Network.Filter = nil
			c.waitForCount(0)
			require.True(t, c.hasCopies(3))
		})
	}
}

func TestCopiesOnAStalledDiskAreReplaced(t *testing.T) {
	for index := 1; index < 3; index++ {
		t.Run(fmt.Sprintf("node_index=%d", index), func(t *testing.T) {
			c := newAuditedCluster(t, 1)
			c.stalledNode = c.Nodes[index]
			disk := c.stalledNode.Disk
			disk.ReadLatency, disk.ChunkSyncLatency, disk.RegisterSyncLatency = time.Hour, time.Hour, time.Hour
			c.RunFor(time.Minute)
			require.True(t, c.hasCopies(3))
			for _, replica := range c.listDescriptors()[0].Replicas {
				require.NotEqual(t, c.stalledNode.ID, replica.Node)
			}
		})
	}
}

func TestCopyThatLaggedAtTheSealIsNoScrubError(t *testing.T) {
	c := newCluster(t, withOptions(func(options *repair.Options) { options.ScrubInterval = time.Minute }))
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		return packet.To == c.Nodes[2].ID && (hasType(packet, "*segment.Append") && len(c.published) > segmentBytes || hasType(packet, "*repair.transferRequest"))
	})
	disconnect := c.openSegment(record.SessionAttributes{})
	c.appendChunk()
	disconnect()
	c.RunFor(5 * time.Minute)
	require.Equal(t, 1, c.countUnderReplicated())
	require.Zero(t, c.GetCounter("baton_scrub_errors_total"))
}

func TestRepairDoesNotTrustThePageCache(t *testing.T) {
	c := newAuditedCluster(t, 1, withOptions(func(options *repair.Options) { options.ScrubBytesPerSecond = 0 }))
	sealed, disk := c.listDescriptors()[0], c.Nodes[1].Disk
	c.Nodes[1].KillProcess()
	disk.CachesAllChunks, disk.DamagedAtStart = true, []record.SegmentKey{getKey(sealed)}
	disk.CorruptChunk(getKey(sealed), sealed.Start)
	disk.CorruptChunk(getKey(sealed), sealed.End-1)
	// No source has the whole segment, so the last chunk arrives in a later piece than the first.
	c.Nodes[0].Disk.CorruptChunk(getKey(sealed), sealed.Start+chunkBytes)
	c.Nodes[2].Disk.CorruptChunk(getKey(sealed), sealed.Start+2*chunkBytes)
	c.Nodes[1].Start()
	c.RunFor(time.Minute)
	require.Len(t, disk.ListChunks(getKey(sealed)), segmentBytes/chunkBytes)
}
