package client

import (
	"errors"
	"os"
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

func TestFinishedUploadIsStoredOnce(t *testing.T) {
	for content, expected := range map[string]string{"abcdef": "abcdef", "abcdefgh": "abcdefgh", "abcdeX": "abcdefabcdeX", "abc": "abcdefabc"} {
		t.Run(content, func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				directory := t.TempDir()
				require.NoError(t, cluster.publishFile(directory, "abcdef"))
				for range 3 {
					require.NoError(t, cluster.publishFile(directory, content))
					require.Equal(t, expected, cluster.readLog())
				}
			})
		})
	}
}

func TestSlowRepetitionOfAFinishedUploadStartsNoSession(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		directory := t.TempDir()
		require.NoError(t, cluster.publishFile(directory, "abcdef"))
		publisher, err := cluster.openFilePublisher(unsyncedFileSystem, directory, "abcdef")
		require.NoError(t, err)
		time.Sleep(time.Minute) // The clock is virtual.
		require.False(t, publisher.GetStatus().IsConnected)
		writeText(t, publisher, "abcdef")
		require.NoError(t, errors.Join(publisher.End(t.Context()), publisher.Close()))
		require.EqualValues(t, 6, publisher.GetStatus().AckedOffset)
	})
}

func TestFinishedUploadIsRefusedAfterAnotherSessionUntilTheSpoolIsExported(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		directory := t.TempDir()
		require.NoError(t, cluster.publishFile(directory, "abcdef"))
		require.NoError(t, cluster.publishFile(t.TempDir(), "XYZ"))
		for range 2 {
			err := cluster.publishFile(directory, "abcdef")
			require.Equal(t, protocol.CodeSessionReplaced, protocol.GetCode(err))
			require.ErrorContains(t, err, "already uploaded, up to offset 6")
		}
		_, err := ExportSpool(directory)
		require.NoError(t, err)
		require.NoError(t, cluster.publishFile(directory, "abcdef"))
		require.Equal(t, "abcdefXYZabcdef", cluster.readLog())
	})
}

func TestOtherInputAfterAFinishedUploadRecoversNothing(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		directory := t.TempDir()
		require.NoError(t, cluster.publishFile(directory, "abcdef"))
		publisher, err := cluster.openFilePublisher(unsyncedFileSystem, directory, "UVWXYZ")
		require.NoError(t, err)
		require.Zero(t, publisher.GetStatus().RecoveredBytes)
	})
}

func TestGrownFileIsRefusedAfterARefusalOfItsFinishedUpload(t *testing.T) {
	for name, refuse := range map[string]func(*fakeCluster){
		"ended":    func(c *fakeCluster) { c.endedSession = c.session },
		"replaced": func(c *fakeCluster) { c.lastSession++; c.session = c.lastSession },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				directory := t.TempDir()
				require.NoError(t, cluster.publishFile(directory, "abcdef"))
				cluster.runLocked(func() { refuse(cluster) })
				for _, content := range []string{"abcdefgh", "abcdefgh", "abcdefghij"} {
					require.ErrorContains(t, cluster.publishFile(directory, content), "already uploaded, up to offset 6")
				}
				require.Equal(t, "abcdef", cluster.readLog())
			})
		})
	}
}

// At each write or sync of an upload in turn, the process is killed, or the disk fails once or for the rest of the run.
func TestNoFaultOfTheSpoolStoresAFileTwice(t *testing.T) {
	const content = "abcdefgh"
	for _, earlier := range []string{"", content[:6], content} {
		for _, fault := range []string{"kill", "one error", "full disk"} {
			t.Run(earlier+","+fault, func(t *testing.T) {
				t.Parallel()
				for faultIndex, isReached := int32(1), true; isReached; faultIndex++ {
					synctest.Test(t, func(t *testing.T) {
						cluster, directory := newFakeCluster(t, 1), t.TempDir()
						if earlier != "" {
							require.NoError(t, cluster.publishFile(directory, earlier))
						}
						var callCount atomic.Int32
						injectFault := func() error {
							if count := callCount.Add(1); count == faultIndex || count > faultIndex && fault != "one error" {
								return syscall.ENOSPC
							}
							return nil
						}
						files := unsyncedFileSystem
						files.Sync = func(*os.File) error { return injectFault() }
						files.Write = func(file *os.File, data []byte, index int64) error {
							err := injectFault()
							if err != nil {
								return err
							}
							return spool.WriteAtIndex(file, data, index)
						}
						files.Remove = func(path string) error {
							if fault == "kill" && callCount.Load() >= faultIndex { // No later call has an effect.
								return syscall.EIO
							}
							return os.Remove(path)
						}
						publisher, err := cluster.openFilePublisher(files, directory, content)
						if err == nil {
							_, _ = publisher.Write([]byte(content))
							_ = errors.Join(publisher.End(t.Context()), publisher.Close())
						}
						isReached = callCount.Load() >= faultIndex
						for range 3 {
							err = cluster.publishFile(directory, content)
							stored := cluster.readLog()
							require.True(t, stored == content || err != nil && strings.HasPrefix(content, stored), "fault_index=%d, stored=%q, error=%v", faultIndex, stored, err)
						}
					})
				}
			})
		}
	}
}
