package e2e

import (
	"bytes"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

// ffmpeg packs 0.3 s of audio into one PES packet, and stores it late. hls.js starts the segment at 10 s with
// that audio, and so has no video until 10.3 s.
func TestKnownIssueAutoplayWaitsAtAPositionBeforeTheVideoOfItsSegment(t *testing.T) {
	knownissue.ReportOutcome(t, "K524")
	cluster := startCluster(t)
	require.NoError(t, cluster.publishFrames(t.Context(), cluster.Nodes, "news", encodeFrameChunks(t, "-t 20"), time.Hour))
	cluster.requirePlaybacks([]playback{{Path: "news/hls/replay.m3u8", Rate: 1, Seconds: 1, Position: 10.02}})
}

func TestKnownIssueAutoplayFailsALiveJoinInChromiumsOwnPlayer(t *testing.T) {
	knownissue.ReportOutcome(t, "K820")
	cluster := startCluster(t)
	cluster.startFrames(encodeFrameChunks(t, "-t 150 -s 160x90"), 20*time.Second)
	waitUntil(t, "the live playlist has three segments", func() bool {
		_, body := cluster.sendRequest(cluster.Nodes[4], http.MethodGet, "/v1/streams/news/hls/index.m3u8")
		return bytes.Count(body, []byte("#EXTINF")) >= 3
	})
	playbacks := make([]playback, 20)
	for index := range playbacks {
		playbacks[index] = playback{Path: "news/hls/index.m3u8", DelayMilliseconds: 700 * index, Rate: 1, Seconds: 1, Position: -1}
	}
	argument, err := json.Marshal(playbacks)
	require.NoError(t, err)
	cluster.startBrowserScript("hls_playback.js", string(argument), "native").requireSuccess()
}
