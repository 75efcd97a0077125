package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCompactionsContinueAfterSchedulerRefusesOne(t *testing.T) {
	t.Parallel()
	store := openConfiguredStore(t, realFiles, Config{Directory: t.TempDir()}, defaultLimits)
	scheduler := &compactionScheduler{database: store.chunks.index.database}
	options := &pebble.Options{FS: vfs.NewMem()}
	options.Experimental.CompactionScheduler = scheduler
	db, err := pebble.Open("", options)
	require.NoError(t, err)
	defer db.Close()

	isGranted, grant := scheduler.TrySchedule()
	require.True(t, isGranted)
	const flushCount = 8
	for range flushCount {
		require.NoError(t, db.Set([]byte("key"), nil, nil))
		require.NoError(t, db.Flush())
	}
	require.EqualValues(t, flushCount, db.Metrics().ReadAmp())
	grant.Done()
	require.Eventually(t, func() bool { return db.Metrics().ReadAmp() == 1 }, 10*time.Second, time.Millisecond)
}
