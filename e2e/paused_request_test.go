package e2e

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/node/stall"
)

func TestUnconditionalRequestThatWaitedInAPausedNodeIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	paused, others := cluster.Nodes[0], cluster.Nodes[1:]
	cluster.publishBytes(others, "news", []byte("old"))
	require.NoError(t, paused.Pause())
	var conns []net.Conn
	for _, request := range []string{"DELETE /v1/streams/news", "POST /v1/streams/news/end", "POST /v1/streams/news/key/reset"} {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(paused.URL, "http://"))
		require.NoError(t, err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n", request, cluster.Token)
		require.NoError(t, err)
		conns = append(conns, conn)
	}
	time.Sleep(stall.Threshold) // The least pause that a node detects.
	cluster.publishBytes(others, "news", []byte("new"))
	require.NoError(t, paused.Resume())
	for _, conn := range conns {
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	}
	require.Equal(t, "oldnew", string(cluster.readStream(others, "news")))
	key, err := client.GetStreamKey(t.Context(), client.Config{Servers: []string{others[0].URL}, Token: cluster.Token}, "news")
	require.NoError(t, err)
	require.EqualValues(t, 1, key.Generation)
}
