package e2e

import (
	"io"
	"net/http"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

func TestReconnectOfALivePlayerRepeatsNothingAndKeepsItsBroadcast(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	publisher, err := client.NewPublisher(client.Config{Servers: localcluster.ListURLs(cluster.Nodes...), Token: cluster.Token, TLS: cluster.TLS}, "news", client.PublisherOptions{})
	require.NoError(t, err)
	defer publisher.Close()
	require.NoError(t, publisher.WriteChunk(t.Context(), []byte("old"), 0, protocol.FlagKeyframe))
	cluster.waitForCommit(cluster.Nodes[3], "news", 3)

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Nodes[3].URL+"/v1/streams/news/data?follow=true&live=true&token="+cluster.Token, nil)
	require.NoError(t, err)
	request.Header.Set("Range", "bytes=0-")
	var target string
	waitUntil(t, "the cluster has the minimum release 5, and redirects", func() bool {
		response, err := cluster.HTTPClient.Transport.RoundTrip(request)
		require.NoError(t, err)
		response.Body.Close()
		target = response.Header.Get("Location")
		return response.StatusCode == http.StatusTemporaryRedirect
	})
	require.Contains(t, target, "join_deadline=")
	openTarget := func(deadline string) io.Reader {
		status, _, body := cluster.openWithHeaders("/v1/streams/news/"+regexp.MustCompile(`join_deadline=\d+`).ReplaceAllString(target, "join_deadline="+deadline), "Range", "bytes=0-")
		require.Equal(t, http.StatusOK, status)
		return body
	}
	const future, past = "9000000000000", "1"
	first, reconnected := openTarget(future), openTarget(past)
	require.NoError(t, publisher.WriteChunk(t.Context(), []byte("rest"), 0, 0))
	require.NoError(t, publisher.WriteChunk(t.Context(), []byte("new"), 0, protocol.FlagKeyframe))
	require.NoError(t, publisher.End(t.Context()))
	require.Equal(t, "oldrestnew", string(readAll(t, first)))
	require.Equal(t, "new", string(readAll(t, reconnected)))

	cluster.publishBytes(cluster.Nodes, "news", generateRandomBytes(1000))
	require.Empty(t, readAll(t, openTarget(past)))
}
