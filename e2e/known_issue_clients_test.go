//go:build unix

package e2e

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueDeleteThatAProxyDelaysErasesALaterBroadcast(t *testing.T) {
	const message = "the broadcast that started after the DELETE was sent"
	knownissue.ExpectFailure(t, "K12", message)
	cluster := startCluster(t, useThreeNearSites)
	cluster.publishBytes(cluster.Nodes, "news", []byte("old"))
	target, err := url.Parse(cluster.Nodes[0].URL)
	require.NoError(t, err)
	received, result := make(chan struct{}), make(chan error, 1)
	delay, endDelay := context.WithCancel(t.Context())
	defer endDelay()
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		close(received)
		<-delay.Done()
		request.SetURL(target)
	}})
	t.Cleanup(proxy.Close)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, proxy.URL+"/v1/streams/news", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+cluster.Token)
	go func() {
		response, err := proxy.Client().Do(request)
		if err == nil {
			err = response.Body.Close()
		}
		result <- err
	}()

	<-received
	cluster.publishBytes(cluster.Nodes, "news", []byte("new"))
	endDelay()
	require.NoError(t, <-result)
	_, body := cluster.sendRequest(cluster.Nodes[1], http.MethodGet, "/v1/streams/news/data?offset=3")
	require.Equal(t, "new", string(body), message)
}

func TestKnownIssueAgentAdmitsAnRTMPEncoderWithoutAToken(t *testing.T) {
	const message = "bytes committed for an encoder without a token"
	knownissue.ExpectFailure(t, "K32", message)
	clip, cluster := encodeClip(t, 2, h264Options), startCluster(t, useThreeNearSites)
	cluster.publishBytes(cluster.Nodes, "news", []byte("old"))
	agent, agentURL := cluster.startAgent(cluster.Nodes, "news", "rtmp")
	startFFmpeg(t, clip, agentURL).waitForExit()
	stopAgent(agent)
	require.Zero(t, len(cluster.readStream(cluster.Nodes, "news"))-len("old"), message)
}
