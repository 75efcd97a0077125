package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/node/host"
)

func TestListingOfAStreamEndsWithIt(t *testing.T) {
	store := openTestStore(t, newFaultFS())
	for _, stream := range []string{"ca", "cam", "cam-1"} {
		require.NoError(t, <-store.startAppend(newKey(stream), generateChunks(1, 0, 1, 100)))
	}
	keys, err := host.Await(t.Context(), store.loop, func(done func([]record.SegmentKey, error)) {
		store.Chunks().ListStreamSegments(record.SegmentKey{Stream: "cam"}, 10, done)
	})
	require.NoError(t, err)
	require.Equal(t, []record.SegmentKey{newKey("cam")}, keys)
}

func TestLookupDoesNotWaitBehindSlowListings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := newFaultFS()
		store := openTestStore(t, files)
		require.NoError(t, <-store.startAppend(newKey("a"), generateChunks(1, 0, 1000, 1)))
		require.NoError(t, <-store.startAppend(newKey("b"), generateChunks(1, 0, 1, 100)))
		require.NoError(t, store.chunks.index.Flush())
		synctest.Wait()
		store.findEnd(newKey("b"), 0, false) // It caches the blocks of b.
		files.injectFault("read", ".sst", func() error {
			time.Sleep(time.Second)
			return nil
		})
		for range 8 {
			store.loop.Run(func() { store.Chunks().ListSegments(record.SegmentKey{}, 1, func([]record.SegmentKey, error) {}) })
		}
		start := time.Now()
		require.EqualValues(t, 100, store.findEnd(newKey("b"), 0, false))
		require.Zero(t, time.Since(start))
	})
}
