package storage

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const unknownSegments = "unknown segments"

// watchDamage returns a function that lists the streams reported so far.
func (s *testStore) watchDamage(previous env.ChunkPosition) (listReports func() []string) {
	var reports []string
	s.loop.Run(func() {
		s.Chunks().WatchDamage(previous, func(key *record.SegmentKey) {
			if key == nil {
				key = &record.SegmentKey{Stream: unknownSegments}
			}
			reports = append(reports, key.Stream)
		})
	})
	return func() (copied []string) {
		s.loop.Run(func() { copied = append(copied, reports...) })
		return copied
	}
}

func overwriteFile(t *testing.T, files *faultFS, path string, edit func([]byte) []byte) {
	data, err := files.readFile(path)
	require.NoError(t, err)
	file, err := files.MemFS.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(edit(data))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestStartReportsEveryLossBelowThePreviousPosition(t *testing.T) {
	chunks := generateChunks(1, 0, 4, 9000)
	removeFile := func(t *testing.T, files *faultFS, path string) { require.NoError(t, files.Remove(path)) }
	truncateFile := func(t *testing.T, files *faultFS, path string) {
		overwriteFile(t, files, path, func(data []byte) []byte { return data[:bytes.Index(data, chunks[3].Payload)+8000] })
	}
	for name, test := range map[string]struct {
		isCrash bool
		damage  func(*testing.T, *faultFS, string)
	}{
		"intact after a crash":    {true, nil},
		"intact after a stop":     {false, nil},
		"removed after a crash":   {true, removeFile},
		"removed after a stop":    {false, removeFile},
		"truncated after a crash": {true, truncateFile},
		"truncated after a stop":  {false, truncateFile},
		"last record corrupt":     {true, func(t *testing.T, files *faultFS, _ string) { flipPayloadBit(t, files, chunks[3]) }},
		"zeroed block": {true, func(t *testing.T, files *faultFS, path string) {
			overwriteFile(t, files, path, func(data []byte) []byte {
				clear(data[blockBytes : 2*blockBytes])
				return data
			})
		}},
	} {
		for _, unwatchedStartCount := range []int{0, 1} {
			t.Run(name, func(t *testing.T) {
				files := newFaultFS()
				require.NoError(t, openTestStore(t, files).Close())
				store := openTestStore(t, files)
				for index := range chunks {
					require.NoError(t, <-store.startAppend(newKey("a"), chunks[index:index+1]))
				}
				position := store.Chunks().GetPosition()
				if !test.isCrash {
					require.NoError(t, store.Close())
				}
				files = files.cloneAfterCrash(0, 100)
				if test.damage != nil {
					test.damage(t, files, findFiles(t, files, "/data", chunkFileSuffix)[0])
				}
				for range unwatchedStartCount { // The node exits before it has started its engine.
					require.NoError(t, openTestStore(t, files).Close())
				}
				store = openTestStore(t, files)
				reports, end := store.watchDamage(position)(), store.findEnd(newKey("a"), 0, false)
				if test.damage == nil {
					require.Empty(t, reports)
					require.Equal(t, chunks[3].End(), end)
				} else {
					require.Contains(t, reports, unknownSegments)
					require.Less(t, end, chunks[3].End())
				}
			})
		}
	}
}

func TestCrashDuringTheIndexFlushOfANewChunkFileReportsOnlyRealLosses(t *testing.T) {
	const fileCount = 3
	files, chunks, smallLimits := newFaultFS(), generateChunks(1, 0, 2*fileCount, 1000), testLimits
	smallLimits.fileBytes = blockBytes // Each append closes the file of the previous one.
	store := openConfiguredStore(t, files, Config{}, smallLimits)
	files.injectFault("sync", "/data/index/", func() error { // The index flush outlasts the crash.
		<-t.Context().Done()
		return nil
	})
	for pair := range slices.Chunk(chunks, 2) { // Both records share a block.
		require.NoError(t, <-store.startAppend(newKey("a"), pair))
	}
	position, paths := store.Chunks().GetPosition(), findFiles(t, files, "/data", chunkFileSuffix)
	require.Len(t, paths, fileCount)

	intact := files.cloneAfterCrash(0, 100)
	for range 2 {
		restarted := openTestStore(t, intact)
		restarted.requireChunks(newKey("a"), chunks)
		require.Empty(t, restarted.watchDamage(position)())
		require.Empty(t, findFiles(t, intact, "/data", endMarkerSuffix))
		require.NoError(t, restarted.Close())
	}
	for index, path := range paths {
		for name, damage := range map[string]func(*faultFS){
			"removed": func(crashed *faultFS) { require.NoError(t, crashed.Remove(path)) },
			"truncated at a record": func(crashed *faultFS) {
				overwriteFile(t, crashed, path, func(data []byte) []byte { return data[:countHeaderBytes(newKey("a"))+1000] })
			},
			"last record corrupt": func(crashed *faultFS) { crashed.flipBit(t, path, 8*(2*countHeaderBytes(newKey("a"))+1500)) },
		} {
			crashed := files.cloneAfterCrash(0, 100)
			damage(crashed)
			require.Contains(t, openTestStore(t, crashed).watchDamage(position)(), unknownSegments, "file %d %s", index, name)
		}
	}
}

func TestEndMarkerIsRemovedAfterTheIndexFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, chunks, smallLimits := newFaultFS(), generateChunks(1, 0, 3, 9000), testLimits
		smallLimits.fileBytes = blockBytes
		store := openConfiguredStore(t, files, Config{}, smallLimits)
		for index := range chunks {
			require.NoError(t, <-store.startAppend(newKey("a"), chunks[index:index+1]))
		}
		synctest.Wait()
		require.Len(t, findFiles(t, files, "/data", chunkFileSuffix), len(chunks))
		require.Empty(t, findFiles(t, files, "/data", endMarkerSuffix))
	})
}

func TestStartNamesTheSegmentOfACorruptChunk(t *testing.T) {
	files, chunks := newFaultFS(), generateChunks(1, 0, 1, 100)
	store := openTestStore(t, files)
	require.NoError(t, <-store.startAppend(newKey("a"), chunks))
	require.NoError(t, <-store.startAppend(newKey("b"), generateChunks(2, 0, 1, 100)))
	files = files.cloneAfterCrash(0, 100)
	flipPayloadBit(t, files, chunks[0])
	require.Contains(t, openTestStore(t, files).watchDamage(store.Chunks().GetPosition())(), "a")
}

func TestReadOfARemovedFileExcludesAllItsChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, chunks := newFaultFS(), generateChunks(1, 0, 1, 100)
		store := openTestStore(t, files)
		require.NoError(t, <-store.startAppend(newKey("a"), chunks))
		require.NoError(t, <-store.startAppend(newKey("b"), chunks))
		listReports := store.watchDamage(0)
		reportCount := len(listReports())
		require.NoError(t, files.Remove(findFiles(t, files, "/data", chunkFileSuffix)[0]))
		require.Zero(t, store.findEnd(newKey("a"), 0, true))
		require.Equal(t, []string{unknownSegments}, listReports()[reportCount:])
		require.Zero(t, store.findEnd(newKey("b"), 0, false))
		require.NoError(t, <-store.startAppend(newKey("b"), chunks))
		store.requireChunks(newKey("b"), chunks)
	})
}

func TestCompactionReportsCorruptRecords(t *testing.T) {
	for name, distance := range map[string]int{"payload": 0, "header": 10} {
		t.Run(name, func(t *testing.T) {
			files, chunks := newFaultFS(), generateChunks(1, 0, 1, 100)
			store := openTestStore(t, files)
			require.NoError(t, <-store.startAppend(newKey("a"), chunks))
			for index := range 40 { // Each record is alone in its block, which no hole can free.
				require.NoError(t, <-store.startAppend(newKey("deleted"), generateChunks(2, chunks[0].End()*protocol.Offset(index), 1, 100)))
			}
			listReports, path := store.watchDamage(0), findFiles(t, files, "/data", chunkFileSuffix)[0]
			files.flipBit(t, path, 8*(countHeaderBytes(newKey("a"))-distance))
			require.NoError(t, <-store.startDelete(newKey("deleted")))
			require.Contains(t, listReports(), "a")
		})
	}
}

func TestIndexRebuildTakesNoDeletedRecordForCorruption(t *testing.T) {
	files := newFaultFS()
	store, streams := openTestStore(t, files), []string{"a", "b", "c", "d", "e"}
	for round := range 20 {
		var results []<-chan error
		store.loop.Run(func() { // One event gives one batch.
			for index, stream := range streams {
				result := make(chan error, 1)
				store.Chunks().Append(newKey(stream), generateChunks(index, protocol.Offset(3000*round), 1, 3000), func(err error) { result <- err })
				results = append(results, result)
			}
		})
		for _, result := range results {
			require.NoError(t, <-result)
		}
	}
	first, second := store.startDelete(newKey("b")), store.startDelete(newKey("c"))
	require.NoError(t, errors.Join(<-first, <-second))
	require.NoError(t, store.Close())
	require.NoError(t, files.RemoveAll("/data/index"))
	require.Zero(t, openTestStore(t, files).readMetric("baton_disk_corruptions_total"))
}

func TestUnreadableFileCostsOnlyItsChunks(t *testing.T) {
	files, chunks := newFaultFS(), generateChunks(1, 0, 1, int(testLimits.fileBytes)/2)
	store := openTestStore(t, files)
	for _, stream := range []string{"a", "b", "c", "d", "e"} {
		require.NoError(t, <-store.startAppend(newKey(stream), chunks))
	}
	paths := findFiles(t, files, "/data", chunkFileSuffix)
	files.setHook(func(_, path string) error {
		if path == paths[0] {
			return syscall.EBADMSG
		}
		return nil
	})
	for _, stream := range []string{"a", "c", "d"} {
		require.NoError(t, <-store.startDelete(newKey(stream)))
	}
	require.False(t, store.Chunks().GetHealth().Failed)
	require.NotContains(t, findFiles(t, files, "/data", chunkFileSuffix), paths[1])
	end, err := store.tryFindEnd(newKey("b"))
	require.Zero(t, end)
	require.ErrorIs(t, err, env.ErrPersistentReadError)

	require.NoError(t, store.Close())
	require.NoError(t, files.RemoveAll("/data/index"))
	openTestStore(t, files).requireChunks(newKey("e"), chunks)
}

// unwrittenPagesFS keeps the data of a failed sync readable until its pages are dropped, as Linux does.
type unwrittenPagesFS struct{ *faultFS }

type unwrittenPagesFile struct{ writableFile }

func (f unwrittenPagesFS) OpenWritable(path string, isDirect bool) (writableFile, error) {
	file, err := f.faultFS.OpenWritable(path, isDirect)
	return unwrittenPagesFile{file}, err
}

func (f unwrittenPagesFile) DropCachedPages() error { return f.Truncate(blockBytes) }

func TestStartIndexesNoRecordWhoseSyncFailed(t *testing.T) {
	files, chunks := newFaultFS(), generateChunks(1, 0, 2, 100)
	store := openTestStore(t, files)
	require.NoError(t, <-store.startAppend(newKey("a"), chunks[:1]))
	files.injectFault("sync", chunkFileSuffix, func() error { return syscall.EIO })
	require.ErrorIs(t, <-store.startAppend(newKey("a"), chunks[1:]), env.ErrDiskFailed)
	require.Equal(t, chunks[0].End(), openTestStore(t, unwrittenPagesFS{files.cloneAfterCrash(0, 100)}).findEnd(newKey("a"), 0, true))
}

func TestWriteIsRepeatedAfterALackOfMemory(t *testing.T) {
	files, chunks := newFaultFS(), generateChunks(1, 0, 1, 100)
	store := openTestStore(t, files)
	var hasFailed atomic.Bool
	files.injectFault("write", chunkFileSuffix, func() error {
		hadFailed := hasFailed.Swap(true)
		if hadFailed {
			return nil
		}
		return syscall.ENOMEM
	})
	require.NoError(t, <-store.startAppend(newKey("a"), chunks))
	require.False(t, store.Chunks().GetHealth().Failed)
	store.requireChunks(newKey("a"), chunks)
}

func TestDiskIsFailedWhileACallDoesNotReturn(t *testing.T) {
	for _, operation := range []string{"write", "sync", "read"} {
		synctest.Test(t, func(t *testing.T) {
			files, chunks, released := newFaultFS(), generateChunks(1, 0, 1, 100), make(chan struct{})
			store := openTestStore(t, files)
			files.injectFault(operation, chunkFileSuffix, func() error {
				<-released
				return nil
			})
			var requests sync.WaitGroup
			requests.Go(func() {
				<-store.startAppend(newKey("a"), chunks)
				_, _ = store.readFrom(newKey("a"), 0)
			})
			time.Sleep(10 * time.Second)
			earlyHealth := store.Chunks().GetHealth()
			time.Sleep(10 * time.Second)
			health := store.Chunks().GetHealth()
			close(released)
			requests.Wait()
			require.False(t, earlyHealth.Failed, operation)
			require.True(t, health.Failed && health.IsStalled, operation)
			time.Sleep(2 * spacePollInterval)
			require.False(t, store.Chunks().GetHealth().Failed, operation)
		})
	}
}

func TestSpareBytesEndBeforeTheDiskIsFull(t *testing.T) {
	files := newFaultFS()
	files.setAvailableBytes(fullReserveFactor*maxReserveBytes + minKeptBytes/2)
	store := openTestStore(t, files)
	require.Negative(t, store.Chunks().GetSpareBytes())
	require.False(t, store.Chunks().GetHealth().Full)
}

func TestFileThatIsLostWithoutAReadIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := newFaultFS()
		store := openConfiguredStore(t, files, Config{}, defaultLimits)
		require.NoError(t, <-store.startAppend(newKey("a"), generateChunks(1, 0, 1, 100)))
		listReports := store.watchDamage(0)
		require.NoError(t, files.Remove(findFiles(t, files, "/data", chunkFileSuffix)[0]))
		time.Sleep(2 * fileCheckInterval)
		require.Equal(t, []string{unknownSegments}, listReports())
		require.Zero(t, store.findEnd(newKey("a"), 0, false))
	})
}

func TestTruncationOfTheActiveFileIsStillKnownAfterARestart(t *testing.T) {
	config, chunks := Config{Directory: t.TempDir(), BufferedIO: true}, generateChunks(1, 0, 1, 100)
	store := openConfiguredStore(t, realFiles, config, defaultLimits)
	require.NoError(t, <-store.startAppend(newKey("a"), chunks))
	require.NoError(t, os.Truncate(store.chunks.getFilePath(fileID(store.chunks.writer.activeFileID.Load())), 0))
	require.Zero(t, store.findEnd(newKey("a"), 0, true))
	require.NoError(t, store.Close())
	require.Zero(t, openConfiguredStore(t, realFiles, config, defaultLimits).findEnd(newKey("a"), 0, false))
}

func TestUnreportedTruncationOfTheActiveFileIsNotHidden(t *testing.T) {
	for name, hasLaterAppend := range map[string]bool{"by an append": true, "by the close": false} {
		t.Run(name, func(t *testing.T) {
			config, chunks := Config{Directory: t.TempDir(), BufferedIO: true}, generateChunks(1, 0, 1, 100)
			store := openConfiguredStore(t, realFiles, config, defaultLimits)
			require.NoError(t, <-store.startAppend(newKey("a"), chunks))
			require.NoError(t, os.Truncate(store.chunks.getFilePath(fileID(store.chunks.writer.activeFileID.Load())), 0))
			if hasLaterAppend {
				require.NoError(t, <-store.startAppend(newKey("b"), chunks))
			}
			require.NoError(t, store.Close())
			store = openConfiguredStore(t, realFiles, config, defaultLimits)
			require.Zero(t, store.findEnd(newKey("a"), 0, false))
			if hasLaterAppend {
				require.EqualValues(t, len(chunks[0].Payload), store.findEnd(newKey("b"), 0, true))
			}
		})
	}
}

// truncatingFS truncates a chunk file to its first block just before the write of its third.
type truncatingFS struct{ fileSystem }

type truncatingFile struct{ writableFile }

func (f truncatingFS) OpenWritable(path string, isDirect bool) (writableFile, error) {
	file, err := f.fileSystem.OpenWritable(path, isDirect)
	return truncatingFile{file}, err
}

func (f truncatingFile) WriteAt(data []byte, position int64) (int, error) {
	if position == 2*blockBytes {
		err := f.Truncate(blockBytes)
		if err != nil {
			return 0, err
		}
	}
	return f.writableFile.WriteAt(data, position)
}

func TestTruncationDuringAWriteIsFoundWithoutARead(t *testing.T) {
	store := openConfiguredStore(t, truncatingFS{realFiles}, Config{Directory: t.TempDir(), BufferedIO: true}, defaultLimits)
	for _, stream := range []string{"kept", "lost", "concurrent"} {
		require.NoError(t, <-store.startAppend(newKey(stream), generateChunks(1, 0, 1, 100)))
	}
	require.Eventually(t, func() bool { return store.findEnd(newKey("lost"), 0, false) == 0 }, time.Minute, 10*time.Millisecond)
	for _, stream := range []string{"kept", "concurrent"} {
		require.EqualValues(t, 100, store.findEnd(newKey(stream), 0, true))
	}
}

func TestRepairedFileIsNotReportedAgain(t *testing.T) {
	for name, keptBytes := range map[string]int{"removed": -1, "truncated": 12_000} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				files, key, chunks := newFaultFS(), newKey("a"), generateChunks(1, 0, 4, 9000)
				store := openErasureStore(t, files)
				require.NoError(t, <-store.startAppend(key, chunks))
				require.NoError(t, store.Close())
				if path := findFiles(t, files, "/data", chunkFileSuffix)[0]; keptBytes < 0 {
					require.NoError(t, files.Remove(path))
				} else {
					overwriteFile(t, files, path, func(data []byte) []byte { return data[:keptBytes] })
				}
				store = openErasureStore(t, files)
				require.NoError(t, <-store.startAppend(key, chunks[store.findEnd(key, 0, false)/9000:]))
				require.Equal(t, chunks[3].End(), store.findEnd(key, 0, false))
				time.Sleep(2 * defaultLimits.deletionInterval)
				require.NoError(t, store.Close())
				store = openErasureStore(t, files)
				require.Empty(t, store.watchDamage(0)())
				require.Zero(t, store.readMetric("baton_disk_corruptions_total"))
				store.requireChunks(key, chunks)
			})
		})
	}
}

func TestEarlierPreallocatedStateOfAFileIsFoundWithoutARead(t *testing.T) {
	config, chunks := Config{Directory: t.TempDir(), BufferedIO: true}, generateChunks(1, 0, 1, 100)
	store := openConfiguredStore(t, realFiles, config, defaultLimits)
	require.NoError(t, <-store.startAppend(newKey("kept"), chunks))
	path := findFiles(t, realFiles, config.Directory, chunkFileSuffix)[0]
	backup, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, <-store.startAppend(newKey("lost"), chunks))
	require.NoError(t, store.Close())
	require.NoError(t, os.WriteFile(path, backup, 0o600))
	store = openConfiguredStore(t, realFiles, config, defaultLimits)
	listReports := store.watchDamage(0)
	require.Eventually(t, func() bool { return len(listReports()) > 0 }, time.Minute, time.Millisecond)
	require.Zero(t, store.findEnd(newKey("lost"), 0, false))
	store.requireChunks(newKey("kept"), chunks)
}
