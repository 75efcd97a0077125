package e2e

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/config/provision"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// liveStream is a publisher and a following reader of the stream "news".
type liveStream struct {
	publisher, reader *process
	sent              []byte
}

func startLiveStream(cluster testCluster, token string) *liveStream {
	stream := &liveStream{
		publisher: cluster.startClient(cluster.Nodes, "publish", "news", "--token", token),
		reader:    cluster.startClient(cluster.Nodes, "read", "news", "--follow", "--token", token),
	}
	stream.transferBytes()
	return stream
}

// transferBytes publishes more bytes, and waits until the reader has them.
func (s *liveStream) transferBytes() {
	data := generateRandomBytes(100_000)
	s.sent = append(s.sent, data...)
	s.publisher.writeInput(data)
	s.reader.waitForOutput(len(s.sent))
}

func (s *liveStream) requireCompletion(t *testing.T) {
	s.publisher.requireSuccess()
	requireEqualBytes(t, s.sent, s.reader.requireSuccess())
}

func useProductionConfiguration(spec *localcluster.Spec) {
	spec.ClientTLS = true
	spec.Configure = func(settings *config.Node) { settings.Debug = config.DefaultNode().Debug }
}

// runInDirectory runs a command on the cluster's directory, and returns its output.
func (c testCluster) runInDirectory(arguments ...string) string {
	return strings.TrimSpace(string(startBaton(c.t, append(arguments, "--directory", c.Directory)...).requireSuccess()))
}

// distributeCredentials runs `baton init` again, and reloads every node.
func (c testCluster) distributeCredentials() {
	c.runInDirectory("init", "--topology", filepath.Join(c.Directory, localcluster.TopologyFileName))
	for _, node := range c.Nodes {
		countReloads := func() int { return strings.Count(string(readFile(c.t, node.LogFile)), "certificates reloaded") }
		earlierCount := countReloads()
		require.NoError(c.t, node.Reload())
		waitUntil(c.t, "the node has reloaded", func() bool { return countReloads() > earlierCount })
	}
}

func TestRollingRestartDrainsEveryNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	stream := startLiveStream(cluster, cluster.Token)
	for _, node := range cluster.Nodes {
		terminated := make(chan error, 1)
		go func() { terminated <- node.Terminate() }()
		waitUntil(t, "/readyz reports the drain", func() bool {
			code, body := cluster.sendRequest(node, http.MethodGet, "/readyz")
			return code == http.StatusServiceUnavailable && strings.Contains(string(body), `"draining"`)
		})
		stream.transferBytes()
		require.NoError(t, <-terminated)
		require.Contains(t, string(readFile(t, node.LogFile)), `"timed_out":false`)
		stream.transferBytes()
		cluster.startNode(node)
	}
	stream.requireCompletion(t)
}

func TestRevocationDisconnectsClientsAndSurvivesRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	token := cluster.runInDirectory("token", "--stream", "ne*", "--action", "publish,read")
	stream := startLiveStream(cluster, token)
	cluster.startClient(cluster.Nodes, "token", "revoke", cluster.Token, "--token", token).requireFailure("forbidden")
	cluster.startClient(cluster.Nodes, "token", "revoke", token[:len(token)-5]).requireFailure("the token to revoke is not valid")

	cluster.startClient(cluster.Nodes[4:], "token", "revoke", token).requireSuccess()
	stream.publisher.requireFailure("token_revoked")
	stream.reader.requireFailure("token_revoked")

	for _, node := range cluster.Nodes {
		require.NoError(t, node.Kill())
	}
	require.NoError(t, os.RemoveAll(cluster.Nodes[0].DataDirectory))
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Start())
	}
	for server := range slices.Chunk(cluster.Nodes, 1) {
		cluster.waitUntilReady(server[0])
		cluster.startClient(server, "status", "news", "--token", token).requireFailure("token_revoked")
		requireEqualBytes(t, stream.sent, cluster.readStream(server, "news"))
		require.NotContains(t, string(readFile(t, server[0].LogFile)), token[:20], "the log has a token")
	}
}

func TestSigningKeyRotation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useProductionConfiguration)
	stream := startLiveStream(cluster, cluster.Token)
	oldKeyID := strings.TrimSuffix(cluster.runInDirectory("token", "key"), " (active)")
	newKeyID := cluster.runInDirectory("token", "key", "add")
	cluster.distributeCredentials()
	cluster.runInDirectory("token", "key", "activate", newKeyID)
	cluster.distributeCredentials()

	// The reconnect presents an access token and a resume token that the old key signed.
	require.NoError(t, cluster.Nodes[0].Kill())
	stream.transferBytes()
	stream.requireCompletion(t)
	cluster.startNode(cluster.Nodes[0])

	cluster.runInDirectory("token", "key", "remove", oldKeyID)
	cluster.distributeCredentials()
	cluster.startClient(cluster.Nodes, "read", "news").requireFailure("invalid_token")
	cluster.Token = cluster.runInDirectory("token", "--stream", "news", "--action", "read")
	requireEqualBytes(t, stream.sent, cluster.readStream(cluster.Nodes, "news"))
}

func TestCertificateAuthorityRotation(t *testing.T) {
	t.Parallel()
	cluster, newDirectory := startCluster(t, useProductionConfiguration), t.TempDir()
	startBaton(t, "init", "--topology", "../deploy/topology.yaml", "--directory", newDirectory).requireSuccess()
	caPath, keyPath := filepath.Join(cluster.Directory, "ca.crt"), filepath.Join(cluster.Directory, "ca.key")
	oldCA, oldKey := readFile(t, caPath), readFile(t, keyPath)
	newCA, newKey := readFile(t, filepath.Join(newDirectory, "ca.crt")), readFile(t, filepath.Join(newDirectory, "ca.key"))
	stream := startLiveStream(cluster, cluster.Token)
	for _, step := range []struct{ authorities, key []byte }{
		{slices.Concat(oldCA, newCA), oldKey},
		{slices.Concat(newCA, oldCA), newKey},
		{newCA, newKey},
	} {
		require.NoError(t, provision.WriteFile(caPath, step.authorities))
		require.NoError(t, provision.WriteFile(keyPath, step.key))
		cluster.distributeCredentials()
		stream.transferBytes()
	}
	stream.requireCompletion(t)

	_, err := cluster.Nodes[0].ReadMetrics(t.Context())
	require.ErrorContains(t, err, "unknown authority")
	cluster.TLS.RootCAs.AppendCertsFromPEM(newCA)
	// A restart makes the running peers handshake with their reloaded certificates.
	require.NoError(t, cluster.Nodes[4].Kill())
	cluster.startNode(cluster.Nodes[4])
	requireEqualBytes(t, stream.sent, cluster.readStream(cluster.Nodes[4:], "news"))
}

func TestFailedReloadKeepsEarlierCredentials(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useProductionConfiguration)
	for _, name := range []string{config.CertificateFileName, config.KeyFileName} {
		require.NoError(t, os.Rename(filepath.Join(cluster.Nodes[1].Directory, name), filepath.Join(cluster.Nodes[0].Directory, name)))
	}
	require.NoError(t, cluster.Nodes[0].Reload())
	waitUntil(t, "the failure is logged", func() bool { return strings.Contains(cluster.Nodes[0].ReadLogTail(), "belongs to node") })
	require.Equal(t, 1.0, cluster.sumMetric(cluster.Nodes[:1], "baton_credentials_reload_failed"))
	cluster.publishBytes(cluster.Nodes[:1], "news", []byte("data"))
}

func TestProductionConfigurationHasNoDebugEndpoints(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useProductionConfiguration)
	node := cluster.Nodes[0]
	_, err := localcluster.FetchMetrics(t.Context(), cluster.HTTPClient, node.DebugURL, cluster.Token)
	require.ErrorContains(t, err, "connection refused")
	for path, method := range map[string]string{"/debug/pprof/": http.MethodGet, "/debug/conditions/reload": http.MethodPost} {
		code, _ := cluster.sendRequest(node, method, path)
		require.Equal(t, http.StatusNotFound, code, path)
	}
	_, err = localcluster.FetchMetrics(t.Context(), cluster.HTTPClient, strings.Replace(node.URL, "https", "http", 1), "")
	require.ErrorContains(t, err, "HTTP request to an HTTPS server")
}

func TestStalledRequestsAreDisconnected(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useProductionConfiguration)
	address := strings.TrimPrefix(cluster.Nodes[0].URL, "https://")
	beforeHandshake, err := net.Dial("tcp", address)
	require.NoError(t, err)
	inHeaders, err := tls.Dial("tcp", address, cluster.TLS)
	require.NoError(t, err)
	_, err = io.WriteString(inHeaders, "GET /healthz HTTP/1.1\r\n")
	require.NoError(t, err)
	cluster.publishBytes(cluster.Nodes[:1], "news", []byte("data"))
	for _, connection := range []net.Conn{beforeHandshake, inHeaders} {
		require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
		_, err := io.ReadAll(connection)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		connection.Close()
	}
}
