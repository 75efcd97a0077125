package storage

import (
	"os"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

// getDeviceReadBytes returns read_bytes of /proc/self/io, which excludes reads from the page cache.
func getDeviceReadBytes(t *testing.T) uint64 {
	process, err := procfs.Self()
	require.NoError(t, err)
	counters, err := process.IO()
	require.NoError(t, err)
	return counters.ReadBytes
}

// It is not parallel, because it measures the reads of the process.
func TestRegisterScrubReadsTheDevice(t *testing.T) {
	store := openConfiguredStore(t, realFiles, Config{Directory: t.TempDir()}, defaultLimits)
	database := store.registers.database
	require.NoError(t, <-store.startWrite(env.KeyValue{Key: "1", Value: generateChunks(1, 0, 1, 64<<10)[0].Payload}))
	require.NoError(t, database.Flush())
	tableBytes := database.listTables()[0].Size
	measureScrub := func() uint64 {
		initialBytes := getDeviceReadBytes(t)
		database.scrubTables()
		return getDeviceReadBytes(t) - initialBytes
	}

	dropCachedPages(t, findFiles(t, realFiles, database.path, ".sst"))
	if measureScrub() < tableBytes {
		t.Skip("the temporary directory is not on a block device")
	}
	require.GreaterOrEqual(t, measureScrub(), tableBytes, "the second scrub read the table from the page cache")
}

// It is not parallel, because it measures the reads of the process.
func TestChunkVerificationReadsTheDevice(t *testing.T) {
	const chunkCount, payloadBytes = 100, 100_000
	key, chunks := newKey("a"), generateChunks(1, 0, chunkCount, payloadBytes)
	for _, isBuffered := range []bool{false, true} {
		directory := t.TempDir()
		store := openConfiguredStore(t, realFiles, Config{Directory: directory, BufferedIO: isBuffered}, defaultLimits)
		for index := range chunks {
			other := store.startAppend(newKey("other"), chunks[index:index+1])
			require.NoError(t, <-store.startAppend(key, chunks[index:index+1]))
			require.NoError(t, <-other)
		}
		measureReads := func(read func()) uint64 {
			initialBytes := getDeviceReadBytes(t)
			read()
			return getDeviceReadBytes(t) - initialBytes
		}
		readCached := func() { store.requireChunks(key, chunks) }
		dropCachedPages(t, findFiles(t, realFiles, directory, chunkFileSuffix))
		_, err := os.ReadFile(findFiles(t, realFiles, directory, chunkFileSuffix)[0]) // Its readahead creates large folios.
		require.NoError(t, err)
		scrubBytes := measureReads(func() {
			read, err := host.Await(t.Context(), store.loop, func(done func([]protocol.Chunk, error)) {
				store.Chunks().ReadUncached(key, 0, chunkCount*payloadBytes, chunkCount*payloadBytes, done)
			})
			require.NoError(t, err)
			require.Equal(t, chunks, read)
		})
		verificationBytes := measureReads(func() { require.EqualValues(t, chunkCount*payloadBytes, store.findEnd(key, 0, true)) })

		dropCachedPages(t, findFiles(t, realFiles, directory, chunkFileSuffix))
		if measureReads(readCached) < chunkCount*payloadBytes {
			t.Skip("the temporary directory is not on a block device")
		}
		require.GreaterOrEqual(t, scrubBytes, uint64(chunkCount*payloadBytes), "ReadUncached, buffered_io=%v", isBuffered)
		require.GreaterOrEqual(t, verificationBytes, uint64(chunkCount*payloadBytes), "FindEnd, buffered_io=%v", isBuffered)
	}
}
