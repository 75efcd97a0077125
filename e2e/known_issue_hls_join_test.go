package e2e

import (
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
