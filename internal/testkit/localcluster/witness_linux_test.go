package localcluster

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/witnessfile"
)

func TestOnlyWitnessesOfKilledClustersAreRemoved(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir())
	for _, directory := range []string{"running", "killed", "production"} {
		require.NoError(t, os.WriteFile(witnessfile.GetPath(directory), nil, 0o600))
	}
	(&Cluster{Nodes: []*Node{{DataDirectory: "running"}}}).linkWitnesses()
	require.NoError(t, os.Symlink("/proc/0", witnessfile.GetPath("killed")+ownerLinkSuffix))
	new(Cluster).linkWitnesses()
	require.FileExists(t, witnessfile.GetPath("running"))
	require.FileExists(t, witnessfile.GetPath("production"))
	require.NoFileExists(t, witnessfile.GetPath("killed"))
}
