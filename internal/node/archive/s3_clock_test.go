package archive

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/archive/localstore"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// The real store verifies each signature, and tolerates clusterOffset. A proxy in front of it requires the cluster's time.
func TestNodeWithAWrongClockSignsWithTheClusterTime(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	const clusterOffset = -10 * time.Minute
	getClusterTime := func() time.Time { return time.Now().Add(clusterOffset) }
	testenv.RequireProgram(t, localstore.Program)
	server, err := localstore.Start(t.Context(), t.TempDir())
	require.NoError(t, err)
	t.Cleanup(server.Close)
	storeURL, err := url.Parse(server.Settings.Endpoint)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(storeURL)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		signedAt, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date"))
		assert.WithinDuration(t, getClusterTime(), signedAt, clusterOffset.Abs()/2, "%s %s", r.Method, r.URL)
		forwarder.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	store, err := OpenS3(S3Config{Endpoint: proxy.URL, Bucket: server.Settings.Bucket, Prefix: "a b+ü", CredentialsFile: server.Settings.CredentialsFile, GetTime: getClusterTime})
	require.NoError(t, err)

	for _, byteCount := range []int{1, 2 * partBytes} {
		isDownloaded, err := uploadPayload(t, store, byteCount)
		require.NoError(t, err)
		require.False(t, isDownloaded, "the checksum probes must succeed too")
		stream, sealed, err := FindSegment(t.Context(), store, "a b")
		require.NoError(t, err)
		name := formatObjectName(stream, sealed)
		body, err := store.OpenRange(t.Context(), name, 0, 1)
		require.NoError(t, err)
		require.NoError(t, body.Close())
		for _, expected := range []bool{true, false} {
			exists, err := store.HasObject(t.Context(), name, 1)
			require.NoError(t, err)
			require.Equal(t, expected, exists)
			require.NoError(t, store.DeleteObject(t.Context(), name))
		}
	}
}
