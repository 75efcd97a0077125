package storage

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/covey-live/baton/internal/core/env"
)

func TestOnlyAFilesystemWithAnInodeLimitLacksInodes(t *testing.T) {
	require.Positive(t, countSpareInodes(&unix.Statfs_t{}))
	require.Zero(t, countSpareInodes(&unix.Statfs_t{Files: 1000, Ffree: reservedInodeCount}))
	require.Negative(t, countSpareInodes(&unix.Statfs_t{Files: 1000, Ffree: reservedInodeCount - 1}))
}

// runWithFewInodes repeats t in a private mount namespace, where it calls test with a filesystem of 256 inodes.
func runWithFewInodes(t *testing.T, test func(directory string)) {
	directory := os.Getenv("BATON_TEST_MOUNT")
	if directory == "" {
		runWithMount := func(arguments ...string) ([]byte, error) {
			const script = `mount -t tmpfs -o nr_inodes=256,size=256m tmpfs "$0" && BATON_TEST_MOUNT="$0" exec "$@"`
			return exec.Command("unshare", append([]string{"--map-root-user", "--mount", "sh", "-c", script, t.TempDir()}, arguments...)...).CombinedOutput()
		}
		output, err := runWithMount("true")
		if err != nil {
			t.Skipf("cannot mount a tmpfs in a private namespace: %v: %s", err, output)
		}
		output, err = runWithMount(os.Args[0], "-test.run=^"+t.Name()+"$")
		require.NoError(t, err, "%s", output)
		return
	}
	test(directory)
}

// runWithoutInodes calls test with a store whose filesystem has no free inode until fillerDirectory is removed.
func runWithoutInodes(t *testing.T, test func(store *testStore, config Config, fillerDirectory string)) {
	runWithFewInodes(t, func(directory string) { test(openStoreAndUseAllInodes(t, directory)) })
}

func openStoreAndUseAllInodes(t *testing.T, directory string) (*testStore, Config, string) {
	config := Config{Directory: filepath.Join(directory, "data"), BufferedIO: true}
	store := openConfiguredStore(t, realFiles, config, testLimits)
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(config.Directory, ballastName))
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	fillerDirectory := filepath.Join(directory, "filler")
	var err error
	for index := 0; err == nil; index++ {
		err = os.MkdirAll(filepath.Join(fillerDirectory, fmt.Sprint(index)), 0o700)
	}
	require.ErrorIs(t, err, unix.ENOSPC)
	return store, config, fillerDirectory
}

func TestStoreOpensWithoutInodes(t *testing.T) {
	t.Parallel()
	runWithoutInodes(t, func(store *testStore, config Config, _ string) {
		require.NoError(t, store.Close())
		store = openConfiguredStore(t, realFiles, config, testLimits)
		require.NoError(t, <-store.startWrite(env.KeyValue{Key: "key", Value: []byte("value")}))
		require.Equal(t, realFiles.CountSpareInodes(config.Directory) < 0, store.Chunks().GetHealth().Full)
	})
}

func TestDiskWithoutInodesIsFull(t *testing.T) {
	t.Parallel()
	runWithoutInodes(t, func(store *testStore, _ Config, fillerDirectory string) {
		require.Eventually(t, func() bool { return store.Chunks().GetHealth().Full }, time.Minute, 10*time.Millisecond)
		require.NoError(t, os.RemoveAll(fillerDirectory))
		require.Eventually(t, func() bool { return !store.Chunks().GetHealth().Full }, time.Minute, 10*time.Millisecond)
	})
}

func TestBallastLeavesTheReservedInodesFree(t *testing.T) {
	t.Parallel()
	runWithFewInodes(t, func(directory string) {
		// The databases take about 20 of the remaining inodes.
		for index := 0; realFiles.CountSpareInodes(directory) > 40; index++ {
			require.NoError(t, os.Mkdir(filepath.Join(directory, fmt.Sprint(index)), 0o700))
		}
		store := openConfiguredStore(t, realFiles, Config{Directory: filepath.Join(directory, "data"), BufferedIO: true}, testLimits)
		require.Positive(t, realFiles.CountSpareInodes(directory))
		require.NoError(t, <-store.startAppend(newKey("stream"), generateChunks(1, 0, 1, 100)))
	})
}

func TestBallastReplacesASingleFileWithSmallOnes(t *testing.T) {
	t.Parallel()
	config := Config{Directory: t.TempDir(), BufferedIO: true}
	path := filepath.Join(config.Directory, ballastName)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	openConfiguredStore(t, realFiles, config, testLimits)
	files, err := os.ReadDir(path)
	require.NoError(t, err)
	require.Len(t, files, ballastBytes/ballastFileBytes)
}
