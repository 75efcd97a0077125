package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/world"
)

const laggingGauge = "baton_lagging_segments"

func TestLaggingThirdCopyIsCountedFromItsSealUntilItsRepair(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	c.RunFor(time.Minute)
	lagging := c.Nodes[2]
	c.filterPackets(world.Drop, func(packet world.Packet) bool { return packet.To == lagging.ID && hasType(packet, "*segment.Append") })
	require.Len(t, c.publishSegments(1).Replicas, 3)
	c.RunFor(2 * time.Second) // The audit takes up to a second, and the gauges another.
	require.Empty(t, lagging.Disk.ListSegments())
	for deadline := c.Now() + 100*time.Second; len(lagging.Disk.ListSegments()) == 0; c.RunFor(100 * time.Millisecond) {
		require.Less(t, c.Now(), deadline)
		require.Equal(t, 1, c.countUnderReplicated())
		require.EqualValues(t, 1, c.sumGauge(underReplicatedGauge))
		require.EqualValues(t, 1, c.sumGauge(laggingGauge), "the alert must stay inactive")
	}
	c.waitForCount(0)
	c.waitForGauge(laggingGauge, 0)
}

func TestSealWithThreeCompleteCopiesIsNeverCounted(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	c.RunFor(time.Minute)
	c.publishSegments(5)
	for range 400 {
		require.Zero(t, c.countUnderReplicated())
		c.RunFor(250 * time.Millisecond)
	}
}
