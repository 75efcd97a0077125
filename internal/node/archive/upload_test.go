package archive

import (
	"context"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

// generatedChunks has chunks of zeros, all of one length.
type generatedChunks struct {
	env.ChunkStore
	chunkBytes int
}

func (g generatedChunks) Read(_ record.SegmentKey, from, end protocol.Offset, maxBytes int, done func([]protocol.Chunk, error)) {
	var chunks []protocol.Chunk
	for offset := from; offset < min(end, from+protocol.Offset(maxBytes)); offset += protocol.Offset(g.chunkBytes) {
		chunks = append(chunks, protocol.NewChunk(offset, make([]byte, g.chunkBytes)))
	}
	done(chunks, nil)
}

func (g generatedChunks) ReadHeaders(key record.SegmentKey, from, end protocol.Offset, maxCount int, done func([]protocol.ChunkHeader, error)) {
	g.Read(key, from, end, maxCount*g.chunkBytes, func(chunks []protocol.Chunk, err error) {
		var headers []protocol.ChunkHeader
		for _, chunk := range chunks {
			headers = append(headers, chunk.ChunkHeader)
		}
		done(headers, err)
	})
}

func uploadGeneratedSegment(t *testing.T, store ObjectStore, chunkBytes, chunkCount int) error {
	loop := host.NewLoop()
	archive := New(store, loop, generatedChunks{chunkBytes: chunkBytes})
	defer archive.Close()
	_, err := host.Await(t.Context(), loop, func(done func(bool, error)) {
		archive.Upload("news", record.Descriptor{End: protocol.Offset(chunkBytes * chunkCount)}, func(err error) { done(true, err) })
	})
	return err
}

// heapSamplingStore discards an upload, and measures the live heap after each 4 MiB.
type heapSamplingStore struct {
	ObjectStore
	maxHeapBytes uint64
}

func measureHeap() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

func (*heapSamplingStore) OpenRange(context.Context, string, int64, int64) (io.ReadCloser, error) {
	return nil, fs.ErrNotExist
}

func (s *heapSamplingStore) PutObject(_ context.Context, _ string, content io.Reader, size int64) (isVerified bool, err error) {
	for ; size > 1 && err == nil; size -= min(size-1, 4<<20) {
		_, err = io.CopyN(io.Discard, content, min(size-1, 4<<20))
		s.maxHeapBytes = max(s.maxHeapBytes, measureHeap())
	}
	return true, err
}

func TestUploadMemoryIsIndependentOfTheChunkCount(t *testing.T) {
	store, heapBytes := &heapSamplingStore{}, measureHeap()
	require.NoError(t, uploadGeneratedSegment(t, store, 1, 500_000))
	require.Less(t, store.maxHeapBytes, heapBytes+4<<20)
}

// slowLink takes 32 KiB of an upload per second, until it stalls after stallBytes. Its store has no object.
type slowLink struct{ sentBytes, stallBytes int64 }

func (l *slowLink) RoundTrip(request *http.Request) (*http.Response, error) {
	for request.Method == http.MethodPut && l.sentBytes < request.ContentLength {
		var ready <-chan time.Time
		if l.sentBytes < l.stallBytes {
			ready = time.After(time.Second)
		}
		select {
		case <-ready:
		case <-request.Context().Done():
			return nil, request.Context().Err()
		}
		byteCount, _ := io.CopyN(io.Discard, request.Body, 32<<10)
		l.sentBytes += byteCount
	}
	return &http.Response{StatusCode: http.StatusForbidden, Body: http.NoBody, Request: request}, nil
}

func TestUploadTimesOutOnlyWithoutProgress(t *testing.T) {
	const stallBytes = 8 << 20
	synctest.Test(t, func(t *testing.T) {
		link, start := &slowLink{stallBytes: stallBytes}, time.Now()
		store, err := newS3Store(S3Config{Region: "test", Bucket: "bucket"}, &url.URL{Scheme: "http", Host: "store.invalid"}, credentials.NewStaticV4("id", "secret", ""), link)
		require.NoError(t, err)
		require.ErrorIs(t, uploadGeneratedSegment(t, store, 1<<20, 12), context.DeadlineExceeded)
		require.EqualValues(t, stallBytes, link.sentBytes)
		require.Equal(t, 256*time.Second+138*time.Second, time.Since(start))
	})
}
