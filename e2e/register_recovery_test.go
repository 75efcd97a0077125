//go:build unix

package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// invertRegisterTables inverts the first byte of each table in directory.
func invertRegisterTables(t *testing.T, directory string) (tableCount int) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.NoError(t, err)
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if os.IsNotExist(err) { // A compaction has replaced it.
			continue
		}
		require.NoError(t, err)
		data := make([]byte, 1)
		count, _ := file.ReadAt(data, 0)
		_, err = file.WriteAt([]byte{^data[0]}[:count], 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		tableCount += count
	}
	return tableCount
}

func TestRegistersThatNoNodeCouldReadReturnWithoutAnOperator(t *testing.T) {
	t.Parallel()
	c, data := startCluster(t, withSites("abc", "")), generateRandomBytes(100_000)
	publisher := c.startClient(c.Nodes, "publish", "news")
	publisher.writeInput(data)
	publisher.requireSuccess()
	for _, node := range c.Nodes {
		require.NoError(t, node.Kill())
	}
	manifests := map[string]string{}
	for _, node := range c.Nodes {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "registers", "MANIFEST-*"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Rename(path, path+".hidden"))
			quarantinedPath := filepath.Join(node.DataDirectory, "registers.quarantined", filepath.Base(path))
			manifests[quarantinedPath+".hidden"] = quarantinedPath
		}
		require.NoError(t, node.Start())
	}
	for _, node := range c.Nodes {
		waitUntil(t, "the node reports lost shards", func() bool {
			metrics, _ := node.ReadMetrics(t.Context())
			return metrics["baton_lease_lost_shards"] > 0
		})
	}
	for hiddenPath, path := range manifests {
		require.NoError(t, os.Rename(hiddenPath, path))
	}
	for _, node := range c.Nodes {
		c.waitUntilReady(node)
		require.Zero(t, node.CountUnexpectedExits())
	}
	requireEqualBytes(t, data, c.readStream(c.Nodes, "news"))
}

func TestRunningNodeReplacesCorruptRegisters(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withSites("abc", ""), func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) {
			settings.Repair.AuditDelay, settings.DrainTimeout = 200*time.Millisecond, time.Second
		}
	})
	node := c.Nodes[0]
	require.NoError(t, node.Kill())
	require.NoError(t, node.Start()) // It moves the log to a table.
	c.waitUntilReady(node)
	require.Positive(t, invertRegisterTables(t, filepath.Join(node.DataDirectory, "registers")))
	waitUntil(t, "the node has replaced its registers and caught up", func() bool {
		metrics, _ := node.ReadMetrics(t.Context())
		_, err := os.Stat(filepath.Join(node.DataDirectory, "registers.quarantined"))
		return metrics["baton_disk_corruptions_total"] > 0 && metrics["baton_disk_failed"] == 0 && os.IsNotExist(err)
	})
	c.waitUntilReady(node)
	require.Zero(t, node.CountUnexpectedExits())
}

// restoreRegistersWithoutAPeer stops the third node, and makes the registers of the first unreadable for one start.
// No catch-up can finish, so only a restore removes the quarantine.
func restoreRegistersWithoutAPeer(t *testing.T, c *localcluster.Cluster) {
	node := c.Nodes[0]
	require.NoError(t, c.Nodes[2].Kill())
	require.NoError(t, node.Kill())
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "registers", "MANIFEST-*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Rename(path, path+".hidden"))
	}
	require.NoError(t, node.Start())
	quarantine := filepath.Join(node.DataDirectory, "registers.quarantined")
	waitUntil(t, "the registers are quarantined", func() bool {
		_, err := os.Stat(quarantine)
		return err == nil
	})
	for _, path := range paths {
		path = filepath.Join(quarantine, filepath.Base(path))
		require.NoError(t, os.Rename(path+".hidden", path))
	}
	waitUntil(t, "the registers are restored", func() bool {
		_, err := os.Stat(quarantine)
		return os.IsNotExist(err)
	})
}

// K1412
func TestQuarantinedRegistersAreRestoredWhileAPeerIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withSites("abc", ""))
	restoreRegistersWithoutAPeer(t, c.Cluster)
	require.NoError(t, c.Nodes[2].Start())
	c.waitUntilReady(c.Nodes[0])
	require.Zero(t, c.Nodes[0].CountUnexpectedExits())
}

func TestKnownIssueRestoredRegistersAwaitADeadPeer(t *testing.T) {
	knownissue.ExpectFailure(t, "K1414", "is catching up")
	c := startCluster(t, withSites("abc", ""))
	restoreRegistersWithoutAPeer(t, c.Cluster)
	c.waitUntilReady(c.Nodes[0])
}
