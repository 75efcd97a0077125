package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/protocol"
)

const (
	erasureDeadline  = 10 * time.Minute
	fingerprintBytes = 8
)

type segmentChunks map[record.SegmentKey][]protocol.Chunk

// appendMixedStreams stores streams with chunks of very different sizes. Each batch has a random subset of them.
func appendMixedStreams(store *testStore, random *rand.Rand, batchCount int) segmentChunks {
	segments, sizes := segmentChunks{}, []int{16, 100, 700, 3000, 4096, 9000, 20_000}
	for range batchCount {
		var results []<-chan error
		for _, stream := range random.Perm(len(sizes))[:1+random.IntN(3)] {
			key, start := newKey(fmt.Sprint(stream)), protocol.Offset(0)
			if stored := segments[key]; len(stored) > 0 {
				start = stored[len(stored)-1].End()
			}
			chunks := generateChunks(random.IntN(1<<24), start, 1, sizes[stream]+random.IntN(50))
			segments[key], results = append(segments[key], chunks...), append(results, store.startAppend(key, chunks))
		}
		for _, result := range results {
			require.NoError(store.t, <-result)
		}
	}
	return segments
}

// countStoredFragments counts the positions in all files that have fingerprintBytes of the payloads of chunks.
func countStoredFragments(t *testing.T, files *faultFS, chunks []protocol.Chunk) (fragmentCount int) {
	isFingerprint := map[[fingerprintBytes]byte]bool{}
	for _, chunk := range chunks {
		for start := 0; start < len(chunk.Payload); start += 64 {
			isFingerprint[[fingerprintBytes]byte(chunk.Payload[min(start, len(chunk.Payload)-fingerprintBytes):])] = true
		}
		isFingerprint[[fingerprintBytes]byte(chunk.Payload[len(chunk.Payload)-fingerprintBytes:])] = true
	}
	for _, path := range findFiles(t, files, "/data", "") {
		data, _ := files.readFile(path) // The file may just have been removed.
		for ; len(data) >= fingerprintBytes; data = data[1:] {
			if data[0] != 0 && isFingerprint[[fingerprintBytes]byte(data)] {
				fragmentCount++
			}
		}
	}
	return fragmentCount
}

func (s *testStore) requireSegments(expected segmentChunks) {
	s.t.Helper()
	require.ElementsMatch(s.t, slices.Collect(maps.Keys(expected)), s.listSegments(record.SegmentKey{}, 100))
	for key, chunks := range expected {
		s.requireChunks(key, chunks)
	}
}

func openErasureStore(t *testing.T, files *faultFS) *testStore {
	smallFiles := defaultLimits
	smallFiles.fileBytes, smallFiles.rebuildWaitTimeout, smallFiles.readRetryUnit = 128<<10, time.Minute, 0
	return openConfiguredStore(t, files, Config{CommitInterval: time.Millisecond}, smallFiles)
}

func TestNoDeletedByteOutlastsTheDeadline(t *testing.T) {
	for seed, event := range []string{"none", "none", "no holes", "restart", "crash", "crash loop", "lost index", "rebuild"} {
		t.Run(event, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				files, random := newFaultFS(), rand.New(rand.NewPCG(uint64(seed), 0))
				store := openErasureStore(t, files)
				segments := appendMixedStreams(store, random, 60)
				if event == "no holes" {
					files.injectFault("punch", "", func() error { return errors.ErrUnsupported })
				}
				for _, stream := range random.Perm(len(segments))[:4] {
					key := newKey(fmt.Sprint(stream))
					deleted, deadline := segments[key], time.Now().Add(erasureDeadline)
					delete(segments, key)
					require.Positive(t, countStoredFragments(t, files, deleted))
					require.NoError(t, <-store.startDelete(key))
					for hasRun := false; !hasRun || event == "crash loop" && time.Until(deadline) > 5*time.Minute; hasRun = true {
						time.Sleep(4 * time.Minute)
						store, files = applyStoreEvent(t, store, files, event)
						store.requireSegments(segments)
					}
					time.Sleep(time.Until(deadline))
					require.Zero(t, countStoredFragments(t, files.cloneAfterCrash(0, 0), deleted))
					require.Empty(t, findFiles(t, files, "/data", deletionLogSuffix))
					store.requireSegments(segments)
					require.Zero(t, store.readMetric("baton_disk_corruptions_total"))
				}
			})
		})
	}
}

func applyStoreEvent(t *testing.T, store *testStore, files *faultFS, event string) (*testStore, *faultFS) {
	switch event {
	case "rebuild":
		store.chunks.reclaimer.requestRebuild()
	case "restart", "lost index", "crash", "crash loop":
		if strings.HasPrefix(event, "crash") {
			files = files.cloneAfterCrash(0, 0)
		}
		require.NoError(t, store.Close())
		if event == "lost index" {
			require.NoError(t, files.RemoveAll("/data/index"))
		}
		store = openErasureStore(t, files)
	}
	return store, files
}

// Each image has the state before one operation of the erasure. A write to a chunk file could tear retained records.
func TestPowerLossDuringAnErasureLosesNothingAndErasesLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := newFaultFS()
		store := openErasureStore(t, files)
		segments := appendMixedStreams(store, rand.New(rand.NewPCG(1, 0)), 30)
		deleted := segments[newKey("3")]
		delete(segments, newKey("3"))
		require.NoError(t, <-store.startDelete(newKey("3")))
		var mutex sync.Mutex
		var images []*faultFS
		var isWrittenInPlace atomic.Bool
		files.setHook(func(operation, path string) error {
			mutex.Lock()
			defer mutex.Unlock()
			if operation == "write" && strings.HasSuffix(path, chunkFileSuffix) {
				isWrittenInPlace.Store(true)
			}
			if operation == "sync" || operation == "remove" || operation == "punch" {
				images = append(images, files.cloneAfterCrash(uint64(len(images)), 50*(len(images)%3)))
			}
			return nil
		})
		time.Sleep(erasureDeadline)
		require.Positive(t, store.readMetric(compactedBytesMetric))
		require.NoError(t, store.Close())
		require.False(t, isWrittenInPlace.Load())
		for index, image := range images {
			if index%2 == 1 {
				require.NoError(t, image.RemoveAll("/data/index"))
			}
			store := openErasureStore(t, image)
			time.Sleep(5 * time.Second)
			store.requireSegments(segments)
			require.NoError(t, <-store.startDelete(newKey("5"))) // An interrupted erasure may have left second copies of it.
			time.Sleep(erasureDeadline)
			require.Zero(t, countStoredFragments(t, image, append(deleted, segments[newKey("5")]...)), "image %d", index)
			require.NoError(t, store.Close())
		}
	})
}

// Segments of 5 minutes start in turn, and each is deleted at the end of its lifetime.
func TestRetentionCopiesNoRecordTwice(t *testing.T) {
	const streamCount, segmentTicks, tickCount, payloadBytes = 10, 30, 360, 6000
	for name, test := range map[string]struct {
		getLifetimeTicks func(stream int) int
		maxCopiedRatio   float64
	}{
		"equal lifetimes":  {func(int) int { return 60 }, 0},
		"uneven lifetimes": {func(stream int) int { return 30 * stream }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				store := openErasureStore(t, newFaultFS())
				for tick := range tickCount {
					var results []<-chan error
					for stream := range streamCount {
						age := tick + stream*segmentTicks/streamCount
						key := record.SegmentKey{Stream: fmt.Sprint(stream), ID: record.SegmentID{Version: uint64(age / segmentTicks)}}
						results = append(results, store.startAppend(key, generateChunks(tick, protocol.Offset(tick*payloadBytes), 1, payloadBytes)))
						if expired := age - test.getLifetimeTicks(stream); expired > 0 && expired%segmentTicks == 0 {
							key.ID.Version = uint64(expired/segmentTicks - 1)
							results = append(results, store.startDelete(key))
						}
					}
					next := time.After(10 * time.Second)
					for _, result := range results {
						require.NoError(t, <-result)
					}
					<-next
				}
				ratio := store.readMetric(compactedBytesMetric) / (streamCount * tickCount * payloadBytes)
				t.Logf("copied bytes per appended byte: %.2f", ratio)
				require.LessOrEqual(t, ratio, test.maxCopiedRatio)
			})
		})
	}
}

func TestErasureCopiesOnlyTheNeighborsOfDeletedRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := newFaultFS()
		store, kept, deleted := openConfiguredStore(t, files, Config{CommitInterval: time.Millisecond}, defaultLimits), generateChunks(1, 0, 50, 10_000), generateChunks(2, 0, 1, 100)
		for index := range kept {
			result := store.startAppend(newKey("kept"), kept[index:index+1])
			if index == 20 {
				require.NoError(t, <-store.startAppend(newKey("deleted"), deleted))
			}
			require.NoError(t, <-result)
		}
		require.NoError(t, <-store.startDelete(newKey("deleted")))
		time.Sleep(erasureDeadline)
		require.Zero(t, countStoredFragments(t, files, deleted))
		require.InDelta(t, 10_000, store.readMetric(compactedBytesMetric), 200)
		store.requireChunks(newKey("kept"), kept)
	})
}

func TestCorruptRecordDelaysOnlyTheErasureOfItsOwnBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := newFaultFS()
		store := openConfiguredStore(t, files, Config{CommitInterval: time.Millisecond}, defaultLimits)
		segments := appendInterleaved(store, 2, 20, 3000)
		path := findFiles(t, files, "/data", chunkFileSuffix)[0]
		data, err := files.readFile(path)
		require.NoError(t, err)
		files.flipBit(t, path, 8*(bytes.Index(data, segments[0][10].Payload)-10)) // in its header
		require.NoError(t, <-store.startDelete(newKey("1")))
		time.Sleep(erasureDeadline)
		require.Zero(t, countStoredFragments(t, files, slices.Concat(segments[1][:8], segments[1][12:])))
		require.NoError(t, <-store.startAppend(newKey("0"), segments[0][10:11]))
		time.Sleep(time.Minute)
		require.Zero(t, countStoredFragments(t, files, segments[1]))
		store.requireChunks(newKey("0"), segments[0])
	})
}

func TestDeletionsOfAnEarlierReleaseAreErased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := newFaultFS()
		store := openErasureStore(t, files)
		segments := appendInterleaved(store, 2, 20, 300)
		require.NoError(t, <-store.startDelete(newKey("1")))
		require.NoError(t, store.chunks.index.removeFileKeys(fileID(store.chunks.writer.activeFileID.Load()), candidatePrefix))
		require.NoError(t, store.Close())
		store = openErasureStore(t, files)
		time.Sleep(time.Minute)
		require.Zero(t, countStoredFragments(t, files, segments[1]))
		store.requireChunks(newKey("0"), segments[0])
	})
}

func TestLongBacklogOfErasuresStartsEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &reclaimer{chunkDirectory: &chunkDirectory{disk: &disk{limits: defaultLimits}}, pending: map[fileID]*pendingErasure{}}
		for file := range fileID(300) {
			r.scheduleErasure(file, 0, false, false)
		}
		require.Empty(t, r.listDueFiles())
		time.Sleep(defaultLimits.compactionDelay - 299*erasureDuration)
		require.Len(t, r.listDueFiles(), 300)
	})
}

func TestUnreadableFileIsRemovedWithItsLastRecord(t *testing.T) {
	files, chunks := newFaultFS(), generateChunks(1, 0, 1, 100)
	store := openTestStore(t, files)
	require.NoError(t, <-store.startAppend(newKey("a"), chunks))
	files.injectFault("open", chunkFileSuffix, func() error { return syscall.EIO })
	require.NoError(t, <-store.startDelete(newKey("a")))
	require.Zero(t, countStoredFragments(t, files, chunks))
	require.False(t, store.Chunks().GetHealth().Failed)
}

// The reads of the 20 files take as long as those of 1,200 full ones on a usual disk.
func TestKnownIssueErasureOfManyFilesMissesTheDeadline(t *testing.T) {
	knownissue.ExpectFailure(t, "K1406", "deleted bytes remain")
	synctest.Test(t, func(t *testing.T) {
		files := newFaultFS()
		store, deleted := openErasureStore(t, files), generateChunks(1, 0, 20, 100)
		for index, kept := range generateChunks(2, 0, len(deleted), 128<<10) {
			result := store.startAppend(newKey("deleted"), deleted[index:index+1])
			require.NoError(t, errors.Join(<-store.startAppend(newKey("kept"), []protocol.Chunk{kept}), <-result))
		}
		files.injectFault("read", chunkFileSuffix, func() error {
			time.Sleep(30 * time.Second)
			return nil
		})
		require.NoError(t, <-store.startDelete(newKey("deleted")))
		time.Sleep(erasureDeadline)
		require.Zero(t, countStoredFragments(t, files, deleted), "deleted bytes remain")
	})
}

// K1413
func TestErasureNeedsNoSpaceForAllOfItsCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, key := newFaultFS(), newKey("1")
		store := openConfiguredStore(t, files, Config{CommitInterval: time.Millisecond}, defaultLimits)
		segments := appendMixedStreams(store, rand.New(rand.NewPCG(1, 0)), 150)
		deleted := segments[key]
		delete(segments, key)
		files.setAvailableBytes(ballastBytes + 64<<10)
		require.NoError(t, <-store.startDelete(key))
		time.Sleep(erasureDeadline)
		require.Zero(t, countStoredFragments(t, files, deleted))
		store.requireSegments(segments)
	})
}
