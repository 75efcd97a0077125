package storage

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func (f faultFile) Read(data []byte) (int, error) {
	err := f.files.runHook("read", f.path)
	if err != nil {
		return 0, err
	}
	return f.File.Read(data)
}

func openStoreWithRegisterTable(t *testing.T, files *faultFS) *testStore {
	store := openConfiguredStore(t, files, Config{RegisterScrubInterval: time.Minute}, defaultLimits)
	require.NoError(t, <-store.startWrite(testEntry))
	require.NoError(t, store.registers.database.Flush())
	return store
}

func (s *testStore) requireRegister(expected []byte) {
	s.t.Helper()
	value, err := s.Registers().Get(testEntry.Key)
	require.NoError(s.t, err)
	require.Equal(s.t, expected, value)
}

func TestRegistersCountAsCorruptOnlyAfterALastingReadError(t *testing.T) {
	for _, duration := range []time.Duration{defaultLimits.ioErrorTimeout - time.Minute, defaultLimits.ioErrorTimeout + 3*time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			files := newFaultFS()
			store := openStoreWithRegisterTable(t, files)
			files.injectFault("read", "registers/", func() error { return syscall.EIO })
			_, err := store.Registers().Get(testEntry.Key)
			require.ErrorIs(t, err, env.ErrQueueFull)
			require.NotErrorIs(t, err, env.ErrCorrupt)
			time.Sleep(duration)
			files.setHook(nil)
			require.Equal(t, duration > defaultLimits.ioErrorTimeout, store.HasCorruptRegisters())
			if !store.HasCorruptRegisters() {
				store.requireRegister(testEntry.Value)
			}
			require.NoError(t, store.Close())
			openTestStore(t, files).requireRegister(testEntry.Value)
			require.Empty(t, findFiles(t, files, "/data", ".corrupt"))
		})
	}
}

func TestQuarantinedRegistersOutlastLaterFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := newFaultFS()
		require.NoError(t, openStoreWithRegisterTable(t, files).Close())
		for range 2 { // The second time, the empty replacement is unreadable too.
			files.injectFault("read", "/MANIFEST", func() error { return syscall.EIO })
			store := openConfiguredStore(t, files, Config{RestoresRegisters: true}, defaultLimits)
			store.requireRegister(nil)
			require.Error(t, store.VerifyQuarantinedRegisters())
			require.NoError(t, store.Close())
		}
		files.setHook(nil)
		store := openTestStore(t, files)
		require.NoError(t, store.VerifyQuarantinedRegisters())
		openConfiguredStore(t, files.cloneAfterCrash(0, 0), Config{RestoresRegisters: true}, defaultLimits).requireRegister(testEntry.Value)
		require.NoError(t, store.DiscardQuarantinedRegisters())
		require.False(t, store.HasQuarantinedRegisters())
		require.Empty(t, findFiles(t, files, "/data", "registers."))
	})
}

// runStoreLife starts on a crash image, deletes, erases, rebuilds the index and restarts, whatever each step returns.
func runStoreLife(t *testing.T, files *faultFS) {
	for boot := range 2 {
		loop, fastLimits := host.NewLoop(), defaultLimits
		fastLimits.compactionDelay, fastLimits.readRetryUnit = 0, 0 // Virtual time stops while a goroutine waits for a mutex.
		opened, err := openStore(Config{Directory: "/data", Run: loop.Run, RegisterScrubInterval: 2 * time.Second}, files, fastLimits)
		if err != nil {
			continue
		}
		store := &testStore{Store: opened, t: t, loop: loop}
		store.watchDamage(0)
		if boot == 0 {
			_, _ = store.readFrom(newKey("6"), 0)
			_, _ = store.Registers().Get(testEntry.Key)
			<-store.startDelete(newKey("3"))
			store.chunks.reclaimer.requestRebuild()
			time.Sleep(3 * time.Second)
		}
		_ = store.Close()
	}
}

// The error starts at each read of a store's life in turn, and lasts for one attempt, for one read with all its
// retries, or for the rest of that life.
func TestReadErrorThatPassesDestroysNothing(t *testing.T) {
	var image *faultFS
	var segments segmentChunks
	var readCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		files := newFaultFS()
		store := openErasureStore(t, files)
		require.NoError(t, <-store.startWrite(env.KeyValue{Key: "in a table", Value: []byte{}}))
		require.NoError(t, store.registers.database.Flush())
		require.NoError(t, <-store.startWrite(testEntry))
		segments = appendMixedStreams(store, rand.New(rand.NewPCG(2, 0)), 25)
		image = files.cloneAfterCrash(0, 0)
		counted := image.cloneAfterCrash(0, 0)
		counted.setHook(failReads(&readCount, 0, 0))
		runStoreLife(t, counted)
	})
	deleted := segments[newKey("3")]
	delete(segments, newKey("3"))
	for _, failureCount := range []int64{1, int64(len(readRetryDelays)) + 1, math.MaxInt32} {
		t.Run(fmt.Sprint("failures=", failureCount), func(t *testing.T) {
			testenv.SkipSlowTest(t)
			t.Parallel()
			for first := range readCount.Load() {
				synctest.Test(t, func(t *testing.T) {
					t.Logf("first failed read: %d", first)
					files := image.cloneAfterCrash(0, 0)
					files.setHook(failReads(new(atomic.Int64), first, failureCount))
					runStoreLife(t, files)
					files.setHook(nil)
					require.False(t, failureCount == 1 && len(findFiles(t, files, "/data", quarantineDirectoryName)) > 0)
					store := openConfiguredStore(t, files, Config{RestoresRegisters: true}, testLimits)
					store.requireRegister(testEntry.Value)
					time.Sleep(2 * time.Second)
					require.NoError(t, <-store.startDelete(newKey("3")))
					store.requireSegments(segments)
					require.Zero(t, countStoredFragments(t, files, deleted))
				})
			}
		})
	}
}

func failReads(readCount *atomic.Int64, first, failureCount int64) faultHook {
	return func(operation, _ string) error {
		if operation != "read" && operation != "open" {
			return nil
		}
		if index := readCount.Add(1) - 1; first <= index && index < first+failureCount {
			return syscall.EIO
		}
		return nil
	}
}

func (s *testStore) tryFindEnd(key record.SegmentKey) (protocol.Offset, error) {
	return host.Await(s.t.Context(), s.loop, func(done func(protocol.Offset, error)) { s.Chunks().FindEnd(key, 0, true, done) })
}

func TestUnreadableChunksAreNeitherAbsentNorForgotten(t *testing.T) {
	for _, operation := range []string{"read", "open"} {
		for _, isAtStart := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				files, key, chunks := newFaultFS(), newKey("a"), generateChunks(1, 0, 5, 5000)
				store := openErasureStore(t, files)
				require.NoError(t, <-store.startAppend(key, chunks))
				if isAtStart {
					files = files.cloneAfterCrash(0, 0)
				}
				files.injectFault(operation, chunkFileSuffix, func() error { return syscall.EIO })
				if isAtStart {
					store = openErasureStore(t, files)
				}
				store.watchDamage(0)
				_, err := store.tryFindEnd(key)
				require.ErrorIs(t, err, env.ErrUnreadable)
				require.NotErrorIs(t, err, env.ErrPersistentReadError)
				time.Sleep(defaultLimits.ioErrorTimeout + time.Second)
				end, err := store.tryFindEnd(key)
				require.Zero(t, end)
				require.ErrorIs(t, err, env.ErrUnreadable)
				require.ErrorIs(t, err, env.ErrPersistentReadError)
				files.setHook(nil)
				time.Sleep(time.Minute)
				require.Equal(t, chunks[4].End(), store.findEnd(key, 0, false))
				store.requireChunks(key, chunks)
			})
		}
	}
}

func TestKnownIssueBadBlockMakesTheEndOfALaterSegmentUncertain(t *testing.T) {
	knownissue.ExpectFailure(t, "K1525", "may continue at offset")
	synctest.Test(t, func(t *testing.T) {
		files := newFaultFS()
		require.NoError(t, <-openErasureStore(t, files).startAppend(newKey("ended"), generateChunks(1, 0, 5, 5000)))
		files = files.cloneAfterCrash(0, 0)
		files.injectFault("read", chunkFileSuffix, func() error { return syscall.EIO })
		store := openErasureStore(t, files)
		require.NoError(t, <-store.startAppend(newKey("live"), generateChunks(1, 0, 5, 5000)))
		_, err := store.tryFindEnd(newKey("live"))
		require.NoError(t, err)
	})
}

// K1411: release 0.4 rebuilds its index if the marker exists, whatever its length.
func TestIncompleteFileLeavesAMarkerForARollback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, key, chunks := newFaultFS(), newKey("a"), generateChunks(1, 0, 5, 5000)
		require.NoError(t, <-openErasureStore(t, files).startAppend(key, chunks))
		for _, event := range []string{"recovery", "restart", "rebuild"} {
			files = files.cloneAfterCrash(0, 0)
			files.injectFault("read", chunkFileSuffix, func() error { return syscall.EIO })
			store := openErasureStore(t, files)
			if event == "rebuild" {
				store.chunks.reclaimer.requestRebuild()
			}
			time.Sleep(time.Minute)
			require.Len(t, findFiles(t, files.cloneAfterCrash(0, 0), "/data", "index.corrupt"), 1, event)
			hasMarker, _, err := store.chunks.index.findMarkers()
			require.NoError(t, err)
			require.False(t, hasMarker, event)
		}
		files = files.cloneAfterCrash(0, 0)
		store := openErasureStore(t, files)
		time.Sleep(time.Minute)
		require.NoError(t, store.Close())
		openErasureStore(t, files).requireChunks(key, chunks)
		require.Empty(t, findFiles(t, files, "/data", ".corrupt"))
	})
}

// K1415: the observer starts a sweep, which deletes the obsolete ones.
func TestRecordsThatAreIndexedLateAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := newFaultFS()
		require.NoError(t, <-openErasureStore(t, files).startAppend(newKey("a"), generateChunks(1, 0, 5, 5000)))
		files = files.cloneAfterCrash(0, 0)
		files.injectFault("read", chunkFileSuffix, func() error { return syscall.EIO })
		store := openErasureStore(t, files)
		var reportCount atomic.Int64
		store.loop.Run(func() { store.Chunks().WatchDamage(0, func(*record.SegmentKey) { reportCount.Add(1) }) })
		time.Sleep(time.Minute)
		reportCount.Store(0)
		files.setHook(nil)
		time.Sleep(time.Minute)
		require.Positive(t, reportCount.Load())
	})
}

const badBlockPosition = 100 << 10

// badBlockFS fails each read of a chunk file that includes badBlockPosition.
type badBlockFS struct{ *faultFS }

func (f badBlockFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.faultFS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, chunkFileSuffix) {
		return file, err
	}
	return badBlockFile{file}, nil
}

type badBlockFile struct{ vfs.File }

func (f badBlockFile) ReadAt(data []byte, position int64) (int, error) {
	if position <= badBlockPosition && badBlockPosition < position+int64(len(data)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, position)
}

// K1416
func TestBadBlockKeepsOnlyItsOwnDeletedRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, key, chunks := newFaultFS(), newKey("a"), generateChunks(1, 0, 20, 11_000)
		store := openConfiguredStore(t, files, Config{}, defaultLimits)
		retained := generateChunks(2, 0, 1, 11_000)
		require.NoError(t, <-store.startAppend(newKey("retained"), retained))
		for index := range chunks {
			require.NoError(t, <-store.startAppend(key, chunks[index:index+1]))
		}
		files = files.cloneAfterCrash(0, 0)
		noRetryDelay := defaultLimits
		noRetryDelay.readRetryUnit = 0
		store = openConfiguredStore(t, badBlockFS{files}, Config{}, noRetryDelay)
		require.NoError(t, <-store.startDelete(key))
		time.Sleep(erasureDeadline)
		require.Zero(t, countStoredFragments(t, files, slices.Delete(chunks, 7, 8))) // That record has badBlockPosition.
		store.requireChunks(newKey("retained"), retained)
	})
}
