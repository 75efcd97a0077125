package e2e

import (
	"context"
	"net"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/quiclink"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

func enableClientTLS(spec *localcluster.Spec) { spec.ClientTLS = true }

// sendQUICFrames returns the node's frame after Opened. The connection stays open until the test ends.
func (c testCluster) sendQUICFrames(frames ...protocol.Frame) protocol.Frame {
	server, err := url.Parse(c.Nodes[0].URL)
	require.NoError(c.t, err)
	tlsConfig := c.TLS.Clone()
	tlsConfig.ServerName = server.Hostname()
	conn, err := quiclink.Dial(c.t.Context(), func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "udp", server.Host)
	}, tlsConfig)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	for _, frame := range frames {
		_, err = conn.Write(protocol.AppendDelimitedFrame(nil, frame))
		require.NoError(c.t, err)
	}
	opened, err := protocol.ReadDelimitedFrame(conn)
	require.NoError(c.t, err)
	require.Equal(c.t, &protocol.Opened{Region: c.Nodes[0].Region}, opened)
	for {
		reply, err := protocol.ReadDelimitedFrame(conn)
		require.NoError(c.t, err)
		if _, isHeartbeat := reply.(*protocol.Heartbeat); !isHeartbeat {
			return reply
		}
	}
}

func TestQUICRefusesInvalidInputAndCountsAgainstTheConnectionLimit(t *testing.T) {
	t.Parallel()
	const maxConnections = 4
	c := startCluster(t, withSites("abc", ""), enableClientTLS, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.MaxConnections = maxConnections }
	})
	valid := &protocol.Open{Stream: "news", Token: c.Token}
	getCode := func(frames ...protocol.Frame) protocol.Code {
		if refuse, isRefuse := c.sendQUICFrames(frames...).(*protocol.Refuse); isRefuse {
			return refuse.Code
		}
		return ""
	}
	require.Equal(t, protocol.CodeInvalidToken, getCode(&protocol.Open{Stream: "news", Token: "wrong"}, &protocol.Hello{}))
	require.Equal(t, protocol.CodeBadStreamName, getCode(&protocol.Open{Stream: "../news", Token: c.Token}))
	require.Equal(t, protocol.CodeBadRequest, getCode(&protocol.Hello{}))
	require.Equal(t, protocol.CodeBadRequest, getCode(new(protocol.NewChunk(0, []byte("a")))))
	require.Equal(t, protocol.CodeMalformedFrame, getCode(valid, valid))
	for range maxConnections {
		require.Empty(t, getCode(valid, &protocol.Hello{}))
	}
	require.Equal(t, protocol.CodeOverloaded, getCode(valid, &protocol.Hello{}))
}

func TestQUICPublisherOutlivesItsNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, enableClientTLS)
	publisher, err := client.NewPublisher(client.Config{Servers: localcluster.ListURLs(c.Nodes...), Token: c.Token, TLS: c.TLS, Transport: client.TransportQUIC}, "news", client.PublisherOptions{})
	require.NoError(t, err)
	defer publisher.Close()
	var written []byte
	commitPart := func() *localcluster.Node {
		part := generateRandomBytes(2 << 20)
		written = append(written, part...)
		_, err := publisher.Write(part)
		require.NoError(t, err)
		require.NoError(t, publisher.Flush(t.Context()))
		return c.FindNode(topology.NodeID(publisher.GetStatus().LastResume.Node))
	}
	for _, stop := range []func(*localcluster.Node) error{(*localcluster.Node).Kill, (*localcluster.Node).Terminate} {
		owner := commitPart()
		require.NoError(t, stop(owner))
		commitPart()
		c.startNode(owner)
	}
	paused := commitPart()
	require.NoError(t, paused.Pause())
	owner := commitPart()
	require.NoError(t, paused.Resume())
	status := c.waitForCommit(owner, "news", len(written))
	require.Equal(t, protocol.TransportQUIC, status.Connections[len(status.Connections)-1].Protocol)
	require.NoError(t, publisher.End(t.Context()))
	_, stored := c.sendRequest(owner, "GET", "/v1/streams/news/data")
	requireEqualBytes(t, written, stored)
}

func TestPromisesHoldOnEmulatedLinksWithQUIC(t *testing.T) {
	t.Parallel()
	report := requirePromises(t, "--workload", writeWorkload(t, `
duration_s: 10
transport: quic
broadcasters:
  - &churn {count: 3, bitrate_kbps: 400, start_s: [0, 1], access_rtt_ms: 30, bandwidth_kbps: 4000, drop_interval_s: 4, drop_duration_s: [0, 0.5], reconnect_to: any}
  - {<<: *churn, drop_mode: blackhole, reconnect_to: nearest}
readers: [{count: 2}]
faults: [{at_s: 4, type: partition, target: a, peer: all, duration_s: 4}]
`))
	require.Positive(t, report["handoff_count"])
}
