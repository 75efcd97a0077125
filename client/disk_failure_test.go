package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/spool"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// diskFault is a way in which a disk is unusable for a while.
type diskFault string

const (
	faultFull            diskFault = "no new block"
	faultFullCopyOnWrite diskFault = "no write"
	faultSync            diskFault = "no sync of chunks"
)

// newFailingFileSystem has fault while isFailing is set. A failed write stores half of its data.
func newFailingFileSystem(fault diskFault) (files spool.FileSystem, isFailing *atomic.Bool) {
	files, isFailing = unsyncedFileSystem, new(atomic.Bool)
	files.Write = func(file *os.File, data []byte, index int64) error {
		info, err := file.Stat()
		if err == nil && isFailing.Load() && (fault == faultFullCopyOnWrite || fault == faultFull && index+int64(len(data)) > info.Size()) {
			data, err = data[:len(data)/2], syscall.ENOSPC
		}
		_ = spool.WriteAtIndex(file, data, index)
		return err
	}
	files.Sync = func(file *os.File) error {
		if isFailing.Load() && fault == faultSync && filepath.Ext(file.Name()) == ".chunks" {
			return syscall.EIO
		}
		return nil
	}
	return files, isFailing
}

// crashPublisher returns a copy of the spool directory as a killed process would leave it.
func crashPublisher(t *testing.T, publisher *Publisher) (directory string) {
	synctest.Wait()
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(publisher.options.SpoolDirectory)))
	_ = publisher.Close()
	return directory
}

func TestBroadcastContinuesFromMemoryAndIsSpooledAgain(t *testing.T) {
	for _, fault := range []diskFault{faultFull, faultFullCopyOnWrite, faultSync} {
		t.Run(string(fault), func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				files, isFailing := newFailingFileSystem(fault)
				publisher := cluster.openSpoolPublisher(files, t.TempDir())
				commitText(t, publisher, "a")
				isFailing.Store(true)
				require.Zero(t, commitText(t, publisher, "b"))
				require.Error(t, publisher.GetStatus().DiskError)
				cluster.setMode(1, modeRefusing)
				cluster.setMode(1, modeLive)
				commitText(t, publisher, "c")

				cluster.setMode(1, modeRefusing)
				writeText(t, publisher, "d")
				time.AfterFunc(time.Minute, func() { isFailing.Store(false) })
				require.NoError(t, publisher.Sync(t.Context()))
				require.False(t, isFailing.Load(), "Sync must wait for the disk")
				synctest.Wait()
				require.NoError(t, publisher.GetStatus().DiskError)
				writeText(t, publisher, "e")
				directory := crashPublisher(t, publisher)
				cluster.setMode(1, modeLive)
				require.NoError(t, cluster.publishWithSpool(directory, "f"))
				require.Equal(t, "abcdef", cluster.readLog())
				require.Equal(t, 1, cluster.lastSession)
			})
		})
	}
}

func TestCrashWithAFullDiskLeavesSentOffsetsToTheOldSession(t *testing.T) {
	for expected, committed := range map[string][]string{"abX": nil, "abcX": {"b", "c"}} {
		t.Run(expected, func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				files, isFailing := newFailingFileSystem(faultFull)
				publisher := cluster.openSpoolPublisher(files, t.TempDir())
				commitText(t, publisher, "a")
				cluster.setMode(1, modePaused)
				writeText(t, publisher, "b")
				isFailing.Store(true)
				writeText(t, publisher, "c")
				writeText(t, publisher, "d")
				directory := crashPublisher(t, publisher)
				require.ErrorContains(t, publisher.Close(), "the last 2 bytes")
				for _, text := range committed {
					cluster.runLocked(func() { cluster.chunks = append(cluster.chunks, protocol.NewChunk(cluster.getEnd(), []byte(text))) })
				}

				offline := cluster.openSpoolPublisher(unsyncedFileSystem, directory)
				require.True(t, offline.GetStatus().HasSpoolGap)
				writeText(t, offline, "X")
				directory = crashPublisher(t, offline)
				cluster.setMode(1, modeLive)
				last := cluster.openSpoolPublisher(files, directory)
				require.NoError(t, last.End(t.Context()))
				require.NoError(t, last.Close())
				require.Equal(t, expected, cluster.readLog())
				require.Equal(t, 2, cluster.lastSession)
				require.Equal(t, protocol.FlagDiscontinuity, cluster.chunks[len(cluster.chunks)-1].Flags)
			})
		})
	}
}

func TestSpoolOpensOnAFullDisk(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		files, isFailing := newFailingFileSystem(faultFull)
		isFailing.Store(true)
		for directory, expected := range map[string]string{t.TempDir(): "c", cluster.createBacklog("b"): "bc"} {
			cluster.runLocked(func() { cluster.chunks = cluster.chunks[:1] })
			publisher := cluster.openSpoolPublisher(files, directory)
			commitText(t, publisher, "c")
			require.Equal(t, "a"+expected, cluster.readLog())
			require.ErrorIs(t, publisher.GetStatus().DiskError, syscall.ENOSPC)
			_ = publisher.Close()
			cluster.runLocked(func() { cluster.session = 0 })
		}
	})
}

// Each chunk is its own index, so the log shows any that is lost, repeated or in the wrong session.
func TestRandomDiskFaultsAndCrashesHideNoGap(t *testing.T) {
	testenv.SkipSlowTest(t)
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			cluster, random := newFakeCluster(t, 1), rand.New(rand.NewPCG(seed, 0))
			fault := []diskFault{faultFull, faultSync}[seed%2]
			files, isFailing := newFailingFileSystem(fault)
			publisher := cluster.openSpoolPublisher(files, t.TempDir())
			commitText(t, publisher, "\x00")
			mayBeLost, isRequired := []byte{}, [200]bool{}
			for index := byte(1); index < byte(len(isRequired)); index++ {
				require.NoError(t, publisher.WriteChunk(t.Context(), []byte{index}, 0, 0), "seed=%d", seed)
				time.Sleep(time.Duration(1+random.IntN(400)) * time.Millisecond)
				synctest.Wait()
				isRequired[index] = true
				if publisher.GetStatus().DiskError == nil {
					mayBeLost = nil
				} else {
					mayBeLost = append(mayBeLost, index)
				}
				switch random.IntN(16) {
				case 0, 1:
					isFailing.Store(!isFailing.Load())
				case 2, 3:
					cluster.setMode(1, []nodeMode{modeLive, modeRefusing}[random.IntN(2)])
				case 4:
					for _, lost := range mayBeLost {
						isRequired[lost] = false
					}
					directory := crashPublisher(t, publisher)
					isFailing.Store(isFailing.Load() && fault == faultFull) // A spool that cannot be synced does not open.
					mayBeLost, publisher = nil, cluster.openSpoolPublisher(files, directory)
				}
			}
			cluster.setMode(1, modeLive)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			require.NoError(t, publisher.End(ctx), "seed=%d, status=%+v", seed, publisher.GetStatus())
			next := 0
			for _, chunk := range cluster.chunks {
				index := int(chunk.Payload[0])
				require.GreaterOrEqual(t, index, next, "seed=%d", seed)
				require.NotContains(t, isRequired[next:index], true, "seed=%d, index=%d", seed, index)
				require.True(t, index == next || chunk.Flags&protocol.FlagDiscontinuity != 0, "seed=%d, index=%d", seed, index)
				next = index + 1
			}
			require.False(t, slices.Contains(isRequired[next:], true), "seed=%d", seed)
		})
	}
}

func TestBroadcastEndsWithoutAnErrorOnAFullDisk(t *testing.T) {
	for _, fault := range []diskFault{faultFull, faultFullCopyOnWrite, faultSync} {
		for _, isFullAtStart := range []bool{false, true} {
			t.Run(fmt.Sprint(fault, " ", isFullAtStart), func(t *testing.T) {
				runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
					files, isFailing := newFailingFileSystem(fault)
					isFailing.Store(isFullAtStart)
					directory := t.TempDir()
					publisher := cluster.openSpoolPublisher(files, directory)
					commitText(t, publisher, "a")
					isFailing.Store(true)
					writeText(t, publisher, "b")
					require.NoError(t, publisher.End(t.Context()))
					require.NoError(t, publisher.Close())
					require.NoError(t, cluster.publishWithSpool(directory, "c"))
					require.Equal(t, "abc", cluster.readLog())
				})
			})
		}
	}
}
