package witnessfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/witness"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

var testKey = record.SegmentKey{Stream: "news", ID: record.SegmentID{Epoch: 1, Version: 1}}

func createPath(t testing.TB) string {
	directory, err := os.MkdirTemp("/dev/shm", "baton-test-")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	return filepath.Join(directory, "witness")
}

func openFile(t testing.TB, path, identity string) *File {
	file, err := Open(path, identity, "cluster")
	require.NoError(t, err)
	return file
}

func TestContractWitnessSurvivesItsProcessButNoReboot(t *testing.T) {
	runContract := func(t *testing.T, restart func(isReboot bool) (*witness.Witness, topology.BootID)) {
		first, firstBoot := restart(true)
		first.SetRegisterVersion(7)
		first.RecordEnd(first.RecordEnd(0, testKey, 100), testKey, 200)
		for range 2 {
			successor, _ := restart(false)
			end, isKnown := successor.GetAcknowledgedEnd(testKey, firstBoot)
			require.True(t, isKnown)
			require.EqualValues(t, 200, end)
			require.EqualValues(t, 7, successor.GetRegisterVersion())
		}
		rebooted, _ := restart(true)
		_, isKnown := rebooted.GetAcknowledgedEnd(testKey, firstBoot)
		require.False(t, isKnown)
		require.Zero(t, rebooted.GetRegisterVersion())
	}
	t.Run("real", func(t *testing.T) {
		path, boot := createPath(t), topology.BootID(0)
		file := openFile(t, path, "a")
		defer func() { file.Close() }()
		runContract(t, func(isReboot bool) (*witness.Witness, topology.BootID) {
			require.NoError(t, file.Close())
			if isReboot {
				require.NoError(t, os.Remove(path))
			}
			file, boot = openFile(t, path, "a"), boot+1<<40
			return witness.Open(file, boot), boot
		})
	})
	t.Run("simulated", func(t *testing.T) {
		node := world.New(world.Config{Map: world.NewMap(1, 1, 1)}).Nodes[0]
		runContract(t, func(isReboot bool) (*witness.Witness, topology.BootID) {
			node.KillProcess()
			if isReboot {
				node.Crash()
			}
			node.Start()
			return node.Env.Witness, node.Env.Boot
		})
	})
}

func TestForeignWitnessIsCleared(t *testing.T) {
	path := createPath(t)
	file := openFile(t, path, "a")
	file.Store(0, 7)
	require.NoError(t, file.Close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".copy", content, 0o600))

	for name, foreign := range map[string]*File{"copy": openFile(t, path+".copy", "a"), "other identity": openFile(t, path, "b")} {
		require.Zero(t, foreign.Load(0), name)
		require.NoError(t, foreign.Close())
	}
}

func TestWitnessFollowsItsNodeToAnyDataDirectory(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", filepath.Dir(createPath(t)))
	exchangeWord := func(dataDirectory, identity, clusterID string, value uint64) uint64 {
		file, err := Open(GetPath(dataDirectory), identity, clusterID)
		require.NoError(t, err)
		defer file.Close()
		defer file.Store(0, value)
		return file.Load(0)
	}
	require.Zero(t, exchangeWord("old", "a", "cluster", 1))
	require.Zero(t, exchangeWord("other node", "b", "cluster", 7))
	require.Zero(t, exchangeWord("other cluster", "a", "namesake", 8))
	require.EqualValues(t, 1, exchangeWord("new", "a", "cluster", 2))
	require.NoFileExists(t, GetPath("old"), "release 4 would verify the earlier directory with it")
	require.EqualValues(t, 2, exchangeWord("old", "a", "cluster", 3))

	require.NoError(t, os.Truncate(GetPath("old"), int64(ownerOffset)))
	require.EqualValues(t, 3, exchangeWord("old", "a", "cluster", 4), "release 4 writes no owner")

	running := openFile(t, GetPath("old"), "a")
	defer running.Close()
	require.Zero(t, exchangeWord("new", "a", "cluster", 5), "a running process keeps its file")
}

func TestLockedOrSharedFileIsRefused(t *testing.T) {
	path := createPath(t)
	file := openFile(t, path, "a")
	_, err := Open(path, "a", "cluster")
	require.ErrorContains(t, err, "locked by another process")
	require.NoError(t, file.Close())

	require.NoError(t, os.Symlink(path, path+".link"))
	_, err = Open(path+".link", "a", "cluster")
	require.ErrorIs(t, err, unix.ELOOP)

	require.NoError(t, os.Chmod(path, 0o666))
	_, err = Open(path, "a", "cluster")
	require.ErrorContains(t, err, "expected a private file")
}

func TestFileOnADiskIsRefused(t *testing.T) {
	directory := t.TempDir()
	var filesystem unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &filesystem))
	if filesystem.Type == unix.TMPFS_MAGIC {
		t.Skip("TMPDIR is on tmpfs")
	}
	t.Setenv("RUNTIME_DIRECTORY", directory+":/unused")
	_, err := Open(GetPath("data"), "a", "cluster")
	require.ErrorContains(t, err, "expected tmpfs")
}

func BenchmarkRecordEnd(b *testing.B) {
	file := openFile(b, createPath(b), "a")
	defer file.Close()
	current := witness.Open(file, 1)
	var slot witness.Slot
	for b.Loop() {
		slot = current.RecordEnd(slot, testKey, 100)
	}
}
