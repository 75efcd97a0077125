package e2e

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// withToken returns a cluster whose requests and commands use token.
func (c testCluster) withToken(token string) testCluster {
	copied := *c.Cluster
	copied.Token = token
	return testCluster{&copied, c.t}
}

func (c testCluster) deriveReadToken(query string) testCluster {
	c.t.Helper()
	var reply struct{ Token string }
	require.NoError(c.t, json.Unmarshal(c.requireStatus(http.MethodPost, "/news/read-token?"+query, http.StatusOK), &reply))
	return c.withToken(reply.Token)
}

// requireStatus sends a request for a path below /v1/streams to the first node, and returns the body.
func (c testCluster) requireStatus(method, path string, expected int) []byte {
	c.t.Helper()
	status, body := c.sendRequest(c.Nodes[0], method, "/v1/streams"+path)
	require.Equal(c.t, expected, status, "%s: %.300s", path, body)
	return body
}

func (c testCluster) listSegmentURLs(node *localcluster.Node, playlist string) []string {
	c.t.Helper()
	status, body := c.sendRequest(node, http.MethodGet, "/v1/streams/news/hls/"+playlist)
	require.Equal(c.t, http.StatusOK, status, "%s", body)
	return regexp.MustCompile(`\S+\.ts\S+`).FindAllString(string(body), -1)
}

func TestSegmentURLsExpireAndAreSharedByViewersAndNodes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.publishBytes(cluster.Nodes, "news", mediatest.Samples["regular"].Encode(t))
	urls := cluster.listSegmentURLs(cluster.Nodes[0], "index.m3u8")
	require.Equal(t, urls, cluster.deriveReadToken("ttl=600").listSegmentURLs(cluster.Nodes[3], "index.m3u8"))
	require.Subset(t, cluster.listSegmentURLs(cluster.Nodes[2], "replay.m3u8"), urls)

	match := regexp.MustCompile(`^(.*)\?expires=(\d+)&(.*)`).FindStringSubmatch(urls[0])
	require.NotNil(t, match, "%s has no expiry", urls[0])
	file, signature := match[1], match[3]
	seconds, _ := strconv.ParseInt(match[2], 10, 64)
	requestedAt, expiresAt := time.Now(), time.Unix(seconds, 0)
	require.WithinRange(t, expiresAt, requestedAt.Add(time.Hour), requestedAt.Add(2*time.Hour))
	response, err := cluster.HTTPClient.Get(cluster.Nodes[1].URL + "/v1/streams/news/hls/" + urls[0])
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	var maxAgeSeconds float64
	_, err = fmt.Sscanf(response.Header.Get("Cache-Control"), "public, max-age=%f", &maxAgeSeconds)
	require.NoError(t, err)
	require.LessOrEqual(t, maxAgeSeconds, expiresAt.Sub(requestedAt).Seconds())

	getPath := func(query string) string { return "/news/hls/" + file + "?" + query }
	cluster.requireStatus(http.MethodGet, getPath(signature), http.StatusForbidden)
	require.Contains(t, string(cluster.requireStatus(http.MethodGet, getPath(cluster.Keyring.SignSegmentPath("news/"+file, requestedAt)), http.StatusForbidden)), "expired")
	earlierSignature := base64.RawURLEncoding.EncodeToString(cluster.Keyring.SignValue("hls-segment", []byte("news/"+file)))
	cluster.requireStatus(http.MethodGet, getPath("signature="+earlierSignature), http.StatusOK)
}

func TestDerivedTokenIsRevokedAloneOrWithItsParent(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.publishBytes(cluster.Nodes, "news", []byte("data"))
	leaked, other := cluster.deriveReadToken(""), cluster.deriveReadToken("")
	expected, err := cluster.Keyring.ParseToken(cluster.Token)
	require.NoError(t, err)
	claims, err := cluster.Keyring.ParseToken(leaked.Token)
	require.NoError(t, err)
	require.NotEqual(t, expected.ID, claims.ID)
	expected.ID, expected.ParentIDs, expected.Streams, expected.Actions = claims.ID, []string{expected.ID}, []string{"news"}, []auth.Action{auth.ActionRead}
	require.Equal(t, expected, claims)

	leaked.requireStatus(http.MethodGet, "/news", http.StatusOK)
	leaked.requireStatus(http.MethodPost, "/sports/read-token", http.StatusForbidden)
	revokeToken := func(token string, viewer testCluster) {
		cluster.startClient(cluster.Nodes, "token", "revoke", token).requireSuccess()
		waitUntil(t, "the derived token is revoked", func() bool {
			_, body := viewer.sendRequest(cluster.Nodes[0], http.MethodGet, "/v1/streams/news")
			return strings.Contains(string(body), "token_revoked")
		})
	}
	revokeToken(leaked.Token, leaked.deriveReadToken(""))
	cluster.requireStatus(http.MethodGet, "/news", http.StatusOK)
	other.requireStatus(http.MethodGet, "/news", http.StatusOK)
	revokeToken(cluster.Token, other)
}

func TestReadTokenLimitedToABroadcastOrRange(t *testing.T) {
	t.Parallel()
	cluster, clip, other := startCluster(t), mediatest.Samples["regular"].Encode(t), mediatest.Samples["open-gop"].Encode(t)
	start, end := len(other), len(other)+len(clip)
	broadcast := fmt.Sprint("news~", start)
	cluster.publishBytes(cluster.Nodes, "news", other)
	publisher := cluster.startClient(cluster.Nodes, "publish", "news")
	publisher.writeInput(clip)
	cluster.waitForCommit(cluster.Nodes[0], "news", start+1)
	waitUntil(t, "the second broadcast is listed", func() bool { return len(cluster.listBroadcasts()) == 2 })
	whileLive := cluster.deriveReadToken("broadcast=" + broadcast)
	follower, err := cluster.HTTPClient.Get(fmt.Sprintf("%s/v1/streams/news/data?follow=true&offset=%d&token=%s", cluster.Nodes[0].URL, start+1, whileLive.Token))
	require.NoError(t, err)
	defer follower.Body.Close()
	publisher.requireSuccess()
	cluster.publishBytes(cluster.Nodes, "news", other)
	followed, err := io.ReadAll(follower.Body)
	require.NoError(t, err)
	requireEqualBytes(t, clip[1:], followed)

	expectedURLs := cluster.listSegmentURLs(cluster.Nodes[0], "replay.m3u8?broadcast="+broadcast)
	for _, viewer := range []testCluster{
		whileLive,
		whileLive.deriveReadToken("start_offset=0"),
		cluster.deriveReadToken(fmt.Sprintf("start_offset=%d&end_offset=%d", start, end)),
		cluster.withToken(cluster.runInDirectory("token", "--stream", "news", "--action", "read", "--broadcast", broadcast)),
	} {
		require.Equal(t, expectedURLs, viewer.listSegmentURLs(cluster.Nodes[1], "replay.m3u8"))
		require.Subset(t, expectedURLs, viewer.listSegmentURLs(cluster.Nodes[1], "index.m3u8"))
		for _, query := range []string{"", "follow=true", "start_time=2001-01-01T00:00:00Z", "end_offset=999999999", "end_time=" + time.Now().Add(time.Second).UTC().Format(time.RFC3339) + "&follow=true"} {
			requireEqualBytes(t, clip, viewer.requireStatus(http.MethodGet, "/news/data?"+query, http.StatusOK))
		}
		requireEqualBytes(t, clip, viewer.startClient(cluster.Nodes, "read", "news", "--follow", "--offset", fmt.Sprint(start)).requireSuccess())
		for _, path := range []string{
			"/news", "/news/epoch", "/news/data?offset=0", fmt.Sprint("/news/data?offset=", end+1), "/news/data?start=keyframe",
			"/news/hls/replay.m3u8?broadcast=news~0", fmt.Sprint("/news/hls/replay.m3u8?start_offset=", end), "/sports/data", "/../broadcasts?stream=news",
		} {
			viewer.requireStatus(http.MethodGet, path, http.StatusForbidden)
		}
		viewer.requireStatus(http.MethodPost, "/news/read-token?broadcast=news~0", http.StatusForbidden)
	}
	cluster.requireStatus(http.MethodPost, "/news/read-token?end_time=", http.StatusBadRequest)
}
