package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/protocol"
)

// openURL sends a request without an Authorization header, and returns once the reply begins.
func (c testCluster) openURL(method, url string) (statusCode int, body io.Reader) {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), method, url, nil)
	require.NoError(c.t, err)
	response, err := c.HTTPClient.Do(request)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { response.Body.Close() })
	return response.StatusCode, response.Body
}

func (c testCluster) fetchJSON(path string, reply any) {
	c.t.Helper()
	statusCode, body := c.sendRequest(c.Nodes[3], http.MethodGet, path)
	require.Equal(c.t, http.StatusOK, statusCode, "%s", body)
	require.NoError(c.t, json.Unmarshal(body, reply))
}

func TestStreamRoutesOverHTTP(t *testing.T) {
	t.Parallel()
	const sessionCount, sessionBytes = 3, 3 << 20
	cluster, data := startCluster(t), generateRandomBytes(sessionCount*sessionBytes)
	for index := range sessionCount {
		cluster.publishBytes(cluster.Nodes[index:index+1], "news", data[index*sessionBytes:][:sessionBytes])
	}
	for index, offset := range []int{0, 1, sessionBytes + 12345, len(data) - 1, len(data)} {
		statusCode, body := cluster.sendRequest(cluster.Nodes[index], http.MethodGet, fmt.Sprintf("/v1/streams/news/data?offset=%d", offset))
		require.Equal(t, http.StatusOK, statusCode)
		requireEqualBytes(t, data[offset:], body)
	}

	var latest, earlier protocol.StreamStatus
	all := cluster.waitForCommit(cluster.Nodes[3], "news", len(data))
	cluster.fetchJSON("/v1/streams/news?limit=2", &latest)
	cluster.fetchJSON(fmt.Sprintf("/v1/streams/news?before=%d", latest.NextBefore), &earlier)
	require.Equal(t, protocol.StreamEnded, latest.State)
	require.Len(t, latest.Segments, 2)
	require.Len(t, earlier.Segments, len(all.Segments)-2)
	require.Zero(t, earlier.NextBefore)
	var end protocol.Offset
	for _, segment := range append(earlier.Segments, latest.Segments...) { // A session may have rolled.
		require.Equal(t, end, segment.StartOffset)
		require.EqualValues(t, cluster.Nodes[end/sessionBytes].ID, segment.Owner)
		end = segment.EndOffset
	}
	require.EqualValues(t, len(data), end)

	readToken, err := cluster.Keyring.IssueToken([]string{"news", "absent"}, []auth.Action{auth.ActionRead}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	requireError := func(method, path string, expectedStatus int, expectedText string) {
		t.Helper()
		statusCode, body := cluster.openURL(method, cluster.Nodes[4].URL+"/v1/streams"+path+"&token="+readToken)
		var reply protocol.Error
		require.NoError(t, json.NewDecoder(body).Decode(&reply))
		require.ErrorContains(t, &reply, expectedText)
		require.Equal(t, expectedStatus, statusCode)
	}
	requireError(http.MethodGet, "/absent?", http.StatusNotFound, "not_found")
	requireError(http.MethodGet, "/absent/data?follow=true", http.StatusNotFound, "not_found")
	requireError(http.MethodGet, "/news/data?offset=99999999", http.StatusRequestedRangeNotSatisfiable, fmt.Sprintf("committed_offset=%d", len(data)))
	requireError(http.MethodGet, "/news/data?offset=-1", http.StatusBadRequest, `offset="-1"`)
	requireError(http.MethodGet, "/news/data?follow=yes", http.StatusBadRequest, `follow="yes"`)
	requireError(http.MethodGet, "/news/data?format=webm", http.StatusBadRequest, `format="webm"`)
	requireError(http.MethodGet, "/news?limit=0", http.StatusBadRequest, `limit="0"`)
	requireError(http.MethodGet, "/-news/data?", http.StatusBadRequest, "bad_stream_name")
	requireError(http.MethodGet, "/other/data?", http.StatusForbidden, "forbidden")
	requireError(http.MethodGet, "/news/hls/0-188.ts?", http.StatusForbidden, "signature")
	requireError(http.MethodGet, "?", http.StatusForbidden, "forbidden")
	requireError(http.MethodPost, "/news/end?", http.StatusForbidden, "forbidden")
	requireError(http.MethodDelete, "/news?", http.StatusForbidden, "forbidden")

	statusCode, _ := cluster.sendRequest(cluster.Nodes[0], http.MethodDelete, "/v1/streams/news"+cluster.getEpochQuery("news"))
	require.Equal(t, http.StatusNoContent, statusCode)
	requireError(http.MethodGet, "/news/data?", http.StatusNotFound, "was deleted")

	cluster.isolateNodes(cluster.Nodes[4])
	requireError(http.MethodGet, "/absent?", http.StatusServiceUnavailable, "no_quorum")
}

func TestFollowingReplyIsCompleteOnlyIfTheStreamEnded(t *testing.T) {
	t.Parallel()
	cluster, data := startCluster(t), generateRandomBytes(48<<20)
	publisher := cluster.startClient(cluster.Nodes[:1], "publish", "news")
	publisher.writeInput(data[:1])
	cluster.waitForCommit(cluster.Nodes[0], "news", 1)
	waitUntil(t, "the stream is listed", func() bool {
		var list protocol.StreamList
		cluster.fetchJSON("/v1/streams", &list)
		require.True(t, len(list.Streams) == 1 || len(list.UnreachableNodes) > 0, "every node replied, but the list is %+v", list)
		return len(list.Streams) == 1
	})

	path := "/v1/streams/news/data?follow=true&token=" + cluster.Token
	_, stalledBody := cluster.openURL(http.MethodGet, cluster.Nodes[0].URL+path)
	_, isolatedBody := cluster.openURL(http.MethodGet, cluster.Nodes[4].URL+path)
	cluster.isolateNodes(cluster.Nodes[4])
	_, err := io.ReadAll(isolatedBody)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)

	// More than the socket buffers and the caches hold commits while the other reader reads nothing.
	publisher.writeInput(data[1:])
	cluster.waitForCommit(cluster.Nodes[0], "news", len(data))
	statusCode, _ := cluster.sendRequest(cluster.Nodes[1], http.MethodPost, "/v1/streams/news/end"+cluster.getEpochQuery("news"))
	require.Equal(t, http.StatusNoContent, statusCode)
	received, err := io.ReadAll(stalledBody)
	require.NoError(t, err)
	requireEqualBytes(t, data, received)
}
