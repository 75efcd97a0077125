package archive

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

type delayedStore struct {
	ObjectStore
	latency atomic.Int64
}

func (s *delayedStore) OpenRange(ctx context.Context, name string, position, length int64) (io.ReadCloser, error) {
	select {
	case <-time.After(time.Duration(s.latency.Load())):
		return s.ObjectStore.OpenRange(ctx, name, position, length)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func openDelayedArchive(t *testing.T, latency time.Duration) (*Archive, *delayedStore, read.SegmentRange) {
	f := newFixture(t, 3)
	require.NoError(t, f.uploadSegment())
	store := &delayedStore{ObjectStore: &f.store}
	store.latency.Store(int64(latency))
	archive := New(store, host.NewLoop(), f.memoryChunks)
	t.Cleanup(archive.Close)
	return archive, store, read.SegmentRange{Segment: f.sealed, From: f.sealed.Start, End: f.sealed.End}
}

func measureRead(t *testing.T, archive *Archive, source read.SegmentRange) (time.Duration, error) {
	startedAt := time.Now()
	_, err := host.Await(t.Context(), archive.loop, func(done func([]protocol.Chunk, error)) { archive.Read(source, 1, done) })
	return time.Since(startedAt), err
}

func TestHeaderScansNeitherTimeOutInTheQueueNorDelayReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archive, _, source := openDelayedArchive(t, 250*time.Millisecond)
		var scans sync.WaitGroup
		for index := range 1000 {
			scanned := source
			scanned.Stream = fmt.Sprint("clip-", index)
			scans.Add(1)
			archive.ReadHeaders(scanned, 100, func(_ []protocol.ChunkHeader, err error) {
				assert.NoError(t, err)
				scans.Done()
			})
		}
		synctest.Wait()
		duration, err := measureRead(t, archive, source)
		scans.Wait()
		require.NoError(t, err)
		require.Less(t, duration, 2*time.Second)
	})
}

func TestReadsFailEarlyWhileTheStoreIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archive, store, source := openDelayedArchive(t, time.Hour)
		for _, expected := range []time.Duration{5 * time.Second, 500 * time.Millisecond} {
			duration, err := measureRead(t, archive, source)
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Equal(t, expected, duration)
			time.Sleep(time.Minute)
		}
		store.latency.Store(int64(time.Second))
		time.Sleep(7 * time.Second)
		_, err := measureRead(t, archive, source)
		require.NoError(t, err)
	})
}
