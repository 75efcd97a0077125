package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/auth"
)

func TestRepeatedEndAndDeleteDoNotAffectALaterSession(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	target, err := url.Parse(cluster.Nodes[0].URL)
	require.NoError(t, err)
	changes := make(chan *http.Request, 8)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		if request.In.Method != http.MethodGet {
			changes <- request.In
		}
	}})
	defer proxy.Close()
	newConfig := func(action auth.Action) client.Config {
		return client.Config{Servers: []string{proxy.URL}, Token: issueStreamToken(t, cluster.Keyring, "news", action, time.Hour)}
	}
	cluster.publishBytes(cluster.Nodes, "news", []byte("old"))
	require.NoError(t, client.EndStream(t.Context(), newConfig(auth.ActionPublish), "news"))
	require.NoError(t, client.DeleteStream(t.Context(), newConfig(auth.ActionAdmin), "news"))
	recorded := []*http.Request{<-changes, <-changes}
	requireConflicts := func() {
		for _, request := range recorded {
			status, body := cluster.sendRequest(cluster.Nodes[1], request.Method, request.RequestURI)
			require.Equal(t, http.StatusConflict, status, "%s %s: %s", request.Method, request.RequestURI, body)
		}
	}

	publisher := cluster.startClient(cluster.Nodes, "publish", "news")
	publisher.writeInput([]byte("new"))
	cluster.waitForCommit(cluster.Nodes[0], "news", 6)
	requireConflicts()
	cluster.startClient(cluster.Nodes, "end", "news").requireSuccess()
	requireConflicts()
	require.Equal(t, "new", string(cluster.startClient(cluster.Nodes, "read", "news", "--offset", "3").requireSuccess()))
}

func TestEndWithAnEpochSucceedsAfterAHandoff(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	arguments := []string{"publish", "news", "--spool-directory", t.TempDir()}
	first := cluster.startClient(cluster.Nodes, arguments...)
	first.writeInput([]byte("a"))
	epoch := cluster.waitForCommit(cluster.Nodes[0], "news", 1).Epoch
	first.sendSignal(os.Kill)
	first.waitForExit()
	second := cluster.startClient(cluster.Nodes[1:], arguments...)
	second.writeInput([]byte("b"))
	require.Greater(t, cluster.waitForCommit(cluster.Nodes[0], "news", 2).Epoch, epoch)

	status, body := cluster.sendRequest(cluster.Nodes[2], http.MethodPost, fmt.Sprintf("/v1/streams/news/end?epoch=%d", epoch))
	require.Equal(t, http.StatusNoContent, status, "%s", body)
	second.requireFailure("stream_ended")

	third := cluster.startClient(cluster.Nodes, arguments...)
	third.writeInput([]byte("c"))
	third.requireSuccess()
	require.Equal(t, "abc", string(cluster.readStream(cluster.Nodes, "news")))
}
