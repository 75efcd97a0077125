//go:build unix

package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/protocol"
)

// getEpochQuery returns the condition of an end or deletion of what stream holds now.
func (c testCluster) getEpochQuery(stream string) string {
	c.t.Helper()
	var current protocol.StreamEpoch
	require.NoError(c.t, client.Call(c.t.Context(), client.Config{Servers: []string{c.Nodes[0].URL}, Token: c.Token}, http.MethodGet, "/v1/streams/"+stream+"/epoch", nil, &current))
	return fmt.Sprint("?epoch=", current.Epoch)
}

// getKeyGeneration creates the key of stream if there is none.
func (c testCluster) getKeyGeneration(stream string) uint64 {
	c.t.Helper()
	key, err := client.GetStreamKey(c.t.Context(), client.Config{Servers: []string{c.Nodes[0].URL}, Token: c.Token}, stream)
	require.NoError(c.t, err)
	return key.Generation
}

func TestRequestWithoutItsConditionIsRefusedWithTheCurrentValue(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useThreeNearSites)
	publisher := cluster.startClient(cluster.Nodes, "publish", "news")
	publisher.writeInput([]byte("old"))
	cluster.waitForCommit(cluster.Nodes[0], "news", 3)
	epochQuery, generation := cluster.getEpochQuery("news"), cluster.getKeyGeneration("news")
	viewer := client.Config{Servers: []string{cluster.Nodes[1].URL}, Token: issueStreamToken(t, cluster.Keyring, "news", auth.ActionRead, time.Hour)}
	for _, request := range []struct{ method, path, expected string }{
		{http.MethodDelete, "news", epochQuery[1:]},
		{http.MethodPost, "news/end", epochQuery[1:]},
		{http.MethodPost, "news/key/reset", fmt.Sprint("generation=", generation)},
		{http.MethodPost, "absent/key/reset", "has no key"},
	} {
		status, body := cluster.sendRequest(cluster.Nodes[1], request.method, "/v1/streams/"+request.path)
		require.Equal(t, http.StatusBadRequest, status, "%s", body)
		require.Contains(t, string(body), request.expected+`"`)
		err := client.Call(t.Context(), viewer, request.method, "/v1/streams/"+request.path, nil, nil)
		require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err))
		require.NotContains(t, err.Error(), request.expected)
	}
	publisher.writeInput([]byte("new"))
	publisher.requireSuccess()
	require.Equal(t, "oldnew", string(cluster.readStream(cluster.Nodes, "news")))
	require.Equal(t, generation, cluster.getKeyGeneration("news"))
	status, body := cluster.sendRequest(cluster.Nodes[1], http.MethodGet, "/v1/streams/absent/epoch")
	require.Equal(t, http.StatusNotFound, status, "the refused reset created a record: %s", body)
}

func TestDelayedDeleteSparesALaterBroadcast(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useThreeNearSites)
	cluster.publishBytes(cluster.Nodes, "news", []byte("old"))
	epochQuery := cluster.getEpochQuery("news")
	cluster.publishBytes(cluster.Nodes, "news", []byte("new"))
	for query, expected := range map[string]int{"": http.StatusBadRequest, "?epoch=": http.StatusBadRequest, epochQuery: http.StatusConflict} {
		status, body := cluster.sendRequest(cluster.Nodes[1], http.MethodDelete, "/v1/streams/news"+query)
		require.Equal(t, expected, status, "%s", body)
	}
	require.Equal(t, "oldnew", string(cluster.readStream(cluster.Nodes, "news")))
}
