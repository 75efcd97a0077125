package e2e

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// hasChunkBytes reports whether the first MiB of one of the node's chunk files has data.
func hasChunkBytes(t *testing.T, node *localcluster.Node, data []byte) bool {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "chunks-*", "*.chunks"))
	require.NoError(t, err)
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil { // The node has removed it.
			continue
		}
		content, err := io.ReadAll(io.LimitReader(file, 1<<20))
		file.Close()
		require.NoError(t, err)
		if bytes.Contains(content, data) {
			return true
		}
	}
	return false
}

// Nothing reads the lost copies, so only the start can find them.
func TestBackupUnpackedOverADataDirectoryLeavesNoMissingCopy(t *testing.T) {
	t.Parallel()
	for restartCount := range 3 {
		t.Run(fmt.Sprint(restartCount, "_restarts"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, useThreeNearSites, withPromptRepair(func(settings *config.Node) { settings.Repair.ScrubRate = 0 }))
			node, backupDirectory := c.Nodes[2], t.TempDir()
			var streams [][]byte
			waitForCopies := func() {
				for index, data := range streams {
					waitUntil(t, fmt.Sprint("the node has stream ", index), func() bool { return hasChunkBytes(t, node, data) })
				}
			}
			publishStream := func() {
				streams = append(streams, fmt.Appendf(nil, "%x", generateRandomBytes(50))) // A sync byte would split the chunk.
				c.publishBytes(c.Nodes[:1], fmt.Sprint("news", len(streams)), streams[len(streams)-1])
				waitForCopies()
			}

			publishStream()
			require.NoError(t, node.Pause())
			// The node may still finish a rename, so cp may miss a file and fail.
			_ = exec.CommandContext(t.Context(), "cp", "-a", "--sparse=always", node.DataDirectory+"/.", backupDirectory).Run()
			require.NoError(t, node.Resume())
			publishStream()
			for range restartCount {
				require.NoError(t, node.Terminate())
				c.startNode(node)
				publishStream()
			}

			require.NoError(t, node.Kill())
			require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", backupDirectory+"/.", node.DataDirectory).Run())
			c.startNode(node)
			waitForCopies()
		})
	}
}
