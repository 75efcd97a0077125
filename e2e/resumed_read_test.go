package e2e

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// cuttingRelay forwards connections to a node. It cuts the first reply that exceeds cutBytes there, and holds later connections until resume.
type cuttingRelay struct {
	address        string
	isCut, resumed chan struct{}
	cutOnce        sync.Once
}

func startCuttingRelay(t *testing.T, nodeAddress string, cutBytes int64) *cuttingRelay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	relay := &cuttingRelay{address: listener.Addr().String(), isCut: make(chan struct{}), resumed: make(chan struct{})}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay.forwardConnection(t, client, nodeAddress, cutBytes)
		}
	}()
	return relay
}

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (r *cuttingRelay) forwardConnection(t *testing.T, client net.Conn, nodeAddress string, cutBytes int64) {
	defer client.Close()
	if isClosed(r.isCut) {
		cutBytes = 1 << 60
		select {
		case <-r.resumed:
		case <-t.Context().Done():
			return
		}
	}
	server, err := net.Dial("tcp", nodeAddress)
	if err != nil {
		return
	}
	defer server.Close()
	go func() { _, _ = io.Copy(server, client) }()
	_, err = io.CopyN(client, server, cutBytes)
	if err == nil {
		_ = client.(*net.TCPConn).SetLinger(0) // After an orderly close, wget takes a truncated chunked body for a complete one.
		r.cutOnce.Do(func() { close(r.isCut) })
	}
}

// resumingDownload is a program that saves a URL to path across a cut.
type resumingDownload struct {
	*process
	description, path string
	relay             *cuttingRelay
	expected          []byte
}

// Each command takes the output path and the URL. curl resumes only in a second run.
var resumingCommands = map[string]string{
	"curl":    "curl -sSf -o %[1]s '%[2]s' || curl -sSf --continue-at - -o %[1]s '%[2]s'",
	"wget":    "wget -nv --tries 2 --waitretry 0 -O %s '%s'",
	"ffmpeg":  "ffmpeg" + ffmpegResumeOptions,
	"ffmpeg9": "ffmpeg9" + ffmpegResumeOptions,
}

const ffmpegResumeOptions = " -nostdin -v warning -xerror -reconnect 1 -reconnect_streamed 1 -reconnect_delay_max 0 -f data -i '%[2]s' -map 0 -c copy -f data %[1]s"

// startDownloads returns once each program's download of each query is cut at a random byte.
func (c testCluster) startDownloads(random *rand.Rand, queries ...string) (downloads []resumingDownload) {
	nodeURL, err := url.Parse(c.Nodes[0].URL)
	require.NoError(c.t, err)
	for _, query := range queries {
		path := "/v1/streams/news/data?" + query
		status, expected := c.sendRequest(c.Nodes[1], http.MethodGet, path)
		require.Equal(c.t, http.StatusOK, status, "%s: %.200s", query, expected)
		for _, program := range []string{"curl", "wget", "ffmpeg", "ffmpeg9"} {
			testenv.RequireProgram(c.t, program)
			download := resumingDownload{description: program + " " + query, path: filepath.Join(c.t.TempDir(), "output"), expected: expected}
			download.relay = startCuttingRelay(c.t, nodeURL.Host, 2000+random.Int64N(int64(len(expected))-2000))
			download.process = startProcess(c.t, exec.Command("sh", "-c", fmt.Sprintf(resumingCommands[program], download.path, "http://"+download.relay.address+path+"&token="+c.Token)))
			downloads = append(downloads, download)
		}
	}
	for _, download := range downloads {
		waitUntil(c.t, download.description+" is cut", func() bool { return isClosed(download.relay.isCut) })
	}
	return downloads
}

// finishDownloads requires the whole reply of ffmpeg, which follows redirects, if hasBytes is set.
func finishDownloads(t *testing.T, downloads []resumingDownload, hasBytes bool) {
	for _, download := range downloads {
		close(download.relay.resumed)
	}
	for _, download := range downloads {
		exitCode := download.waitForExit()
		saved, err := os.ReadFile(download.path)
		require.NoError(t, err, download.description)
		require.True(t, bytes.HasPrefix(download.expected, saved), "%s has saved other bytes", download.description)
		isFFmpeg := strings.HasPrefix(download.description, "ffmpeg") // It exits with 0 after a refused reconnect.
		if exitCode == 0 && !isFFmpeg || isFFmpeg && hasBytes {
			require.Equal(t, len(download.expected), len(saved), download.description)
		}
	}
}

func TestResumedReadHasTheUninterruptedReplyOrFails(t *testing.T) {
	t.Parallel()
	for seed, change := range []string{"nothing", "next broadcast", "deletion", "trim", "restart"} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			clip, nextClip := readFile(t, encodeClip(t, 4, h264Options+aacOptions)), readFile(t, encodeClip(t, 5, h264Options+aacOptions+"-vf hue=h=90"))
			var edits []func(*localcluster.Spec)
			if change == "trim" {
				edits = append(edits, withPromptRepair(func(settings *config.Node) { settings.Retention.MaxStreamSize = config.ByteSize(len(nextClip)) }))
			}
			cluster := startCluster(t, edits...)
			cluster.publishBytes(cluster.Nodes, "news", clip)
			start, end := "start_time=2001-01-01T00:00:00Z", fmt.Sprint("&end_offset=", len(clip))
			downloads := cluster.startDownloads(rand.New(rand.NewPCG(uint64(seed), 0)),
				"follow=true", "follow=true&start=keyframe", "follow=true&"+start, "start=keyframe"+end, start+end, "format=mp4", "format=mp4&"+start+end)
			if change == "deletion" {
				cluster.startClient(cluster.Nodes, "delete", "news").requireSuccess()
			}
			if change != "nothing" {
				cluster.publishBytes(cluster.Nodes, "news", nextClip)
			}
			switch change {
			case "trim":
				cluster.waitForStream(cluster.Nodes[0], "news", func(status protocol.StreamStatus) bool { return int(status.StartOffset) == len(clip) })
			case "restart":
				require.NoError(t, cluster.Nodes[0].Kill())
				cluster.startNode(cluster.Nodes[0])
			}
			finishDownloads(t, downloads, change != "deletion" && change != "trim")
		})
	}
}

// startPausedPublisher publishes the first half of clip, and returns its size.
func (c testCluster) startPausedPublisher(clip []byte) (publisher *process, byteCount int) {
	publisher, byteCount = c.startClient(c.Nodes, "publish", "news"), len(clip)/2/mpegts.PacketBytes*mpegts.PacketBytes
	publisher.writeInput(clip[:byteCount])
	c.waitForCommit(c.Nodes[0], "news", byteCount)
	return publisher, byteCount
}

// The first files end within a picture of a live stream, and the second ones at the end of a broadcast.
func TestMP4ThatWasRequestedBeforeItsEndIsNotResumedWithAnotherFile(t *testing.T) {
	t.Parallel()
	cluster, clip, random := startCluster(t), readFile(t, encodeClip(t, 4, h264Options+aacOptions)), rand.New(rand.NewPCG(0, 0))
	publisher, pauseOffset := cluster.startPausedPublisher(clip)
	formatQuery := func(endOffset int) string { return fmt.Sprint("format=mp4&end_offset=", endOffset) }
	downloads := cluster.startDownloads(random, "format=mp4", formatQuery(pauseOffset), formatQuery(len(clip)))
	path := "/v1/streams/news/data?" + formatQuery(len(clip))
	_, header, _ := cluster.openWithHeaders(path, "Range", "bytes=0-")
	require.Equal(t, "true", header.Get(protocol.IncompleteHeader), "the target of the redirect")
	cluster.openWithHeaders(path)
	publisher.writeInput(clip[pauseOffset:])
	publisher.requireSuccess()
	downloads = append(downloads, cluster.startDownloads(random, formatQuery(2*len(clip)))...)
	cluster.publishBytes(cluster.Nodes, "news", clip)
	finishDownloads(t, downloads, true)

	// The final file of such a URL still has ranges for a client that identifies it.
	_, header, body := cluster.openWithHeaders(path, "Range", "bytes=0-")
	whole := readAll(t, body)
	require.Empty(t, header.Get(protocol.IncompleteHeader))
	_, _, body = cluster.openWithHeaders(path, "Range", "bytes=500-", "If-Range", header.Get("ETag"))
	requireEqualBytes(t, whole[500:], readAll(t, body))
	status, _, _ := cluster.openWithHeaders(path + "&file_version=1000")
	require.Equal(t, http.StatusConflict, status)
}

// The URL began at offset 0 before the deletion.
func TestMP4WhoseStartHasMovedIsSoughtOnlyThroughItsRedirect(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t), readFile(t, encodeClip(t, 2, h264Options+aacOptions))
	cluster.publishBytes(cluster.Nodes, "news", clip)
	cluster.startClient(cluster.Nodes, "delete", "news").requireSuccess()
	cluster.publishBytes(cluster.Nodes, "news", clip)
	path := fmt.Sprint("/v1/streams/news/data?format=mp4&start_time=2001-01-01T00:00:00Z&end_offset=", 2*len(clip))

	status, _, _ := cluster.openWithHeaders(path, "Range", "bytes=500-")
	require.Equal(t, http.StatusConflict, status)
	status, header, body := cluster.openWithHeaders(path, "Range", "bytes=0-")
	require.Equal(t, http.StatusPartialContent, status)
	require.Equal(t, "bytes", header.Get("Accept-Ranges"))
	_, whole := cluster.sendRequest(cluster.Nodes[0], http.MethodGet, path)
	requireEqualBytes(t, whole, readAll(t, body))
}

// A browser starts with bytes=0-, and continues at the redirect's target after a pause or a reset.
func TestMP4WithoutAnEndIsResumedThroughItsRedirect(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t), readFile(t, encodeClip(t, 2, h264Options+aacOptions))
	cluster.publishBytes(cluster.Nodes, "news", clip)
	_, whole := cluster.sendRequest(cluster.Nodes[0], http.MethodGet, "/v1/streams/news/data?format=mp4")
	requireRange := func(target string, firstByte int) (finalURL string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, target, nil)
		require.NoError(t, err)
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", firstByte))
		response, err := cluster.HTTPClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusPartialContent, response.StatusCode, request.URL.RawQuery)
		requireEqualBytes(t, whole[firstByte:], readAll(t, response.Body))
		return response.Request.URL.String()
	}
	var finalURLs []string
	for _, query := range []string{"", "&start_time=2001-01-01T00:00:00Z", "&end_time=2101-01-01T00:00:00Z", fmt.Sprint("&end_offset=", 3*len(clip))} {
		finalURLs = append(finalURLs, requireRange(cluster.Nodes[0].URL+"/v1/streams/news/data?format=mp4&token="+cluster.Token+query, 0))
	}
	cluster.publishBytes(cluster.Nodes, "news", clip)
	for _, finalURL := range finalURLs {
		requireRange(finalURL, 500)
	}
}

// curl and wget send no If-Range, and resume a reply in spite of its Accept-Ranges.
func TestKnownIssueIncompleteMP4IsNotResumedOnAnotherNode(t *testing.T) {
	const message = "the status of the resumed request"
	knownissue.ExpectFailure(t, "K1842", message)
	cluster, clip := startCluster(t), readFile(t, encodeClip(t, 4, h264Options+aacOptions))
	publisher, pauseOffset := cluster.startPausedPublisher(clip)
	path := fmt.Sprint("/v1/streams/news/data?format=mp4&end_offset=", len(clip))
	status, _ := cluster.sendRequest(cluster.Nodes[0], http.MethodGet, path)
	require.Equal(t, http.StatusOK, status)
	publisher.writeInput(clip[pauseOffset:])
	publisher.requireSuccess()
	status, _, _ = cluster.openWithHeaders(path, "Range", "bytes=500-")
	require.Equal(t, http.StatusConflict, status, message)
}
