//go:build unix

package e2e

import (
	"os"
	"slices"
	"testing"
	"time"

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

// publishIntoFullBuffer sends clip in real time to an agent whose buffer is full for 15 s, and interrupts the agent.
func (c testCluster) publishIntoFullBuffer(clip string) (agent *process) {
	const outageDuration = 15 * time.Second
	c.isolateEveryNode()
	agent = c.startClient(c.Nodes, "publish", "news", "--listen", "rtmp://127.0.0.1:0", "--buffer-size", "1MB")
	waitForDiagnostic(agent, "listening")
	encoder := startFFmpeg(c.t, clip, parseAgentURL("rtmp", agent.stderr.getBytes()))
	waitForDiagnostic(agent, "buffer full")
	time.Sleep(outageDuration)
	c.isolateNodes()
	encoder.requireSuccess()
	waitForDiagnostic(agent, "disconnected\n")
	agent.sendSignal(os.Interrupt)
	return agent
}

func TestAgentWithAFullBufferKeepsEveryFrameOfAFile(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t), encodeClip(t, 20, h264Options+constantBitrateOptions+"-preset ultrafast")
	cluster.publishIntoFullBuffer(clip).requireSuccess()
	cluster.requireEqualFrames("news", clip)
}

func TestAgentWithAFullBufferSaysHowMuchTheEncoderDropped(t *testing.T) {
	t.Parallel()
	const dropOptions = "-vf select=not(between(n\\,75\\,149)) -fps_mode passthrough "
	cluster, clip := startCluster(t), encodeClip(t, 8, h264Options+constantBitrateOptions+dropOptions+"-preset ultrafast")
	cluster.publishIntoFullBuffer(clip).requireFailure("the encoder dropped 3.0 s of input because the buffer was full")
	cluster.requireEqualFrames("news", clip)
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
