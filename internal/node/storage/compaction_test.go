package storage

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

const compactedBytesMetric = "baton_disk_compacted_bytes_total"

// openSparseStore returns a store in whose one file only the streams "0" and "1" of six are live.
func openSparseStore(t *testing.T) (store *testStore, files *faultFS, segments [][]protocol.Chunk) {
	files = newFaultFS()
	store = openConfiguredStore(t, files, Config{CommitInterval: time.Second}, defaultLimits)
	segments = appendInterleaved(store, 6, 200, 200)
	for stream := 2; stream < len(segments); stream++ {
		require.NoError(t, <-store.startDelete(newKey(fmt.Sprint(stream))))
	}
	require.Zero(t, store.readMetric(compactedBytesMetric))
	return store, files, segments
}

func TestRecordsThatExpireSoonAreNotCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, files, _ := openSparseStore(t)
		for _, stream := range []string{"1", "0"} {
			time.Sleep((defaultLimits.compactionDelay - time.Minute) / 2)
			require.NoError(t, <-store.startDelete(newKey(stream)))
		}
		require.Empty(t, findFiles(t, files, "/data", chunkFileSuffix))
		require.Zero(t, store.readMetric(compactedBytesMetric))
	})
}

func TestPostponedCompactionReturnsSpace(t *testing.T) {
	for name, test := range map[string]struct {
		availableBytes uint64
		delay          time.Duration
		isRestarted    bool
	}{
		"after the delay":       {testDiskBytes, defaultLimits.compactionDelay, false},
		"after a restart":       {testDiskBytes, defaultLimits.compactionDelay, true},
		"on a nearly full disk": {fullReserveFactor*maxReserveBytes + 1<<20, 0, false},
		"on a full disk":        {2 * maxReserveBytes, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, files, segments := openSparseStore(t)
				initialBytes := sumAllocatedBytes(t, files, "/data", chunkFileSuffix)
				if test.isRestarted {
					require.NoError(t, store.Close())
					store = openConfiguredStore(t, files, Config{}, defaultLimits)
				}
				files.setAvailableBytes(test.availableBytes)
				time.Sleep(test.delay + 2*spacePollInterval)
				require.Less(t, sumAllocatedBytes(t, files, "/data", chunkFileSuffix), initialBytes*2/5)
				store.requireChunks(newKey("0"), segments[0])
			})
		})
	}
}

func TestDeletionsShareAnIndexFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openConfiguredStore(t, newFaultFS(), Config{}, defaultLimits)
		synctest.Wait() // The first deletion could otherwise join the round that runs at start-up.
		var results []<-chan error
		for stream := range appendInterleaved(store, 20, 1, 10) {
			results = append(results, store.startDelete(newKey(fmt.Sprint(stream))))
			time.Sleep(100 * time.Millisecond)
		}
		for _, result := range results {
			require.NoError(t, <-result)
		}
		require.EqualValues(t, 2, store.chunks.index.syncCount)
	})
}

func sumAllocatedBytes(t testing.TB, files fileSystem, directory, pathPart string) (total int64) {
	for _, path := range findFiles(t, files, directory, pathPart) {
		allocatedBytes, err := files.GetAllocatedBytes(path)
		require.NoError(t, err)
		total += allocatedBytes
	}
	return total
}
