package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/faults"
	"github.com/covey-live/baton/protocol"
)

func TestInputBeforeACleanCloseIsCommittedBeforeAFence(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct {
		scheme, clipOptions, inputOptions, urlOptions string
		syncDelay                                     time.Duration
		secondCount                                   int
	}{
		// When ffmpeg exits, most of the clip is in the socket buffers, in the SRT receive buffer, or within the SRT latency.
		// The sync delay stays well below lease.RoundTimeout, so that takeovers succeed.
		// The 20,000 small frames fit in the socket buffers, but fill the commit window seven times.
		"rtmp": {scheme: "rtmp", secondCount: 40, clipOptions: "-vf scale=32:32,fps=500 -g 500", syncDelay: 300 * time.Millisecond},
		// ffmpeg discards what it has not sent within its linger time, which a busy machine must not exceed.
		"srt backlog": {scheme: "srt", secondCount: 20, clipOptions: "-vf scale=32:32,fps=500 -g 500", syncDelay: 300 * time.Millisecond, urlOptions: "&latency=5000000&linger=60"},
		"srt latency": {scheme: "srt", secondCount: 8, inputOptions: "-re", urlOptions: "&latency=5000000"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, enableDirectIngest)
			firstClip, nextClip := encodeClip(t, variant.secondCount, h264Options+aacOptions+variant.clipOptions), encodeClip(t, 1, h264Options+aacOptions)
			for _, node := range cluster.Nodes {
				require.NoError(t, node.SetConditions(faults.Conditions{SyncDelay: variant.syncDelay}))
			}
			for stream, clips := range map[string][]string{"end": {firstClip}, "reconnect": {firstClip, nextClip}} {
				cluster.runSubtest(stream, func(t *testing.T, cluster testCluster) {
					url := formatDirectURL(cluster.Nodes[0], variant.scheme, stream, cluster.Token) + variant.urlOptions
					startProcess(t, newFFmpegCommand(variant.inputOptions, clips[0], url)).requireSuccess()
					for _, clip := range clips[1:] {
						startProcess(t, newFFmpegCommand("", clip, formatDirectURL(cluster.Nodes[1], "rtmp", stream, cluster.Token))).requireSuccess()
					}
					cluster.startClient(cluster.Nodes[2:], "end", stream).requireSuccess()
					cluster.requireEqualFrames(stream, clips...)
				})
			}
		})
	}
}

func TestEndFollowsAnSRTPublishShorterThanItsLatency(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t, enableDirectIngest), encodeClip(t, 1, h264Options+aacOptions)
	startFFmpeg(t, clip, formatDirectURL(cluster.Nodes[0], "srt", "news", cluster.Token)+"&latency=8000000").requireSuccess()
	cluster.startClient(cluster.Nodes[2:], "end", "news").requireSuccess()
	cluster.waitForLog(cluster.Nodes[0], "direct encoder disconnected")
	require.Equal(t, protocol.StreamEnded, cluster.waitForCommit(cluster.Nodes[1], "news", 1).State)
	cluster.requireEqualFrames("news", clip)
}
