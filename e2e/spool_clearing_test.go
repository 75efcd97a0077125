//go:build unix

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpoolIsClearedOnlyAfterTheEndIsPrinted(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t), t.TempDir()
	// The optional file cannot be removed, which stops the clearing.
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "acked", "entry"), 0o700))
	publisher := cluster.startClient(cluster.Nodes, "publish", "news", "--spool-directory", directory)
	publisher.writeInput([]byte("abc"))
	require.NoError(t, publisher.stdin.Close())
	publisher.requireFailure("acked: directory not empty")
	require.Contains(t, string(publisher.stderr.getBytes()), "ended news at offset 3")
}
