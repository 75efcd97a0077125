package e2e

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

// repeatFrame sends frame every second until the connection or the test ends.
func (e rawEncoder) repeatFrame(frame protocol.Frame) {
	go func() {
		for e.socket.Write(e.ctx, websocket.MessageBinary, protocol.AppendFrame(nil, frame)) == nil {
			time.Sleep(time.Second)
		}
	}()
}

func TestStandbyConnectionsCannotFillANode(t *testing.T) {
	t.Parallel()
	const maxConnections = 192
	cluster := startCluster(t, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.MaxConnections = maxConnections }
	})
	key := cluster.runKeyCommand("get", "news")
	publisher := dialRawEncoder(t, cluster, "news", key)
	publisher.commitPrefix()
	publisher.repeatFrame(&protocol.Heartbeat{})
	for range maxConnections {
		dialWithSubprotocol(t, cluster, "news", key, protocol.SubprotocolV2).repeatFrame(&protocol.Watch{})
	}
	dialRawEncoder(t, cluster, "sports", cluster.Token).commitPrefix()
	publisher.sendMessage(encodeChunkFrame(3, "def"))
	require.EqualValues(t, 6, receiveFrame[*protocol.Ack](publisher).CommittedOffset)

	status, body := cluster.sendRequest(cluster.Nodes[0], http.MethodPost, fmt.Sprint("/v1/streams/news/key/reset?generation=", cluster.getKeyGeneration("news")))
	require.Equal(t, http.StatusOK, status, "the key has filled the node: %s", body)
}

func TestStandbysOfSeveralKeysCannotFillANode(t *testing.T) {
	t.Parallel()
	const maxConnections = 8
	cluster := startCluster(t, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.MaxConnections = maxConnections }
	})
	keys := map[string]string{"news": cluster.runKeyCommand("get", "news"), "weather": cluster.runKeyCommand("get", "weather")}
	waitUntil(t, "the node is full", func() bool {
		for stream, key := range keys {
			dialWithSubprotocol(t, cluster, stream, key, protocol.SubprotocolV2).repeatFrame(&protocol.Watch{})
		}
		return cluster.sumMetric(cluster.Nodes[:1], "baton_connections_active") == maxConnections
	})
	dialRawEncoder(t, cluster, "sports", cluster.Token).commitPrefix()
	status, body := cluster.sendRequest(cluster.Nodes[0], http.MethodPost, fmt.Sprint("/v1/streams/news/key/reset?generation=", cluster.getKeyGeneration("news")))
	require.Equal(t, http.StatusOK, status, "%s", body)
}

func TestViewersCannotBlockAnAdministratorsStatusRequest(t *testing.T) {
	t.Parallel()
	const maxConnections = 8
	cluster := startCluster(t, useThreeNearSites, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.MaxConnections = maxConnections }
	})
	for index := range maxConnections * 3 / 4 {
		dialWithSubprotocol(t, cluster, "stream-"+strconv.Itoa(index), cluster.Token, protocol.SubprotocolV2).repeatFrame(&protocol.Watch{})
	}
	status, body := cluster.sendRequest(cluster.Nodes[0], http.MethodGet, "/v1/streams/stream-0")
	require.Equal(t, http.StatusServiceUnavailable, status, "the limit for readers is not reached: %s", body)
	status, body = cluster.sendRequest(cluster.Nodes[0], http.MethodGet, "/v1/cluster")
	require.Equal(t, http.StatusOK, status, "%s", body)
}
