//go:build unix

package e2e

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

func TestFollowerThatReconnectsStopsAtTheEndOfItsBroadcast(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	first := cluster.startTimedStream("news")
	first.writeChunks(1)
	node, config := cluster.Nodes[4], cluster.newClientConfig()
	config.Servers = localcluster.ListURLs(node)
	reader, err := client.NewReader(config, "news", client.ReaderOptions{Follow: true})
	require.NoError(t, err)
	defer reader.Close()
	_, err = reader.ReadChunk(t.Context())
	require.NoError(t, err)

	require.NoError(t, node.Kill())
	first.writeChunks(3)
	require.NoError(t, first.publisher.End(t.Context()))
	second := cluster.startTimedStream("news")
	second.writeChunks(2)
	require.NoError(t, second.publisher.End(t.Context()))
	cluster.startNode(node)
	rest, err := io.ReadAll(reader)
	require.NoError(t, err)
	requireEqualBytes(t, first.data[1000:], rest)
}

// switchableUplink dials for a publisher. While it is down it has no connection.
type switchableUplink struct {
	mutex       sync.Mutex
	isDown      bool
	connections []net.Conn
}

func (u *switchableUplink) dial(ctx context.Context, network, address string) (net.Conn, error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.isDown {
		return nil, syscall.ENETDOWN
	}
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err == nil {
		u.connections = append(u.connections, conn)
	}
	return conn, err
}

func (u *switchableUplink) setDown(isDown bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.isDown = isDown
	for _, conn := range u.connections {
		conn.Close()
	}
	u.connections = nil
}

func TestRangeThatIsNotReachedWaitsOrSaysSo(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.runSubtest("backlog", func(t *testing.T, cluster testCluster) {
		var uplink switchableUplink
		clientConfig := cluster.newClientConfig()
		clientConfig.Dial = uplink.dial
		publisher, err := client.NewPublisher(clientConfig, "backlog", client.PublisherOptions{})
		require.NoError(t, err)
		defer publisher.Close()
		stream := &timedStream{testCluster: cluster, name: "backlog", publisher: publisher}
		stream.writeLiveChunks(5)
		committed, startTime := stream.data, stream.getStartTime()
		uplink.setDown(true)
		stream.writeLiveChunks(3)
		end := formatTimeAfter(startTime, 6.5)
		waitUntil(t, "the end time has passed", func() bool { return time.Since(startTime) > 7*time.Second })
		path, pendingStart := "/v1/streams/backlog/data?end_time="+end, "&start_time="+formatTimeAfter(startTime, 6)
		for start, expected := range map[string][]byte{"": committed, pendingStart: nil} {
			response, err := cluster.HTTPClient.Get(cluster.Nodes[3].URL + path + start + "&token=" + cluster.Token)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, response.Body.Close())
			require.Error(t, err, "the body of a partial clip must fail")
			require.Equal(t, "true", response.Header.Get("Baton-Incomplete"))
			requireEqualBytes(t, expected, body)
		}
		code, body := cluster.sendRequest(cluster.Nodes[3], http.MethodGet, path+pendingStart+"&format=chunks")
		require.Equal(t, http.StatusServiceUnavailable, code)
		require.Contains(t, string(body), "has not reached end_time")
		reader := cluster.startClient(cluster.Nodes[2:], "read", "backlog", "--end-time", end)
		waitUntil(t, "the reader retries", func() bool { return strings.Contains(string(reader.stderr.getBytes()), "retrying") })
		waitUntil(t, "the reader has written the acked part", func() bool { return len(reader.stdout.getBytes()) == len(committed) })
		uplink.setDown(false)
		requireEqualBytes(t, stream.data[:7000], reader.requireSuccess())
		require.Empty(t, stream.fetchPath("/data?end_time=0001-01-01T00:00:00Z"))
		require.Empty(t, cluster.startClient(cluster.Nodes, "read", "backlog", "--end-time=0001-01-01T00:00:00Z").requireSuccess())
	})
	cluster.runSubtest("future end", func(t *testing.T, cluster testCluster) {
		stream := cluster.startTimedStream("unreached")
		stream.writeChunks(6)
		require.NoError(t, stream.publisher.Flush(t.Context()))
		ends := []string{"end_offset=6001", "end_time=2100-01-01T00:00:00Z"}
		for _, end := range ends {
			response, err := cluster.HTTPClient.Head(cluster.Nodes[3].URL + "/v1/streams/unreached/data?" + end + "&token=" + cluster.Token)
			require.NoError(t, cmp.Or(err, response.Body.Close()))
			require.Equal(t, "true", response.Header.Get("Baton-Incomplete"))
			reader := cluster.startClient(cluster.Nodes, "read", "unreached", "--"+strings.Replace(end, "_", "-", 1))
			reader.requireFailure("incomplete: ")
			requireEqualBytes(t, stream.data, reader.stdout.getBytes())
		}
		require.NoError(t, stream.publisher.End(t.Context()))
		for _, end := range ends {
			requireEqualBytes(t, stream.data, cluster.startClient(cluster.Nodes, "read", "unreached", "--"+strings.Replace(end, "_", "-", 1)).requireSuccess())
		}
	})
}
