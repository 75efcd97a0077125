package e2e

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func TestStatusDescribesThePublisherAndItsConnections(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	stream := cluster.startTimedStream("news")
	stream.writeChunks(1)
	status := cluster.waitForStream(cluster.Nodes[3], "news", func(status protocol.StreamStatus) bool {
		stream.writeChunks(20)
		health := status.Publisher
		return health != nil && health.BitsPerSecond > 0 && health.Uplink != nil && health.Uplink.BacklogBytes > 0 && health.Uplink.Paths[0].BitsPerSecond > 0
	})
	require.Equal(t, "127.0.0.1", status.Publisher.Address)
	require.Regexp(t, `(?s)bitrate .*bps.*address +127\.0\.0\.1.*backlog .*path "default"`, string(cluster.startClient(cluster.Nodes, "status", "news").requireSuccess()))
	forViewer := cluster.startClient(cluster.Nodes, "status", "news", "--json", "--token", issueStreamToken(t, cluster.Keyring, "*", auth.ActionRead, time.Hour)).requireSuccess()
	require.Contains(t, string(forViewer), `"websocket"`)
	require.NotContains(t, string(forViewer), "127.0.0.1")

	require.NoError(t, cluster.FindNode(topology.NodeID(status.Owner)).Kill())
	stream.writeChunks(1)
	require.NoError(t, stream.publisher.End(t.Context()))
	cluster.waitForStream(cluster.Nodes[3], "news", func(status protocol.StreamStatus) bool {
		return status.Connections[0].EndReason != protocol.ReasonReconnected
	})
	table := string(cluster.startClient(cluster.Nodes, "status", "news").requireSuccess())
	require.Regexp(t, `(?s)`+status.Owner+` +websocket +127\.0\.0\.1 +node_lost.*finished`, table)
	require.NotContains(t, table, "bitrate")
}

func TestStatusNamesADrain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	stream := cluster.startTimedStream("news")
	stream.writeChunks(1)
	owner := cluster.FindNode(topology.NodeID(cluster.waitForCommit(cluster.Nodes[3], "news", 1).Owner))
	require.NoError(t, owner.Terminate())
	status := cluster.waitForStream(cluster.Nodes[3], "news", func(status protocol.StreamStatus) bool {
		return len(status.Connections) > 1 && status.Connections[0].EndReason != protocol.ReasonReconnected
	})
	require.Equal(t, protocol.CodeDraining, status.Connections[0].EndReason)
}

const nginxStreamModule = "/usr/lib/nginx/modules/ngx_stream_module.so"

// The clients have the address 127.0.0.1, and nginx connects from 127.0.0.2 and 127.0.0.3.
const addressForwardingConfiguration = "load_module " + nginxStreamModule + `;
daemon off; master_process off; pid nginx.pid; events {}
stream {
	proxy_protocol on; proxy_bind 127.0.0.2;
	server { listen %[1]s; proxy_pass %[4]s; }
	server { listen %[2]s; proxy_pass %[5]s; }
}
http {
	access_log off; client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
	proxy_bind 127.0.0.3; proxy_http_version 1.1; proxy_set_header X-Forwarded-For $remote_addr;
	proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection upgrade;
	server { listen %[3]s; location / { proxy_pass http://%[4]s; } }
}`

func TestStatusHasTheAddressBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	nginx := testenv.RequireProgram(t, "nginx")
	_, err := os.Stat(nginxStreamModule)
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("libnginx-mod-stream is not installed")
	}
	cluster := startCluster(t, enableDirectIngest, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) {
			settings.LoadBalancers = config.LoadBalancers{ProxyProtocol: []string{"127.0.0.2"}, ForwardedFor: []string{"127.0.0.3/32"}}
		}
	})
	ports, err := localcluster.ReservePorts("")
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	getAddress := func(index int) string { return fmt.Sprint("127.0.0.1:", ports.GetPort(index)) }
	node, directory := cluster.Nodes[0], t.TempDir()
	rtmpURL, err := url.Parse(formatDirectURL(node, "rtmp", "rtmp", cluster.Token))
	require.NoError(t, err)
	text := fmt.Sprintf(addressForwardingConfiguration, getAddress(1), getAddress(2), getAddress(3), strings.TrimPrefix(node.URL, "http://"), rtmpURL.Host)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(text), 0o600))
	startProcess(t, exec.Command(nginx, "-e", "stderr", "-p", directory, "-c", "nginx.conf"))
	waitUntil(t, "nginx listens", func() bool {
		_, err := os.Stat(filepath.Join(directory, "nginx.pid"))
		return err == nil
	})

	rtmpURL.Host = getAddress(2)
	startFFmpeg(t, encodeClip(t, 1, h264Options+aacOptions), rtmpURL.String()).requireSuccess()
	for stream, address := range map[string]string{"tcp": getAddress(1), "http": getAddress(3)} {
		dialBalancer := func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
		publisher, err := client.NewPublisher(client.Config{Servers: []string{"http://" + address}, Token: cluster.Token, Dial: dialBalancer}, stream, client.PublisherOptions{Timeout: waitTimeout})
		require.NoError(t, err)
		defer publisher.Close()
		for range 15 { // The node polls a connection that is 1 s old.
			require.NoError(t, publisher.WriteChunk(t.Context(), generateRandomBytes(50_000), 0, 0))
			time.Sleep(100 * time.Millisecond)
		}
		require.NoError(t, publisher.End(t.Context()))
	}
	for stream, expected := range map[string]string{"rtmp": "rtmp 127.0.0.1 stopped", "tcp": "websocket 127.0.0.1 finished", "http": "websocket 127.0.0.1 finished"} {
		connections := cluster.waitForStream(node, stream, func(status protocol.StreamStatus) bool { return status.State != protocol.StreamLive }).Connections
		last := connections[len(connections)-1]
		require.Equal(t, expected, fmt.Sprintf("%s %s %s", last.Protocol, last.Address, last.EndReason))
	}
}
