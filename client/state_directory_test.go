package client

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/spool"
	"github.com/covey-live/baton/protocol"
)

// stateRun is one Publisher with a state directory.
type stateRun struct {
	*Publisher
	mutex    sync.Mutex
	warnings string
}

func (c *fakeCluster) startStateRun(files spool.FileSystem, config Config, options PublisherOptions) *stateRun {
	run := &stateRun{}
	options.OnWarning = func(text string) {
		run.mutex.Lock()
		defer run.mutex.Unlock()
		run.warnings += text + "\n"
	}
	var err error
	run.Publisher, err = newPublisher(config, "news", options, files)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = run.Close() })
	return run
}

func (c *fakeCluster) startInStateDirectory(directory string) *stateRun {
	return c.startStateRun(unsyncedFileSystem, c.getConfig(), PublisherOptions{StateDirectory: directory})
}

// crashRun returns a copy of the state directory as a killed process would leave it.
func crashRun(t *testing.T, run *stateRun) (directory string) {
	synctest.Wait()
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(run.options.StateDirectory)))
	_ = run.Close()
	return directory
}

func listRunFiles(t *testing.T, directory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*", pattern))
	require.NoError(t, err)
	return paths
}

// requireExport checks that directory has one export, with expected in it, and that message names it.
func requireExport(t *testing.T, directory, expected, message string) {
	t.Helper()
	paths := listRunFiles(t, directory, "unacked-*.bin")
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
	require.Contains(t, message, paths[0])
}

func requireEmptyDirectory(t *testing.T, directory string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func (r *stateRun) finishWithText(t *testing.T, text string) {
	t.Helper()
	writeText(t, r.Publisher, text)
	require.NoError(t, r.End(t.Context()))
	require.NoError(t, r.Close())
}

// leaveBacklog commits "a", and crashes with "b" unacked.
func (c *fakeCluster) leaveBacklog() (directory string) {
	run := c.startInStateDirectory(c.t.TempDir())
	commitText(c.t, run.Publisher, "a")
	c.setMode(1, modeRefusing)
	writeText(c.t, run.Publisher, "b")
	defer c.setMode(1, modeLive)
	return crashRun(c.t, run)
}

func TestEveryStopKeepsTheBacklog(t *testing.T) {
	for _, code := range []protocol.Code{
		"", protocol.CodeStreamEnded, protocol.CodeSessionReplaced, protocol.CodeTokenExpired, protocol.CodeTokenRevoked, protocol.CodeInvalidToken,
		protocol.CodeForbidden, protocol.CodeDataLoss, protocol.CodeStaleAttempt, protocol.CodeNoQuorum,
	} {
		t.Run(string(code), func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				for _, directory := range []string{t.TempDir(), ""} {
					cluster.runLocked(func() { cluster.nodes[0].refusal = nil })
					cluster.setMode(1, modeLive)
					options := PublisherOptions{StateDirectory: directory, Timeout: time.Minute}
					options.hooks.KeepsLateWrites = true
					run := cluster.startStateRun(unsyncedFileSystem, cluster.getConfig(), options)
					commitText(t, run.Publisher, "a")
					cluster.setMode(1, modeRefusing)
					writeText(t, run.Publisher, "b")
					if code != "" {
						cluster.runLocked(func() { cluster.nodes[0].refusal = createRefusal(code) })
						cluster.setMode(1, modeLive)
						<-run.Done()
					}
					_, writeError := run.Write([]byte("c"))
					err := run.Close()
					require.ErrorIs(t, err, ErrUnackedBytes)
					if directory == "" {
						require.Equal(t, map[bool]string{true: "bc", false: "b"}[writeError == nil], string(bytes.Join(run.ListUnackedPayloads(), nil)))
						continue
					}
					requireExport(t, directory, "bc", err.Error())
					require.Empty(t, run.ListUnackedPayloads())
					require.ErrorIs(t, run.WriteChunk(t.Context(), []byte("d"), 0, 0), ErrClosed)

					cluster.runLocked(func() { cluster.nodes[0].refusal = nil })
					cluster.setMode(1, modeLive)
					next := cluster.startInStateDirectory(directory)
					next.finishWithText(t, "e")
					require.Equal(t, "ae", cluster.readLog())
					requireExport(t, directory, "bc", next.warnings)
				}
			})
		})
	}
}

// listDeliverableOrphans returns the directories of the backlogs that have a session, or directly follow a deliverable one.
func listDeliverableOrphans(directory string) (deliverable []string) {
	isDeliverable := false
	for _, orphan := range spool.ListOrphans(unsyncedFileSystem, directory, "news", "", true) {
		if orphan.UnackedBytes == 0 {
			continue
		}
		isDeliverable = isDeliverable || orphan.HasResumed
		if isDeliverable {
			deliverable = append(deliverable, orphan.Directory)
		}
	}
	return deliverable
}

// A backlog that continues no session is exported. Every other one must be in the stream.
func TestRandomCrashesStoreEveryByteOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			cluster, random, directory, expected := newFakeCluster(t, 1), rand.New(rand.NewPCG(seed, 0)), t.TempDir(), ""
			requireNoOtherExportReason := func(run *stateRun, allowsClose bool) {
				for _, line := range strings.Split(run.warnings, "\n") {
					if strings.Contains(line, "was not delivered") && (!allowsClose || !strings.Contains(line, ErrClosed.Error())) {
						require.Contains(t, line, "it has no session", "seed=%d", seed)
					}
				}
			}
			for range 4 {
				run := cluster.startInStateDirectory(directory)
				for range random.IntN(6) {
					cluster.setMode(1, []nodeMode{modeLive, modeLive, modeRefusing}[random.IntN(3)])
					cluster.runLocked(func() { cluster.isWithholdingAcks = random.IntN(3) == 0 })
					text := string(rune('A' + len(expected)))
					writeText(t, run.Publisher, text)
					expected += text
					time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
				}
				time.Sleep(time.Millisecond)
				directory = crashRun(t, run)
				requireNoOtherExportReason(run, true)
			}
			cluster.setMode(1, modeLive)
			cluster.runLocked(func() { cluster.isWithholdingAcks = false })
			deliverable := listDeliverableOrphans(directory)
			last := cluster.startInStateDirectory(directory)
			last.finishWithText(t, "z")
			requireNoOtherExportReason(last, false)
			for path, exported := range readRunExports(t, directory) {
				require.Contains(t, expected, exported, "seed=%d", seed)
				require.Contains(t, last.warnings, path, "seed=%d", seed)
				expected = strings.Replace(expected, exported, "", 1)
				require.NotContains(t, deliverable, filepath.Dir(path), "seed=%d", seed)
				require.Empty(t, listRunFiles(t, directory, "*.chunks"), "seed=%d", seed)
				require.NoError(t, os.RemoveAll(filepath.Dir(path)))
			}
			require.Equal(t, expected+"z", cluster.readLog(), "seed=%d", seed)
			requireEmptyDirectory(t, directory)
		})
	}
}

func TestRunWithoutInputDeliversTheBacklogAndEndsNothing(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		run := cluster.startInStateDirectory(cluster.leaveTwoBacklogs())
		run.finishWithText(t, "")
		require.Equal(t, "abc", cluster.readLog())
		require.False(t, cluster.isEnded)
		requireEmptyDirectory(t, run.options.StateDirectory)
	})
}

func TestBacklogThatCannotResumeIsExportedAndStopsNoStart(t *testing.T) {
	damageFile := func(pattern string) func(*fakeCluster, string) {
		return func(cluster *fakeCluster, directory string) {
			for _, path := range listRunFiles(cluster.t, directory, pattern) {
				require.NoError(cluster.t, os.WriteFile(path, []byte("damaged"), 0o600))
			}
		}
	}
	for name, test := range map[string]struct {
		prepare  func(cluster *fakeCluster, directory string)
		exported string
	}{
		"ended":         {func(c *fakeCluster, _ string) { c.runLocked(func() { c.endedSession = c.session }) }, "b"},
		"replaced":      {func(c *fakeCluster, _ string) { c.runLocked(func() { c.lastSession++; c.session = c.lastSession }) }, "b"},
		"timed out":     {func(c *fakeCluster, _ string) { c.runLocked(func() { c.isTimedOut = true }) }, "b"},
		"unknown":       {func(c *fakeCluster, _ string) { c.runLocked(func() { c.omitsLatest = true }) }, "b"},
		"stale attempt": {func(c *fakeCluster, _ string) { c.runLocked(func() { c.attempt = 1 << 20 }) }, "b"},
		"manifest":      {damageFile("session.*"), "ab"},
		"watermark":     {damageFile(spool.WatermarkFileName), "b"},
		"chunks":        {damageFile("*.chunks"), ""},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				directory := cluster.leaveBacklog()
				test.prepare(cluster, directory)
				run := cluster.startInStateDirectory(directory)
				require.Less(t, commitText(t, run.Publisher, "c"), time.Second)
				run.finishWithText(t, "")
				require.Equal(t, "ac", cluster.readLog())
				if test.exported == "" {
					require.Contains(t, run.warnings, listRunFiles(t, directory, "damaged-*")[0])
				} else {
					requireExport(t, directory, test.exported, run.warnings)
				}
			})
		})
	}
}

func TestBacklogWithoutASessionIsExported(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		cluster.setMode(1, modeRefusing)
		run := cluster.startInStateDirectory(t.TempDir())
		writeText(t, run.Publisher, "a")
		directory := crashRun(t, run)
		cluster.setMode(1, modeLive)
		run = cluster.startInStateDirectory(directory)
		run.finishWithText(t, "b")
		require.Equal(t, "b", cluster.readLog())
		requireExport(t, directory, "a", run.warnings)
	})
}

func TestBacklogOfAnotherClusterIsOnlyNamed(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		directory, other := cluster.leaveBacklog(), newFakeCluster(t, 1)
		config := other.getConfig()
		config.Servers = []string{"http://server0.invalid"}
		run := other.startStateRun(unsyncedFileSystem, config, PublisherOptions{StateDirectory: directory})
		run.finishWithText(t, "x")
		require.Equal(t, "x", other.readLog())
		require.Contains(t, run.warnings, "baton spool export "+filepath.Dir(listRunFiles(t, directory, "*.chunks")[0]))
		cluster.startInStateDirectory(directory).finishWithText(t, "c")
		require.Equal(t, "abc", cluster.readLog())
	})
}

func TestRunningPublisherKeepsItsPrivateSpool(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		offline, directory := newFakeCluster(t, 1), filepath.Join(t.TempDir(), "state")
		offline.setMode(1, modeRefusing)
		first := offline.startInStateDirectory(directory)
		writeText(t, first.Publisher, "a")
		for _, path := range append(listRunFiles(t, directory, "*"), directory, first.writeBehind.GetDirectory()) {
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.True(t, info.Mode().Perm()&0o077 == 0 || runtime.GOOS == "windows", "%s has mode %v", path, info.Mode())
		}
		second := cluster.startInStateDirectory(directory)
		require.Less(t, commitText(t, second.Publisher, "b"), time.Second)
		second.finishWithText(t, "")
		require.Equal(t, "b", cluster.readLog())
		require.Empty(t, second.warnings)
		requireExport(t, directory, "a", first.Close().Error())
	})
}

func TestSlowStateDirectoryDelaysNoAck(t *testing.T) {
	for _, operation := range []string{"sync", "write"} {
		t.Run(operation, func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				files, release := unsyncedFileSystem, make(chan struct{})
				var isBlocking atomic.Bool
				var syncCount atomic.Int32
				files.Sync = func(file *os.File) error {
					if operation == "sync" {
						<-release
					}
					if filepath.Ext(file.Name()) == ".chunks" {
						syncCount.Add(1)
					}
					return nil
				}
				files.Write = func(file *os.File, data []byte, index int64) error {
					if operation == "write" && isBlocking.Load() && filepath.Ext(file.Name()) == ".chunks" {
						<-release
					}
					return spool.WriteAtIndex(file, data, index)
				}
				run := cluster.startStateRun(files, cluster.getConfig(), PublisherOptions{StateDirectory: t.TempDir()})
				require.LessOrEqual(t, commitText(t, run.Publisher, "a"), 2*fakeRoundTrip)
				isBlocking.Store(true)
				for range 100 {
					require.LessOrEqual(t, commitText(t, run.Publisher, strings.Repeat("b", 100_000)), maxSpoolWait)
					time.Sleep(40 * time.Millisecond)
				}
				close(release)
				cluster.setMode(1, modeRefusing)
				time.Sleep(3 * time.Second)
				syncCount.Store(0)
				writeText(t, run.Publisher, "c")
				time.Sleep(3 * time.Second)
				require.Positive(t, syncCount.Load(), "a backlog must be synced")
				requireExport(t, run.options.StateDirectory, "c", run.Close().Error())
			})
		})
	}
}

func TestBacklogLeavesMemoryOnceTheStateDirectoryHasSpace(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		files, isFailing := newFailingFileSystem(faultFull)
		directory, data := filepath.Join(t.TempDir(), "state"), make([]byte, 2*DefaultMaxBufferBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		cluster.setMode(1, modeRefusing)
		publisher := cluster.startStateRun(files, cluster.getConfig(), PublisherOptions{StateDirectory: directory}).Publisher

		isFailing.Store(true)
		writeText(t, publisher, string(data[:DefaultMaxBufferBytes]))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, publisher.WriteChunk(ctx, []byte("x"), 0, 0), context.DeadlineExceeded)
		require.ErrorIs(t, publisher.GetStatus().DiskError, syscall.ENOSPC)
		isFailing.Store(false)
		writeText(t, publisher, string(data[DefaultMaxBufferBytes:]))
		synctest.Wait()
		require.NoError(t, publisher.GetStatus().DiskError)
		require.LessOrEqual(t, publisher.store.CountMemoryBytes(), int64(spool.MaxCachedBytes))

		cluster.setMode(1, modeLive)
		require.NoError(t, publisher.End(t.Context()))
		for _, chunk := range cluster.chunks {
			require.True(t, bytes.HasPrefix(data[chunk.Offset:], chunk.Payload), "offset=%d", chunk.Offset)
		}
		require.EqualValues(t, len(data), cluster.getEnd())
		require.NoError(t, publisher.Close())
		requireEmptyDirectory(t, directory)
	})
}

func TestDeletedStateDirectoryIsCreatedAgain(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows cannot delete an open file")
	}
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		directory := filepath.Join(t.TempDir(), "state")
		run := cluster.startInStateDirectory(directory)
		commitText(t, run.Publisher, "a")
		cluster.setMode(1, modeRefusing)
		writeText(t, run.Publisher, "b")
		synctest.Wait()
		require.NoError(t, os.RemoveAll(directory))
		requireExport(t, directory, "b", run.Close().Error())
	})
}

func TestUnusableStateDirectoryIsReportedAtTheStart(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		publisher := cluster.startPublisher(PublisherOptions{StateDirectory: filepath.Join(os.DevNull, "state")})
		require.ErrorContains(t, publisher.GetStatus().DiskError, "state directory")
		commitText(t, publisher, strings.Repeat("a", 1000))
	})
}

func TestExplicitBufferSizeAppliesToMemoryWithoutAUsableStateDirectory(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		const maxBufferBytes = DefaultMaxBufferBytes + 1<<20
		cluster.setMode(1, modeRefusing)
		publisher := cluster.startPublisher(PublisherOptions{StateDirectory: filepath.Join(os.DevNull, "state"), MaxBufferBytes: maxBufferBytes})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for payload := make([]byte, 1<<20); publisher.WriteChunk(ctx, payload, 0, 0) == nil; {
		}
		require.EqualValues(t, maxBufferBytes, publisher.GetStatus().UnackedBytes)
	})
}

func TestBlockedWriteReachesTheSpoolOfAStoppedPublisher(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		cluster.setMode(1, modeRefusing)
		options := PublisherOptions{SpoolDirectory: t.TempDir(), MaxBufferBytes: 1, Timeout: time.Minute}
		options.hooks.KeepsLateWrites = true
		publisher := cluster.startPublisher(options)
		writeText(t, publisher, "a")
		writeText(t, publisher, "b")
		require.Error(t, publisher.Err())
		require.NoError(t, publisher.Close())
		cluster.setMode(1, modeLive)
		require.NoError(t, cluster.publishWithSpool(options.SpoolDirectory, "c"))
		require.Equal(t, "abc", cluster.readLog())
	})
}
