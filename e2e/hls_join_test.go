package e2e

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

// requirePlaybacksAfterPlay calls play() on each video element, as docs/http-api.md requires. player is "native" or "hls.js".
func (c testCluster) requirePlaybacksAfterPlay(player string, playbacks []playback) {
	argument, err := json.Marshal(playbacks)
	require.NoError(c.t, err)
	c.startBrowserScript("hls_playback.js", string(argument), player, "play").requireSuccess()
}

// ffmpeg packs 0.3 s of audio into one PES packet, and stores it late. hls.js starts the segment at 10 s with
// that audio, and so has no video until 10.3 s.
func TestBrowserStartsAtAPositionBeforeTheVideoOfItsSegment(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	require.NoError(t, cluster.publishFrames(t.Context(), cluster.Nodes, "news", encodeFrameChunks(t, "-t 20"), time.Hour))
	cluster.requirePlaybacksAfterPlay("hls.js", []playback{{Path: "news/hls/replay.m3u8", Rate: 1, Seconds: 1, Position: 10.02}})
}

func TestBrowserOwnPlayerJoinsFromTheStartOfABroadcast(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startFrames(encodeFrameChunks(t, "-t 150 -s 160x90 -g 100"), 0)
	waitUntil(t, "the stream exists", func() bool {
		code, _ := cluster.sendRequest(cluster.Nodes[4], http.MethodGet, "/v1/streams/news")
		return code == http.StatusOK
	})
	playbacks := make([]playback, 20)
	for index := range playbacks {
		playbacks[index] = playback{Path: "news/hls/" + []string{"index.m3u8", "replay.m3u8"}[index%2], DelayMilliseconds: 700 * index, Rate: 1, Seconds: 1, Position: -1}
	}
	cluster.requirePlaybacksAfterPlay("native", playbacks)
}

func TestBrowserPlaysThroughAChangeOfResolution(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t), t.TempDir()
	landscape, portrait := filepath.Join(directory, "landscape.ts"), filepath.Join(directory, "portrait.ts")
	listPath := filepath.Join(directory, "parts.txt")
	require.NoError(t, os.WriteFile(listPath, []byte("file landscape.ts\nduration 5\nfile portrait.ts\nduration 5\n"), 0o600))
	var input []byte
	for _, arguments := range []string{
		"-f lavfi -i testsrc2=s=160x90:r=25 -t 5 -c:v libx264 -preset ultrafast -g 50 " + landscape,
		"-f lavfi -i testsrc2=s=90x160:r=25 -t 5 -c:v libx264 -preset ultrafast -g 50 " + portrait,
		"-f concat -i " + listPath + " -f lavfi -i sine=r=48000:d=10 -c:v copy -c:a aac -f mpegts -",
	} {
		var err error
		input, err = exec.CommandContext(t.Context(), testenv.RequireProgram(t, "ffmpeg"), strings.Fields("-v error "+arguments)...).Output()
		require.NoError(t, err)
	}
	require.NoError(t, cluster.publishMPEGTS("news", bytes.NewReader(input)))
	for _, player := range []string{"native", "hls.js"} {
		cluster.requirePlaybacksAfterPlay(player, []playback{{Path: "news/hls/replay.m3u8", Rate: 2, Seconds: 9.5, Position: -1}})
	}
}
