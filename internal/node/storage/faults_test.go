package storage

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// operationGate blocks file operations until release is called or the test ends.
type operationGate struct {
	entered chan struct{} // receives one value for each of the first blocked operations
	release func()
}

func blockOperation(t *testing.T, files *faultFS, operation, pathPart string) operationGate {
	ctx, release := context.WithCancel(t.Context())
	gate := operationGate{make(chan struct{}, 16), release}
	files.injectFault(operation, pathPart, func() error {
		select {
		case gate.entered <- struct{}{}:
		default:
		}
		<-ctx.Done()
		return nil
	})
	return gate
}

var testEntry = env.KeyValue{Key: "key", Value: []byte("value")}

func TestOneFailedWriteOrSyncIsFatal(t *testing.T) {
	t.Parallel()
	for _, operation := range []string{"write", "sync"} {
		for _, pathPart := range []string{chunkFileSuffix, ".log", ".sst", "index/MANIFEST", "registers/MANIFEST"} {
			t.Run(operation+" "+pathPart, func(t *testing.T) {
				t.Parallel()
				files := newFaultFS()
				store := openTestStore(t, files)
				var hasFailed atomic.Bool
				files.injectFault(operation, pathPart, func() error {
					hadFailed := hasFailed.Swap(true)
					if hadFailed {
						return nil // a retry would succeed
					}
					return syscall.EIO
				})
				chunks, ackedCount := generateChunks(1, 0, 100, 100_000), 0
				for ; ackedCount < len(chunks); ackedCount++ {
					entry := env.KeyValue{Key: fmt.Sprint(ackedCount), Value: chunks[ackedCount].Payload}
					if <-store.startAppend(newKey("a"), chunks[ackedCount:ackedCount+1]) != nil || <-store.startWrite(entry) != nil {
						break
					}
				}
				require.True(t, store.Chunks().GetHealth().Failed)
				require.ErrorIs(t, <-store.startAppend(newKey("b"), chunks[:1]), env.ErrDiskFailed)
				require.ErrorIs(t, <-store.startAppend(newKey("b"), nil), env.ErrDiskFailed)
				require.ErrorIs(t, <-store.startDelete(newKey("a")), env.ErrDiskFailed)
				require.ErrorIs(t, <-store.startWrite(), env.ErrDiskFailed)
				require.NoError(t, store.Close())

				store = openTestStore(t, files.cloneAfterCrash(0, 0))
				require.GreaterOrEqual(t, store.findEnd(newKey("a"), 0, true), chunks[ackedCount].Offset)
				entries, err := store.Registers().Scan("", "a", 1000)
				require.NoError(t, err)
				require.GreaterOrEqual(t, len(entries), ackedCount)
			})
		}
	}
}

func TestStartupSyncsWhatItFinds(t *testing.T) {
	t.Parallel()
	files := newFaultFS()
	store := openTestStore(t, files)
	chunks := generateChunks(1, 0, 3, 5000)
	files.injectFault("sync", chunkFileSuffix, func() error { return syscall.EIO })
	require.ErrorIs(t, <-store.startAppend(newKey("a"), chunks), env.ErrDiskFailed)
	require.NoError(t, store.Close())
	files.setHook(nil)

	openTestStore(t, files).requireChunks(newKey("a"), chunks)
	openTestStore(t, files.cloneAfterCrash(0, 0)).requireChunks(newKey("a"), chunks)
}

func TestFullDiskKeepsReserveAndRecovers(t *testing.T) {
	t.Parallel()
	files := newFaultFS()
	files.setAvailableBytes(2 * maxReserveBytes)
	store := openTestStore(t, files)
	chunks := generateChunks(1, 0, 2, 1<<20)
	require.True(t, store.Chunks().GetHealth().Full)
	require.NoError(t, <-store.startAppend(newKey("kept"), chunks[:1]))
	require.NoError(t, <-store.startAppend(newKey("deleted"), chunks[:1]))

	files.setAvailableBytes(maxReserveBytes)
	require.ErrorIs(t, <-store.startAppend(newKey("kept"), chunks[1:]), env.ErrDiskFull)
	require.NoError(t, <-store.startAppend(newKey("kept"), nil))
	require.NoError(t, <-store.startWrite(testEntry))
	require.NoError(t, <-store.startDelete(newKey("deleted")))
	store.requireChunks(newKey("kept"), chunks[:1])

	files.setAvailableBytes(testDiskBytes)
	require.Eventually(t, func() bool { return !store.Chunks().GetHealth().Full }, time.Minute, 10*time.Millisecond)
	require.NoError(t, <-store.startAppend(newKey("kept"), chunks[1:]))
	openTestStore(t, files.cloneAfterCrash(0, 0)).requireChunks(newKey("kept"), chunks)
}

func TestLackOfSpaceIsNotFatal(t *testing.T) {
	t.Parallel()
	files := newFaultFS()
	store := openTestStore(t, files)
	chunks := generateChunks(1, 0, 2, 100)
	for _, operation := range []string{"create", "allocate"} {
		files.injectFault(operation, chunkFileSuffix, func() error { return syscall.ENOSPC })
		require.ErrorIs(t, <-store.startAppend(newKey("a"), chunks), env.ErrDiskFull)
	}
	var attemptCount atomic.Int64
	files.injectFault("write", ".log", func() error {
		if attemptCount.Add(1) <= 2 {
			return syscall.ENOSPC
		}
		return nil
	})
	require.NoError(t, <-store.startWrite(testEntry))
	require.NoError(t, <-store.startAppend(newKey("a"), chunks))

	store = openTestStore(t, files.cloneAfterCrash(0, 0))
	store.requireChunks(newKey("a"), chunks)
	value, err := store.Registers().Get(testEntry.Key)
	require.NoError(t, err)
	require.Equal(t, testEntry.Value, value)
}

func TestStalledChunkSyncBoundsQueueAndSparesRegisters(t *testing.T) {
	t.Parallel()
	files, smallQueue := newFaultFS(), defaultLimits
	smallQueue.appendQueueBytes = 4 << 20
	store := openConfiguredStore(t, files, Config{}, smallQueue)
	gate := blockOperation(t, files, "sync", chunkFileSuffix)
	chunks := generateChunks(1, 0, 5, 1<<20)
	completed := make(chan int, len(chunks))
	for index := range 4 {
		store.loop.Run(func() { store.Chunks().Append(newKey("a"), chunks[index:index+1], func(error) { completed <- index }) })
		if index < maxConcurrentWrites {
			<-gate.entered
		}
	}
	require.ErrorIs(t, <-store.startAppend(newKey("a"), chunks[4:]), env.ErrQueueFull)
	require.NoError(t, <-store.startWrite(testEntry))
	_, err := store.readFrom(newKey("a"), 0)
	require.ErrorIs(t, err, env.ErrNotStored, "an unsynced chunk is visible")
	require.Positive(t, store.Chunks().GetHealth().SyncLatency)
	require.Empty(t, completed)

	gate.release()
	for index := range 4 {
		require.Equal(t, index, <-completed)
	}
	require.NoError(t, <-store.startAppend(newKey("a"), chunks[4:]))
	store.requireChunks(newKey("a"), chunks)
}

func TestStalledRegisterSyncBoundsQueue(t *testing.T) {
	t.Parallel()
	files, smallQueue := newFaultFS(), testLimits
	smallQueue.registerQueueBytes = env.QueueOverheadBytes
	store := openConfiguredStore(t, files, Config{}, smallQueue)
	gate := blockOperation(t, files, "sync", ".log")
	result := store.startWrite(testEntry)
	<-gate.entered
	require.ErrorIs(t, <-store.startWrite(env.KeyValue{Key: testEntry.Key}), env.ErrQueueFull)
	value, err := store.Registers().Get(testEntry.Key)
	require.NoError(t, err)
	require.Equal(t, testEntry.Value, value)
	require.Empty(t, result)
	gate.release()
	require.NoError(t, <-result)
}

func TestStalledVerificationDelaysNoOtherRequest(t *testing.T) {
	t.Parallel()
	files := newFaultFS()
	store := openTestStore(t, files)
	require.NoError(t, <-store.startAppend(newKey("old"), generateChunks(1, 0, 1, int(testLimits.fileBytes))))
	gate := blockOperation(t, files, "read", findFiles(t, files, "/data", chunkFileSuffix)[0])
	for range 100 {
		store.loop.Run(func() { store.Chunks().FindEnd(newKey("old"), 0, true, func(protocol.Offset, error) {}) })
	}
	<-gate.entered
	chunks := generateChunks(2, 0, 2, 100)
	require.NoError(t, <-store.startAppend(newKey("live"), chunks))
	store.requireChunks(newKey("live"), chunks)
	require.EqualValues(t, 200, store.findEnd(newKey("live"), 0, false))
}

// The clock of synctest is virtual, so the durations are exact.
func TestCommitIntervalAndSyncDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 50 * time.Millisecond
		var delay atomic.Int64
		config := Config{CommitInterval: interval, GetSyncDelay: func(int) time.Duration { return time.Duration(delay.Load()) }}
		store := openConfiguredStore(t, newFaultFS(), config, testLimits)
		chunks, start := generateChunks(1, 0, 1, 100), time.Now()
		require.NoError(t, <-store.startAppend(newKey("a"), chunks))
		require.Zero(t, time.Since(start), "an idle disk must sync at once")

		syncCount := store.readMetric("baton_disk_sync_seconds")
		var results []<-chan error
		for stream := range 20 {
			results = append(results, store.startAppend(newKey(fmt.Sprint(stream)), chunks))
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, <-results[0])
		store.loop.Run(func() {})
		require.Len(t, results[19], 1, "the batch must complete in one event")
		require.Equal(t, interval, time.Since(start))
		require.Equal(t, syncCount+1, store.readMetric("baton_disk_sync_seconds"))

		delay.Store(int64(time.Second))
		time.Sleep(interval)
		start = time.Now()
		require.NoError(t, <-store.startAppend(newKey("b"), chunks))
		require.Equal(t, time.Second, time.Since(start))
		require.GreaterOrEqual(t, store.Chunks().GetHealth().SyncLatency, time.Second/4)
		require.NoError(t, <-store.startWrite(testEntry))
		require.Equal(t, 2*time.Second, time.Since(start))
		time.Sleep(latencyLifetime)
		require.Zero(t, store.Chunks().GetHealth().SyncLatency)
	})
}

func TestCrashAtEveryStepOfDeletionAndCompaction(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	files := newFaultFS()
	store := openTestStore(t, files)
	// More than one page of index entries, with a replaced copy in the first page.
	require.NoError(t, <-store.startAppend(newKey("0"), generateChunks(9, 8*indexPageEntries, 1, 8)))
	kept := appendInterleaved(store, 3, indexPageEntries+10, 8)[0]
	var mutex sync.Mutex
	var images []*faultFS
	files.setHook(func(operation, _ string) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation == "sync" || operation == "remove" {
			images = append(images, files.cloneAfterCrash(0, 0), files.cloneAfterCrash(0, 100))
		}
		return nil
	})
	require.NoError(t, <-store.startDelete(newKey("1")))
	require.NoError(t, <-store.startDelete(newKey("2")))
	require.NoError(t, store.Close())
	require.Empty(t, findFiles(t, files, "/data", "00"+chunkFileSuffix), "a file was not compacted")

	for index, image := range images {
		if index%2 == 1 { // the repeated compaction lacks space
			image.injectFault("write", temporaryFileName, func() error { return syscall.ENOSPC })
		}
		store := openTestStore(t, image)
		results := []<-chan error{store.startDelete(newKey("1")), store.startDelete(newKey("2"))}
		store.requireChunks(newKey("0"), kept) // concurrent with the compaction
		require.NoError(t, errors.Join(<-results[0], <-results[1]))
		store.requireChunks(newKey("0"), kept)
		require.NoError(t, <-store.startDelete(newKey("0")))
		require.Empty(t, findFiles(t, image, "/data", "chunks-"))
		require.Zero(t, store.readMetric("baton_disk_corruptions_total"))
		require.NoError(t, store.Close())
	}
}

func TestReadRepeatsLookupAfterConcurrentDeletion(t *testing.T) {
	t.Parallel()
	files := newFaultFS()
	store := openConfiguredStore(t, files, Config{}, defaultLimits) // It postpones the erasure, which reads the file.
	appendInterleaved(store, 2, 2, 20_000)
	gate := blockOperation(t, files, "read", chunkFileSuffix)
	result := store.startRequest(func(done func(error)) {
		store.Chunks().Read(newKey("0"), 0, 1, 1, func(_ []protocol.Chunk, err error) { done(err) })
	})
	<-gate.entered
	require.NoError(t, <-store.startDelete(newKey("0")))
	gate.release()
	require.ErrorIs(t, <-result, env.ErrNotStored)
}
