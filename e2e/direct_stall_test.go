package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/faults"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// requireLiveOwner checks that node owns stream, and that its encoder still commits.
func (c testCluster) requireLiveOwner(node *localcluster.Node, stream string) {
	c.t.Helper()
	status := c.waitForStream(node, stream, hasPublisher)
	require.Equal(c.t, string(node.ID), status.Owner)
	c.waitForCommit(node, stream, int(status.CommittedOffset)+1)
	require.NotContains(c.t, string(readFile(c.t, node.LogFile)), "session_replaced")
}

func TestPausedNodeDoesNotEvictALiveEncoderForADeadConnection(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"rtmp", "srt"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			cluster, clip := startCluster(t, enableDirectIngest), encodeClip(t, 4, h264Options+aacOptions)
			pausedNode, liveNode := cluster.Nodes[0], cluster.Nodes[1]
			isTakeoverPending := func() bool { return cluster.sumMetric(cluster.Nodes[:1], "baton_direct_pending_takeovers") > 0 }
			// SIGSTOP leaves a connection open and silent, as a lost cellular link does.
			cluster.startDirectEncoder(cluster.Nodes[2], scheme, "news", cluster.Token, clip).sendSignal(syscall.SIGSTOP)
			abandoned := startProcess(t, newFFmpegCommand("-re -stream_loop -1", clip, formatDirectURL(pausedNode, scheme, "news", cluster.Token)))
			waitUntil(t, "the node arbitrates the takeover", isTakeoverPending)
			require.NoError(t, pausedNode.Pause())
			abandoned.sendSignal(syscall.SIGSTOP)

			cluster.startDirectEncoder(liveNode, scheme, "news", cluster.Token, clip)
			require.NoError(t, pausedNode.Resume())
			waitUntil(t, "the takeover has ended", func() bool { return !isTakeoverPending() })
			cluster.requireLiveOwner(liveNode, "news")
		})
	}
}

func TestDiskStallDoesNotEndTheProtectionOfAnEncoder(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t, enableDirectIngest), encodeClip(t, 4, h264Options+aacOptions)
	for _, nodeIndex := range []int{0, 2, 0, 1} {
		cluster.startDirectEncoder(cluster.Nodes[nodeIndex], "rtmp", "news", cluster.Token, clip)
	}
	setSyncDelay := func(delay time.Duration) {
		for _, node := range cluster.Nodes {
			require.NoError(t, node.SetConditions(faults.Conditions{SyncDelay: delay}))
		}
	}
	const stallDuration = 2 * time.Second
	setSyncDelay(stallDuration)
	competitor := startFFmpeg(t, clip, formatDirectURL(cluster.Nodes[0], "rtmp", "news", cluster.Token))
	time.Sleep(stallDuration * 9 / 10) // No second slow sync starts.
	setSyncDelay(0)
	competitor.requireEncoderFailure("conflict")
	cluster.requireLiveOwner(cluster.Nodes[1], "news")
}
