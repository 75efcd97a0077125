package e2e

import (
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// RFC 8216, section 6.2.2, keeps an unlisted segment available for at least the duration of its playlist.
func TestKnownIssueTrimmedSegmentHasNoGracePeriod(t *testing.T) {
	knownissue.ReportOutcome(t, "K43")
	const hlsPath, playlistDuration = "/v1/streams/news/hls/", 60 * time.Second
	cluster := startCluster(t, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.Retention.MaxAge = 10 * time.Second }
	})
	node := cluster.Nodes[0]
	require.NoError(t, cluster.publishFrames(t.Context(), cluster.Nodes, "news", encodeFrameChunks(t, "-t 60"), time.Hour))
	_, playlist := cluster.sendRequest(node, http.MethodGet, hlsPath+"replay.m3u8")
	segmentURI := string(regexp.MustCompile(`(?m)^[^#\n].*`).Find(playlist))
	getStatusCode := func(uri string) int {
		code, _ := cluster.sendRequest(node, http.MethodGet, hlsPath+uri)
		return code
	}
	require.Equal(t, http.StatusOK, getStatusCode(segmentURI))
	waitUntil(t, "retention has removed every segment", func() bool { return getStatusCode("replay.m3u8") == http.StatusGone })
	for deadline := time.Now().Add(playlistDuration / 2); time.Now().Before(deadline); time.Sleep(time.Second) {
		require.Equal(t, http.StatusOK, getStatusCode(segmentURI), "a segment is unavailable within its grace period")
	}
}
