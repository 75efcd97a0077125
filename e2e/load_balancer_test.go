//go:build unix

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// startLoadBalancer runs deploy/nginx.conf in front of the first three nodes. The result has only a URL.
func (c testCluster) startLoadBalancer(logDirectory string) *localcluster.Node {
	ports, err := localcluster.ReservePorts("")
	require.NoError(c.t, err)
	c.t.Cleanup(ports.Release)
	address := fmt.Sprint("127.0.0.1:", ports.GetPort(1))
	text := strings.NewReplacer(
		"ams1.example.com:7443", strings.TrimPrefix(c.Nodes[0].URL, "https://"),
		"mil1.example.com:7443", strings.TrimPrefix(c.Nodes[1].URL, "https://"),
		"sto1.example.com:7443", strings.TrimPrefix(c.Nodes[2].URL, "https://"),
		"listen 443", "listen "+address,
		"/etc/nginx/ingest.", c.Nodes[0].Directory+"/node.",
		"/etc/nginx/baton-authorities.crt", filepath.Join(c.Directory, config.CAFileName),
		"/var/log/nginx", logDirectory,
	).Replace(string(readFile(c.t, "../deploy/nginx.conf")))
	text = `daemon off; master_process off; pid nginx.pid; events {} http {
client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
` + text + "}"
	require.NoError(c.t, os.WriteFile(filepath.Join(logDirectory, "nginx.conf"), []byte(text), 0o600))
	startProcess(c.t, exec.Command(testenv.RequireProgram(c.t, "nginx"), "-e", "stderr", "-p", logDirectory, "-c", "nginx.conf"))
	waitUntil(c.t, "nginx listens", func() bool {
		_, err := os.Stat(filepath.Join(logDirectory, "nginx.pid"))
		return err == nil
	})
	return &localcluster.Node{URL: "https://" + address}
}

func TestStreamContinuesBehindTheLoadBalancer(t *testing.T) {
	t.Parallel()
	cluster, logDirectory := startCluster(t, useProductionConfiguration), t.TempDir()
	topologyPath := filepath.Join(cluster.Directory, localcluster.TopologyFileName)
	require.NoError(t, os.WriteFile(topologyPath, append(readFile(t, topologyPath), "client_hostnames: [ingest.example.com]\n"...), 0o600))
	cluster.distributeCredentials()
	servers := []*localcluster.Node{cluster.startLoadBalancer(logDirectory)}

	stream := &liveStream{publisher: cluster.startClient(servers, "publish", "news"), reader: cluster.startClient(servers, "read", "news", "--follow")}
	stream.transferBytes()
	require.NoError(t, cluster.FindNode(topology.NodeID(cluster.waitForCommit(servers[0], "news", 1).Owner)).Kill())
	stream.transferBytes()
	stream.requireCompletion(t)

	for range 3 {
		code, body := cluster.sendRequest(servers[0], http.MethodGet, "/v1/streams/news/data?token="+cluster.Token)
		require.Equal(t, http.StatusOK, code)
		requireEqualBytes(t, stream.sent, body)
	}
	cluster.startClient(servers, "delete", "news").requireSuccess()
	cluster.startClient(servers, "read", "news").requireFailure("not_found")
	code, _ := cluster.sendRequest(servers[0], http.MethodGet, "/metrics")
	require.Equal(t, http.StatusNotFound, code)
	logs := string(readFile(t, filepath.Join(logDirectory, "baton.log"))) + string(readFile(t, filepath.Join(logDirectory, "baton-error.log")))
	require.Contains(t, logs, "/v1/streams/news/publish 101")
	require.NotContains(t, logs, cluster.Token)
	require.NotRegexp(t, `DELETE .*, `, logs, "a DELETE went to two nodes")
}
