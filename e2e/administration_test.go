package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/localcluster"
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

func TestDeleteAbandonedInAPausedNodeIsDropped(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, func(spec *localcluster.Spec) {
		spec.GetRoundTrip = func(_, _ topology.Node) time.Duration { return 100 * time.Millisecond }
	})
	paused, others := cluster.Nodes[0], cluster.Nodes[1:]
	cluster.publishBytes(others, "news", []byte("abc"))
	require.NoError(t, paused.Pause())
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(paused.URL, "http://"))
	require.NoError(t, err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "DELETE /v1/streams/news HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n", cluster.Token)
	require.NoError(t, err)
	require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	require.NoError(t, paused.Resume())
	_, err = io.ReadAll(conn)
	require.NoError(t, err)

	// A session takes more round trips than a deletion that the handler might have started.
	cluster.publishBytes(cluster.Nodes[:1], "other", []byte("x"))
	require.Equal(t, "abc", string(cluster.readStream(cluster.Nodes, "news")))
}
