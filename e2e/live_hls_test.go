package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

var (
	liveFilePattern    = regexp.MustCompile(`(?:init|part|segment)-[^"\n]+`)
	preloadHintPattern = regexp.MustCompile(`PRELOAD-HINT:TYPE=PART,URI="(part-\d+-(\d+)[^"]+)"`)
	sequencePattern    = regexp.MustCompile(`MEDIA-SEQUENCE:(\d+)`)
)

// omitPartQueries removes what a node renews every 10 s.
func omitPartQueries(playlist string) string {
	return regexp.MustCompile(`(part-[^?]+)\?[^"]+`).ReplaceAllString(playlist, "$1")
}

// getLiveFile requests a file below hls/ of stream "news", without an Authorization header.
func (c testCluster) getLiveFile(node *localcluster.Node, file string, expectedStatus int) (body string, header http.Header) {
	c.t.Helper()
	response, err := c.HTTPClient.Get(node.URL + "/v1/streams/news/hls/" + file)
	require.NoError(c.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, expectedStatus, response.StatusCode, "%s: %.200s", file, data)
	return string(data), response.Header
}

// parsePreloadHint returns the URL of the next part, and the query of the reload that waits for it.
func parsePreloadHint(playlist string) (url, query string) {
	hint, sequence := preloadHintPattern.FindStringSubmatch(playlist), sequencePattern.FindStringSubmatch(playlist)
	if hint == nil {
		return "", ""
	}
	first, _ := strconv.Atoi(sequence[1]) // The pattern allows only digits.
	return hint[1], fmt.Sprintf("&_HLS_msn=%d&_HLS_part=%s", first+strings.Count(playlist, "#EXTINF"), hint[2])
}

func TestLivePlaylistBlocksAndHasTheSameFilesOnEveryNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest)
	early, late, livePath := cluster.Nodes[1], cluster.Nodes[4], "live.m3u8?token="+cluster.Token
	cluster.getLiveFile(early, livePath, http.StatusNotFound)
	data := readFile(t, encodeClip(t, 30, h265Options+"-map 1 -c:a libopus"))
	publisher, writtenBytes := cluster.startClient(cluster.Nodes, "publish", "news"), 0
	writeSeconds := func(secondCount int) {
		end := writtenBytes + secondCount*len(data)/30/188*188
		publisher.writeInput(data[writtenBytes:end])
		writtenBytes = end
		cluster.waitForCommit(early, "news", end)
	}
	writeSeconds(3)
	playlist, header := cluster.getLiveFile(early, livePath, http.StatusOK)
	require.Equal(t, "no-cache", header.Get("Cache-Control"))

	// In a pause, a blocking reload returns the unchanged playlist, which no cache may keep.
	hintURL, reloadQuery := parsePreloadHint(playlist)
	require.NotEmpty(t, hintURL, playlist)
	unchanged, header := cluster.getLiveFile(early, livePath+reloadQuery, http.StatusOK)
	require.Equal(t, []string{omitPartQueries(playlist), "no-cache"}, []string{omitPartQueries(unchanged), header.Get("Cache-Control")})
	hinted := make(chan string, 1)
	go func() {
		defer close(hinted)
		body, _ := cluster.getLiveFile(early, hintURL, http.StatusOK)
		hinted <- body
	}()
	writeSeconds(1)
	playlist, header = cluster.getLiveFile(early, livePath+reloadQuery, http.StatusOK)
	require.Contains(t, playlist, ",URI=\""+omitPartQueries(hintURL))
	require.NotContains(t, playlist, "TYPE=PART,URI=\""+omitPartQueries(hintURL))
	hintURL = regexp.MustCompile(regexp.QuoteMeta(omitPartQueries(hintURL)) + `[^"]+`).FindString(playlist)
	require.Equal(t, "max-age=1", header.Get("Cache-Control"))
	part, header := cluster.getLiveFile(early, hintURL, http.StatusOK)
	require.Equal(t, part, <-hinted)
	require.Contains(t, header.Get("Cache-Control"), "immutable")

	writeSeconds(20)
	waitUntil(t, "both nodes end with the same parts", func() bool {
		playlist, _ = cluster.getLiveFile(late, livePath, http.StatusOK)
		other, _ := cluster.getLiveFile(early, livePath, http.StatusOK)
		return omitPartQueries(other) == omitPartQueries(playlist)
	})
	hintURL, _ = parsePreloadHint(playlist)
	var recording string
	for _, file := range slices.DeleteFunc(liveFilePattern.FindAllString(playlist, -1), func(file string) bool { return file == hintURL }) {
		expected, _ := cluster.getLiveFile(early, file, http.StatusOK)
		actual, _ := cluster.getLiveFile(late, file, http.StatusOK)
		require.True(t, expected == actual, file)
		if !strings.HasPrefix(file, "part") {
			recording += actual
		}
	}
	path := filepath.Join(t.TempDir(), "window.mp4")
	require.NoError(t, os.WriteFile(path, []byte(recording), 0o600))
	require.Contains(t, recording, "hvc1")
	require.Contains(t, recording, "Opus")
	for _, program := range []string{"ffmpeg", "ffmpeg9"} {
		require.Len(t, decodeVideo(t, program, path), 25*strings.Count(playlist, "#EXTINF"))
	}

	file := liveFilePattern.FindAllString(playlist, -1)[1]
	name, query, _ := strings.Cut(file, "?")
	cluster.getLiveFile(late, name, http.StatusForbidden)
	cluster.getLiveFile(late, "part-0-0-none-0123456789abcdef.m4s?"+query, http.StatusForbidden)
	cluster.getLiveFile(late, strings.Replace(file, "opus_1", "opus_2", 1), http.StatusForbidden)
	cluster.getLiveFile(late, "live.m3u8", http.StatusUnauthorized)
	cluster.getLiveFile(late, "live.m3u8?token="+issueStreamToken(t, cluster.Keyring, "news", auth.ActionPublish, time.Hour), http.StatusForbidden)
	cluster.getLiveFile(late, livePath+"&_HLS_msn=1000", http.StatusBadRequest)
	cluster.getLiveFile(late, livePath+"&_HLS_part=0", http.StatusBadRequest)
	require.NoError(t, client.DeleteStream(t.Context(), client.Config{Servers: []string{early.URL}, Token: cluster.Token}, "news"))
	waitUntil(t, "the segment of the deleted stream is gone", func() bool {
		status, _ := cluster.sendRequest(late, http.MethodGet, "/v1/streams/news/hls/"+file)
		return status == http.StatusNotFound
	})
}

func TestNodeThatStartsInAnAudioPauseServesTheSameLiveFiles(t *testing.T) {
	t.Parallel()
	for name, audioOptions := range map[string]string{"AAC": aacOptions, "Opus": "-map 1 -c:a libopus "} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			early, late, livePath := cluster.Nodes[1], cluster.Nodes[4], "live.m3u8?token="+cluster.Token
			data := readFile(t, encodeClip(t, 30, h264Options+audioOptions+`-af aselect=not(between(t\,3\,25.5)) -max_interleave_delta 0`))
			publisher, writtenBytes := cluster.startClient(cluster.Nodes, "publish", "news"), 0
			// At 20 s, the last 10 s have no audio. At the end, the window has the segment in which it resumes.
			for _, step := range []struct {
				second int
				viewer *localcluster.Node
			}{{5, early}, {20, late}, {30, late}} {
				end := step.second * len(data) / 30 / 188 * 188
				publisher.writeInput(data[writtenBytes:end])
				writtenBytes = end
				cluster.waitForCommit(step.viewer, "news", end)
				cluster.getLiveFile(step.viewer, livePath, http.StatusOK)
			}
			playlists := make([]string, 2)
			for index, node := range []*localcluster.Node{early, late} {
				waitUntil(t, "the playlist has the last segment", func() bool {
					playlists[index], _ = cluster.getLiveFile(node, livePath, http.StatusOK)
					return strings.Contains(playlists[index], "MEDIA-SEQUENCE:21\n")
				})
			}
			require.Equal(t, 1, strings.Count(playlists[1], "#EXT-X-MAP"), playlists[1])
			completeSegments := playlists[0][:strings.LastIndex(playlists[0], "#EXTINF")]
			for _, file := range liveFilePattern.FindAllString(completeSegments, -1) {
				expected, _ := cluster.getLiveFile(early, file, http.StatusOK)
				actual, _ := cluster.getLiveFile(late, file, http.StatusOK)
				require.True(t, expected == actual, file)
			}
		})
	}
}

func TestBrowserPlaysLivePlaylistThroughAnAudioPause(t *testing.T) {
	t.Parallel()
	for name, audioOptions := range map[string]string{"AAC": aacOptions, "Opus": "-map 1 -c:a libopus "} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			clip := encodeClip(t, 90, h264Options+audioOptions+`-af aselect=lt(mod(t\,5)\,2) -max_interleave_delta 0`)
			_, url := cluster.startAgent(cluster.Nodes[:3], "news", "srt")
			startFFmpeg(t, clip, url)
			cluster.waitForCommit(cluster.Nodes[4], "news", 1)
			cluster.startBrowserScript("live_pause.js").requireSuccess()
		})
	}
}

func TestBrowserPlaysLivePlaylistAcrossAKilledOwnerAndAnEncoderRestart(t *testing.T) {
	t.Parallel()
	for name, audioOptions := range map[string]string{"AAC": aacOptions, "Opus": "-map 1 -c:a libopus "} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			clips := []string{encodeClip(t, 60, h264Options+audioOptions), encodeClip(t, 5, h264Options+audioOptions+"-s 256x144")}
			viewer := cluster.Nodes[4]
			agent, url := cluster.startAgent(cluster.Nodes[:3], "news", "srt")
			encoder := startFFmpeg(t, clips[0], url)
			cluster.waitForCommit(viewer, "news", 1)
			player := cluster.startBrowserScript("live_player.js")
			player.waitForOutput(len("playing"))
			cluster.waitForCommit(viewer, "news", cluster.killOwner(viewer, "news")+100_000)
			encoder.sendSignal(os.Interrupt)
			encoder.waitForExit()
			// The pause outlasts the retries of a player whose blocking reloads fail.
			pauseStart := time.Now()
			waitUntil(t, "the encoder has been away for 7 s", func() bool { return time.Since(pauseStart) > 7*time.Second })
			startFFmpeg(t, clips[1], url).requireSuccess()
			// The player has loaded every listed part when the end completes the last one.
			player.waitForOutput(len("playing\nstalled"))
			stopAgent(agent)
			player.requireSuccess()
		})
	}
}
