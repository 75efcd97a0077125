package e2e

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

const hlsFrameInterval = 40 * time.Millisecond

// encodeFrameChunks returns H.264 and AAC in MPEG-TS, as one chunk per video frame. The PAT and the
// PMT end up in the chunk before each keyframe, so every HLS segment needs them added.
func encodeFrameChunks(t testing.TB, ffmpegOptions string) (chunks []protocol.Chunk) {
	arguments := fmt.Sprintf("-v error -f lavfi -i testsrc2=size=640x360:rate=25 -f lavfi -i sine -c:v libx264 -preset ultrafast -g 50 -c:a aac %s -f mpegts -", ffmpegOptions)
	video, err := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "ffmpeg"), strings.Fields(arguments)...).Output()
	require.NoError(t, err)
	chunks = make([]protocol.Chunk, 1)
	for packet := range slices.Chunk(video, 188) {
		if startsVideoFrame := packet[1] == 0x41 && packet[2] == 0; startsVideoFrame {
			header := protocol.ChunkHeader{Timestamp: time.Duration(len(chunks)) * hlsFrameInterval}
			if isRandomAccess := packet[3]&0x20 != 0 && packet[4] > 0 && packet[5]&0x40 != 0; isRandomAccess {
				header.Flags = protocol.FlagKeyframe
			}
			chunks = append(chunks, protocol.Chunk{ChunkHeader: header})
		}
		chunks[len(chunks)-1].Payload = append(chunks[len(chunks)-1].Payload, packet...)
	}
	return chunks
}

// publishFrames sends chunks as one session of stream, and ends the stream. It sends the
// backlog at once, and the rest in real time.
func (c testCluster) publishFrames(ctx context.Context, servers []*localcluster.Node, stream string, chunks []protocol.Chunk, backlog time.Duration) error {
	publisher, err := client.NewPublisher(client.Config{Servers: localcluster.ListURLs(servers...), Token: c.Token}, stream, client.PublisherOptions{})
	if err != nil {
		return err
	}
	defer publisher.Close()
	origin := time.Now().Add(-backlog)
	for _, chunk := range chunks {
		time.Sleep(time.Until(origin.Add(chunk.Timestamp)))
		err := cmp.Or(ctx.Err(), publisher.WriteChunk(ctx, chunk.Payload, chunk.Timestamp, chunk.Flags))
		if err != nil {
			return err
		}
	}
	return publisher.End(ctx)
}

// startLiveVideo publishes through the first three nodes until the test ends.
func (c testCluster) startLiveVideo() {
	chunks, stopped := encodeFrameChunks(c.t, "-t 120"), make(chan error)
	go func() { stopped <- c.publishFrames(c.t.Context(), c.Nodes[:3], "news", chunks, 9*time.Second) }()
	c.t.Cleanup(func() { c.t.Logf("the publisher stopped: %v", <-stopped) })
	waitUntil(c.t, "the playlist has four segments", func() bool {
		_, playlist := c.sendRequest(c.Nodes[3], http.MethodGet, "/v1/streams/news/hls/index.m3u8")
		return strings.Count(string(playlist), "#EXTINF") >= 4
	})
}

// startBrowserScript runs a script of e2e/browser against the last node.
func (c testCluster) startBrowserScript(script string, arguments ...string) *process {
	node, chromium := testenv.RequireProgram(c.t, "node"), testenv.RequireProgram(c.t, "chromium")
	testenv.RequireProgram(c.t, "browser/node_modules/.bin/playwright-core") // npm ci --prefix e2e/browser
	command := exec.Command(node, append([]string{"browser/" + script}, arguments...)...)
	command.Env = append(os.Environ(), "CHROMIUM="+chromium, "BATON_SERVER="+c.Nodes[4].URL, "BATON_TOKEN="+c.Token)
	return startProcess(c.t, command)
}

// runBrowserScript runs a script of e2e/browser against a live stream, and kills the stream's owner
// once the script prints that it is playing.
func runBrowserScript(t *testing.T, script string) {
	cluster := startCluster(t)
	cluster.startLiveVideo()
	viewerNode := cluster.Nodes[4]
	browser := cluster.startBrowserScript(script)
	browser.waitForOutput(1)

	owner := cluster.waitForCommit(viewerNode, "news", 1).Owner
	require.NoError(t, cluster.FindNode(topology.NodeID(owner)).Kill())
	browser.requireSuccess()
}

func TestBrowserPlaysHLSThroughAHandoff(t *testing.T) {
	t.Parallel()
	runBrowserScript(t, "hls_player.js")
}

func TestBrowserShowsAHandoffOnTheStatusPage(t *testing.T) {
	t.Parallel()
	runBrowserScript(t, "status_page.js")
}

// hashDecodedFrames returns the MD5 of each video frame of input, which is a URL or "-" for data.
func hashDecodedFrames(t *testing.T, input string, data []byte) (hashes []string) {
	decoder := startProcess(t, exec.Command("ffmpeg", "-v", "error", "-i", input, "-map", "0:v", "-fps_mode", "passthrough", "-f", "framemd5", "-"))
	decoder.writeInput(data)
	for line := range strings.Lines(string(decoder.requireSuccess())) {
		if !strings.HasPrefix(line, "#") {
			hashes = append(hashes, line[strings.LastIndex(line, ","):])
		}
	}
	return hashes
}

func TestEveryNodeServesTheSameCompleteRecordingAsHLS(t *testing.T) {
	t.Parallel()
	chunks := encodeFrameChunks(t, "-t 20")
	cluster := startCluster(t)
	require.NoError(t, cluster.publishFrames(t.Context(), cluster.Nodes[:1], "news", chunks, time.Hour))
	require.NoError(t, cluster.publishFrames(t.Context(), cluster.Nodes[4:], "news", chunks, time.Hour))

	for file, expectedCount := range map[string]int{"index.m3u8": 10, "replay.m3u8": 20, "replay.m3u8?broadcast=news~0": 10} {
		_, expected := cluster.sendRequest(cluster.Nodes[0], http.MethodGet, "/v1/streams/news/hls/"+file)
		require.Equal(t, expectedCount, strings.Count(string(expected), "#EXTINF:2.000000,"))
		require.Equal(t, expectedCount/10-1, strings.Count(string(expected), "#EXT-X-DISCONTINUITY\n"))
		require.Contains(t, string(expected), "#EXT-X-ENDLIST")
		for _, node := range cluster.Nodes[1:] {
			_, actual := cluster.sendRequest(node, http.MethodGet, "/v1/streams/news/hls/"+file)
			require.Equal(t, string(expected), string(actual))
		}
	}

	var video []byte
	for _, chunk := range chunks {
		video = append(video, chunk.Payload...)
	}
	expected := hashDecodedFrames(t, "-", video)
	require.Len(t, expected, len(chunks)-1)
	for _, start := range []int{0, len(video)} {
		url := fmt.Sprintf("%s/v1/streams/news/hls/replay.m3u8?broadcast=news~%d&token=%s", cluster.Nodes[2].URL, start, cluster.Token)
		require.Equal(t, expected, hashDecodedFrames(t, url, nil))
	}
	for id, expectedCode := range map[string]int{"news~1": http.StatusNotFound, "sport~0": http.StatusNotFound, "": http.StatusBadRequest} {
		code, _ := cluster.sendRequest(cluster.Nodes[0], http.MethodGet, "/v1/streams/news/hls/replay.m3u8?broadcast="+id)
		require.Equal(t, expectedCode, code, id)
	}
	require.Equal(t, slices.Repeat(expected, 2), hashDecodedFrames(t, cluster.Nodes[3].URL+"/v1/streams/news/hls/replay.m3u8?token="+cluster.Token, nil))
}

func TestLongKeyframeIntervalsRaiseTheTargetDuration(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t), encodeClip(t, 21, h264Options+aacOptions+"-g 250")
	cluster.publishBytes(cluster.Nodes, "news", readFile(t, clip))
	_, playlist := cluster.sendRequest(cluster.Nodes[1], http.MethodGet, "/v1/streams/news/hls/index.m3u8?target_duration=2")
	require.Regexp(t, `(?s)TARGETDURATION:10\n(.*:10.000000,){2}`, string(playlist))
	cluster.requireEqualFrames("news", clip)
}
