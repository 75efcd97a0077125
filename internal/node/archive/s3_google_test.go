package archive

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"runtime"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

// openGoogleMock sends every request to handler on loopback. Only the endpoint's name is Google's.
func openGoogleMock(t *testing.T, handler http.Handler) ObjectStore {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	dialMock := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", server.Listener.Addr().String())
	}
	transport := &http.Transport{DialContext: dialMock, DialTLSContext: dialMock, TLSNextProto: map[string]func(string, *tls.Conn) http.RoundTripper{}}
	endpoint := &url.URL{Scheme: "https", Host: "storage.googleapis.com"}
	store, err := newS3Store(S3Config{Region: "auto", Bucket: "baton"}, endpoint, credentials.NewStaticV4("id", "secret", ""), transport)
	require.NoError(t, err)
	return store
}

func TestLargeUploadToGoogleIsVerifiedWithoutADownload(t *testing.T) {
	isDownloaded, err := uploadPayload(t, openGoogleMock(t, &fakeS3{}), 2*partBytes)
	require.NoError(t, err)
	require.False(t, isDownloaded)

	isDownloaded, err = uploadPayload(t, openGoogleMock(t, &fakeS3{ignoresObjectMD5: true}), 2*partBytes)
	require.NoError(t, err, "the second pass must send the same object")
	require.True(t, isDownloaded)

	_, err = uploadPayload(t, openGoogleMock(t, &fakeS3{corruptsInTransit: true}), 2*partBytes)
	require.True(t, isDigestError(err), "err=%v", err)
}

// It is not parallel, because it measures the allocations of the process.
func TestUploadToGoogleDoesNotBufferTheObject(t *testing.T) {
	content := bytes.NewReader(make([]byte, 128<<20))
	store := openGoogleMock(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		if r.Method == http.MethodHead {
			w.Header().Set("Content-Length", fmt.Sprint(content.Size()))
		}
	}))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := store.PutObject(t.Context(), "news/1", content, content.Size())
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(partBytes))
}
