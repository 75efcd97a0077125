package client

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/spool"
	"github.com/covey-live/baton/protocol"
)

func TestKilledPublisherLeavesNoAckedByteToExport(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		publisher := cluster.openSpoolPublisher(unsyncedFileSystem, t.TempDir())
		commitText(t, publisher, "acked")
		directory, exported := crashPublisher(t, publisher), t.TempDir()
		require.NoError(t, os.CopyFS(exported, os.DirFS(directory)))
		export, err := ExportSpool(exported)
		require.NoError(t, err)
		require.Zero(t, export)

		commitText(t, cluster.startPublisher(PublisherOptions{}), " other")
		require.NoError(t, cluster.publishWithSpool(directory, " next"))
		require.Equal(t, "acked other next", cluster.readLog())
	})
}

func TestAckedFileOfAnotherManifestIsIgnored(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		directory := cluster.createBacklog("b", "c")
		acked := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, 3), 12345)
		acked = binary.BigEndian.AppendUint32(acked, protocol.ComputeCRC(acked))
		require.NoError(t, os.WriteFile(filepath.Join(directory, spool.AckedFileName), acked, 0o600))
		require.NoError(t, cluster.publishWithSpool(directory, "d"))
		require.Equal(t, "abcd", cluster.readLog())
	})
}

// newPowerLossFileSystem returns a function that restores the named file as of its last sync.
func newPowerLossFileSystem(t *testing.T) (files spool.FileSystem, dropUnsynced func(directory, name string)) {
	var synced sync.Map
	files = unsyncedFileSystem
	files.Sync = func(file *os.File) error {
		content, err := os.ReadFile(file.Name())
		if err == nil {
			synced.Store(filepath.Base(file.Name()), content)
		}
		return nil
	}
	return files, func(directory, name string) {
		content, _ := synced.LoadOrStore(name, []byte(nil))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content.([]byte), 0o600))
	}
}

func TestPowerLossErasesNeitherAcksNorTheEvidenceOfATruncation(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		files, dropUnsynced := newPowerLossFileSystem(t)
		publisher := cluster.openSpoolPublisher(files, t.TempDir())
		commitText(t, publisher, "a")
		cluster.setMode(1, modeRefusing)
		writeText(t, publisher, "b")
		writeText(t, publisher, "c")
		time.Sleep(ackSyncInterval)
		directory := crashPublisher(t, publisher)
		dropUnsynced(directory, spool.WatermarkFileName)
		dropUnsynced(directory, spool.AckedFileName)
		require.NoError(t, os.Truncate(filepath.Join(directory, firstChunkFileName), 2*oneByteRecordBytes))
		export, err := ExportSpool(directory)
		require.NoError(t, err)
		require.Equal(t, map[int]string{1: "b"}, readExports(t, directory))
		require.EqualValues(t, 1, export.LostBytes)
	})
}

func TestUnreadableSpoolFileCostsOnlyItsOwnChunks(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		const fileCount = 3
		for index := range fileCount {
			directory := cluster.createBacklog(strings.Repeat("b", fileCount*spool.ChunkFileBytes))
			paths, err := filepath.Glob(filepath.Join(directory, "*.chunks"))
			require.NoError(t, err)
			files := unsyncedFileSystem
			files.Open = func(path string, flags int, mode os.FileMode) (*os.File, error) {
				if path == paths[index] && flags == os.O_RDONLY {
					flags = os.O_WRONLY // Every read fails.
				}
				return os.OpenFile(path, flags, mode)
			}
			publisher := cluster.openSpoolPublisher(files, directory)
			require.ErrorIs(t, publisher.End(t.Context()), ErrSpoolDamaged)
			require.ErrorContains(t, publisher.Close(), "damaged-")
			require.Equal(t, 1+index*spool.ChunkFileBytes, len(cluster.readLog()))
			require.Len(t, readExports(t, directory)[1+(index+1)*spool.ChunkFileBytes], (fileCount-1-index)*spool.ChunkFileBytes)
		}
	})
}

func (c *fakeCluster) openFilePublisher(files spool.FileSystem, directory, content string) (*Publisher, error) {
	input := io.NewSectionReader(strings.NewReader(content), 0, int64(len(content)))
	publisher, err := newPublisher(c.getConfig(), "news", PublisherOptions{SpoolDirectory: directory, Input: input}, files)
	if err == nil {
		c.t.Cleanup(func() { _ = publisher.Close() })
	}
	return publisher, err
}

// interruptFile returns the spool of a run that committed "ab" of the file "abcdef", and then spooled "c".
func (c *fakeCluster) interruptFile(files spool.FileSystem, beforeOutage func()) string {
	publisher, err := c.openFilePublisher(files, c.t.TempDir(), "abcdef")
	require.NoError(c.t, err)
	commitText(c.t, publisher, "ab")
	beforeOutage()
	c.setMode(1, modeRefusing)
	defer c.setMode(1, modeLive)
	writeText(c.t, publisher, "c")
	return crashPublisher(c.t, publisher)
}

func (c *fakeCluster) publishFile(directory, content string) error {
	publisher, err := c.openFilePublisher(unsyncedFileSystem, directory, content)
	if err != nil {
		return err
	}
	writeText(c.t, publisher, content[:2])
	writeText(c.t, publisher, content[2:])
	return errors.Join(publisher.End(c.t.Context()), publisher.Close())
}

func TestRepeatedFileIsStoredOnce(t *testing.T) {
	for content, expected := range map[string]string{"abcdef": "abcdef", "abcdefg": "abcdefg", "abcdeX": "abcabcdeX", "abcd": "abcabcd"} {
		t.Run(content, func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				directory := cluster.interruptFile(unsyncedFileSystem, func() {})
				require.NoError(t, cluster.openSpoolPublisher(unsyncedFileSystem, directory).Close())
				require.NoError(t, cluster.publishFile(directory, content))
				require.Equal(t, expected, cluster.readLog())
			})
		})
	}
}

func TestFileIsNotContinuedBehindAnotherInput(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		publisher := cluster.openSpoolPublisher(unsyncedFileSystem, cluster.interruptFile(unsyncedFileSystem, func() {}))
		commitText(t, publisher, "X")
		require.NoError(t, cluster.publishFile(crashPublisher(t, publisher), "abcdef"))
		require.Equal(t, "abcXabcdef", cluster.readLog())
	})
}

func TestRestOfAFileStartsNoSession(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		publisher := cluster.openSpoolPublisher(unsyncedFileSystem, cluster.interruptFile(unsyncedFileSystem, func() {}))
		require.NoError(t, publisher.Flush(t.Context()))
		directory := crashPublisher(t, publisher)
		commitText(t, cluster.startPublisher(PublisherOptions{}), "X")
		require.Equal(t, protocol.CodeSessionReplaced, protocol.GetCode(cluster.publishFile(directory, "abcdef")))
		require.Equal(t, "abcX", cluster.readLog())
	})
}

func TestFileThatBypassedTheSpoolIsRefused(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		files, isFailing := newFailingFileSystem(faultFull)
		directory := cluster.interruptFile(files, func() { isFailing.Store(true) })
		for range 2 {
			require.ErrorContains(t, cluster.publishFile(directory, "abcdef"), "may have any part of this input")
		}
	})
}

func TestDiskThatRecordsNoBypassStopsThePublisher(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		files, isFailing := newFailingFileSystem(faultFullCopyOnWrite)
		files.Remove = func(string) error { return syscall.EROFS }
		publisher := cluster.openSpoolPublisher(files, t.TempDir())
		commitText(t, publisher, "a")
		isFailing.Store(true)
		writeText(t, publisher, "b")
		<-publisher.Done()
		require.ErrorIs(t, publisher.Err(), syscall.EROFS)
		require.ErrorContains(t, publisher.Close(), "the last 1 bytes")
	})
}

func TestCrashWhileTheSpoolIsClearedRepeatsNoFile(t *testing.T) {
	for _, test := range []struct{ nextContent, expected string }{{"abcdef", "abcdef"}, {"XYZ", "abcdefXYZ"}} {
		for _, name := range []string{spool.AckedFileName, spool.ManifestFileName, spool.WatermarkFileName} {
			t.Run(name+" "+test.nextContent, func(t *testing.T) {
				runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
					files, crashedDirectory := unsyncedFileSystem, t.TempDir()
					files.Remove = func(path string) error {
						if filepath.Base(path) == name {
							require.NoError(t, os.CopyFS(crashedDirectory, os.DirFS(filepath.Dir(path))))
						}
						return os.Remove(path)
					}
					publisher, err := cluster.openFilePublisher(files, t.TempDir(), "abcdef")
					require.NoError(t, err)
					writeText(t, publisher, "abcdef")
					require.NoError(t, errors.Join(publisher.End(t.Context()), publisher.Close()))
					require.NoError(t, cluster.publishFile(crashedDirectory, test.nextContent))
					require.Equal(t, test.expected, cluster.readLog(), "crash before the removal of %s", name)

					require.NoError(t, cluster.publishFile(crashedDirectory, test.nextContent))
					require.Equal(t, test.expected, cluster.readLog(), "after a finished run")
				})
			})
		}
	}
}

func TestGrownFileIsIdentifiedByAllItsBytes(t *testing.T) {
	for content, expected := range map[string]string{"abcdefgh": "abcdefgh", "abcdefXY": "abcdefgabcdefXY"} {
		t.Run(content, func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				publisher, err := cluster.openFilePublisher(unsyncedFileSystem, cluster.interruptFile(unsyncedFileSystem, func() {}), "abcdefgh")
				require.NoError(t, err)
				commitText(t, publisher, "abcdefg")
				require.NoError(t, cluster.publishFile(crashPublisher(t, publisher), content))
				require.Equal(t, expected, cluster.readLog())
			})
		})
	}
}

func TestBytesAppendedDuringARunAreVerified(t *testing.T) {
	for _, initial := range []string{"", "abcde"} {
		for content, expected := range map[string]string{"abcdefgh": "abcdefgh", "abcdefghi": "abcdefghi", "abcdefXY": "abcdefgabcdefXY", "abcde": "abcdefgabcde"} {
			t.Run(initial+" "+content, func(t *testing.T) {
				runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
					options := PublisherOptions{SpoolDirectory: t.TempDir(), Input: io.NewSectionReader(strings.NewReader("--abcdefgh"), 2, int64(len(initial)))}
					publisher, err := newPublisher(cluster.getConfig(), "news", options, unsyncedFileSystem)
					require.NoError(t, err)
					for _, text := range []string{"abcd", "ef", "g"} {
						commitText(t, publisher, text)
					}
					require.NoError(t, cluster.publishFile(crashPublisher(t, publisher), content))
					require.Equal(t, expected, cluster.readLog())
				})
			})
		}
	}
}

func TestCrashWhileABypassedSpoolIsClearedRepeatsNoFile(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		files, isFailing := newFailingFileSystem(faultFull)
		crashedDirectory := t.TempDir()
		files.Remove = func(path string) error {
			if filepath.Base(path) == spool.WatermarkFileName {
				require.NoError(t, os.CopyFS(crashedDirectory, os.DirFS(filepath.Dir(path))))
			}
			return os.Remove(path)
		}
		publisher, err := cluster.openFilePublisher(files, t.TempDir(), "abcdef")
		require.NoError(t, err)
		commitText(t, publisher, "ab")
		isFailing.Store(true)
		commitText(t, publisher, "cdef")
		require.NoError(t, errors.Join(publisher.End(t.Context()), publisher.Close()))
		require.NoError(t, cluster.publishFile(crashedDirectory, "abcdef"))
		require.Equal(t, "abcdef", cluster.readLog())
	})
}
