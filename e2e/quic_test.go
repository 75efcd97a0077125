package e2e

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/quiclink"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/packetnet"
	"github.com/covey-live/baton/protocol"
)

func enableClientTLS(spec *localcluster.Spec) { spec.ClientTLS = true }

// sendQUICFrames returns the node's frame after Opened. The connection stays open until the test ends.
func (c testCluster) sendQUICFrames(frames ...protocol.Frame) protocol.Frame {
	server, err := url.Parse(c.Nodes[0].URL)
	require.NoError(c.t, err)
	tlsConfig := c.TLS.Clone()
	tlsConfig.ServerName = server.Hostname()
	openSocket := func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "udp", server.Host)
	}
	socket, err := openSocket(c.t.Context())
	require.NoError(c.t, err)
	conn, err := quiclink.Dial(c.t.Context(), socket, openSocket, tlsConfig)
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
	c := startCluster(t, useThreeNearSites, enableClientTLS, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.MaxConnections = maxConnections }
	})
	valid := &protocol.Open{Stream: "news", Token: c.Token}
	getCode := func(frames ...protocol.Frame) protocol.Code {
		refuse, isRefuse := c.sendQUICFrames(frames...).(*protocol.Refuse)
		if isRefuse {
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

func (c testCluster) startQUICPublisher(stream string, config client.Config) *client.Publisher {
	config.Servers, config.TLS, config.Transport = localcluster.ListURLs(c.Nodes...), c.TLS, client.TransportQUIC
	publisher, err := client.NewPublisher(config, stream, client.PublisherOptions{})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = publisher.Close() })
	_, err = publisher.Write([]byte("abc"))
	require.NoError(c.t, err)
	require.NoError(c.t, publisher.Flush(c.t.Context()))
	return publisher
}

func waitForQUIC(t *testing.T, publisher *client.Publisher) {
	waitUntil(t, "the path uses QUIC", func() bool { return publisher.GetStatus().Paths[0].IsQUIC })
}

func TestQUICPublisherOutlivesItsNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, enableClientTLS)
	publisher := c.startQUICPublisher("news", client.Config{Token: c.Token})
	written := []byte("abc")
	commitPart := func() *localcluster.Node {
		part := generateRandomBytes(2 << 20)
		written = append(written, part...)
		_, err := publisher.Write(part)
		require.NoError(t, err)
		require.NoError(t, publisher.Flush(t.Context()))
		waitForQUIC(t, publisher)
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
	require.NoError(t, publisher.End(t.Context()))
	_, stored := c.sendRequest(owner, "GET", "/v1/streams/news/data")
	requireEqualBytes(t, written, stored)
}

// countedConn decrements openCount when it is closed.
type countedConn struct {
	net.Conn
	openCount *atomic.Int64
}

func (c countedConn) Close() error {
	c.openCount.Add(-1)
	return c.Conn.Close()
}

func TestQUICPublisherMovesToItsStandbyOverQUIC(t *testing.T) {
	t.Parallel()
	c := startCluster(t, enableClientTLS)
	var tcpCount, udpCount atomic.Int64
	dialCounted := func(ctx context.Context, network, address string, openCount *atomic.Int64) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		openCount.Add(1)
		return countedConn{conn, openCount}, nil
	}
	publisher := c.startQUICPublisher("news", client.Config{
		Token: c.Token,
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			return dialCounted(ctx, network, address, &tcpCount)
		},
		DialUDP: func(ctx context.Context, address string) (net.Conn, error) {
			return dialCounted(ctx, "udp", address, &udpCount)
		},
	})
	writtenBytes := len("abc")
	commitByte := func() {
		_, err := publisher.Write([]byte("d"))
		require.NoError(t, err)
		require.NoError(t, publisher.Flush(t.Context()))
		writtenBytes++
	}
	waitUntil(t, "the owner and the standby have only QUIC connections", func() bool {
		commitByte()
		return udpCount.Load() == 2 && tcpCount.Load() == 0
	})
	findOwner := func() *localcluster.Node { return c.FindNode(topology.NodeID(publisher.GetStatus().LastResume.Node)) }
	require.NoError(t, findOwner().Kill())
	commitByte()
	status := c.waitForCommit(findOwner(), "news", writtenBytes)
	require.Equal(t, "quic", status.Connections[len(status.Connections)-1].Protocol)
}

func TestRevocationAndKeyResetStopAQUICPublisher(t *testing.T) {
	t.Parallel()
	c := startCluster(t, useThreeNearSites, enableClientTLS)
	token := issueStreamToken(t, c.Keyring, "token", auth.ActionPublish, time.Hour)
	for _, test := range []struct {
		stream, credential string
		arguments          []string
	}{
		{"token", token, []string{"token", "revoke", token}},
		{"key", strings.TrimSpace(string(c.startClient(c.Nodes, "key", "get", "key").requireSuccess())), []string{"key", "reset", "key"}},
	} {
		publisher := c.startQUICPublisher(test.stream, client.Config{Token: test.credential})
		waitForQUIC(t, publisher)
		c.startClient(c.Nodes, test.arguments...).requireSuccess()
		_, err := publisher.Write([]byte("def"))
		require.Equal(t, protocol.CodeTokenRevoked, protocol.GetCode(cmp.Or(err, publisher.Flush(t.Context()))), test.stream)
		_, stored := c.sendRequest(c.Nodes[0], "GET", "/v1/streams/"+test.stream+"/data")
		require.Equal(t, "abc", string(stored))
	}
}

func TestNodeWhoseUDPPortServesSRTTakesPublishersOverTCP(t *testing.T) {
	t.Parallel()
	c := startCluster(t, useThreeNearSites, enableClientTLS, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.Direct.SRTListen = settings.Client.Listen }
	})
	publisher := c.startQUICPublisher("news", client.Config{Token: c.Token})
	require.False(t, publisher.GetStatus().Paths[0].IsQUIC)
	require.NoError(t, publisher.End(t.Context()))
}

func TestLossyPathUsesQUICUntilUDPIsBlocked(t *testing.T) {
	t.Parallel()
	network := startUplinkNetwork(t, modem{megabitsPerSecond: 12, roundTrip: 60 * time.Millisecond, lossPercent: 3})
	c := startCluster(t, network.configureCluster)
	agent := startProcess(t, network.newAgentCommand(t, c.Cluster))
	var written []byte
	writeUntil := func(isQUIC bool) {
		waitUntil(t, fmt.Sprint("the path reports quic=", isQUIC), func() bool {
			part := generateRandomBytes(500_000)
			written = append(written, part...)
			agent.writeInput(part)
			health := c.waitForCommit(c.Nodes[0], "news", len(written)).Publisher
			return health != nil && health.Uplink != nil && health.Uplink.Paths[0].IsQUIC == isQUIC
		})
	}
	writeUntil(true)
	network.udpPath.Store(&packetnet.Path{LossRate: 1})
	writeUntil(false)
	agent.requireSuccess()
	_, stored := c.sendRequest(c.Nodes[0], "GET", "/v1/streams/news/data")
	requireEqualBytes(t, written, stored)
}

// Over TCP alone, each stream falls 9 s behind in a minute.
func TestStreamKeepsUpBehindAShallowQueue(t *testing.T) {
	require.Less(t, measureBacklogAfter50Seconds(t, `
broadcasters: [{count: 4, keyframe_ratio: 5, access_rtt_ms: 40, bandwidth_kbps: 9000, queue_ms: 5}]
`), uint64(4*3*750_000), "over 3 s of each stream are unacked")
}
