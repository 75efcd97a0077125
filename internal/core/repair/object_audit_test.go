package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/repair"
)

const missingGauge = "baton_archive_missing_objects"

func newObjectAuditCluster(t *testing.T, segmentCount int) *testCluster {
	c := newCluster(t, withArchive(true), withOptions(func(options *repair.Options) { options.ScrubInterval = 5 * time.Minute }))
	c.publishSegments(segmentCount)
	c.waitForStoredCopies(0)
	return c
}

func TestMissingOnlyCopyIsCountedUntilItReturnsOrIsDeleted(t *testing.T) {
	c := newObjectAuditCluster(t, 3)
	descriptors := c.listDescriptors()
	object, _ := c.store.Objects.Get(getKey(descriptors[1]))
	c.store.Objects.Delete(getKey(descriptors[1]))
	c.store.Objects.Delete(getKey(descriptors[2]))
	c.waitForGauge(missingGauge, 2)
	c.waitForCount(2)

	c.store.IsUnavailable = true
	c.restartNodes()
	c.RunFor(5 * time.Minute)
	require.EqualValues(t, 2, c.sumGauge(missingGauge), "neither a restart nor an outage lowers the count")

	c.store.IsUnavailable = false
	c.store.Objects.Set(getKey(descriptors[1]), object)
	c.waitForGauge(missingGauge, 1)
	c.findCoordinator().Crash()
	c.RunFor(time.Minute)
	require.EqualValues(t, 1, c.sumGauge(missingGauge))
	c.deleteStream()
	c.waitForGauge(missingGauge, 0)
}

func TestUnreachableArchiveHasNoMissingObject(t *testing.T) {
	c := newObjectAuditCluster(t, 2)
	c.store.IsUnavailable = true
	for range 60 {
		c.RunFor(10 * time.Second)
		require.Zero(t, c.sumGauge(missingGauge))
	}
	require.Positive(t, c.GetCounter("baton_archive_failures_total"))
}

func TestObjectAuditSendsOneLookupPerObjectAndInterval(t *testing.T) {
	c := newObjectAuditCluster(t, 4)
	previousCount := c.store.LookupCount
	c.RunFor(15 * time.Minute)
	require.InDelta(t, 3*4, c.store.LookupCount-previousCount, 4)
}
