//go:build unix

package e2e

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// ffmpeg sends faster than real time, so the outage holds 110 s of video. A live encoder would drop frames where it blocks.
func TestDefaultAgentKeepsEveryFrameAcrossAKilledOwnerAndALongOutage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	first, second := encodeClip(t, 4, h264Options+constantBitrateOptions+aacOptions), encodeClip(t, 110, h264Options+constantBitrateOptions+aacOptions+"-preset ultrafast")
	require.Greater(t, len(readFile(t, second)), client.DefaultMaxBufferBytes)
	agent, url := cluster.startAgent(cluster.Nodes, "news", "rtmp")
	encoder := startFFmpeg(t, first, url)
	ownerName := cluster.waitForCommit(cluster.Nodes[3], "news", 1).Owner
	owner := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *localcluster.Node) bool { return string(node.ID) == ownerName })]
	require.NoError(t, owner.Kill())
	encoder.requireSuccess()
	cluster.startNode(owner)

	cluster.isolateEveryNode()
	startProcess(t, newFFmpegCommand("-readrate 20", second, url)).requireSuccess()
	cluster.isolateNodes()
	stopAgent(agent)
	cluster.requireEqualFrames("news", first, second)
}

func TestAgentWithAFullBufferSaysHowMuchItDiscards(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.isolateEveryNode()
	agent := cluster.startClient(cluster.Nodes, "publish", "news", "--listen", "rtmp://127.0.0.1:0", "--buffer-size", "1MB")
	waitForDiagnostic(agent, "listening")
	clip := encodeClip(t, 30, h264Options+constantBitrateOptions+"-preset ultrafast")
	startProcess(t, newFFmpegCommand("-re", clip, parseAgentURL("rtmp", agent.stderr.getBytes()))).requireSuccess()
	waitForDiagnostic(agent, "disconnected\n")
	cluster.isolateNodes()
	agent.sendSignal(os.Interrupt)
	agent.requireFailure("the buffer was full")
	require.Regexp(t, `discarded 28\.\d s \(22 MB\) of input`, string(agent.stderr.getBytes()))
	require.InDelta(t, 1_000_000, len(cluster.readStream(cluster.Nodes, "news")), 150_000)
}

func TestPipeIsNotPausedDuringALongOutage(t *testing.T) {
	t.Parallel()
	cluster, data := startCluster(t), generateRandomBytes(client.DefaultMaxBufferBytes+8<<20)
	cluster.isolateEveryNode()
	publisher := cluster.startClient(cluster.Nodes, "publish", "news")
	written := make(chan struct{})
	go func() {
		defer close(written)
		publisher.writeInput(data)
	}()
	waitUntil(t, "the publisher has read its input", func() bool {
		select {
		case <-written:
			return true
		default:
			return false
		}
	})
	cluster.isolateNodes()
	publisher.requireSuccess()
	requireEqualBytes(t, data, cluster.readStream(cluster.Nodes, "news"))
}
