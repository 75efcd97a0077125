package archive

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

// memoryStore holds one object.
type memoryStore struct {
	ObjectStore
	object          []byte
	putCount        int
	corruptsUploads bool
}

func (s *memoryStore) PutObject(_ context.Context, _ string, content io.Reader, size int64) (_ bool, err error) {
	s.putCount++
	s.object, err = io.ReadAll(content)
	if s.corruptsUploads {
		s.object[size-1]++
	}
	return false, err
}

func (s *memoryStore) OpenRange(_ context.Context, _ string, position, length int64) (io.ReadCloser, error) {
	if s.object == nil {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(s.object), position, length)), nil
}

// memoryChunks returns one chunk per read.
type memoryChunks struct {
	env.ChunkStore
	chunks []protocol.Chunk
}

func (m memoryChunks) findChunk(offset protocol.Offset) protocol.Chunk {
	return m.chunks[slices.IndexFunc(m.chunks, func(chunk protocol.Chunk) bool { return chunk.End() > offset })]
}

func (m memoryChunks) Read(_ record.SegmentKey, from, _ protocol.Offset, _ int, done func([]protocol.Chunk, error)) {
	done([]protocol.Chunk{m.findChunk(from)}, nil)
}

func (m memoryChunks) ReadHeaders(_ record.SegmentKey, from, _ protocol.Offset, _ int, done func([]protocol.ChunkHeader, error)) {
	done([]protocol.ChunkHeader{m.findChunk(from).ChunkHeader}, nil)
}

type fixture struct {
	memoryChunks
	t      *testing.T
	store  memoryStore
	sealed record.Descriptor
}

func newFixture(t *testing.T, chunkCount int) *fixture {
	f := &fixture{t: t, sealed: record.Descriptor{Start: 1000, End: 1000}}
	for index := range chunkCount {
		chunk := protocol.NewChunk(f.sealed.End, bytes.Repeat([]byte{byte(index)}, 1+index%7))
		chunk.Flags = protocol.ChunkFlags(index % 4)
		f.chunks, f.sealed.End = append(f.chunks, chunk), chunk.End()
	}
	return f
}

// runRequest uses a new Archive, whose cache is empty.
func runRequest[T any](f *fixture, start func(*Archive, func(T, error))) (T, error) {
	loop := host.NewLoop()
	archive := New(&f.store, loop, f.memoryChunks)
	defer archive.Close()
	return host.Await(f.t.Context(), loop, func(done func(T, error)) { start(archive, done) })
}

func (f *fixture) uploadSegment() error {
	_, err := runRequest(f, func(a *Archive, done func(bool, error)) {
		a.Upload("news", f.sealed, func(err error) { done(true, err) })
	})
	return err
}

func (f *fixture) readChunks(from protocol.Offset, maxBytes int) ([]protocol.Chunk, error) {
	return runRequest(f, func(a *Archive, done func([]protocol.Chunk, error)) {
		a.Read(read.SegmentRange{Segment: f.sealed, From: from, End: f.sealed.End}, maxBytes, done)
	})
}

func TestEveryChunkIsFoundByItsLastOffset(t *testing.T) {
	for _, chunkCount := range []int{1, headersPerPage, 2*headersPerPage + 1} {
		f := newFixture(t, chunkCount)
		require.NoError(t, f.uploadSegment())
		for _, expected := range f.chunks {
			chunks, err := f.readChunks(expected.End()-1, 1)
			require.NoError(t, err)
			require.Equal(t, []protocol.Chunk{expected}, chunks)
		}
		_, err := f.readChunks(f.sealed.End, 1)
		require.ErrorIs(t, err, env.ErrNotStored)
	}
}

func TestUploadIsRepeatedOnlyUntilItVerifies(t *testing.T) {
	f := newFixture(t, 10)
	f.store.corruptsUploads = true
	require.ErrorIs(t, f.uploadSegment(), env.ErrCorrupt)
	f.store.corruptsUploads = false
	require.NoError(t, f.uploadSegment())
	require.NoError(t, f.uploadSegment())
	require.Equal(t, 2, f.store.putCount)
}

func TestEveryCorruptByteIsDetected(t *testing.T) {
	f := newFixture(t, 5)
	require.NoError(t, f.uploadSegment())
	for position := range f.store.object {
		f.store.object[position]++
		chunks, err := f.readChunks(f.sealed.Start, 1<<20)
		require.Less(t, len(chunks), len(f.chunks), "position=%d", position)
		if err == nil {
			require.Equal(t, f.chunks[:len(chunks)], chunks)
		}
		f.store.object[position]--
	}
}

func TestCredentialsFile(t *testing.T) {
	for content, isValid := range map[string]bool{
		"\ufeff[default]\r\naws_access_key_id = id\r\naws_secret_access_key = hunter2\r\n": true,
		"[default]\nhunter2\n":                false,
		"[default]\naws_access_key_id = id\n": false,
	} {
		path := filepath.Join(t.TempDir(), "credentials")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := loadCredentials(path)
		if isValid {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, path)
			require.NotContains(t, err.Error(), "hunter2")
		}
	}
}

func TestSecretKeepsItsCommentCharacters(t *testing.T) {
	for written, expected := range map[string]string{"Xk29#dLq;77mPw": "Xk29#dLq;77mPw", "secret # rotated in May": "secret", `secret\`: `secret\`} {
		path := filepath.Join(t.TempDir(), "credentials")
		require.NoError(t, os.WriteFile(path, []byte("[default]\naws_secret_access_key = "+written+"\naws_access_key_id = id\n"), 0o600))
		keys, err := loadCredentials(path)
		require.NoError(t, err)
		value, err := keys.GetWithContext(nil)
		require.NoError(t, err)
		require.Equal(t, expected, value.SecretAccessKey)
	}
}

// silentStore ignores a cancellation for a minute, as the S3 client does when it aborts an upload.
type silentStore struct{ ObjectStore }

func (silentStore) DeleteObject(context.Context, string) error {
	time.Sleep(time.Minute)
	return context.DeadlineExceeded
}

func TestCloseDoesNotAwaitASilentStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archive, start := New(silentStore{}, host.NewLoop(), nil), time.Now()
		archive.Delete("news", record.Descriptor{}, func(error) {})
		synctest.Wait()
		archive.Close()
		require.Equal(t, closeTimeout, time.Since(start))
		archive.requests.Wait()
	})
}

// FuzzLookUpHeaders skips the checksums, so that mutations reach the decoders.
func FuzzLookUpHeaders(f *testing.F) {
	f.Add(encodeIndex([]protocol.ChunkHeader{{Offset: 10, Length: 40}, {Offset: 50, Length: 50}}), uint8(60))
	f.Fuzz(func(t *testing.T, object []byte, from uint8) {
		_, headers, err := lookUpHeaders(func(block byteRange) ([]byte, error) {
			content := make([]byte, block.length-checksumBytes)
			_, err := bytes.NewReader(object).ReadAt(content, block.position)
			return content, err
		}, layout{start: 10, end: 100}, protocol.Offset(from), 100)
		if err == nil {
			require.LessOrEqual(t, headers[0].Offset, protocol.Offset(from))
			require.Greater(t, headers[0].End(), protocol.Offset(from))
		}
	})
}
