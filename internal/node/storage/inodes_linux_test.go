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
)

func TestOnlyAFilesystemWithAnInodeLimitLacksInodes(t *testing.T) {
	require.False(t, lacksInodes(&unix.Statfs_t{}))
	require.False(t, lacksInodes(&unix.Statfs_t{Files: 1000, Ffree: reservedInodeCount}))
	require.True(t, lacksInodes(&unix.Statfs_t{Files: 1000, Ffree: reservedInodeCount - 1}))
}

// runWithoutInodes repeats t in a private mount namespace. There it calls test with a store whose filesystem has no
// free inode until fillerDirectory is removed.
func runWithoutInodes(t *testing.T, test func(store *testStore, config Config, fillerDirectory string)) {
	directory := os.Getenv("BATON_TEST_MOUNT")
	if directory == "" {
		runWithMount := func(arguments ...string) ([]byte, error) {
			const script = `mount -t tmpfs -o nr_inodes=256,size=256m tmpfs "$0" && BATON_TEST_MOUNT="$0" exec "$@"`
			return exec.Command("unshare", append([]string{"--map-root-user", "--mount", "sh", "-c", script, t.TempDir()}, arguments...)...).CombinedOutput()
		}
		if output, err := runWithMount("true"); err != nil {
			t.Skipf("cannot mount a tmpfs in a private namespace: %v: %s", err, output)
		}
		output, err := runWithMount(os.Args[0], "-test.run=^"+t.Name()+"$")
		require.NoError(t, err, "%s", output)
		return
	}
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
	test(store, config, fillerDirectory)
}

func TestStoreOpensWithoutInodes(t *testing.T) {
	t.Parallel()
	runWithoutInodes(t, func(store *testStore, config Config, _ string) {
		require.NoError(t, store.Close())
		require.True(t, openConfiguredStore(t, realFiles, config, testLimits).Chunks().GetHealth().Full)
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
