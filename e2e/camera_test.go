package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

// runCameraScenario runs a scenario of browser/camera_page.js, and returns its standard error.
func (c testCluster) runCameraScenario(name string, actions browserActions) []byte {
	buildTypeScript(c.t)
	browser := c.startBrowserScript("camera_page.js", name, strings.Join(localcluster.ListURLs(c.Nodes[:3]...), ","))
	c.serveBrowserActions(browser, actions)
	return browser.stderr.getBytes()
}

// requireCameraFrames checks that "news", read raw and as HLS, decodes without an error to as many
// frames as the page has encoded, and plays with sound. It returns the path of the raw stream.
func (c testCluster) requireCameraFrames(diagnostics []byte) (rawPath string) {
	counts := regexp.MustCompile(`frame counts: (\d+ \d+)`).FindSubmatch(diagnostics)
	require.NotNil(c.t, counts)
	rawPath = filepath.Join(c.t.TempDir(), "raw.ts")
	require.NoError(c.t, os.WriteFile(rawPath, c.readStream(c.Nodes[3:], "news"), 0o600))
	raw, served := hashTracks(c.t, rawPath), hashTracks(c.t, c.Nodes[4].URL+"/v1/streams/news/hls/replay.m3u8?token="+c.Token)
	require.Equal(c.t, string(counts[1]), fmt.Sprint(len(raw["0"]), len(raw["1"])), "video and audio frames")
	require.True(c.t, slices.Equal(raw["0"], served["0"]), "HLS has %d video frames, expected %d equal ones", len(served["0"]), len(raw["0"]))
	// HLS adds silence to a segment that began after the last audio frame before a pause or the end.
	missing := raw["1"]
	for _, hash := range served["1"] {
		if len(missing) > 0 && missing[0] == hash {
			missing = missing[1:]
		}
	}
	require.Zero(c.t, len(missing), "HLS lacks an audio frame")
	require.Less(c.t, len(served["1"])-len(raw["1"]), 47, "HLS has added a second of silence")
	decoder := startProcess(c.t, exec.Command("ffmpeg", "-v", "warning", "-i", rawPath, "-fps_mode", "passthrough", "-enc_time_base", "-1", "-f", "null", "-"))
	decoder.requireSuccess()
	require.Empty(c.t, string(decoder.stderr.getBytes()))
	c.startBrowserScript("hls_sound.js").requireSuccess()
	return rawPath
}

func TestBrowserPublishesItsCameraAcrossAKilledNodeAndAnOutage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	rawPath := cluster.requireCameraFrames(cluster.runCameraScenario("surviveFaults", browserActions{
		"kill the owner": func() (string, error) {
			owner := cluster.waitForCommit(cluster.Nodes[4], "news", 1).Owner
			return owner, cluster.FindNode(topology.NodeID(owner)).Kill()
		},
		// The recommended bitrate follows the last 12 samples of acks, of 250 ms or more. On a busy host the
		// audio encoder starts late, and all frames up to here arrive in one burst.
		"wait for steady commits": func() (string, error) {
			var committed protocol.Offset
			ticker := time.NewTicker(300 * time.Millisecond)
			defer ticker.Stop()
			for range 14 {
				<-ticker.C
				committed = cluster.waitForStream(cluster.Nodes[4], "news", func(status protocol.StreamStatus) bool { return status.CommittedOffset > committed }).CommittedOffset
			}
			return "", nil
		},
		"check that no node is connected": func() (string, error) {
			cluster.waitForStream(cluster.Nodes[4], "news", func(status protocol.StreamStatus) bool { return status.State == protocol.StreamDisconnected })
			return "", nil
		},
	}))

	// The fake microphone beeps at least once per second, also during the outage.
	detector := startProcess(t, exec.Command("ffmpeg", "-i", rawPath, "-vn", "-af", "silencedetect=noise=-50dB:duration=5", "-f", "null", "-"))
	detector.requireSuccess()
	require.NotContains(t, string(detector.stderr.getBytes()), "silence_start")
	_, playlist := cluster.sendRequest(cluster.Nodes[4], "GET", "/v1/streams/news/hls/replay.m3u8")
	var totalSeconds float64
	for _, match := range regexp.MustCompile(`#EXTINF:([\d.]+)`).FindAllSubmatch(playlist, -1) {
		seconds, err := strconv.ParseFloat(string(match[1]), 64)
		require.NoError(t, err)
		totalSeconds += seconds
	}
	require.Greater(t, totalSeconds, 35.0, "%s", playlist)
}

func TestBrowserPausesItsCameraAtAFullBuffer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.requireCameraFrames(cluster.runCameraScenario("fillBuffer", nil))
	_, playlist := cluster.sendRequest(cluster.Nodes[4], "GET", "/v1/streams/news/hls/replay.m3u8")
	require.Contains(t, string(playlist), "#EXT-X-DISCONTINUITY\n")
}

func TestBrowserOffersTheVideoThatItCouldNotDeliver(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.runCameraScenario("fail", browserActions{"end": func() (string, error) {
		cluster.startClient(cluster.Nodes, "end", "news").requireSuccess()
		return "", nil
	}})
}

func TestBrowserOffersTheVideoOfAClosedPage(t *testing.T) {
	t.Parallel()
	startCluster(t).runCameraScenario("closePage", nil)
}

func TestBrowserKeepsEveryFrameWhileTracksStartChangeAndFail(t *testing.T) {
	t.Parallel()
	startCluster(t).runCameraScenario("changeTracks", nil)
}

func TestBrowserKeepsItsSoundWhileItsThreadIsBlocked(t *testing.T) {
	t.Parallel()
	startCluster(t).runCameraScenario("blockThread", nil)
}

func TestKnownIssueAudioEncoderKeepsUpWithSlowAnimationFrames(t *testing.T) {
	const message = "the seconds of audio that the page encoded in 15 s"
	knownissue.ExpectFailure(t, "K2021", message)
	match := regexp.MustCompile(`audio seconds: (\d+)`).FindSubmatch(startCluster(t).runCameraScenario("drawSlowly", nil))
	require.NotNil(t, match)
	secondCount, err := strconv.Atoi(string(match[1]))
	require.NoError(t, err)
	require.GreaterOrEqual(t, secondCount, 14, message)
}
