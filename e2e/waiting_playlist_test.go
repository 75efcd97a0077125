package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

func TestWaitingPlaylistRequestEndsWhenItsTokenIsRevoked(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	publishToken, err := cluster.Keyring.IssueToken([]string{"news"}, []auth.Action{auth.ActionPublish}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	publisher, err := client.NewPublisher(client.Config{Servers: localcluster.ListURLs(cluster.Nodes[0]), Token: publishToken}, "news", client.PublisherOptions{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, publisher.Close()) })
	require.NoError(t, publisher.WriteChunk(t.Context(), []byte("first keyframe"), time.Second, protocol.FlagKeyframe))
	require.NoError(t, publisher.Flush(t.Context()))

	revocation := cluster.startClient(cluster.Nodes, "token", "revoke", cluster.Token)
	code, body := cluster.sendRequest(cluster.Nodes[0], http.MethodGet, "/v1/streams/news/hls/index.m3u8")
	require.Equal(t, http.StatusUnauthorized, code, string(body))
	require.Contains(t, string(body), string(protocol.CodeTokenRevoked))
	revocation.requireSuccess()
}
