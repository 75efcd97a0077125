package storage

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

func TestDataSurvivesReopenAndCopy(t *testing.T) {
	for _, isBuffered := range []bool{false, true} {
		t.Run(fmt.Sprintf("buffered=%t", isBuffered), func(t *testing.T) {
			t.Parallel()
			directory, copyDirectory := filepath.Join(t.TempDir(), "new", "data"), t.TempDir()
			store := openConfiguredStore(t, realFiles, Config{Directory: directory, BufferedIO: isBuffered}, defaultLimits)
			small, large := generateChunks(1, 500, 20, 1000), generateChunks(2, 0, 4, protocol.MaxPayloadBytes)
			require.NoError(t, <-store.startAppend(newKey("deleted"), large[:1]))
			require.NoError(t, <-store.startAppend(newKey("small"), small))
			require.NoError(t, <-store.startDelete(newKey("deleted")))
			require.NoError(t, store.Close())

			store = openConfiguredStore(t, realFiles, Config{Directory: directory, BufferedIO: isBuffered}, defaultLimits)
			require.NoError(t, <-store.startAppend(newKey("large"), large))
			require.NoError(t, <-store.startWrite(env.KeyValue{Key: "key", Value: []byte("value")}))
			// A copy is crash-consistent only while no file changes.
			require.Eventually(t, func() bool { return store.chunks.index.Metrics().Compact.NumInProgress == 0 }, time.Minute, time.Millisecond)
			store.chunks.index.TestOnlyWaitForCleaning()
			require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
			require.NoError(t, store.Close())

			for _, directory := range []string{directory, copyDirectory} {
				store = openConfiguredStore(t, realFiles, Config{Directory: directory}, defaultLimits)
				store.requireChunks(newKey("small"), small)
				store.requireChunks(newKey("large"), large)
				require.Equal(t, []record.SegmentKey{newKey("large"), newKey("small")}, store.listSegments(record.SegmentKey{}, 10))
				value, err := store.Registers().Get("key")
				require.NoError(t, err)
				require.Equal(t, "value", string(value))
				require.Zero(t, store.readMetric("baton_disk_corruptions_total"))
			}
		})
	}
}

func TestReadBounds(t *testing.T) {
	t.Parallel()
	store := openConfiguredStore(t, realFiles, Config{Directory: t.TempDir()}, testLimits)
	key, chunks := newKey("a"), generateChunks(1, 100, 6, 100)
	require.NoError(t, <-store.startAppend(key, generateChunks(2, 200, 2, 100)))
	require.NoError(t, <-store.startAppend(key, chunks[:4]))
	require.NoError(t, <-store.startAppend(key, chunks[5:]))
	for _, test := range []struct {
		from, end   protocol.Offset
		maxBytes    int
		expected    []protocol.Chunk
		expectedErr error
	}{
		{100, 1000, 1000, chunks[:4], nil},
		{299, 301, 1000, chunks[1:3], nil},
		{200, 300, 1000, chunks[1:2], nil},
		{100, 1000, 1, chunks[:1], nil},
		{100, 1000, 101, chunks[:2], nil},
		{600, math.MaxUint64, 1000, chunks[5:], nil},
		{200, 200, 1000, nil, nil},
		{99, 1000, 1000, nil, env.ErrNotStored},
		{500, 1000, 1000, nil, env.ErrNotStored},
		{700, 1000, 1000, nil, env.ErrNotStored},
	} {
		actual, err := store.readRange(key, test.from, test.end, test.maxBytes)
		require.ErrorIs(t, err, test.expectedErr, "from=%d", test.from)
		requireEqualChunks(t, test.expected, actual)
	}
	headers, err := host.Await(t.Context(), store.loop, func(done func([]protocol.ChunkHeader, error)) {
		store.Chunks().ReadHeaders(key, 250, 1000, 2, done)
	})
	require.NoError(t, err)
	require.Equal(t, []protocol.ChunkHeader{chunks[1].ChunkHeader, chunks[2].ChunkHeader}, headers)
	for start, expected := range map[protocol.Offset]protocol.Offset{0: 0, 100: 500, 150: 150, 500: 500, 600: 700, math.MaxUint64: math.MaxUint64} {
		require.Equal(t, expected, store.findEnd(key, start, false))
		require.Equal(t, expected, store.findEnd(key, start, true))
	}
}

func TestInvalidAppendIsRefused(t *testing.T) {
	t.Parallel()
	store := openTestStore(t, newFaultFS())
	valid := generateChunks(1, 0, 1, 10)
	require.ErrorContains(t, <-store.startAppend(newKey("a\x00b"), valid), "zero byte")
	require.ErrorContains(t, <-store.startAppend(newKey("a"), []protocol.Chunk{{}}), "length=0")
	require.ErrorContains(t, <-store.startAppend(newKey("a"), []protocol.Chunk{{ChunkHeader: valid[0].ChunkHeader}}), "payload_bytes=0")
	require.NoError(t, <-store.startAppend(newKey("a"), valid))
}

func TestListSegmentsPagesInKeyOrder(t *testing.T) {
	t.Parallel()
	store := openTestStore(t, newFaultFS())
	var keys []record.SegmentKey
	for segment := range modelPayloadBytes {
		keys = append(keys, getModelKey(segment))
		require.NoError(t, <-store.startAppend(keys[segment], generateChunks(1, 7, 3, 10)))
	}
	require.Equal(t, keys[:2], store.listSegments(record.SegmentKey{}, 2))
	require.Equal(t, keys[3:], store.listSegments(keys[2], 10))
	require.Equal(t, keys[2:3], store.listSegments(record.SegmentKey{Stream: "ab"}, 1))
}

func TestOpenRefusesLockedDirectoryAndOtherVersion(t *testing.T) {
	t.Parallel()
	config := Config{Directory: t.TempDir()}
	openConfiguredStore(t, realFiles, config, testLimits)
	_, err := Open(config)
	require.ErrorContains(t, err, "exclusive lock")

	config.Directory = t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(config.Directory, "chunks-v2-0123456789abcdef"), 0o700))
	_, err = Open(config)
	require.ErrorContains(t, err, "format version 1")
}

// appendInterleaved appends chunkCount chunks to each of the streams "0", "1", ... in turn.
func appendInterleaved(store *testStore, streamCount, chunkCount, payloadBytes int) (segments [][]protocol.Chunk) {
	for stream := range streamCount {
		segments = append(segments, generateChunks(stream, 0, chunkCount, payloadBytes))
	}
	var results []<-chan error
	for index := range chunkCount {
		for stream, chunks := range segments {
			results = append(results, store.startAppend(newKey(fmt.Sprint(stream)), chunks[index:index+1]))
		}
	}
	for _, result := range results {
		require.NoError(store.t, <-result)
	}
	return segments
}

func TestReadLimitsTheChunkCount(t *testing.T) {
	t.Parallel()
	store := openConfiguredStore(t, realFiles, Config{Directory: t.TempDir()}, defaultLimits)
	key, chunks := newKey("a"), generateChunks(1, 0, env.MaxReadChunks+1, 1)
	require.NoError(t, <-store.startAppend(key, chunks))
	actual, err := store.readRange(key, 0, math.MaxUint64, 1<<20)
	require.NoError(t, err)
	requireEqualChunks(t, chunks[:env.MaxReadChunks], actual)
}
