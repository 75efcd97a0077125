package client

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/spool"
	"github.com/covey-live/baton/protocol"
)

const firstChunkFileName = "00000000000000000000.chunks"

func TestSpoolResumesTheSameSession(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		options := PublisherOptions{SpoolDirectory: t.TempDir()}
		acked, unsent := strings.Repeat("a", 3*spool.ChunkFileBytes), strings.Repeat("c", spool.ChunkFileBytes)
		first := cluster.startPublisher(options)
		commitText(t, first, acked)
		cluster.setWithholdingAcks(true)
		writeText(t, first, "b")
		time.Sleep(time.Second)
		cluster.setMode(1, modeRefusing)
		writeText(t, first, unsent)
		require.NoError(t, first.Close())
		files, err := filepath.Glob(filepath.Join(options.SpoolDirectory, "*.chunks"))
		require.NoError(t, err)
		require.LessOrEqual(t, len(files), 2, "acked files must be deleted")

		cluster.setWithholdingAcks(false)
		cluster.setMode(1, modeLive)
		second := cluster.startPublisher(options)
		writeText(t, second, "d")
		require.NoError(t, second.End(t.Context()))
		require.NoError(t, second.Close())
		require.True(t, cluster.readLog() == acked+"b"+unsent+"d")
		require.Equal(t, 1, cluster.lastSession)
		entries, err := os.ReadDir(options.SpoolDirectory)
		require.NoError(t, err)
		require.Len(t, entries, 1, "only the lock file may remain")
	})
}

func TestSpoolOfAnEndedSessionStartsANewOne(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		options := PublisherOptions{SpoolDirectory: t.TempDir()}
		cluster.isWithholdingAcks = true
		first := cluster.startPublisher(options)
		writeText(t, first, "a")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, first.End(ctx), context.DeadlineExceeded)
		require.NoError(t, first.Close())

		cluster.setWithholdingAcks(false)
		second := cluster.startPublisher(options)
		writeText(t, second, "b")
		require.NoError(t, second.End(t.Context()))
		require.Equal(t, "ab", cluster.readLog())
		require.Equal(t, 2, cluster.lastSession)
	})
}

func TestAckedSpoolOfAReplacedSessionStartsANewOne(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		options := PublisherOptions{SpoolDirectory: t.TempDir()}
		first := cluster.startPublisher(options)
		commitText(t, first, "a")
		require.NoError(t, first.Close())
		commitText(t, cluster.startPublisher(PublisherOptions{}), "b")

		var sentOffsets []protocol.Offset
		options.hooks.OnSend = func(header protocol.ChunkHeader) { sentOffsets = append(sentOffsets, header.Offset) }
		second := cluster.startPublisher(options)
		commitText(t, second, "c")
		require.NoError(t, second.Close())
		require.Equal(t, "abc", cluster.readLog())
		require.Equal(t, []protocol.Offset{2}, sentOffsets, "a chunk must not be sent in two sessions")
	})
}

func TestUnackedSpoolOfAReplacedSessionIsExported(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		options := PublisherOptions{SpoolDirectory: t.TempDir()}
		first := cluster.startPublisher(options)
		commitText(t, first, "a")
		cluster.setWithholdingAcks(true)
		writeText(t, first, "b")
		time.Sleep(time.Second)
		require.NoError(t, first.Close())
		cluster.setWithholdingAcks(false)
		commitText(t, cluster.startPublisher(PublisherOptions{}), "c")

		refused, err := NewPublisher(cluster.getConfig(), "news", options)
		require.NoError(t, err)
		writeText(t, refused, "d")
		require.Equal(t, protocol.CodeSessionReplaced, protocol.GetCode(refused.End(t.Context())))
		closeError := refused.Close()
		paths, err := filepath.Glob(filepath.Join(options.SpoolDirectory, "unacked-1-*.bin"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		require.ErrorContains(t, closeError, filepath.Base(paths[0]))

		last := cluster.startPublisher(options)
		writeText(t, last, "e")
		require.NoError(t, last.End(t.Context()))
		require.NoError(t, last.Close())
		require.Equal(t, "abce", cluster.readLog())
		exported, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		require.Equal(t, "bd", string(exported))
	})
}

// Commit 39bfb1f wrote the directory with createBacklog("b", "c").
func TestSpoolOfTheSecondReleaseResumesOnAFullDisk(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		cluster.chunks, cluster.session, cluster.lastSession, cluster.attempt = []protocol.Chunk{protocol.NewChunk(0, []byte("a"))}, 1, 1, 1
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/spool-39bfb1f")))
		files, isFailing := newFailingFileSystem(faultFull)
		isFailing.Store(true)
		publisher := cluster.openSpoolPublisher(files, directory)
		writeText(t, publisher, "d")
		require.NoError(t, publisher.End(t.Context()))
		require.NoError(t, publisher.Close())
		require.Equal(t, "abcd", cluster.readLog())
		require.Equal(t, 1, cluster.lastSession)
	})
}
