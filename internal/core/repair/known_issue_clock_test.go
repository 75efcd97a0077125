package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

const earlyExpiryMessage = "the segment expired before MaxAge"

func TestKnownIssueFastClocksAdvanceNoExpiryBesideRelease4(t *testing.T) {
	knownissue.ExpectFailure(t, "K1841", earlyExpiryMessage)
	c := newClusterWithMap(t, world.NewMap(3, 1, 2).WithMinRelease(topology.Release4), withMaxAge(maxAge), func(c *testCluster) { c.release4Node = "b/1" })
	c.publishSegments(1)
	c.RunFor(2 * time.Minute)
	c.requireNoExpiryAfterStartWithFastClocks()
}

func TestKnownIssueFastClocksAdvanceNoExpiryWhenMaxAgeIsFirstSet(t *testing.T) {
	knownissue.ExpectFailure(t, "K1841", earlyExpiryMessage)
	c := newAuditedCluster(t, 1)
	c.options.Repair.Retention.MaxAge = time.Hour
	c.requireNoExpiryAfterStartWithFastClocks()
}

func (c *testCluster) requireNoExpiryAfterStartWithFastClocks() {
	c.requireReadable(0)
	c.jumpWallClocks(8 * time.Hour)
	c.restartNodes()
	c.RunFor(time.Minute)
	require.Zero(c.t, c.readRecord().StartOffset, earlyExpiryMessage)
}
