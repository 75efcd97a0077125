package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

const nginxConfigFormat = `daemon off; master_process off; pid pid; events {}
http {
  access_log off;
  client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
  proxy_cache_path cache keys_zone=hls:1m;
  server {
    listen unix:%s;
    location / { proxy_pass %s; proxy_cache hls; add_header X-Cache $upstream_cache_status; }
  }
}`

// startCachingProxy returns a client whose requests go to originURL through nginx.
func startCachingProxy(t *testing.T, originURL string) *http.Client {
	directory := t.TempDir()
	socketPath := filepath.Join(directory, "socket")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), fmt.Appendf(nil, nginxConfigFormat, socketPath, originURL), 0o600))
	startProcess(t, exec.Command(testenv.RequireProgram(t, "nginx"), "-e", "stderr", "-p", directory, "-c", "nginx.conf"))
	dialProxy := func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", socketPath) }
	waitUntil(t, "nginx listens", func() bool {
		conn, err := dialProxy(t.Context(), "", "")
		return err == nil && conn.Close() == nil
	})
	return &http.Client{Transport: &http.Transport{DialContext: dialProxy, DisableKeepAlives: true}}
}

func TestProxyCachesNoAuthorizedReply(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.publishBytes(cluster.Nodes, "news", mediatest.Samples["regular"].Encode(t))
	proxy := startCachingProxy(t, cluster.Nodes[0].URL)
	requireReply := func(file, headerToken, expected string) []byte {
		request, err := http.NewRequest(http.MethodGet, cluster.Nodes[0].URL+"/v1/streams/news/hls/"+file, nil)
		require.NoError(t, err)
		if headerToken != "" {
			request.Header.Set("Authorization", "Bearer "+headerToken)
		}
		response, err := proxy.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, expected, fmt.Sprint(response.StatusCode, " ", response.Header.Get("X-Cache")), file)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return body
	}
	var segment string
	for _, file := range []string{"index.m3u8", "replay.m3u8"} {
		segment = string(regexp.MustCompile(`\S+\.ts\S+`).Find(requireReply(file, cluster.Token, "200 MISS")))
		requireReply(file, "", "401 ")
	}
	requireReply(segment, cluster.Token, "200 MISS")
	requireReply(segment, "", "200 MISS") // This and the next are the replies after the redirect.
	requireReply(segment, "", "200 HIT")
}

func TestInputThatHLSCannotServeIsExplainedToPublisherAndViewer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest)
	publisher := cluster.startClient(cluster.Nodes, "publish", "text")
	publisher.writeInput([]byte("no video"))
	publisher.requireSuccess()
	require.Contains(t, string(publisher.stderr.getBytes()), "warning: the input is not MPEG-TS")
	for _, file := range []string{"index.m3u8", "replay.m3u8"} {
		status, body := cluster.sendRequest(cluster.Nodes[1], http.MethodGet, "/v1/streams/text/hls/"+file)
		require.Equal(t, http.StatusBadRequest, status)
		require.Contains(t, string(body), "has no keyframe in offsets [0, 8): HLS needs MPEG-TS")
	}

	clip := encodeClip(t, 1, h264Options+"-map 1 -c:a ac3")
	agent, agentURL := cluster.startAgent(cluster.Nodes, "agent", "srt")
	for _, url := range []string{agentURL, formatDirectURL(cluster.Nodes[0], "srt", "direct", cluster.Token)} {
		startFFmpeg(t, clip, url).requireSuccess()
	}
	waitForDiagnostic(agent, "the audio codec is AC-3")
	waitUntil(t, "the node logs the warning", func() bool {
		return regexp.MustCompile("the audio codec is AC-3").Match(readFile(t, cluster.Nodes[0].LogFile))
	})
}

func TestPlaylistOfAnOffsetRangeHasOnlyThatSession(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t), mediatest.Samples["regular"].Encode(t)
	other := mediatest.Samples["open-gop"].Encode(t)
	for _, input := range [][]byte{other, clip, other} {
		cluster.publishBytes(cluster.Nodes, "news", input)
	}
	url := fmt.Sprintf("%s/v1/streams/news/hls/replay.m3u8?start_offset=%d&end_offset=%d&token=%s", cluster.Nodes[3].URL, len(other), len(other)+len(clip), cluster.Token)
	require.Equal(t, hashDecodedFrames(t, "-", clip), hashDecodedFrames(t, url, nil))
}
