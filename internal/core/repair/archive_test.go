package repair_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/node/archive/fakearchive"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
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

func TestFormerCoordinatorExportsZeroDuringAnArchiveOutage(t *testing.T) {
	for index := range 3 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			c := newClusterWithMap(t, world.NewMap(3, 1, 1), withArchive(true))
			c.store.IsUnavailable = true
			c.RunFor(time.Minute)
			c.Nodes[index].Crash()
			c.RunFor(time.Minute)
			c.publishSegments(1)
			c.RunFor(time.Minute)
			c.Nodes[index].Restart()
			c.waitForCount(0)
			c.waitForGauge(underReplicatedGauge, 0)
			require.Zero(t, c.sumGauge("baton_uncounted_shards"))
		})
	}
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
	testenv.SkipSlowTest(t)
	c := newCluster(t, withArchive(false))
	c.publishSegments(70)
	c.waitForCopies(2)
	c.RunFor(2 * time.Minute)
	c.store.IsUnavailable = true
	c.deleteStream()
	c.waitForStoredCopies(0)
	require.Equal(t, 70, c.store.Objects.Len())
	hintedCopies := map[string]bool{}
	c.filterPackets(world.Deliver, func(packet world.Packet) bool {
		if hasType(packet, "*repair.obsoleteCopy") {
			hintedCopies[fmt.Sprint(packet.Message)] = true
		}
		return true
	})
	c.RunFor(10 * time.Minute)
	require.Len(t, hintedCopies, 64, "a retry repeats only the first page")
	c.store.IsUnavailable = false
	c.waitUntil(func() bool { return c.store.Objects.Len() == 0 && len(c.listDescriptors()) == 0 })
}

func TestUploadThatOutlastsADeletionLeavesNoObject(t *testing.T) {
	c := newCluster(t, withArchive(true))
	c.store.UploadDuration = 40 * time.Second
	c.publishSegments(1)
	c.waitUntil(func() bool { return c.store.UploadCount > 0 })
	c.deleteStream()
	c.RunFor(time.Minute)
	require.Positive(t, c.GetCounter("baton_archived_bytes_total"))
	require.Zero(t, c.store.Objects.Len())
}

func TestSweepDeletesObjectsUploadedAfterThePurge(t *testing.T) {
	c := newCluster(t, withArchive(true))
	sealed := c.publishSegments(3)
	c.waitForStoredCopies(0)
	uploads := maps.Collect(c.store.Objects.All())
	require.Len(t, uploads, 3)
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

// moveArchive restarts one node at a time with another store, or with none.
func (c *testCluster) moveArchive(store *fakearchive.Store, survivesSiteLoss bool) {
	c.store, c.options.Repair.ArchiveLocation, c.options.Repair.ArchiveSurvivesSiteLoss = store, "other store", survivesSiteLoss
	for _, node := range c.Nodes {
		node.Restart()
		c.RunFor(time.Minute)
	}
}

// removeArchiveIDs leaves the descriptors as an earlier release writes them.
func (c *testCluster) removeArchiveIDs() {
	for _, archived := range c.listDescriptors() {
		require.True(c.t, archived.Archived)
		archived.ArchiveIDs, archived.Version = nil, archived.Version+1
		c.runOperation(func(e *engine.Engine, done func(error)) { e.Lease.SwapDescriptor(stream, archived, done) })
	}
}

func TestSegmentsOfAnotherStoreAreUploadedBeforeTheirCopiesAreDropped(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, isEarlierRelease := range []bool{false, true} {
		t.Run(fmt.Sprintf("is_earlier_release=%t", isEarlierRelease), func(t *testing.T) {
			c := newAuditedCluster(t, 3, withArchive(false))
			if isEarlierRelease {
				c.removeArchiveIDs()
			}
			c.moveArchive(&fakearchive.Store{IsUnavailable: true}, true)
			require.GreaterOrEqual(t, c.countStoredCopies(), 2*3)
			require.EqualValues(t, 3, c.sumGauge("baton_archive_backlog_segments"))
			c.store.IsUnavailable = false
			c.waitForStoredCopies(0)
			c.requireReadable(0)
		})
	}
}

func TestRemovingTheArchiveRestoresThreeCopies(t *testing.T) {
	c := newAuditedCluster(t, 3, withArchive(false))
	require.True(t, c.hasCopies(2))
	c.moveArchive(nil, false)
	c.waitForCopies(3)
}

func TestSegmentThatOnlyAnotherStoreHasStaysInTheBacklog(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, isEarlierRelease := range []bool{false, true} {
		t.Run(fmt.Sprintf("is_earlier_release=%t", isEarlierRelease), func(t *testing.T) {
			c := newAuditedCluster(t, 1, withArchive(true))
			if isEarlierRelease {
				c.removeArchiveIDs()
			}
			previous := c.store
			c.moveArchive(&fakearchive.Store{}, true)
			require.EqualValues(t, 1, c.sumGauge("baton_archive_backlog_segments"))
			for key, chunks := range previous.Objects.All() {
				c.store.Objects.Set(key, chunks)
			}
			c.requireReadable(0)
			c.waitForGauge("baton_archive_backlog_segments", 0)
		})
	}
}

func TestDroppedCopyIsListedAgainIfTheOthersAreDamaged(t *testing.T) {
	c := newCluster(t, withArchive(false))
	c.filterPackets(world.Hold, func(packet world.Packet) bool { return hasType(packet, "*repair.obsoleteCopy") })
	c.publishSegments(1)
	c.waitUntil(func() bool { return len(c.Network.Held) > 0 })
	reduced := c.listDescriptors()[0]
	require.Len(t, reduced.Replicas, 2)
	require.True(t, c.GetNode(reduced.Replicas[0].Node).Disk.CorruptChunk(getKey(reduced), 0))
	wipeNode(c.GetNode(reduced.Replicas[1].Node))
	c.store.IsUnavailable, c.Network.Filter = true, nil
	c.Network.Release(nil)
	c.waitForCopies(2)
	c.requireReadable(0)
}

func TestNodesMayReachOneStoreAtDifferentEndpoints(t *testing.T) {
	c := newCluster(t, withArchive(true))
	private := c.findCoordinator()
	c.overrideNode(private, func(options *engine.Options) { options.Repair.ArchiveEndpoint = "private" })
	c.publishSegments(3)
	c.waitForStoredCopies(0)
	archived := c.listDescriptors()
	private.Crash()
	c.RunFor(time.Minute)
	c.publishSegments(1)
	c.waitForStoredCopies(0)
	require.Equal(t, archived, c.listDescriptors()[:3])
	c.deleteStream()
	c.waitUntil(func() bool { return c.store.Objects.Len() == 0 })
}

func TestCopiesStayUntilEveryEndpointHasTheObject(t *testing.T) {
	c := newCluster(t, withArchive(true))
	moved := c.Nodes[4]
	c.overrideNode(moved, func(options *engine.Options) {
		options.Repair.ArchiveEndpoint, options.Archive = "other store", (&fakearchive.Store{}).NewArchive(moved.Env, moved.Chunks)
	})
	c.publishSegments(1)
	c.RunFor(10 * time.Minute)
	require.True(t, c.hasCopies(3))
	require.EqualValues(t, 1, c.sumGauge("baton_archive_backlog_segments"))
}

func TestReadOfAnArchivedSegmentCountsNoDamage(t *testing.T) {
	const counter = "baton_read_damaged_copies_total"
	c := newAuditedCluster(t, 1, withArchive(true))
	c.requireReadable(0)
	require.Zero(t, c.GetCounter(counter))
	require.True(t, c.Nodes[0].Disk.CorruptChunk(getKey(c.publishSegments(1)), segmentBytes))
	c.requireReadable(0)
	require.Positive(t, c.GetCounter(counter))
}

func TestBacklogShowsANewEndpointThroughoutItsRollout(t *testing.T) {
	c := newAuditedCluster(t, 1, withArchive(true))
	c.store, c.options.Repair.ArchiveEndpoint = &fakearchive.Store{}, "other store"
	for _, node := range c.Nodes[1:] {
		node.Restart()
		c.RunFor(time.Minute)
		require.EqualValues(t, 1, c.sumGauge("baton_archive_backlog_segments"))
	}
	c.Nodes[0].Crash()
	c.RunFor(time.Minute)
	require.EqualValues(t, 1, c.sumGauge("baton_archive_backlog_segments"))
}

// slowArchive delays each read by 5 s.
type slowArchive struct {
	repair.Archive
	env *env.Env
}

func (a slowArchive) Read(source read.SegmentRange, maxBytes int, done func([]protocol.Chunk, error)) (cancel func()) {
	a.env.AfterFunc(5*time.Second, func() { a.Archive.Read(source, maxBytes, done) })
	return func() {}
}

func TestUploadDoesNotWaitForTheChecksOfArchivedSegments(t *testing.T) {
	testenv.SkipSlowTest(t)
	const archivedCount = 400
	c := newAuditedCluster(t, archivedCount, withArchive(true), withOptions(func(options *repair.Options) { options.AuditDelay = time.Second }))
	c.options.Repair.ArchiveEndpoint = "another address"
	for _, node := range c.Nodes {
		c.overrides = map[topology.NodeID]func(*engine.Options){node.ID: func(options *engine.Options) { options.Archive = slowArchive{options.Archive, node.Env} }}
		node.Restart()
	}
	c.RunFor(10 * time.Second)
	c.publishSegments(1)
	c.RunFor(20 * time.Second)
	require.Equal(t, archivedCount+1, c.store.Objects.Len())
	require.Positive(t, c.sumGauge("baton_archive_backlog_segments"))
	c.waitForGauge("baton_archive_backlog_segments", 0)
}

func TestObjectOfAnEarlierReleaseIsUploadedAgainOnlyIfItIsMissing(t *testing.T) {
	c := newAuditedCluster(t, 3, withArchive(false))
	uploadedBytes := c.GetCounter("baton_archived_bytes_total")
	c.store.Objects.Delete(getKey(c.listDescriptors()[0]))
	c.removeArchiveIDs()
	c.findCoordinator().Restart()
	c.RunFor(3 * time.Minute)
	require.Zero(t, c.sumGauge("baton_archive_backlog_segments"))
	require.Equal(t, 3, c.store.Objects.Len())
	require.Equal(t, uploadedBytes+segmentBytes, c.GetCounter("baton_archived_bytes_total"))
	require.True(t, c.hasCopies(2))
}

func TestEmptiedArchiveGetsItsSegmentsAgain(t *testing.T) {
	c := newCluster(t, withArchive(false), withOptions(func(options *repair.Options) { options.ScrubInterval, options.SweepInterval = time.Minute, time.Minute }))
	key := getKey(c.publishSegments(1))
	c.waitForCopies(2)
	c.store.Objects.Delete(key)
	c.RunFor(10 * time.Minute)
	c.requireReadable(0)
	require.Positive(t, c.store.Objects.Len(), "the segment is not uploaded again")
}

func TestObjectChecksUploadNothingThatTheStoreMayHave(t *testing.T) {
	c := newCluster(t, withArchive(false), withOptions(func(options *repair.Options) { options.ScrubInterval = time.Minute }))
	c.publishSegments(3)
	c.waitForCopies(2)
	for _, isUnavailable := range []bool{true, false} {
		c.store.IsUnavailable = isUnavailable
		c.RunFor(5 * time.Minute)
	}
	require.Equal(t, len(c.published), c.GetCounter("baton_archived_bytes_total"))
}

func TestLastCopyBesideTheArchiveWaitsOnlyWhileTheStoreAnswers(t *testing.T) {
	c := newCluster(t, withArchive(false))
	c.publishSegments(1)
	c.waitForCopies(2)
	c.waitForStoredCopies(2)
	c.GetNode(c.listDescriptors()[0].Replicas[0].Node).Crash()
	c.RunFor(3 * time.Minute)
	require.Zero(t, c.GetCounter("baton_repaired_bytes_total"))
	c.store.IsUnavailable = true
	c.RunFor(20 * time.Second)
	require.Equal(t, segmentBytes, c.GetCounter("baton_repaired_bytes_total"))
	c.requireReadable(0)
}
