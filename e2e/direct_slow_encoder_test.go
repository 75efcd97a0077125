//go:build unix

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSRTEncoderReplacesAnEncoderThatIsSlowerThanRealTime(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t, enableDirectIngest), encodeClip(t, 20, h264Options+constantBitrateOptions+"-preset ultrafast")
	node := cluster.Nodes[0]
	startProcess(t, newFFmpegCommand("-readrate 0.25", clip, formatDirectURL(node, "rtmp", "news", cluster.Token)))
	// These 3 s of video are 9 s late. Their estimated backlog would hold the takeover for its whole 20 s.
	cluster.waitForCommit(node, "news", 2_250_000)
	command := newFFmpegCommand("-t 1", clip, formatDirectURL(node, "srt", "news", cluster.Token)+"&connect_timeout=19000")
	require.Zero(t, startProcess(t, command).waitForExit())
}
