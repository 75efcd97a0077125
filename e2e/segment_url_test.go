package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

func TestSegmentURLsExpireAndAreSharedByNodes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.publishBytes(cluster.Nodes, "news", mediatest.Samples["regular"].Encode(t))
	const directory = "/v1/streams/news/hls/"
	requireStatus := func(nodeIndex int, file string, expected int) string {
		status, body := cluster.sendRequest(cluster.Nodes[nodeIndex], http.MethodGet, directory+file)
		require.Equal(t, expected, status, "%s: %.300s", file, body)
		return string(body)
	}
	requestedAt := time.Now()
	match := regexp.MustCompile(`(\S+\.ts\?)expires=(\d+)&(\S+)`).FindStringSubmatch(requireStatus(0, "index.m3u8", http.StatusOK))
	require.NotNil(t, match, "no URL has an expiry")
	require.Contains(t, requireStatus(2, "index.m3u8", http.StatusOK), match[0])
	require.Equal(t, requireStatus(1, "replay.m3u8", http.StatusOK), requireStatus(2, "replay.m3u8", http.StatusOK))
	seconds, _ := strconv.ParseInt(match[2], 10, 64)
	file, expiresAt, signature := match[1], time.Unix(seconds, 0), match[3]
	require.WithinRange(t, expiresAt, requestedAt.Add(time.Hour), time.Now().Add(2*time.Hour))

	response, err := cluster.HTTPClient.Get(cluster.Nodes[1].URL + directory + match[0])
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	var maxAgeSeconds float64
	_, err = fmt.Sscanf(response.Header.Get("Cache-Control"), "public, max-age=%f", &maxAgeSeconds)
	require.NoError(t, err)
	require.LessOrEqual(t, maxAgeSeconds, expiresAt.Sub(requestedAt).Seconds())

	signPath := func(expiresAt time.Time) string {
		return file + cluster.Keyring.SignSegmentPath("", "news/"+file[:len(file)-1], expiresAt)
	}
	requireStatus(0, file+signature, http.StatusForbidden)
	require.Contains(t, requireStatus(0, signPath(requestedAt), http.StatusForbidden), "expired")
	requireStatus(0, signPath(expiresAt), http.StatusOK)
}

// Retention is immediate: there is no grace period as in RFC 8216, section 6.2.2.
func TestSegmentURLFailsOnceRetentionRemovesItsSegment(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.Retention.MaxAge = 10 * time.Second }
	})
	cluster.publishBytes(cluster.Nodes, "news", mediatest.Samples["regular"].Encode(t))
	requestFile := func(file string) (int, []byte) {
		return cluster.sendRequest(cluster.Nodes[0], http.MethodGet, "/v1/streams/news/hls/"+file)
	}
	_, playlist := requestFile("replay.m3u8")
	segmentURI := string(regexp.MustCompile(`(?m)^[^#\n].*`).Find(playlist))
	code, _ := requestFile(segmentURI)
	require.Equal(t, http.StatusOK, code)
	for _, file := range []string{"replay.m3u8", segmentURI} {
		waitUntil(t, file+" is gone", func() bool {
			code, _ := requestFile(file)
			return code == http.StatusGone
		})
	}
}

func TestActivationOfASigningKeyChangesNoSegmentURL(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useProductionConfiguration)
	cluster.publishBytes(cluster.Nodes, "news", mediatest.Samples["regular"].Encode(t))
	listPlaylists := func() (playlists []string) {
		for _, file := range []string{"index.m3u8", "replay.m3u8"} {
			code, body := cluster.sendRequest(cluster.Nodes[0], http.MethodGet, "/v1/streams/news/hls/"+file)
			require.Equal(t, http.StatusOK, code, "%s", body)
			playlists = append(playlists, string(body))
		}
		return playlists
	}
	expected := listPlaylists()
	cluster.runInDirectory("token", "key", "activate", cluster.runInDirectory("token", "key", "add"))
	cluster.distributeCredentials()
	require.Equal(t, expected, listPlaylists())
}
