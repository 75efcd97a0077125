//go:build unix

package e2e

import (
	"slices"
	"testing"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/protocol"
)

func TestIdlePublisherStaysConnected(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t), encodeClip(t, 1, h264Options)
	isDisconnected := func(status protocol.StreamStatus) bool { return status.State == protocol.StreamDisconnected }
	startIdleAgent := func(t *testing.T, c testCluster, stream string) (agent *process, url string) {
		agent, url = c.startAgent(c.Nodes, stream, "rtmp")
		startFFmpeg(t, clip, url).requireSuccess()
		c.waitForCommit(c.Nodes[0], stream, 1)
		c.waitForStream(c.Nodes[0], stream, isDisconnected)
		return agent, url
	}
	cluster.runSubtest("next encoder", func(t *testing.T, c testCluster) {
		agent, url := startIdleAgent(t, c, "next")
		startFFmpeg(t, clip, url).requireSuccess()
		stopAgent(agent)
		c.requireEqualFrames("next", clip, clip)
	})
	cluster.runSubtest("end", func(t *testing.T, c testCluster) {
		agent, _ := startIdleAgent(t, c, "ended")
		c.startClient(c.Nodes, "end", "ended").requireSuccess()
		agent.requireFailure("stream_ended")
	})
	cluster.runSubtest("replacement", func(t *testing.T, c testCluster) {
		agent, _ := startIdleAgent(t, c, "replaced")
		c.publishBytes(c.Nodes, "replaced", []byte("backup"))
		agent.requireFailure("session_replaced")
	})
	cluster.runSubtest("no encoder", func(_ *testing.T, c testCluster) {
		agent, _ := c.startAgent(c.Nodes, "empty", "rtmp")
		stopAgent(agent)
		c.startClient(c.Nodes, "status", "empty").requireFailure("not_found")
	})
	cluster.runSubtest("pipe", func(t *testing.T, c testCluster) {
		input, publisher := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 60, 25)), c.startClient(c.Nodes, "publish", "pipe")
		publisher.writeInput(input)
		c.waitForStream(c.Nodes[0], "pipe", isDisconnected)
		publisher.writeInput(input)
		publisher.requireSuccess()
		requireEqualBytes(t, slices.Concat(input, input), c.readStream(c.Nodes, "pipe"))
	})
}
