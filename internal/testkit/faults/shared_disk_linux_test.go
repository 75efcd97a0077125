package faults

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSharedDiskQueuesTheWritesReadsAndSyncsOfAllInjectors(t *testing.T) {
	path := filepath.Join(t.TempDir(), "disk")
	synctest.Test(t, func(t *testing.T) {
		var first, second Injector
		require.ErrorContains(t, first.SetSharedDisk(filepath.Join(path, "missing"), 8000), "shared_disk_file")
		require.NoError(t, first.SetSharedDisk(path, 8000))
		require.NoError(t, second.SetSharedDisk(path, 8000))
		require.Equal(t, time.Second, first.GetSyncDelay(1000))
		require.Equal(t, 2*time.Second, second.GetReadDelay(1000))
		require.Equal(t, 2*time.Second, first.GetSyncDelay(0))
		require.NoError(t, first.SetSharedDisk("", 0))
		require.Zero(t, first.GetSyncDelay(1000))
	})
}
