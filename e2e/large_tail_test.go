package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/node/faults"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

// TestTwoCopySegmentRecoversAfterOneDiskLoss loses the disk of one replica of an open two-copy
// segment and restarts the other replica. Recovery must copy the whole segment as its tail.
func TestTwoCopySegmentRecoversAfterOneDiskLoss(t *testing.T) {
	t.Parallel()
	const segmentBytes, linkBitsPerSecond = 50 << 20, 100e6
	cluster := startCluster(t, func(spec *localcluster.Spec) { spec.Sites = spec.Sites[:3] })
	owner, replica, third := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	require.NoError(t, third.Kill())
	publisher, err := client.NewPublisher(client.Config{Servers: localcluster.ListURLs(owner), Token: cluster.Token, TLS: cluster.TLS}, "news", client.PublisherOptions{})
	require.NoError(t, err)
	defer publisher.Close()
	data := generateRandomBytes(segmentBytes)
	for _, part := range [][]byte{data[:1], data[1:]} {
		_, err = publisher.Write(part)
		require.NoError(t, err)
		require.NoError(t, publisher.Flush(t.Context()))
		cluster.waitForStream(owner, "news", func(status protocol.StreamStatus) bool {
			return len(status.Segments[len(status.Segments)-1].Replicas) == 2
		})
	}

	require.NoError(t, owner.Kill())
	require.NoError(t, replica.Kill())
	require.NoError(t, publisher.Close())
	require.NoError(t, os.RemoveAll(replica.DataDirectory))
	for _, node := range cluster.Nodes {
		require.NoError(t, node.SetConditions(faults.Conditions{LinkBitsPerSecond: linkBitsPerSecond}))
		require.NoError(t, node.Start())
	}
	for _, node := range cluster.Nodes {
		cluster.waitUntilReady(node)
	}
	startTime := time.Now()
	cluster.waitForCommit(owner, "news", len(data))
	t.Logf("recovery_duration=%v", time.Since(startTime))
	requireEqualBytes(t, data, cluster.readStream(cluster.Nodes, "news"))
}
