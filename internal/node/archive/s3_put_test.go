package archive

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/node/archive/localstore"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// countingStore counts the ranges that were opened successfully.
type countingStore struct {
	ObjectStore
	downloadCount atomic.Int32
}

func (s *countingStore) OpenRange(ctx context.Context, name string, position, length int64) (io.ReadCloser, error) {
	body, err := s.ObjectStore.OpenRange(ctx, name, position, length)
	if err == nil {
		s.downloadCount.Add(1)
	}
	return body, err
}

func uploadPayload(t *testing.T, store ObjectStore, byteCount int) (isDownloaded bool, err error) {
	var local memoryChunks
	var sealed record.Descriptor
	for payload := range slices.Chunk(bytes.Repeat([]byte{1}, byteCount), protocol.MaxPayloadBytes) {
		chunk := protocol.NewChunk(sealed.End, payload)
		local.chunks, sealed.End = append(local.chunks, chunk), chunk.End()
	}
	loop, counting := host.NewLoop(), &countingStore{ObjectStore: store}
	archive := New(counting, loop, local)
	defer archive.Close()
	return host.Await(t.Context(), loop, func(done func(bool, error)) {
		archive.Upload("news", sealed, func(err error) { done(counting.downloadCount.Load() > 0, err) })
	})
}

func TestUploadToARealStoreDownloadsNothing(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	testenv.RequireProgram(t, localstore.Program)
	server, err := localstore.Start(t.Context(), t.TempDir())
	require.NoError(t, err)
	t.Cleanup(server.Close)
	store, err := OpenS3(S3Config{Endpoint: server.Settings.Endpoint, Bucket: server.Settings.Bucket, CredentialsFile: server.Settings.CredentialsFile})
	require.NoError(t, err)
	for _, byteCount := range []int{1, 2 * partBytes} {
		isDownloaded, err := uploadPayload(t, store, byteCount)
		require.NoError(t, err)
		require.False(t, isDownloaded, "byte_count=%d", byteCount)
	}
	for _, size := range []int64{partBytes, partBytes + 1, 2 * partBytes} {
		isVerified, err := store.PutObject(t.Context(), "boundary", bytes.NewReader(make([]byte, size)), size)
		require.NoError(t, err)
		require.True(t, isVerified, "size=%d", size)
	}
}

// fakeS3 holds one object. Its fields select deviations from S3.
type fakeS3 struct {
	ignoresObjectMD5, ignoresPartMD5, checksOnlyProbes, deniesProbes, copiesETag, usesKMS, truncates bool

	corruptsInTransit bool
	objectErrorCode   string
	object            []byte
	etag              string
}

func (f *fakeS3) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case r.Method == http.MethodPut:
		code := f.putObject(r)
		if code != "" {
			http.Error(w, "<Error><Code>"+code+"</Code></Error>", http.StatusBadRequest)
		}
	case r.Method == http.MethodPost:
		_, _ = io.WriteString(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case f.objectErrorCode != "":
		http.Error(w, "<Error><Code>"+f.objectErrorCode+"</Code></Error>", http.StatusNotFound)
	case r.Method == http.MethodDelete:
		w.WriteHeader(http.StatusNoContent)
	case f.object == nil:
		w.WriteHeader(http.StatusNotFound)
	default:
		w.Header().Set("ETag", f.etag)
		if f.usesKMS {
			w.Header().Set("ETag", "opaque")
			w.Header().Set("X-Amz-Server-Side-Encryption", "aws:kms")
		}
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(f.object))
	}
}

func (f *fakeS3) putObject(r *http.Request) (errorCode string) {
	body, _ := io.ReadAll(r.Body)
	if f.corruptsInTransit {
		body[len(body)-1]++
	}
	actual := md5.Sum(body)
	expected, _ := base64.StdEncoding.DecodeString(r.Header.Get("Content-MD5"))
	isProbe, isPart := strings.HasSuffix(r.URL.Path, probeName), r.URL.Query().Has("partNumber")
	isIgnored := f.ignoresObjectMD5 && !isPart || f.ignoresPartMD5 && isPart || f.checksOnlyProbes && !isProbe
	switch {
	case len(expected) == 0: // As with Object Lock.
		return "InvalidRequest"
	case isProbe && f.deniesProbes:
		return minio.AccessDenied
	case !isIgnored && !bytes.Equal(expected, actual[:]):
		return minio.BadDigest
	case isProbe:
	case f.truncates:
		f.object, f.etag = body[:len(body)-1], hex.EncodeToString(expected)
	case f.copiesETag:
		f.object, f.etag = body, hex.EncodeToString(expected)
	default:
		f.object, f.etag = body, hex.EncodeToString(actual[:])
	}
	return ""
}

func openFakeS3(t *testing.T, fake fakeS3, keys *credentials.Credentials) ObjectStore {
	return openHandler(t, &fake, keys)
}

func openHandler(t *testing.T, handler http.Handler, keys *credentials.Credentials) ObjectStore {
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	endpoint := &url.URL{Scheme: "https", Host: server.Listener.Addr().String()}
	store, err := newS3Store(S3Config{Region: "test", Bucket: "baton"}, endpoint, keys, server.Client().Transport)
	require.NoError(t, err)
	return store
}

func TestUploadIsReadBackUnlessTheStoreVerifiesIt(t *testing.T) {
	keys := credentials.NewStaticV4("id", "secret", "")
	for name, test := range map[string]struct {
		fake            fakeS3
		expectsDownload bool
	}{
		"conforming":                  {fakeS3{}, false},
		"KMS":                         {fakeS3{usesKMS: true}, false},
		"ignores MD5":                 {fakeS3{ignoresObjectMD5: true}, true},
		"ignores MD5, copies ETag":    {fakeS3{ignoresObjectMD5: true, copiesETag: true}, true},
		"ignores MD5, KMS":            {fakeS3{ignoresObjectMD5: true, usesKMS: true}, true},
		"ignores the MD5 of parts":    {fakeS3{ignoresPartMD5: true}, true},
		"denies probes":               {fakeS3{deniesProbes: true}, true},
		"verifies only small objects": {fakeS3{checksOnlyProbes: true}, false},
	} {
		t.Run(name, func(t *testing.T) {
			isDownloaded, err := uploadPayload(t, openFakeS3(t, test.fake, keys), 100)
			require.NoError(t, err)
			require.Equal(t, test.expectsDownload, isDownloaded)
			test.fake.corruptsInTransit = true
			_, err = uploadPayload(t, openFakeS3(t, test.fake, keys), 100)
			require.True(t, isDigestError(err) || errors.Is(err, env.ErrCorrupt), "err=%v", err)
		})
	}
	_, err := uploadPayload(t, openFakeS3(t, fakeS3{truncates: true}, keys), 100)
	require.ErrorIs(t, err, env.ErrCorrupt)
}

func TestCredentialsFileThatBecomesMalformedLeaksNoSecret(t *testing.T) {
	const valid = "[default]\naws_access_key_id = id\naws_secret_access_key = hunter2\n"
	path := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(path, []byte(valid), 0o600))
	keys, err := loadCredentials(path)
	require.NoError(t, err)
	store := openFakeS3(t, fakeS3{}, keys)
	for _, content := range []string{
		strings.Replace(valid, "= hunter2", "hunter2", 1),
		strings.Replace(valid, "= hunter2", `= """hunter2`, 1),
		strings.Replace(valid, "= id", "= id hunter2", 1),
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		err := store.DeleteObject(t.Context(), "name")
		require.ErrorContains(t, err, path)
		require.NotContains(t, err.Error(), "hunter2")
	}
	require.NoError(t, os.WriteFile(path, []byte(valid), 0o600))
	require.NoError(t, store.DeleteObject(t.Context(), "name"))
}

func TestDeletionSucceedsIfOnlyTheObjectIsMissing(t *testing.T) {
	keys := credentials.NewStaticV4("id", "secret", "")
	require.NoError(t, openFakeS3(t, fakeS3{objectErrorCode: minio.NoSuchKey}, keys).DeleteObject(t.Context(), "news/0"))
	require.Error(t, openFakeS3(t, fakeS3{objectErrorCode: minio.NoSuchBucket}, keys).DeleteObject(t.Context(), "news/0"))
}

func TestReadTellsAColdObjectFromAMissingOne(t *testing.T) {
	for code, isCold := range map[string]bool{"InvalidObjectState": true, minio.NoSuchKey: false} {
		loop := host.NewLoop()
		archive := New(openFakeS3(t, fakeS3{objectErrorCode: code}, credentials.NewStaticV4("id", "secret", "")), loop, nil)
		_, err := host.Await(t.Context(), loop, func(done func([]protocol.Chunk, error)) {
			archive.Read(read.SegmentRange{Stream: "news", Segment: record.Descriptor{End: 1}, End: 1}, 1, done)
		})
		archive.Close()
		require.Error(t, err)
		require.Equal(t, isCold, errors.Is(err, repair.ErrColdObject), code)
	}
}

func TestOnlyNoSuchKeyShowsThatAnObjectIsMissing(t *testing.T) {
	for code, expected := range map[string]struct{ exists, hasError bool }{
		"InvalidObjectState": {exists: true}, minio.NoSuchKey: {}, minio.NoSuchBucket: {hasError: true}, minio.AccessDenied: {hasError: true},
	} {
		loop := host.NewLoop()
		archive := New(openFakeS3(t, fakeS3{objectErrorCode: code}, credentials.NewStaticV4("id", "secret", "")), loop, nil)
		exists, err := host.Await(t.Context(), loop, func(done func(bool, error)) { archive.HasObject("news", record.Descriptor{End: 1}, done) })
		archive.Close()
		require.Equal(t, expected.exists, exists, code)
		require.Equal(t, expected.hasError, err != nil, code)
	}
}

func TestTruncatedObjectCountsAsMissing(t *testing.T) {
	sealed := record.Descriptor{Start: 500, End: 1500}
	completeBytes := layout{start: sealed.Start, end: sealed.End, chunkCount: 1, version: untimedVersion}.countObjectBytes()
	for _, objectBytes := range []int64{0, 1000, completeBytes} {
		loop := host.NewLoop()
		archive := New(openFakeS3(t, fakeS3{object: make([]byte, objectBytes)}, credentials.NewStaticV4("id", "secret", "")), loop, nil)
		exists, err := host.Await(t.Context(), loop, func(done func(bool, error)) { archive.HasObject("news", sealed, done) })
		archive.Close()
		require.NoError(t, err)
		require.Equal(t, objectBytes == completeBytes, exists, "objectBytes=%d", objectBytes)
	}
}

func TestKnownIssueOverwrittenObjectCountsAsMissing(t *testing.T) {
	const message = "an object of zeros counts as the segment"
	knownissue.ExpectFailure(t, "K1545", message)
	loop := host.NewLoop()
	archive := New(openFakeS3(t, fakeS3{object: make([]byte, 2000)}, credentials.NewStaticV4("id", "secret", "")), loop, nil)
	defer archive.Close()
	exists, err := host.Await(t.Context(), loop, func(done func(bool, error)) { archive.HasObject("news", record.Descriptor{End: 1000}, done) })
	require.NoError(t, err)
	require.False(t, exists, message)
}
