package e2e

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
)

// requireIntactFrames requires that ffmpeg takes no packet of input for corrupt, and finds frameCount video frames.
func requireIntactFrames(t *testing.T, input string, frameCount int) {
	t.Helper()
	startProcess(t, exec.Command("ffmpeg", "-v", "error", "-xerror", "-i", input, "-f", "null", "-")).requireSuccess()
	listing := startProcess(t, exec.Command("ffmpeg", "-v", "error", "-fflags", "+discardcorrupt", "-i", input, "-map", "0:v", "-c", "copy", "-f", "framecrc", "-")).requireSuccess()
	require.Equal(t, frameCount, strings.Count(string(listing), "\n0,"), input)
}

func TestJoinedSessionsHaveNoCorruptPacket(t *testing.T) {
	t.Parallel()
	const sessionCount, clipSeconds, frameRate = 3, 2, 25
	cluster, clip := startCluster(t, enableDirectIngest), encodeClip(t, clipSeconds, h264Options+aacOptions)
	requireIntactReplay := func(t *testing.T, stream string) {
		requireIntactFrames(t, cluster.Nodes[3].URL+"/v1/streams/"+stream+"/hls/replay.m3u8?token="+cluster.Token, sessionCount*clipSeconds*frameRate)
	}
	requireIntactStream := func(cluster testCluster, stream string) {
		recording := cluster.saveRecording(stream)
		require.Empty(cluster.t, mediatest.ListCounterJumps(readFile(cluster.t, recording), true))
		requireIntactFrames(cluster.t, recording, sessionCount*clipSeconds*frameRate)
		requireIntactReplay(cluster.t, stream)
	}
	for _, scheme := range []string{"rtmp", "srt"} {
		cluster.runSubtest("direct-"+scheme, func(t *testing.T, cluster testCluster) {
			stream := "direct-" + scheme
			for _, node := range cluster.Nodes[:sessionCount] {
				startFFmpeg(t, clip, formatDirectURL(node, scheme, stream, cluster.Token)).requireSuccess()
			}
			cluster.endDirectStream(stream, sessionCount)
			requireIntactStream(cluster, stream)
		})
		cluster.runSubtest("agent-"+scheme, func(t *testing.T, cluster testCluster) {
			stream := "agent-" + scheme
			agent, url := cluster.startAgent(cluster.Nodes, stream, scheme)
			for range sessionCount {
				startFFmpeg(t, clip, url).requireSuccess()
			}
			stopAgent(agent)
			requireIntactStream(cluster, stream)
		})
		cluster.runSubtest("restart-"+scheme, func(t *testing.T, cluster testCluster) {
			stream := "restart-" + scheme
			for range sessionCount {
				agent, url := cluster.startAgent(cluster.Nodes, stream, scheme)
				startFFmpeg(t, clip, url).requireSuccess()
				stopAgent(agent)
			}
			requireIntactStream(cluster, stream)
		})
	}
	cluster.runSubtest("pipe", func(t *testing.T, cluster testCluster) {
		data := readFile(t, clip)
		for range sessionCount {
			cluster.publishBytes(cluster.Nodes, "pipe", data)
		}
		requireEqualBytes(t, bytes.Repeat(data, sessionCount), cluster.readStream(cluster.Nodes, "pipe"))
		requireIntactReplay(t, "pipe")
	})
}
