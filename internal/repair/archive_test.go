package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/sim/world"
)

func TestCopiesStayUntilTheArchiveHasThem(t *testing.T) {
	c := newCluster(t, withArchive(true))
	c.store.IsUnavailable = true
	c.publishSegments(3)
	c.waitForGauge("baton_archive_backlog_bytes", 3*segmentBytes)
	wipeNode(c.Nodes[0])
	c.RunFor(5 * time.Minute)
	require.True(t, c.hasCopies(3))

	c.store.IsUnavailable = false
	c.waitForStoredCopies(0)
	c.waitForGauge("baton_archive_backlog_bytes", 0)
	require.Equal(t, len(c.published), c.GetCounter("baton_archived_bytes_total"))
	c.requireReadable(0)
}

func TestTwoVerifiedCopiesStayBesideASingleSiteArchive(t *testing.T) {
	c := newCluster(t, withArchive(false))
	sealed := c.publishSegments(3)
	require.True(t, c.Nodes[0].Disk.CorruptChunk(getKey(sealed), sealed.Start))
	c.waitForCopies(2)
	c.waitForStoredCopies(2 * 3)
	wipeNode(c.Nodes[0])
	c.waitForCopies(2)
	c.store.IsUnavailable = true
	c.requireReadable(0)
}

func TestDeletionDuringAnArchiveOutage(t *testing.T) {
	c := newCluster(t, withArchive(false))
	c.publishSegments(70)
	c.waitForCopies(2)
	c.RunFor(2 * time.Minute)
	c.store.IsUnavailable = true
	c.deleteStream()
	c.waitForStoredCopies(0)
	require.Equal(t, 70, c.store.Objects.Len())
	c.store.IsUnavailable = false
	c.waitUntil(func() bool { return c.store.Objects.Len() == 0 && len(c.listDescriptors()) == 0 })
}

func TestObjectUploadedAfterThePurgeIsDeletedDespiteACrash(t *testing.T) {
	c := newCluster(t, withArchive(true))
	c.publishSegments(1)
	// An upload first syncs its intent, and then reads the copy, which is delayed here.
	var uploader *world.Node
	require.True(t, c.RunUntil(time.Minute, func() bool {
		index := slices.IndexFunc(c.Nodes, (*world.Node).HasUnsyncedRegisters)
		if index >= 0 && c.GetCounter("baton_repair_inspections_total") > 0 {
			uploader = c.Nodes[index]
		}
		return uploader != nil
	}))
	uploader.Disk.ReadLatency = 2 * time.Minute
	c.RunFor(time.Second)
	uploader.Disk.ReadLatency, uploader.Disk.ChunkSyncLatency = 0, time.Hour
	c.deleteStream()
	c.waitUntil(func() bool { return len(c.listDescriptors()) == 0 })
	require.True(t, c.RunUntil(3*time.Minute, func() bool { return c.store.Objects.Len() == 1 }))
	uploader.Restart()
	c.waitUntil(func() bool { return c.store.Objects.Len() == 0 })
}
