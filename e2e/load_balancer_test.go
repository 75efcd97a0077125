//go:build unix

package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// startLoadBalancer runs deploy/nginx.conf in front of three upstreams, on a system that trusts publicRoot.
// The result has only a URL.
func (c testCluster) startLoadBalancer(logDirectory string, upstreamURLs []string, publicRoot []byte) *localcluster.Node {
	systemBundle := filepath.Join(logDirectory, "system.crt")
	require.NoError(c.t, os.WriteFile(systemBundle, publicRoot, 0o600))
	ports, err := localcluster.ReservePorts("")
	require.NoError(c.t, err)
	c.t.Cleanup(ports.Release)
	address := fmt.Sprint("127.0.0.1:", ports.GetPort(1))
	text := strings.NewReplacer(
		"ams1.example.com:7443", strings.TrimPrefix(upstreamURLs[0], "https://"),
		"mil1.example.com:7443", strings.TrimPrefix(upstreamURLs[1], "https://"),
		"sto1.example.com:7443", strings.TrimPrefix(upstreamURLs[2], "https://"),
		"listen 443", "listen "+address,
		"/etc/nginx/ingest.", c.Nodes[0].Directory+"/node.",
		"/etc/nginx", logDirectory,
		"/etc/ssl/certs/ca-certificates.crt", systemBundle,
		"cluster/ca.crt", filepath.Join(c.Directory, config.CAFileName),
		"/var/log/nginx", logDirectory,
	).Replace(string(readFile(c.t, "../deploy/nginx.conf")))
	startProcess(c.t, exec.Command("sh", "-c", regexp.MustCompile(`(?m)cat .*$`).FindString(text))).requireSuccess()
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
	servers := []*localcluster.Node{cluster.startLoadBalancer(logDirectory, localcluster.ListURLs(cluster.Nodes...), nil)}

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

// issuePublicCertificate returns a certificate for ingest.example.com with two intermediates, and its root.
func issuePublicCertificate(t *testing.T) (chain tls.Certificate, root []byte) {
	var issuer *x509.Certificate
	for index := range 4 {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		require.NoError(t, err)
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: fmt.Sprint("public ", index)}, DNSNames: []string{"ingest.example.com"},
			NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour), IsCA: index < 3, BasicConstraintsValid: true,
		}
		if index == 0 {
			issuer, chain.PrivateKey = template, key
		}
		encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), chain.PrivateKey)
		require.NoError(t, err)
		if issuer, chain.PrivateKey = template, key; index == 0 {
			root = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
		} else {
			chain.Certificate = slices.Insert(chain.Certificate, 0, encoded)
		}
	}
	return chain, root
}

func TestLoadBalancerTrustsANodeWithACertificateOfAPublicCA(t *testing.T) {
	t.Parallel()
	chain, root := issuePublicCertificate(t)
	upstream := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	upstream.TLS = &tls.Config{Certificates: []tls.Certificate{chain}}
	upstream.StartTLS()
	t.Cleanup(upstream.Close)
	cluster := startCluster(t, useProductionConfiguration, useThreeNearSites)
	for expectedCode, trustedRoot := range map[int][]byte{http.StatusOK: root, http.StatusBadGateway: nil} {
		code, _ := cluster.sendRequest(cluster.startLoadBalancer(t.TempDir(), slices.Repeat([]string{upstream.URL}, 3), trustedRoot), http.MethodGet, "/readyz")
		require.Equal(t, expectedCode, code)
	}
}
