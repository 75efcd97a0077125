package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

const populatedRegisterCount = 12

// populateStore returns the crash image of a store with closed, punched and active chunk files,
// index tables, register tables and a register log.
func populateStore(t *testing.T) (*faultFS, map[record.SegmentKey][]protocol.Chunk) {
	files, smallFiles := newFaultFS(), testLimits
	smallFiles.fileBytes = 32 << 10
	store := openConfiguredStore(t, files, Config{}, smallFiles)
	segments := map[record.SegmentKey][]protocol.Chunk{
		newKey("a"): generateChunks(1, 0, populatedRegisterCount, 20),
		newKey("b"): generateChunks(2, 0, populatedRegisterCount, 9000),
	}
	for index := range populatedRegisterCount {
		for _, key := range []record.SegmentKey{newKey("a"), newKey("b")} {
			require.NoError(t, <-store.startAppend(key, segments[key][index:index+1]))
		}
		require.NoError(t, <-store.startWrite(env.KeyValue{Key: fmt.Sprintf("%02d", index), Value: segments[newKey("a")][index].Payload}))
		if index == 3 || index == 7 {
			require.NoError(t, store.registers.database.Flush())
			require.NoError(t, <-store.startAppend(newKey("deleted"), generateChunks(3, 0, 10, 9000)))
			require.NoError(t, <-store.startDelete(newKey("deleted")))
		}
	}
	return files.cloneAfterCrash(0, 100), segments
}

func TestBitFlipCostsAtMostOneChunk(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	image, segments := populateStore(t)
	for fileIndex, path := range findFiles(t, image, "/data", "") {
		data, err := image.readFile(path)
		require.NoError(t, err)
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(fileIndex), 0))
			for iteration := range min(len(data), 24) {
				byteCount := len(data)
				if iteration%3 == 0 {
					byteCount = min(byteCount, fixedHeaderBytes)
				}
				files, bitIndex := image.cloneAfterCrash(0, 0), random.IntN(8*byteCount)
				t.Logf("flipping bit %d", bitIndex)
				files.flipBit(t, path, bitIndex)
				maxLostCount := 0
				if strings.HasSuffix(path, chunkFileSuffix) {
					maxLostCount = 1
					if iteration%2 == 0 {
						require.NoError(t, files.RemoveAll("/data/index"))
					}
				}
				store := openTestStore(t, files)
				require.LessOrEqual(t, countLostChunks(store, segments), maxLostCount)
				requireRegisterPrefix(store, files, segments[newKey("a")])
			}
		})
	}
}

func countLostChunks(store *testStore, segments map[record.SegmentKey][]protocol.Chunk) (lostCount int) {
	for key, chunks := range segments {
		for index, chunk := range chunks {
			actual, err := store.readRange(key, chunk.Offset, chunk.End(), 1)
			if err != nil {
				lostCount++
			} else {
				requireEqualChunks(store.t, chunks[index:index+1], actual)
			}
		}
	}
	return lostCount
}

// requireRegisterPrefix closes store. Its registers must hold a prefix of the writes, or else
// report corruption and be empty at the next start.
func requireRegisterPrefix(store *testStore, files *faultFS, values []protocol.Chunk) {
	t := store.t
	entries, err := store.Registers().Scan("", "a", 100)
	if err != nil {
		requireCorruptRegisters(store, files)
	}
	for index, entry := range entries {
		require.Equal(t, env.KeyValue{Key: fmt.Sprintf("%02d", index), Value: values[index].Payload}, entry)
	}
	require.NoError(t, store.Close())
}

// flipPayloadBit damages the first stored copy of chunk in the last chunk file.
func flipPayloadBit(t *testing.T, files *faultFS, chunk protocol.Chunk) {
	paths := findFiles(t, files, "/data", chunkFileSuffix)
	data, err := files.readFile(paths[len(paths)-1])
	require.NoError(t, err)
	files.flipBit(t, paths[len(paths)-1], 8*bytes.Index(data, chunk.Payload))
}

func TestCorruptChunkIsReportedAndReplaced(t *testing.T) {
	t.Parallel()
	files := newFaultFS()
	store := openTestStore(t, files)
	key, chunks := newKey("a"), generateChunks(1, 0, 5, 100)
	require.NoError(t, <-store.startAppend(key, chunks))
	flipPayloadBit(t, files, chunks[2])

	require.EqualValues(t, 500, store.findEnd(key, 0, false))
	require.EqualValues(t, 200, store.findEnd(key, 0, true))
	require.EqualValues(t, 200, store.findEnd(key, 0, false))
	store.requireChunks(key, chunks[:2])
	store.requireChunks(key, chunks[3:])
	_, err := store.readFrom(key, 250)
	require.ErrorIs(t, err, env.ErrCorrupt)
	require.EqualValues(t, 1, store.readMetric("baton_disk_corruptions_total"))

	require.NoError(t, <-store.startAppend(key, chunks[2:3]))
	store.requireChunks(key, chunks)
	openTestStore(t, files.cloneAfterCrash(0, 0)).requireChunks(key, chunks)
}

func TestRecoveryTellsTornTailFromCorruption(t *testing.T) {
	t.Parallel()
	files := newFaultFS()
	store := openTestStore(t, files)
	key, chunks := newKey("a"), generateChunks(1, 0, 3, 100)
	for index := range chunks {
		require.NoError(t, <-store.startAppend(key, chunks[index:index+1]))
	}
	files = files.cloneAfterCrash(0, 0)
	flipPayloadBit(t, files, chunks[0])
	flipPayloadBit(t, files, chunks[2])

	store = openTestStore(t, files)
	require.EqualValues(t, 1, store.readMetric("baton_disk_corruptions_total"))
	_, err := store.readFrom(key, 0)
	require.ErrorIs(t, err, env.ErrCorrupt)
	store.requireChunks(key, chunks[1:2])
	_, err = store.readFrom(key, 200)
	require.ErrorIs(t, err, env.ErrNotStored)
}

func TestAppendsContinueDuringIndexRebuild(t *testing.T) {
	t.Parallel()
	files, segments := populateStore(t)
	require.NoError(t, files.RemoveAll("/data/index"))
	gate := blockOperation(t, files, "read", chunkFileSuffix)
	noWait := testLimits
	noWait.rebuildWaitTimeout = 0
	store := openConfiguredStore(t, files, Config{}, noWait)
	<-gate.entered

	segments[newKey("new")] = generateChunks(4, 0, 3, 100)
	require.NoError(t, <-store.startAppend(newKey("new"), segments[newKey("new")]))
	_, err := store.readFrom(newKey("a"), 0)
	require.ErrorIs(t, err, env.ErrQueueFull)
	require.True(t, store.Chunks().GetHealth().Failed)
	require.NoError(t, store.chunks.index.Flush())
	interrupted := files.cloneAfterCrash(0, 0)

	gate.release()
	require.Eventually(t, func() bool { return !store.Chunks().GetHealth().Failed }, time.Minute, time.Millisecond)
	require.Zero(t, countLostChunks(store, segments))
	require.Zero(t, countLostChunks(openTestStore(t, interrupted), segments))
	require.Zero(t, countLostChunks(openTestStore(t, files.cloneAfterCrash(0, 0)), segments))
}

func TestIndexThatRevertedBeforeCompactionIsRebuilt(t *testing.T) {
	t.Parallel()
	files := newFaultFS()
	store := openTestStore(t, files)
	// Keeping the obsolete tables lets Pebble open every prefix of its manifest.
	files.injectFault("remove", ".sst", func() error { return syscall.ENOENT })
	segments := appendInterleaved(store, 3, 300, 200)
	require.NoError(t, <-store.startDelete(newKey("1")))
	require.NoError(t, <-store.startDelete(newKey("2")))
	require.NoError(t, store.Close())
	require.Len(t, findFiles(t, files, "/data", "01"+chunkFileSuffix), 1)

	manifest := findFiles(t, files, "/data/index", "/MANIFEST")[0]
	data, err := files.readFile(manifest)
	require.NoError(t, err)
	for position := 0; position < len(data); position += 25 {
		damaged := files.cloneAfterCrash(0, 100)
		damaged.flipBit(t, manifest, 8*position)
		store := openTestStore(t, damaged)
		store.requireChunks(newKey("0"), segments[0])
		require.NoError(t, store.Close())
	}
}

func TestReadErrors(t *testing.T) {
	t.Parallel()
	files := newFaultFS()
	store := openTestStore(t, files)
	require.NoError(t, <-store.startAppend(newKey("a"), generateChunks(1, 0, 1, 100)))

	files.injectFault("read", chunkFileSuffix, func() error { return syscall.ENOMEM })
	_, err := store.readFrom(newKey("a"), 0)
	require.ErrorIs(t, err, syscall.ENOMEM)
	require.NotErrorIs(t, err, env.ErrCorrupt)
	require.EqualValues(t, 100, store.findEnd(newKey("a"), 0, false))

	files.injectFault("read", chunkFileSuffix, func() error { return syscall.EIO })
	_, err = store.readFrom(newKey("a"), 0)
	require.ErrorIs(t, err, env.ErrCorrupt)
	require.False(t, store.Chunks().GetHealth().Failed)
}

func requireCorruptRegisters(store *testStore, files *faultFS) {
	t := store.t
	_, err := store.Registers().Scan("", "a", 100)
	require.ErrorIs(t, err, env.ErrCorrupt)
	_, err = store.Registers().Get("absent")
	require.ErrorIs(t, err, env.ErrCorrupt)
	require.ErrorIs(t, <-store.startWrite(), env.ErrCorrupt)
	require.NoError(t, store.Close())
	entries, err := openTestStore(t, files).Registers().Scan("", "a", 100)
	require.NoError(t, err)
	require.Empty(t, entries)
}

// corruptNewTable flushes database, and damages the resulting table before it is cached.
func corruptNewTable(t *testing.T, files *faultFS, database *database) {
	require.NoError(t, database.Flush())
	files.flipBit(t, findFiles(t, files, database.path, ".sst")[0], 80)
}

func TestRegisterCorruptionAfterStartup(t *testing.T) {
	t.Parallel()
	files := newFaultFS()
	store := openTestStore(t, files)
	require.NoError(t, <-store.startWrite(env.KeyValue{Key: "1", Value: []byte("in a table")}))
	corruptNewTable(t, files, store.registers.database)
	require.NoError(t, <-store.startWrite(env.KeyValue{Key: "2", Value: []byte("in the log")}))
	requireCorruptRegisters(store, files)
}

func TestScrubFindsCorruptionInACachedRegisterTable(t *testing.T) {
	t.Parallel()
	files := newFaultFS()
	store := openTestStore(t, files)
	database := store.registers.database
	require.NoError(t, <-store.startWrite(env.KeyValue{Key: "1", Value: []byte("in a table")}))
	require.NoError(t, database.Flush())
	database.scrubTables()
	_, err := store.Registers().Get("1")
	require.NoError(t, err)
	corruptNewTable(t, files, database)
	database.scrubTables()
	require.ErrorIs(t, database.getError(), env.ErrCorrupt)
	requireCorruptRegisters(store, files)
}

func TestIndexCorruptionAfterStartupCostsNoChunk(t *testing.T) {
	t.Parallel()
	files := newFaultFS()
	store := openTestStore(t, files)
	segments := appendInterleaved(store, 2, 10, 100)
	corruptNewTable(t, files, store.chunks.index.database)
	later := generateChunks(5, 0, 3, 100)
	result := store.startAppend(newKey("later"), later)

	store.requireChunks(newKey("0"), segments[0])
	require.EqualValues(t, 1, store.readMetric("baton_disk_corruptions_total"))
	require.False(t, store.Chunks().GetHealth().Failed)
	require.NoError(t, <-result)
	require.NoError(t, <-store.startDelete(newKey("0")))

	store = openTestStore(t, files.cloneAfterCrash(0, 0))
	require.Equal(t, []record.SegmentKey{newKey("1"), newKey("later")}, store.listSegments(record.SegmentKey{}, 10))
	store.requireChunks(newKey("1"), segments[1])
	store.requireChunks(newKey("later"), later)
}
