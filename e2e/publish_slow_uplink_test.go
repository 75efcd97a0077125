//go:build unix

package e2e

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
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
