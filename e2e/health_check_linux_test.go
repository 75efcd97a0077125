package e2e

import (
	"crypto/tls"
	"io"
	"net"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

const (
	healthCheckSource   = "127.0.0.2"
	proxyHeaderVersion1 = "PROXY TCP4 192.0.2.1 192.0.2.2 1 2\r\n"
	// proxyHeaderLocal is the version 2 header of a connection that the load balancer has opened for itself.
	proxyHeaderLocal = "\r\n\r\n\x00\r\nQUIT\n\x20\x00\x00\x00"
)

func getURLHost(t *testing.T, rawURL string) string {
	parsed, err := url.Parse(rawURL)
	require.NoError(t, err)
	return parsed.Host
}

// runHealthCheck sends input, completes a TLS handshake unless tlsConfig is nil, and closes. Without isReset, it
// waits for the close of the server, which follows its log record.
func runHealthCheck(t *testing.T, address, input string, tlsConfig *tls.Config, isReset bool) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(healthCheckSource)}}
	conn, err := dialer.Dial("tcp", address)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	_, err = io.WriteString(conn, input)
	require.NoError(t, err)
	if tlsConfig != nil {
		require.NoError(t, tls.Client(conn, tlsConfig).Handshake())
	}
	if isReset {
		require.NoError(t, conn.(*net.TCPConn).SetLinger(0))
		return
	}
	_ = conn.(*net.TCPConn).CloseWrite() // The server may have reset the connection.
	_, _ = io.Copy(io.Discard, conn)
}

func runHealthChecks(t *testing.T, address string, headers []string, tlsConfig *tls.Config) {
	for _, isReset := range []bool{true, false} {
		for _, header := range headers {
			runHealthCheck(t, address, header, tlsConfig, isReset)
		}
	}
}

func TestHealthChecksAreNotLogged(t *testing.T) {
	t.Parallel()
	allHeaders := []string{"", proxyHeaderVersion1, proxyHeaderLocal}
	for name, test := range map[string]struct {
		sources []string
		// plainHeaders are sent alone, and tlsHeaders before a TLS handshake.
		plainHeaders, tlsHeaders []string
	}{
		"plain":          {plainHeaders: allHeaders},
		"PROXY protocol": {sources: []string{healthCheckSource}, plainHeaders: allHeaders},
		"TLS":            {plainHeaders: allHeaders[:1], tlsHeaders: allHeaders[:1]},
		"both":           {sources: []string{healthCheckSource}, plainHeaders: allHeaders, tlsHeaders: allHeaders[1:]},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, enableDirectIngest, func(spec *localcluster.Spec) {
				spec.ClientTLS = test.tlsHeaders != nil
				spec.Configure = func(settings *config.Node) { settings.LoadBalancers.ProxyProtocol = test.sources }
			})
			node := cluster.Nodes[0]
			runHealthChecks(t, node.PeerAddress, allHeaders, nil)
			for _, address := range []string{getURLHost(t, node.URL), getURLHost(t, node.RTMPURL)} {
				runHealthChecks(t, address, test.plainHeaders, nil)
				if test.tlsHeaders != nil {
					tlsConfig := cluster.TLS.Clone()
					tlsConfig.ServerName, _, _ = net.SplitHostPort(address)
					runHealthChecks(t, address, test.tlsHeaders, tlsConfig)
				}
			}
			runHealthCheck(t, getURLHost(t, node.RTMPURL), "neither RTMP nor TLS", nil, false)
			cluster.waitForLog(node, "invalid RTMP handshake")
			var records []string
			for line := range strings.Lines(string(readFile(t, node.LogFile))) {
				if strings.Contains(line, healthCheckSource) && !strings.Contains(line, `"DEBUG"`) || strings.Contains(line, "direct encoder") {
					records = append(records, line)
				}
			}
			require.Len(t, records, 1)
		})
	}
}

func TestEncoderThatRejectsTheCertificateIsLogged(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest, func(spec *localcluster.Spec) { spec.ClientTLS = true })
	conn, err := net.Dial("tcp", getURLHost(t, cluster.Nodes[0].RTMPURL))
	require.NoError(t, err)
	defer conn.Close()
	require.Error(t, tls.Client(conn, &tls.Config{ServerName: "other.example"}).Handshake())
	cluster.waitForLog(cluster.Nodes[0], "bad certificate")
}

func TestAgentDoesNotReportHealthChecks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	agent, agentURL := cluster.startAgent(cluster.Nodes, "news", "rtmp")
	address := getURLHost(t, agentURL)
	openCheck, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer openCheck.Close()
	runHealthChecks(t, address, []string{"", proxyHeaderVersion1, proxyHeaderLocal}, nil)
	startFFmpeg(t, encodeClip(t, 1, h264Options+aacOptions), agentURL).requireSuccess()
	stopAgent(agent)
	require.NotContains(t, string(agent.stderr.getBytes()), "failed")
}
