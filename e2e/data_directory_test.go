//go:build unix

package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/node/storage"
)

func TestNodeRefusesTheDataDirectoryOfAnotherCluster(t *testing.T) {
	t.Parallel()
	node, foreign := startCluster(t, withSites("abc", "")).Nodes[0], startCluster(t, withSites("abc", "")).Nodes[0]
	require.NoError(t, node.Kill())
	require.NoError(t, foreign.Kill())
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	require.NoError(t, os.Rename(foreign.DataDirectory, node.DataDirectory))
	startBaton(t, node.Command[1:]...).requireFailure("belongs to another cluster: it has cluster_id=")
	startBaton(t, "config", "check", "--config", filepath.Join(node.Directory, config.NodeFileName)).requireFailure("belongs to another cluster")

	markers, err := filepath.Glob(filepath.Join(node.DataDirectory, config.ClusterMarkerPrefix+"*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(markers[0])) // The first two releases write none.
	startBaton(t, node.Command[1:]...).requireFailure("has data but no cluster ID")
}

func TestNodeStartsWithACorruptRegisterTable(t *testing.T) {
	t.Parallel()
	const positionCount = 8
	c := startCluster(t, withSites("abc", ""))
	node, intactDirectory := c.Nodes[0], t.TempDir()
	require.NoError(t, node.Kill())
	store, err := storage.Open(storage.Config{Directory: node.DataDirectory, Run: func(event func()) { event() }}) // It moves the log to a table.
	require.NoError(t, err)
	require.NoError(t, store.Close())
	require.NoError(t, os.CopyFS(intactDirectory, os.DirFS(filepath.Join(node.DataDirectory, "registers"))))
	tables, err := filepath.Glob(filepath.Join(intactDirectory, "*.sst"))
	require.NoError(t, err)
	table := slices.Max(tables)
	for index := range positionCount {
		directory, data := filepath.Join(node.DataDirectory, "registers"), readFile(t, table)
		data[len(data)*index/positionCount] ^= 1
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.RemoveAll(directory+".corrupt"))
		require.NoError(t, os.CopyFS(directory, os.DirFS(intactDirectory)))
		require.NoError(t, os.WriteFile(filepath.Join(directory, filepath.Base(table)), data, 0o600))
		require.NoError(t, node.Start())
		waitUntil(t, "the node serves requests", func() bool {
			require.Zero(t, node.CountUnexpectedExits(), "position %d of %d", index, positionCount)
			_, err := node.ReadMetrics(t.Context())
			return err == nil
		})
		require.NoError(t, node.Kill())
	}
}

func TestErasedNodesFormAClusterOnlyWithBootstrapFiles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withSites("abc", ""))
	restartAll := func(editDisk func(directory string) error) {
		for _, node := range c.Nodes {
			require.NoError(t, node.Kill())
		}
		for _, node := range c.Nodes {
			require.NoError(t, editDisk(node.DataDirectory))
			require.NoError(t, node.Start())
		}
	}
	restartAll(os.RemoveAll)
	waitUntil(t, "the node reports lost shards", func() bool {
		metrics, _ := c.Nodes[0].ReadMetrics(t.Context())
		return metrics["baton_lease_lost_shards"] > 0
	})
	_, body := c.sendRequest(c.Nodes[0], http.MethodGet, "/readyz")
	require.Contains(t, string(body), "records may be lost")

	restartAll(func(directory string) error {
		return os.WriteFile(filepath.Join(directory, config.BootstrapFileName), nil, 0o600)
	})
	c.waitUntilReady(c.Nodes[0])
	require.NoFileExists(t, filepath.Join(c.Nodes[0].DataDirectory, config.BootstrapFileName))
}

func TestBootstrapWithEarlierChunksSkipsTheLostEpochs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withSites("abc", ""))
	publishData := func(byteCount int) []byte {
		data := generateRandomBytes(byteCount)
		publisher := c.startClient(c.Nodes, "publish", "news")
		publisher.writeInput(data)
		publisher.requireSuccess()
		return data
	}
	publishData(700_000)
	for _, node := range c.Nodes {
		require.NoError(t, node.Kill())
	}
	for _, node := range c.Nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "registers")))
		require.NoError(t, os.WriteFile(filepath.Join(node.DataDirectory, config.BootstrapFileName), nil, 0o600))
		require.NoError(t, node.Start())
	}
	for _, node := range c.Nodes {
		c.waitUntilReady(node)
	}
	requireEqualBytes(t, publishData(1000), c.readStream(c.Nodes, "news"))
	_, body := c.sendRequest(c.Nodes[0], http.MethodGet, "/v1/streams/news")
	require.Regexp(t, `"epoch": ?\d{13}`, string(body), "the epochs must start above the time in Unix milliseconds")
}
