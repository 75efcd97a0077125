package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

func TestKnownIssueDrainTimesOutWithTwoOfThreeSites(t *testing.T) {
	knownissue.ReportOutcome(t, "K24")
	cluster := startCluster(t, withSites("abc", ""))
	publisher, err := client.NewPublisher(client.Config{Servers: localcluster.ListURLs(cluster.Nodes[0]), Token: cluster.Token}, "news", client.PublisherOptions{})
	require.NoError(t, err)
	t.Cleanup(func() { publisher.Close() })
	require.NoError(t, publisher.WriteChunk(t.Context(), []byte("data"), 0, 0))
	require.NoError(t, publisher.Flush(t.Context()))
	require.NoError(t, cluster.Nodes[2].Kill())
	require.NoError(t, cluster.Nodes[1].Terminate())
	require.NotContains(t, string(readFile(t, cluster.Nodes[1].LogFile)), `"timed_out":true`, "SIGTERM took all of drain_timeout")
}
