package repair_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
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

func TestSweepDeletesObjectsUploadedAfterThePurge(t *testing.T) {
	c := newCluster(t, withArchive(true))
	sealed := c.publishSegments(3)
	c.waitForStoredCopies(0)
	uploads := maps.Collect(c.store.Objects.All())
	c.deleteStream()
	c.waitUntil(func() bool { return c.store.Objects.Len() == 0 && len(c.listDescriptors()) == 0 })

	// No record is evidence against the object of an unknown stream, which the sweep visits first.
	unknownKey := record.SegmentKey{Stream: "0", ID: sealed.ID}
	uploads[unknownKey] = uploads[getKey(sealed)]
	for key, chunks := range uploads {
		c.store.Objects.Set(key, chunks)
	}
	for _, node := range c.Nodes {
		node.Restart()
	}
	c.waitUntil(func() bool { return c.store.Objects.Len() <= 1 })
	require.Contains(t, maps.Collect(c.store.Objects.All()), unknownKey)
}
