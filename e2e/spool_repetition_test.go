//go:build unix

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestRepeatedUploadIsStoredOnce(t *testing.T) {
	t.Parallel()
	cluster, directory, path := startCluster(t, useThreeNearSites), t.TempDir(), filepath.Join(t.TempDir(), "input")
	data := generateRandomBytes(1 << 20)
	require.NoError(t, os.WriteFile(path, data, 0o600))
	uploadFile := func() (string, error) {
		input, err := os.Open(path)
		require.NoError(t, err)
		defer input.Close()
		command := exec.CommandContext(t.Context(), testenv.BuildBaton(t), "publish", "news", "--spool-directory", directory, "--server", cluster.Nodes[0].URL, "--token", cluster.Token)
		command.Stdin = input
		output, err := command.CombinedOutput()
		return string(output), err
	}
	for range 3 {
		output, err := uploadFile()
		require.NoError(t, err, output)
		require.Contains(t, output, "ended news at offset 1048576")
	}
	cluster.publishBytes(cluster.Nodes, "news", []byte("x"))
	for range 2 {
		output, err := uploadFile()
		require.Error(t, err, output)
		require.Contains(t, output, "already uploaded")
	}
	requireEqualBytes(t, append(data, 'x'), cluster.readStream(cluster.Nodes, "news"))
}
