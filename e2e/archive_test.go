//go:build unix

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/node/archive/localstore"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func startArchivingCluster(t *testing.T, survivesSiteLoss bool) (testCluster, *localstore.Server) {
	testenv.RequireProgram(t, localstore.Program)
	store, err := localstore.Start(t.Context(), t.TempDir())
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return startCluster(t, withPromptRepair(func(settings *config.Node) {
		settings.Storage = config.DefaultNode().Storage
		settings.Archive = store.Settings
		settings.Archive.Prefix, settings.Archive.SurvivesSiteLoss = "cluster", survivesSiteLoss
	})), store
}

func (c testCluster) waitUntilArchived(stream string, expectedCopyCount int) protocol.StreamStatus {
	c.t.Helper()
	return c.waitForStream(c.Nodes[4], stream, func(status protocol.StreamStatus) bool {
		return len(status.Segments) > 0 && !slices.ContainsFunc(status.Segments, func(segment protocol.SegmentStatus) bool {
			return !segment.IsArchived || len(segment.Replicas) != expectedCopyCount
		})
	})
}

// waitUntilOnlyInArchive also waits for the deletion of the copies, which an older record may still list.
func (c testCluster) waitUntilOnlyInArchive(stream string) protocol.StreamStatus {
	c.t.Helper()
	status := c.waitUntilArchived(stream, 0)
	waitUntil(c.t, "the local copies are deleted", func() bool {
		return int(c.sumMetric(c.Nodes, "baton_deleted_copies_total")) >= 3*len(status.Segments)
	})
	return status
}

func TestArchivedStreamIsReadAndDeleted(t *testing.T) {
	t.Parallel()
	c, store := startArchivingCluster(t, true)
	data := generateRandomBytes(20 << 20) // An object above 16 MiB has a multipart upload.
	c.publishBytes(c.Nodes, "news", data)
	status := c.waitUntilOnlyInArchive("news")
	requireEqualBytes(t, data, c.readStream(c.Nodes, "news"))
	requireEqualBytes(t, data[12345678:], c.startClient(c.Nodes[3:], "read", "news", "--offset", "12345678").requireSuccess())
	names, err := store.ListObjects(t.Context())
	require.NoError(t, err)
	require.Len(t, names, len(status.Segments))
	require.Regexp(t, `^cluster/news/0+-`, names[0])

	c.startClient(c.Nodes, "delete", "news").requireSuccess()
	waitUntil(t, "the bucket is empty", func() bool {
		names, err := store.ListObjects(t.Context())
		return err == nil && len(names) == 0
	})
}

func TestHLSIsServedFromTheArchive(t *testing.T) {
	t.Parallel()
	chunks := encodeFrameChunks(t, "-t 8")
	c, _ := startArchivingCluster(t, true)
	require.NoError(t, c.publishFrames(t.Context(), c.Nodes[:1], "news", chunks, time.Hour))
	c.waitUntilOnlyInArchive("news")
	hashes := hashDecodedFrames(t, c.Nodes[3].URL+"/v1/streams/news/hls/index.m3u8?token="+c.Token, nil)
	require.Len(t, hashes, 8*25)
	require.Equal(t, hashDecodedFrames(t, "-", c.readStream(c.Nodes, "news")), hashes)
}

func TestSegmentsStayLocalWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	c, store := startArchivingCluster(t, false)
	require.NoError(t, store.Process.Signal(syscall.SIGSTOP))
	data := generateRandomBytes(100_000)
	c.publishBytes(c.Nodes, "news", data)
	waitUntil(t, "an upload has failed", func() bool { return c.sumMetric(c.Nodes, "baton_archive_failures_total") > 0 })
	require.GreaterOrEqual(t, int(c.sumMetric(c.Nodes, "baton_archive_backlog_bytes")), len(data))
	c.waitForClusterStatus(c.Nodes, `unarchived segments +[1-9]`)
	requireEqualBytes(t, data, c.readStream(c.Nodes, "news"))

	require.NoError(t, store.Process.Signal(syscall.SIGCONT))
	c.waitUntilArchived("news", 2)
	waitUntil(t, "the backlog is empty", func() bool { return c.sumMetric(c.Nodes, "baton_archive_backlog_bytes") == 0 })
	store.Close()
	requireEqualBytes(t, data, c.readStream(c.Nodes[3:], "news"))
	for _, node := range c.Nodes {
		require.NotContains(t, string(readFile(t, node.LogFile)), store.SecretKey)
	}
}

func TestRebuiltClusterKeepsTheObjectsOfALostBroadcast(t *testing.T) {
	t.Parallel()
	c, store := startArchivingCluster(t, false)
	archiveBroadcast := func() []protocol.SegmentStatus {
		c.publishBytes(c.Nodes[:1], "news", generateRandomBytes(1000))
		return c.waitUntilArchived("news", 2).Segments
	}
	lost := archiveBroadcast()
	for _, node := range c.Nodes {
		require.NoError(t, node.Kill())
	}
	for _, node := range c.Nodes {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.MkdirAll(node.DataDirectory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(node.DataDirectory, config.BootstrapFileName), nil, 0o600))
		require.NoError(t, node.Start())
	}
	for _, node := range c.Nodes {
		c.waitUntilReady(node)
	}
	segmentCount := len(lost) + len(archiveBroadcast())
	names, err := store.ListObjects(t.Context())
	require.NoError(t, err)
	require.Len(t, names, segmentCount)
}
