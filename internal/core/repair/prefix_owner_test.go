package repair_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/protocol"
)

const conflictGauge = "baton_archive_prefix_conflict"

// addForeignObject stores an object of another cluster's stream of the same name. It ends at offset 1.
func (c *testCluster) addForeignObject(id record.SegmentID) record.SegmentKey {
	key := record.SegmentKey{Stream: stream, ID: id}
	c.store.Objects.Set(key, []protocol.Chunk{protocol.NewChunk(0, []byte("x"))})
	return key
}

func (c *testCluster) restartNodes() {
	for _, node := range c.Nodes {
		node.Restart()
	}
}

func TestClusterChangesNothingUnderAForeignPrefix(t *testing.T) {
	for name, hasMarker := range map[string]bool{"marker": true, "objects without a marker": false} {
		t.Run(name, func(t *testing.T) {
			var foreignKey record.SegmentKey
			c := newCluster(t, withArchive(true), func(c *testCluster) {
				foreignKey = c.addForeignObject(record.SegmentID{Epoch: 1, Version: 77})
				if hasMarker {
					c.store.Markers.ForeignName = "other"
				}
			})
			require.EqualValues(t, len(c.Nodes), c.sumGauge(conflictGauge))
			c.publishSegments(2)
			c.RunFor(3 * time.Minute)
			require.True(t, c.hasCopies(3))
			c.deleteStream()
			c.waitForStoredCopies(0)
			c.restartNodes()
			c.RunFor(3 * time.Minute)
			require.Contains(t, maps.Collect(c.store.Objects.All()), foreignKey)
			require.Zero(t, c.store.UploadCount)
			require.False(t, c.store.Markers.HasOwnMarker)

			c.store.Objects.Delete(foreignKey)
			c.store.Markers.ForeignName = ""
			c.waitForGauge(conflictGauge, 0)
			require.True(t, c.store.Markers.HasOwnMarker)
		})
	}
}

// Earlier releases let two clusters share a prefix, and their epochs may overlap.
func TestOwnerOfASharedPrefixDeletesOnlyItsOwnObjects(t *testing.T) {
	c := newCluster(t, withArchive(true))
	sealed := c.publishSegments(2)
	c.waitForStoredCopies(0)
	foreignKeys := []record.SegmentKey{
		c.addForeignObject(record.SegmentID{Epoch: sealed.ID.Epoch, Version: 77}), c.addForeignObject(record.SegmentID{Epoch: 1 << 40, Version: 1}),
	}
	c.deleteStream()
	for _, key := range foreignKeys {
		c.restartNodes()
		c.RunFor(3 * time.Minute)
		require.Contains(t, maps.Collect(c.store.Objects.All()), key)
		c.store.Objects.Delete(key)
	}
	require.Zero(t, c.store.Objects.Len())
}

// An upgrade, a lifecycle rule and a copy of the bucket each leave objects without the marker or the metadata.
func TestClusterClaimsAPrefixThatHasItsObjects(t *testing.T) {
	c := newCluster(t, withArchive(true))
	sealed := c.publishSegments(1)
	c.waitForStoredCopies(0)
	c.store.Markers.HasOwnMarker = false
	c.store.OwnUploads.Delete(getKey(sealed))
	c.RunFor(21 * time.Minute)
	require.True(t, c.store.Markers.HasOwnMarker)
	require.Zero(t, c.sumGauge(conflictGauge))
}

func TestClusterWithdrawsAClaimThatRacesWithAnother(t *testing.T) {
	c := newCluster(t, withArchive(true), func(c *testCluster) { c.store.IsUnavailable = true })
	c.publishSegments(1)
	c.store.IsUnavailable = false
	require.True(t, c.RunUntil(5*time.Minute, func() bool { return c.store.Markers.HasOwnMarker }))
	c.store.Markers.ForeignName = "other"
	c.RunFor(3 * time.Minute)
	require.False(t, c.store.Markers.HasOwnMarker)
	require.Zero(t, c.store.UploadCount)
}

// raiseMinEpoch has the effect of an accepted loss, or of a bootstrap by release 4 or later.
func (c *testCluster) raiseMinEpoch() {
	node := c.getRunningNode()
	node.Run(c.engines[node].Lease.ExcludeLostEpochs)
	c.RunFor(time.Minute)
}

// Clusters that bootstrap within milliseconds of each other have overlapping epochs.
func TestSweepSparesAForeignObjectWithAnEpochOfThisCluster(t *testing.T) {
	c := newCluster(t, withArchive(true))
	c.raiseMinEpoch()
	sealed := c.publishSegments(2)
	c.waitForStoredCopies(0)
	foreignKey := c.addForeignObject(record.SegmentID{Epoch: sealed.ID.Epoch - 1, Version: 77})
	c.deleteStream()
	c.waitUntil(func() bool { return c.store.Objects.Len() == 1 })
	c.restartNodes()
	c.RunFor(3 * time.Minute)
	require.Contains(t, maps.Collect(c.store.Objects.All()), foreignKey)
}

// requireClaim removes the marker, and expects the cluster to write it again.
func (c *testCluster) requireClaim() {
	c.store.Markers.HasOwnMarker = false
	c.restartNodes()
	c.RunFor(3 * time.Minute)
	require.True(c.t, c.store.Markers.HasOwnMarker, "the cluster did not claim its prefix")
}

func TestClusterClaimsAPrefixWhoseFirstObjectIsForeign(t *testing.T) {
	c := newCluster(t, withArchive(true))
	c.raiseMinEpoch()
	sealed := c.publishSegments(1)
	c.waitForStoredCopies(0)
	c.store.OwnUploads.Delete(getKey(sealed))
	chunks, _ := c.store.Objects.Get(getKey(sealed))
	c.store.Objects.Delete(getKey(sealed)) // The store lists objects with equal starts in the order of insertion.
	c.addForeignObject(record.SegmentID{Epoch: 1, Version: 77})
	c.store.Objects.Set(getKey(sealed), chunks)
	c.requireClaim()
}

// leaveTrimmedObject makes the object of a deleted stream the only one under the prefix.
func (c *testCluster) leaveTrimmedObject(hasMetadata bool) {
	key := getKey(c.publishSegments(1))
	c.waitForStoredCopies(0)
	chunks, _ := c.store.Objects.Get(key)
	c.deleteStream()
	c.waitUntil(func() bool { return c.store.Objects.Len() == 0 })
	c.RunFor(3 * time.Minute)
	c.store.Objects.Set(key, chunks)
	c.store.OwnUploads.Set(key, hasMetadata)
}

func TestClusterClaimsAPrefixWithOnlyItsTrimmedObject(t *testing.T) {
	t.Run("without metadata", func(t *testing.T) {
		c := newCluster(t, withArchive(true))
		c.raiseMinEpoch()
		c.leaveTrimmedObject(false)
		c.requireClaim()
	})
	t.Run("below the minimum epoch", func(t *testing.T) {
		c := newCluster(t, withArchive(true))
		c.leaveTrimmedObject(true)
		c.raiseMinEpoch()
		c.requireClaim()
	})
}

func TestKnownIssueClusterOfRelease3ClaimsAPrefixWithOnlyItsTrimmedObject(t *testing.T) {
	knownissue.ExpectFailure(t, "K1552", "the cluster did not claim its prefix")
	c := newCluster(t, withArchive(true))
	c.leaveTrimmedObject(false)
	c.requireClaim()
}

func TestClusterUploadsWhileListingsOmitItsMarker(t *testing.T) {
	c := newCluster(t, withArchive(true), func(c *testCluster) { c.store.HasStaleListing = true })
	c.publishSegments(1)
	c.waitForStoredCopies(0)
	require.Equal(t, 1, c.store.Objects.Len())
}
