//go:build unix

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAgentWithATokenAdmitsOnlyEncodersThatHaveIt(t *testing.T) {
	t.Parallel()
	clip, cluster := encodeClip(t, 2, h264Options), startCluster(t)
	agent := cluster.startClient(cluster.Nodes, "publish", "news", "--listen", "rtmp://127.0.0.1:0?token=secret")
	waitForDiagnostic(agent, "listening")
	url := parseAgentURL("rtmp", agent.stderr.getBytes())
	for _, query := range []string{"", "?token=", "?token=secre", "?token=secrets"} {
		startFFmpeg(t, clip, url+query).requireFailure("invalid_token")
	}
	startFFmpeg(t, clip, url+"?token=secret").requireSuccess()
	stopAgent(agent)
	require.NotContains(t, string(agent.stderr.getBytes()), "secre")
	cluster.requireEqualFrames("news", clip)
}

func TestAgentRefusesAWildcardAddressWithoutASecret(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useThreeNearSites)
	cluster.startClient(cluster.Nodes, "publish", "news", "--listen", "rtmp://0.0.0.0:0").requireFailure("rtmp://0.0.0.0:0?token=SECRET")
	cluster.startClient(cluster.Nodes, "publish", "news", "--listen", "srt://0.0.0.0:0").requireFailure("srt://0.0.0.0:0?passphrase=SECRET")
}
