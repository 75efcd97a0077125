package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestDataDirectoryBelongsToOneNodeAndInitialMap(t *testing.T) {
	directory, initialMap := t.TempDir(), world.NewMap(3, 1, 1)
	self, other := initialMap.Nodes[0].ID, initialMap.Nodes[1].ID
	require.NoError(t, claimDataDirectory(directory, self, initialMap))
	require.ErrorContains(t, claimDataDirectory(directory, other, initialMap), "was not written by node")
	require.ErrorContains(t, claimDataDirectory(directory, self, world.NewMap(4, 1, 1)), "restore the original initial map")
	initialMap.Nodes[1].PeerAddress = "192.0.2.1:7000"
	require.NoError(t, claimDataDirectory(directory, self, initialMap))
}

func TestGCPercentFollowsAllocationWithinTheBudget(t *testing.T) {
	for name, test := range map[string]struct {
		liveMiB, intervalMiB int64
		expected             int
	}{
		"idle":                     {2, 0, 100},
		"light load":               {10, 40, 400},
		"limited by the budget":    {64, 600, 300},
		"live heap exceeds budget": {500, 600, minGCPercent},
	} {
		require.Equal(t, test.expected, computeGCPercent(test.liveMiB<<20, test.intervalMiB<<20), name)
	}
}

func TestAllocationRateFollowsLoadButNotBursts(t *testing.T) {
	var rate allocationRate
	allocateFor := func(seconds int, bytesPerSecond uint64) int64 {
		for range seconds {
			rate.addSample(bytesPerSecond, time.Second)
		}
		return rate.estimateBytes(time.Second)
	}
	require.InEpsilon(t, 30e6, allocateFor(2, 30e6), 0.01)
	allocateFor(100, 30e6)
	require.Less(t, allocateFor(1, 300e6), int64(40e6))
	require.InEpsilon(t, 100e6, allocateFor(90, 100e6), 0.05)
}
