package client

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/spool"
	"github.com/covey-live/baton/protocol"
)

var unsyncedFileSystem = spool.FileSystem{Open: os.OpenFile, Rename: os.Rename, Remove: os.Remove, Sync: func(*os.File) error { return nil }, Write: spool.WriteAtIndex}

func (c *fakeCluster) openSpoolPublisher(files spool.FileSystem, directory string) *Publisher {
	publisher, err := newPublisher(c.getConfig(), "news", PublisherOptions{SpoolDirectory: directory}, files)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = publisher.Close() })
	return publisher
}

// createBacklog commits "a" to an empty log, and returns a spool directory in which each of texts is unsent.
func (c *fakeCluster) createBacklog(texts ...string) string {
	c.runLocked(func() { c.chunks = nil })
	directory := c.t.TempDir()
	publisher := c.openSpoolPublisher(unsyncedFileSystem, directory)
	commitText(c.t, publisher, "a")
	c.setMode(1, modeRefusing)
	for _, text := range texts {
		writeText(c.t, publisher, text)
	}
	require.NoError(c.t, publisher.Close())
	c.setMode(1, modeLive)
	return directory
}

// publishWithSpool does what baton publish does with text as its input.
func (c *fakeCluster) publishWithSpool(directory, text string) error {
	publisher, err := newPublisher(c.getConfig(), "news", PublisherOptions{SpoolDirectory: directory}, unsyncedFileSystem)
	if err != nil {
		return err
	}
	writeText(c.t, publisher, text)
	return errors.Join(publisher.End(c.t.Context()), publisher.Close())
}

// readExports maps the offset of each exported file to its content.
func readExports(t testing.TB, directory string) map[int]string {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	exports := map[int]string{}
	for _, entry := range entries {
		var offset int
		_, err := fmt.Sscanf(entry.Name(), "unacked-%d-", &offset)
		if err == nil {
			content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
			require.NoError(t, err)
			exports[offset] = string(content)
		}
	}
	return exports
}

// flipBit returns false if the file has no byte at index.
func flipBit(t *testing.T, path string, index int) bool {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	if index >= len(content) {
		return false
	}
	content[index] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return true
}

const oneByteRecordBytes = spool.MaxRecordHeaderBytes + 1

func TestTruncatedSpoolFileFailsAfterItsIntactPrefix(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		for size := range 3 * oneByteRecordBytes {
			directory := cluster.createBacklog("b", "c")
			require.NoError(t, os.Truncate(filepath.Join(directory, firstChunkFileName), int64(size)))
			require.ErrorIs(t, cluster.publishWithSpool(directory, "d"), ErrSpoolDamaged, "size=%d", size)
			require.Equal(t, map[int]string{3: "d"}, readExports(t, directory))
			require.NoError(t, cluster.publishWithSpool(directory, "e"))
			require.Equal(t, "ab"[:max(1, size/oneByteRecordBytes)]+"e", cluster.readLog())
		}
	})
}

func TestMissingSpoolFileFailsAndTheRestIsExported(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		const fileCount = 3
		backlog := strings.Repeat("b", fileCount*spool.ChunkFileBytes)
		for index := range fileCount {
			directory := cluster.createBacklog(backlog)
			paths, err := filepath.Glob(filepath.Join(directory, "*.chunks"))
			require.NoError(t, err)
			require.Len(t, paths, fileCount)
			require.NoError(t, os.Remove(paths[index]))
			err = cluster.publishWithSpool(directory, "")
			require.ErrorIs(t, err, ErrSpoolDamaged)
			require.ErrorContains(t, err, fmt.Sprintf("%d bytes are corrupt or missing", spool.ChunkFileBytes))
			require.Equal(t, 1+index*spool.ChunkFileBytes, len(cluster.readLog()))
			require.Equal(t, (fileCount-1-index)*spool.ChunkFileBytes, len(readExports(t, directory)[1+(index+1)*spool.ChunkFileBytes]))
		}
	})
}

func TestCorruptByteCostsAtMostItsChunk(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		for index := range 4 * oneByteRecordBytes {
			directory := cluster.createBacklog("b", "c", "d")
			require.True(t, flipBit(t, filepath.Join(directory, firstChunkFileName), index))
			err := cluster.publishWithSpool(directory, "e")
			offset := index / oneByteRecordBytes
			if offset == 0 { // The chunk is acked.
				require.NoError(t, err)
				require.Equal(t, "abcde", cluster.readLog())
				continue
			}
			require.ErrorIs(t, err, ErrSpoolDamaged, "index=%d", index)
			require.ErrorContains(t, err, "damaged-0-")
			require.Equal(t, "abcde"[:offset], cluster.readLog())
			require.Equal(t, map[int]string{offset + 1: "abcde"[offset+1:]}, readExports(t, directory))
		}
	})
}

func TestCorruptChunkThatTheNodeHasIsHarmless(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		directory := cluster.createBacklog("b", "c")
		cluster.runLocked(func() { cluster.chunks = append(cluster.chunks, protocol.NewChunk(1, []byte("b"))) })
		require.True(t, flipBit(t, filepath.Join(directory, firstChunkFileName), oneByteRecordBytes))
		require.NoError(t, cluster.publishWithSpool(directory, "d"))
		require.Equal(t, "abcd", cluster.readLog())
	})
}

func TestDamagedSpoolMetadataLosesNoByte(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		for name, expected := range map[string]map[int]string{spool.ManifestFileName: {0: "abc"}, spool.WatermarkFileName: {1: "bc"}} {
			for index, isPresent := 0, true; isPresent; index++ {
				directory := cluster.createBacklog("b", "c")
				require.NoError(t, os.Remove(filepath.Join(directory, spool.BackupFileName)))
				path := filepath.Join(directory, name)
				content, err := os.ReadFile(path)
				if name == spool.ManifestFileName {
					require.NoError(t, cmp.Or(err, os.WriteFile(path, bytes.TrimSpace(content), 0o600)))
				}
				isPresent = flipBit(t, path, index)
				if !isPresent {
					require.NoError(t, os.Remove(filepath.Join(directory, name)))
				}
				err = cluster.publishWithSpool(directory, "")
				if err == nil && name == spool.ManifestFileName && index < len(`{"version":2`) { // The CRC implies the version.
					require.Equal(t, "abc", cluster.readLog())
					continue
				}
				require.ErrorIs(t, err, ErrSpoolDamaged, "name=%s, index=%d", name, index)
				require.Equal(t, expected, readExports(t, directory))
				require.NoError(t, cluster.publishWithSpool(directory, "d"))
				require.Equal(t, "ad", cluster.readLog())
			}
		}
	})
}

func TestTornManifestIsReadFromItsBackup(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		for _, name := range []string{spool.ManifestFileName, spool.BackupFileName} {
			directory := cluster.createBacklog("b")
			require.NoError(t, os.Truncate(filepath.Join(directory, name), 30))
			require.NoError(t, cluster.publishWithSpool(directory, "c"))
			require.Equal(t, "abc", cluster.readLog())
		}
	})
}

func TestSpoolBehindTheCommittedOffsetSkipsNoInput(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		directory := cluster.createBacklog("b")
		cluster.runLocked(func() { cluster.chunks = append(cluster.chunks, protocol.NewChunk(1, []byte("bc"))) })
		require.ErrorIs(t, cluster.publishWithSpool(directory, "d"), ErrSpoolDamaged)
		require.Equal(t, map[int]string{1: "bd"}, readExports(t, directory))
	})
}

func TestExportSpoolNeedsNoNode(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		directory := cluster.createBacklog("b", "c", "d")
		require.True(t, flipBit(t, filepath.Join(directory, firstChunkFileName), 2*oneByteRecordBytes))
		export, err := ExportSpool(directory)
		require.NoError(t, err)
		require.Equal(t, []int64{2, 1}, []int64{export.Bytes, export.LostBytes})
		require.Equal(t, map[int]string{1: "b", 3: "d"}, readExports(t, directory))
		require.FileExists(t, export.DamagedPaths[0])
		require.NoError(t, cluster.publishWithSpool(directory, "e"))
		require.Equal(t, "ae", cluster.readLog())
		_, err = ExportSpool(t.TempDir())
		require.ErrorContains(t, err, "is not a spool directory")
	})
}

func TestCloseReportsDiscardedBytes(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		publisher := cluster.startPublisher(PublisherOptions{})
		commitText(t, publisher, "a")
		cluster.setMode(1, modeRefusing)
		writeText(t, publisher, "bc")
		require.ErrorContains(t, publisher.Close(), "the last 2 bytes after acked_offset=1")
	})
}
