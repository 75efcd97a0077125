package repair_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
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
