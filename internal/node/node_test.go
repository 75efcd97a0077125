package node

import (
	"testing"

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
