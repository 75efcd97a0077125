package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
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
