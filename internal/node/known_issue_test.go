package node

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueUnmarkedDirectoryOfAClusterWithTheSameAddressesIsAccepted(t *testing.T) {
	knownissue.ExpectFailure(t, "K58", "the data directory of another cluster is accepted")
	// An earlier release leaves an identity file and a map, but no marker and no cluster ID.
	foreignDirectory, foreignMap := t.TempDir(), topology.NewMap(testLayout.ListNodes(), 1)
	require.NoError(t, os.WriteFile(filepath.Join(foreignDirectory, identityFilePrefix+"0"), nil, 0o600))
	directory, settings := provisionCluster(t, foreignDirectory)
	require.NoError(t, os.Remove(filepath.Join(directory, config.ClusterIDFileName)))
	identity, err := checkClusterIdentity(settings)
	err = cmp.Or(err, identity.checkStoredMap(foreignMap, topology.NewMap(testLayout.ListNodes(), 1)))
	require.Error(t, err, "the data directory of another cluster is accepted")
}
