package e2e

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/media/llhls"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

var (
	mediaURLPattern = regexp.MustCompile(`[\w.-]+\?expires=(\d+)[^"\s]+`)
	viewerPattern   = regexp.MustCompile(`expires=\d+&viewer=[^&]+`)
)

// publishOpenBroadcast returns once node has 12 s of stream "news".
func (c testCluster) publishOpenBroadcast(node *localcluster.Node) {
	data := readFile(c.t, encodeClip(c.t, 12, h264Options+aacOptions))
	c.startClient(c.Nodes, "publish", "news").writeInput(data)
	c.waitForCommit(node, "news", len(data))
}

// requestWithoutRedirect requests a file below hls/ of stream "news" without a token, and discards the body.
func (c testCluster) requestWithoutRedirect(httpClient *http.Client, node *localcluster.Node, file string) (status int, header http.Header) {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, node.URL+"/v1/streams/news/hls/"+file, nil)
	require.NoError(c.t, err)
	response, err := httpClient.Transport.RoundTrip(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, response.Header
}

func TestNoListedURLOutlastsItsToken(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	node, token := cluster.Nodes[1], issueStreamToken(t, cluster.Keyring, "news", auth.ActionRead, 8760*time.Hour)
	cluster.publishOpenBroadcast(node)
	claims, err := cluster.Keyring.ParseToken(token)
	require.NoError(t, err)
	expired := claims
	expired.ExpiresAt = time.Now().Add(-time.Minute)
	getStatus := func(file string) int {
		status, _ := cluster.requestWithoutRedirect(cluster.HTTPClient, node, file)
		return status
	}
	var viewerURLs []string
	for _, name := range []string{"index.m3u8", "replay.m3u8", "live.m3u8"} {
		playlist, _ := cluster.getLiveFile(node, name+"?token="+token, http.StatusOK)
		require.NotContains(t, playlist, token)
		matches := mediaURLPattern.FindAllStringSubmatch(playlist, -1)
		require.Len(t, matches, strings.Count(playlist, "#EXTINF")+strings.Count(playlist, "URI="), playlist)
		for _, match := range matches {
			url, scope := match[0], strings.Split(match[0], "?")[0]
			if file, isLiveFile := llhls.ParseFile(scope); isLiveFile {
				scope = file.GetScope()
			}
			expiredQuery := cluster.Keyring.SignSegmentPath(claims.KeyID, "news/"+scope, expired.ExpiresAt)
			require.Equal(t, http.StatusForbidden, getStatus(strings.Split(url, "?")[0]+"?"+expiredQuery), "%s with an expired shared URL", url)
			seconds, _ := strconv.ParseInt(match[1], 10, 64) // The pattern allows only digits.
			if strings.HasPrefix(url, "part-") {
				require.Less(t, time.Until(time.Unix(seconds, 0)), 20*time.Second, url)
				continue
			}
			require.Equal(t, claims.ExpiresAt.Unix(), seconds, url)
			require.Less(t, getStatus(url), http.StatusBadRequest, url)
			require.Equal(t, http.StatusForbidden, getStatus(viewerPattern.ReplaceAllString(url, cluster.Keyring.SignViewer(expired, "news"))), "%s after the expiry", url)
			require.Equal(t, http.StatusForbidden, getStatus(strings.Replace(url, "&viewer=", "&other=", 1)), "%s without its viewer", url)
			viewerURLs = append(viewerURLs, url)
		}
	}
	cluster.startClient(cluster.Nodes[1:2], "token", "revoke", token).requireSuccess()
	for _, url := range viewerURLs {
		require.Equal(t, http.StatusForbidden, getStatus(url), "%s after the revocation", url)
	}
}

func TestViewersShareTheSegmentsOfACachingProxyUntilADeletion(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	origin := cluster.Nodes[0]
	cluster.publishOpenBroadcast(origin)
	proxy := startCachingProxy(t, origin.URL)
	var viewerURLs []string
	for _, name := range []string{"index.m3u8", "replay.m3u8", "live.m3u8"} {
		for index, lifetime := range []time.Duration{time.Hour, 1000 * time.Hour} {
			playlist, _ := cluster.getLiveFile(cluster.Nodes[index], name+"?token="+issueStreamToken(t, cluster.Keyring, "news", auth.ActionRead, lifetime), http.StatusOK)
			urls := regexp.MustCompile(`(?m)^[^#\n].*`).FindAllString(playlist, -1)
			url := urls[len(urls)-2]
			requestedAt := time.Now()
			status, header := cluster.requestWithoutRedirect(proxy, origin, url)
			require.Equal(t, http.StatusFound, status, url)
			match := mediaURLPattern.FindStringSubmatch(header.Get("Location"))
			require.NotNil(t, match, "the shared URL has no expiry")
			seconds, _ := strconv.ParseInt(match[1], 10, 64) // The pattern allows only digits.
			expiresAt := time.Unix(seconds, 0)
			require.WithinRange(t, expiresAt, requestedAt.Add(time.Hour), time.Now().Add(2*time.Hour), url)
			status, header = cluster.requestWithoutRedirect(proxy, origin, header.Get("Location"))
			require.Equal(t, http.StatusOK, status, url)
			require.Equal(t, index > 0 || name == "replay.m3u8", header.Get("X-Cache") == "HIT", url)
			var maxAgeSeconds int
			_, err := fmt.Sscanf(header.Get("Cache-Control"), "public, max-age=%d", &maxAgeSeconds)
			require.NoError(t, err)
			if header.Get("X-Cache") != "HIT" { // A hit repeats the header of an earlier request.
				require.LessOrEqual(t, float64(maxAgeSeconds), expiresAt.Sub(requestedAt).Seconds(), url)
			}
			require.LessOrEqual(t, maxAgeSeconds, 2*60*60)
			viewerURLs = append(viewerURLs, url)
		}
	}
	require.NoError(t, client.DeleteStream(t.Context(), client.Config{Servers: []string{origin.URL}, Token: cluster.Token}, "news"))
	for _, url := range viewerURLs {
		waitUntil(t, url+" is gone", func() bool {
			status, _ := cluster.requestWithoutRedirect(proxy, origin, url)
			return status == http.StatusNotFound
		})
	}
}

func TestAllNodesListTheSameSegmentURLs(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.publishBytes(cluster.Nodes, "news", mediatest.Samples["regular"].Encode(t))
	for _, name := range []string{"index.m3u8", "replay.m3u8"} {
		expected, _ := cluster.getLiveFile(cluster.Nodes[0], name+"?token="+cluster.Token, http.StatusOK)
		actual, _ := cluster.getLiveFile(cluster.Nodes[2], name+"?token="+cluster.Token, http.StatusOK)
		require.Equal(t, expected, actual)
		cluster.getLiveFile(cluster.Nodes[1], mediaURLPattern.FindString(expected), http.StatusOK)
	}
}

// Retention is immediate: there is no grace period as in RFC 8216, section 6.2.2.
func TestSegmentURLFailsOnceRetentionRemovesItsSegment(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.Retention.MaxAge = 10 * time.Second }
	})
	cluster.publishBytes(cluster.Nodes, "news", mediatest.Samples["regular"].Encode(t))
	requestFile := func(file string) (int, []byte) {
		return cluster.sendRequest(cluster.Nodes[0], http.MethodGet, "/v1/streams/news/hls/"+file)
	}
	_, playlist := requestFile("replay.m3u8")
	segmentURI := string(regexp.MustCompile(`(?m)^[^#\n].*`).Find(playlist))
	code, _ := requestFile(segmentURI)
	require.Equal(t, http.StatusOK, code)
	for _, file := range []string{"replay.m3u8", segmentURI} {
		waitUntil(t, file+" is gone", func() bool {
			code, _ := requestFile(file)
			return code == http.StatusGone
		})
	}
}

func TestActivationOfASigningKeyChangesNoSegmentURL(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useProductionConfiguration)
	cluster.publishBytes(cluster.Nodes, "news", mediatest.Samples["regular"].Encode(t))
	listPlaylists := func() (playlists []string) {
		for _, file := range []string{"index.m3u8", "replay.m3u8"} {
			code, body := cluster.sendRequest(cluster.Nodes[0], http.MethodGet, "/v1/streams/news/hls/"+file)
			require.Equal(t, http.StatusOK, code, "%s", body)
			playlists = append(playlists, string(body))
		}
		return playlists
	}
	expected := listPlaylists()
	cluster.runInDirectory("token", "key", "activate", cluster.runInDirectory("token", "key", "add"))
	cluster.distributeCredentials()
	require.Equal(t, expected, listPlaylists())
}
