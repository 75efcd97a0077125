package client

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/spool"
	"github.com/covey-live/baton/protocol"
)

// readRunExports returns the content of each export by its path.
func readRunExports(t *testing.T, directory string) map[string]string {
	exports := map[string]string{}
	for _, path := range listRunFiles(t, directory, "unacked-*") {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		exports[path] = string(content)
	}
	return exports
}

// leaveTwoBacklogs follows leaveBacklog with a crash that leaves "c" without a session.
func (c *fakeCluster) leaveTwoBacklogs() (directory string) {
	directory = c.leaveBacklog()
	c.setMode(1, modeRefusing)
	defer c.setMode(1, modeLive)
	run := c.startInStateDirectory(directory)
	writeText(c.t, run.Publisher, "c")
	return crashRun(c.t, run)
}

func TestBacklogsEnterOnlyTheirOwnOpenBroadcast(t *testing.T) {
	for name, change := range map[string]func(*fakeCluster){
		"ended":     func(c *fakeCluster) { c.endedSession = c.session },
		"replaced":  func(c *fakeCluster) { c.lastSession++; c.session = c.lastSession },
		"timed out": func(c *fakeCluster) { c.isTimedOut = true },
		"unknown":   func(c *fakeCluster) { c.omitsLatest = true },
	} {
		for deliveredCount, expected := range [][]string{{"b", "c"}, {"c"}} {
			t.Run(name+" before "+expected[0], func(t *testing.T) {
				runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
					run := cluster.startInStateDirectory(cluster.leaveTwoBacklogs())
					for len(cluster.readLog()) <= deliveredCount {
						time.Sleep(time.Millisecond)
					}
					session := 0
					cluster.runLocked(func() { change(cluster); session = cluster.session })
					run.finishWithText(t, "")
					require.Equal(t, "ab"[:1+deliveredCount], cluster.readLog())
					require.Equal(t, session, cluster.session)
					exports := readRunExports(t, run.options.StateDirectory)
					require.Equal(t, expected, slices.Sorted(maps.Values(exports)))
					for path := range exports {
						require.Contains(t, run.warnings, path)
					}
				})
			})
		}
	}
}

func TestBroadcastCheckIsRepeatedAfterADisconnectBeforeResume(t *testing.T) {
	for isTimedOut, expected := range map[bool]string{false: "abc", true: "ac"} {
		t.Run(strconv.FormatBool(isTimedOut), func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				directory, node := cluster.leaveBacklog(), cluster.nodes[0]
				cluster.runLocked(func() { node.helloCount, node.resumeRefusal = 0, createRefusal(protocol.CodeNoQuorum) })
				run := cluster.startInStateDirectory(directory)
				for helloCount := 0; helloCount < 2; cluster.runLocked(func() { helloCount = node.helloCount }) {
					time.Sleep(time.Millisecond)
					synctest.Wait()
				}
				cluster.runLocked(func() { node.resumeRefusal, cluster.isTimedOut = nil, isTimedOut })
				run.finishWithText(t, "c")
				require.Equal(t, expected, cluster.readLog())
				if isTimedOut {
					requireExport(t, directory, "b", run.warnings)
				}
			})
		})
	}
}

func TestBacklogWhoseFirstResumeIsLostIsDeliveredUnlessAnotherPublisherFollows(t *testing.T) {
	for isReplaced, expected := range map[bool]string{false: "abc", true: "ab"} {
		t.Run(strconv.FormatBool(isReplaced), func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				directory, node := cluster.leaveTwoBacklogs(), cluster.nodes[0]
				cluster.runLocked(func() { node.lostResumeSession = cluster.lastSession + 2 }) // The check of the first backlog takes one.
				run := cluster.startInStateDirectory(directory)
				for isLost := false; !isLost; cluster.runLocked(func() { isLost = node.lostResumeSession == 0 }) {
					time.Sleep(time.Millisecond)
					synctest.Wait()
				}
				if isReplaced {
					cluster.runLocked(func() { cluster.lastSession++; cluster.session = cluster.lastSession })
				}
				run.finishWithText(t, "")
				require.Equal(t, expected, cluster.readLog())
				if isReplaced {
					requireExport(t, directory, "c", run.warnings)
				}
			})
		})
	}
}

// A run that had the backlog as its SpoolDirectory appended "x", which belongs to a second session.
func TestSecondSessionOfABacklogIsExported(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		directory := cluster.leaveBacklog()
		cluster.setMode(1, modeRefusing)
		spoolRun := cluster.startStateRun(unsyncedFileSystem, cluster.getConfig(), PublisherOptions{SpoolDirectory: filepath.Dir(listRunFiles(t, directory, "*.chunks")[0])})
		writeText(t, spoolRun.Publisher, "x")
		require.NoError(t, spoolRun.Close())
		cluster.setMode(1, modeLive)
		run := cluster.startInStateDirectory(directory)
		run.finishWithText(t, "c")
		require.Equal(t, "abc", cluster.readLog())
		requireExport(t, directory, "x", run.warnings)
	})
}

func TestOldBacklogOfAnOpenBroadcastIsDelivered(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		directory := cluster.leaveBacklog()
		time.Sleep(time.Hour)
		cluster.startInStateDirectory(directory).finishWithText(t, "c")
		require.Equal(t, "abc", cluster.readLog())
		requireEmptyDirectory(t, directory)
	})
}

// The fake node grants no live log, so megabytes are in flight. Only the faster uplink delivers them within inFlightTimeout.
func TestLiveFirstInputDoesNotWaitForASlowBacklog(t *testing.T) {
	const chunkBytes, backlogBytes = 100_000, 40_000_000
	for bytesPerSecond, isExact := range map[int]bool{100_000: false, 8_000_000: true} {
		t.Run(strconv.Itoa(bytesPerSecond), func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				first := cluster.startInStateDirectory(t.TempDir())
				commitText(t, first.Publisher, "a")
				cluster.setMode(1, modeRefusing)
				for range backlogBytes / chunkBytes {
					writeText(t, first.Publisher, strings.Repeat("b", chunkBytes))
				}
				directory := crashRun(t, first)
				cluster.setMode(1, modeLive)
				cluster.runLocked(func() { cluster.uplinkBytesPerSecond = bytesPerSecond })
				run := cluster.startStateRun(unsyncedFileSystem, cluster.getConfig(), PublisherOptions{StateDirectory: directory, LiveFirst: true})
				if isExact { // The wait ends while committed chunks are unacked.
					time.AfterFunc(maxLiveFirstWait-100*time.Millisecond, func() { cluster.runLocked(func() { cluster.isWithholdingAcks = true }) })
					time.AfterFunc(maxLiveFirstWait+500*time.Millisecond, func() {
						cluster.runLocked(func() { cluster.isWithholdingAcks, cluster.nodes[0].attempt.reportedOffset = false, cluster.getEnd() })
					})
				}
				require.Less(t, commitText(t, run.Publisher, "c"), maxLiveFirstWait+inFlightTimeout+time.Second)
				run.finishWithText(t, "")
				exports := slices.Collect(maps.Values(readRunExports(t, directory)))
				require.Len(t, exports, 1)
				require.Contains(t, run.warnings, "unacked-")
				excessBytes := int(cluster.getEnd()) - len("ac") + len(exports[0]) - backlogBytes
				require.True(t, excessBytes == 0 || excessBytes > 0 && !isExact, "excessBytes=%d", excessBytes)
			})
		})
	}
}

func TestBacklogThatAnotherProcessLocksIsDeliveredOrNamed(t *testing.T) {
	for lockDuration, expected := range map[time.Duration]string{time.Second: "abc", time.Minute: "ac"} {
		t.Run(lockDuration.String(), func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				directory := cluster.leaveBacklog()
				orphanDirectory := filepath.Dir(listRunFiles(t, directory, "*.chunks")[0])
				opened, err := spool.OpenForInput(unsyncedFileSystem, orphanDirectory, "", nil)
				require.NoError(t, err)
				time.AfterFunc(lockDuration, opened.CloseFiles)
				run := cluster.startInStateDirectory(directory)
				run.finishWithText(t, "c")
				require.Equal(t, expected, cluster.readLog())
				require.Contains(t, run.warnings, orphanDirectory)
				time.Sleep(lockDuration)
			})
		})
	}
}

func TestInterruptedExportLeavesNoFileToPublish(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		files, directory, crashed := unsyncedFileSystem, t.TempDir(), t.TempDir()
		var hasCrashed atomic.Bool
		files.Sync = func(file *os.File) error {
			if strings.HasPrefix(filepath.Base(file.Name()), "unacked-") && !hasCrashed.Swap(true) {
				return os.CopyFS(crashed, os.DirFS(directory))
			}
			return nil
		}
		run := cluster.startStateRun(files, cluster.getConfig(), PublisherOptions{StateDirectory: directory})
		commitText(t, run.Publisher, "a")
		cluster.setMode(1, modeRefusing)
		writeText(t, run.Publisher, "b")
		require.ErrorIs(t, run.Close(), ErrUnackedBytes)
		cluster.setMode(1, modeLive)
		cluster.startInStateDirectory(crashed).finishWithText(t, "c")
		require.Equal(t, "abc", cluster.readLog())
		requireEmptyDirectory(t, crashed)
	})
}

// The last chunk file stays empty, and the first Resume arrives while the writer waits for its retry.
func TestFullStateDirectoryRecordsTheFirstResume(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		files := unsyncedFileSystem
		var isFull atomic.Bool
		files.Write = func(file *os.File, data []byte, index int64) error {
			if isFull.Load() && filepath.Ext(file.Name()) == ".chunks" {
				return syscall.ENOSPC
			}
			return spool.WriteAtIndex(file, data, index)
		}
		run := cluster.startStateRun(files, cluster.getConfig(), PublisherOptions{StateDirectory: t.TempDir()})
		cluster.runLocked(func() { cluster.isWithholdingAcks = true })
		writeText(t, run.Publisher, "a")
		isFull.Store(true)
		writeText(t, run.Publisher, "b")
		for cluster.readLog() != "ab" {
			time.Sleep(time.Millisecond)
			synctest.Wait()
		}
		directory := crashRun(t, run)
		cluster.runLocked(func() { cluster.isWithholdingAcks = false })
		cluster.startInStateDirectory(directory).finishWithText(t, "c")
		require.Equal(t, "abc", cluster.readLog())
		requireEmptyDirectory(t, directory)
	})
}
