//go:build unix

package e2e

import (
	"bytes"
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

type throttledConn struct {
	net.Conn
	limiter *rate.Limiter
}

func (c throttledConn) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, 1000) {
		time.Sleep(c.limiter.ReserveN(time.Now(), len(part)).Delay())
		_, err := c.Conn.Write(part)
		if err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestTimeoutCountsThePiecesOfASlowChunkAsProgress(t *testing.T) {
	t.Parallel()
	cluster, data, limiter := startCluster(t), generateRandomBytes(1_000_000), rate.NewLimiter(30_000, 10_000)
	config := client.Config{Servers: localcluster.ListURLs(cluster.Nodes[0]), Token: cluster.Token, TLS: cluster.TLS}
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return throttledConn{conn, limiter}, err
	}
	publisher, err := client.NewPublisher(config, "news", client.PublisherOptions{Timeout: 30 * time.Second})
	require.NoError(t, err)
	defer publisher.Close()
	require.NoError(t, publisher.WriteChunk(t.Context(), data, 0, 0))
	require.NoError(t, publisher.End(t.Context()))
	requireEqualBytes(t, data, cluster.readStream(cluster.Nodes, "news"))
}

func TestEndSaysThatItCutOffABacklog(t *testing.T) {
	t.Parallel()
	checkEndWarning(t, false)
}

func TestEndSaysThatItCutOffTheBacklogOfADisconnectedPublisher(t *testing.T) {
	t.Parallel()
	checkEndWarning(t, true)
}

func checkEndWarning(t *testing.T, isDisconnected bool) {
	cluster, limiter := startCluster(t), rate.NewLimiter(100_000, 10_000)
	config := client.Config{Servers: localcluster.ListURLs(cluster.Nodes[0]), Token: cluster.Token, TLS: cluster.TLS}
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return throttledConn{conn, limiter}, err
	}
	publisher, err := client.NewPublisher(config, "news", client.PublisherOptions{})
	require.NoError(t, err)
	defer publisher.Close()
	for payload := range slices.Chunk(generateRandomBytes(20_000_000), 10_000) {
		require.NoError(t, publisher.WriteChunk(t.Context(), payload, 0, 0))
	}
	cluster.waitForStream(cluster.Nodes[1], "news", func(status protocol.StreamStatus) bool {
		return status.Publisher != nil && status.Publisher.Uplink != nil && status.Publisher.Uplink.BacklogMilliseconds > 3000
	})
	if isDisconnected {
		require.ErrorIs(t, publisher.Close(), client.ErrUnackedBytes)
		cluster.waitForStream(cluster.Nodes[1], "news", func(status protocol.StreamStatus) bool { return status.State == protocol.StreamDisconnected })
	}
	for _, hasBacklog := range []bool{true, false} {
		end := cluster.startClient(cluster.Nodes[1:], "end", "news")
		end.requireSuccess()
		require.Equal(t, hasBacklog, bytes.Contains(end.stderr.getBytes(), []byte("cut off a backlog")))
	}
}
