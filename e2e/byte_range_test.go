package e2e

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// openWithHeaders requests path with the cluster's token, and with headers as pairs of name and value.
func (c testCluster) openWithHeaders(path string, headers ...string) (status int, header http.Header, body io.Reader) {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.Nodes[3].URL+path, nil)
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := c.HTTPClient.Do(request)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { response.Body.Close() })
	return response.StatusCode, response.Header, response.Body
}

func readAll(t *testing.T, reader io.Reader) []byte {
	t.Helper()
	data, err := io.ReadAll(reader)
	require.NoError(t, err)
	return data
}

func TestRangeHeaderSelectsBytesOfARecording(t *testing.T) {
	t.Parallel()
	cluster, data := startCluster(t), generateRandomBytes(3_000_000)
	cluster.publishBytes(cluster.Nodes, "news", data[:1_000_000])
	cluster.publishBytes(cluster.Nodes, "news", data[1_000_000:])
	for _, test := range []struct {
		query, byteRange, condition string
		expectedStatus              int
		expectedRange               string
		expected                    []byte
	}{
		{"", "bytes=0-", "", 206, "bytes 0-2999999/3000000", data},
		{"", "bytes=0-1", "", 206, "bytes 0-1/3000000", data[:2]},
		{"", "bytes=999999-1000000", "", 206, "bytes 999999-1000000/3000000", data[999_999:1_000_001]},
		{"", "bytes=2999999-99999999999999999999999", "", 206, "bytes 2999999-2999999/3000000", data[2_999_999:]},
		{"", "bytes=-5", "", 206, "bytes 2999995-2999999/3000000", data[2_999_995:]},
		{"offset=100&end_offset=300", "bytes=50-", "", 206, "bytes 50-199/200", data[150:300]},
		{"offset=100&end_offset=300", "bytes=-999", "", 206, "bytes 0-199/200", data[100:300]},
		{"offset=100&end_offset=300", "bytes=250-", "", 416, "bytes */200", nil},
		{"start_time=2001-01-01T00:00:00Z", "bytes=7-", "", 206, "bytes 7-2999999/3000000", data[7:]},
		{"", "bytes=7-", `"0-3000000"`, 206, "bytes 7-2999999/3000000", data[7:]},
		{"", "bytes=7-", `"0-1000000"`, 200, "", data},
		{"", "bytes=1-2,5-6", "", 200, "", data},
		{"", "frames=1-2", "", 200, "", data},
		{"", "bytes=3000000-", "", 416, "bytes */3000000", nil},
		{"", "bytes=3000001-", "", 416, "", nil},
		{"", "bytes=-0", "", 416, "bytes */3000000", nil},
		{"", "bytes=5-4", "", 400, "", nil},
		{"", "bytes=x", "", 400, "", nil},
		{"follow=true", "bytes=0-", "", 200, "", data},
		{"follow=true&offset=10&broadcast_offset=1000000", "bytes=5-", "", 206, "bytes 5-9007199254740990/9007199254740991", data[15:]},
		{"follow=true&offset=10&broadcast_offset=0", "bytes=5-", "", 206, "bytes 5-9007199254740990/9007199254740991", data[15:1_000_000]},
		{"follow=true&offset=10", "bytes=999991-", "", 206, "bytes 999991-9007199254740990/9007199254740991", data[1_000_001:]},
		{"follow=true&offset=10", "bytes=999990-", "", 409, "", nil},
		{"follow=true&end_offset=20", "bytes=5-", "", 206, "bytes 5-9007199254740990/9007199254740991", data[5:20]},
		{"follow=true", "bytes=5-9", "", 206, "bytes 5-9/*", data[5:10]},
		{"follow=true", "bytes=3000000-", "", 416, "", nil},
		{"follow=true", "bytes=-5", "", 416, "", nil},
		{"follow=true&start=keyframe", "bytes=5-", "", 409, "", nil},
		{"format=chunks", "bytes=5-", "", 409, "", nil},
	} {
		status, header, body := cluster.openWithHeaders("/v1/streams/news/data?"+test.query, "Range", test.byteRange, "If-Range", test.condition)
		description, actual := test.query+" "+test.byteRange+" "+test.condition, readAll(t, body)
		require.Equal(t, test.expectedStatus, status, "%s: %.200s", description, actual)
		require.Equal(t, test.expectedRange, header.Get("Content-Range"), description)
		if test.expected != nil {
			requireEqualBytes(t, test.expected, actual)
			require.Equal(t, "bytes", header.Get("Accept-Ranges"), description)
			require.Empty(t, header.Get(protocol.IncompleteHeader), description)
		}
	}
}

func TestRangeHeaderResumesAfterATrimOrIsRefused(t *testing.T) {
	t.Parallel()
	cluster, data := startCluster(t), generateRandomBytes(2000)
	cluster.publishBytes(cluster.Nodes, "news", data[:1000])
	cluster.startClient(cluster.Nodes, "delete", "news").requireSuccess()
	cluster.publishBytes(cluster.Nodes, "news", data[1000:])

	status, _, body := cluster.openWithHeaders("/v1/streams/news/data", "Range", "bytes=1500-")
	require.Equal(t, http.StatusPartialContent, status)
	requireEqualBytes(t, data[1500:], readAll(t, body))
	// This URL began at offset 0 before the deletion, and begins at 1000 now.
	status, _, body = cluster.openWithHeaders("/v1/streams/news/data?start_time=2001-01-01T00:00:00Z", "Range", "bytes=500-")
	require.Equal(t, http.StatusConflict, status)
	require.Contains(t, string(readAll(t, body)), "may have moved the start")
}

// The next chunk may be a keyframe before start_time, from which a resumed read would count.
func TestRawReadWaitsForTheChunkAfterItsStartTime(t *testing.T) {
	t.Parallel()
	stream := startCluster(t).startTimedStream("news")
	stream.writeChunks(1)
	require.NoError(t, stream.publisher.Flush(t.Context()))
	var match [][]byte
	waitUntil(t, "the broadcast is listed", func() bool {
		_, _, body := stream.openWithHeaders("/v1/broadcasts?stream=news")
		match = regexp.MustCompile(`"started_at":"([^"]+)"`).FindSubmatch(readAll(t, body))
		return match != nil
	})
	chunkTime, err := time.Parse(time.RFC3339, string(match[1]))
	require.NoError(t, err)
	path, requestedAt := "/v1/streams/news/data?follow=true&start_time="+formatTimeAfter(chunkTime, 0.001), time.Now()

	status, _, _ := stream.openWithHeaders(path)
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.GreaterOrEqual(t, time.Since(requestedAt), 3*time.Second)

	// A busy host may delay one request, but two waits of 3 s in a row would delay each.
	waitUntil(t, "the waits for start_time and end_time overlap", func() bool {
		requestedAt := time.Now()
		status, _, _ := stream.openWithHeaders("/v1/streams/news/data?start_time=" + formatTimeAfter(chunkTime, 0.001) + "&end_time=" + formatTimeAfter(requestedAt, 1))
		require.Equal(t, http.StatusServiceUnavailable, status)
		return time.Since(requestedAt) < 6*time.Second
	})

	stream.writeChunks(1)
	require.NoError(t, stream.publisher.Flush(t.Context()))
	status, _, body := stream.openWithHeaders(path, "Range", "bytes=995-1004")
	require.Equal(t, http.StatusPartialContent, status)
	requireEqualBytes(t, stream.data[995:1005], readAll(t, body))
}

// startDroppingRelay forwards connections to address, and closes each after maxReplyBytes from there.
func startDroppingRelay(t *testing.T, address string, maxReplyBytes int64) (relayAddress string, connectionCount *atomic.Int64) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	connectionCount = new(atomic.Int64)
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			connectionCount.Add(1)
			go func() {
				defer client.Close()
				server, err := net.Dial("tcp", address)
				if err != nil {
					return
				}
				defer server.Close()
				go func() { _, _ = io.Copy(server, client) }()
				_, _ = io.CopyN(client, server, maxReplyBytes)
			}()
		}
	}()
	return listener.Addr().String(), connectionCount
}

func TestFFmpegFollowerReconnectsAtItsPosition(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t), readFile(t, encodeClip(t, 10, h264Options+aacOptions))
	cluster.publishBytes(cluster.Nodes, "news", clip)
	nodeURL, err := url.Parse(cluster.Nodes[0].URL)
	require.NoError(t, err)
	for _, program := range []string{"ffmpeg", "ffmpeg9"} {
		address, connectionCount := startDroppingRelay(t, nodeURL.Host, int64(len(clip)/4))
		arguments := fmt.Sprintf("-v warning -reconnect 1 -reconnect_streamed 1 -f data -i http://%s/v1/streams/news/data?follow=true&token=%s -map 0 -c copy -f data -", address, cluster.Token)
		testenv.RequireProgram(t, program)
		requireEqualBytes(t, clip, startProcess(t, exec.Command(program, strings.Fields(arguments)...)).requireSuccess())
		require.GreaterOrEqual(t, connectionCount.Load(), int64(4))
	}
}

func TestRangeHeaderSelectsBytesOfAnHLSSegment(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.publishBytes(cluster.Nodes, "news", readFile(t, encodeClip(t, 4, h264Options+aacOptions)))
	_, playlist := cluster.sendRequest(cluster.Nodes[3], http.MethodGet, "/v1/streams/news/hls/replay.m3u8")
	path := "/v1/streams/news/hls/" + string(regexp.MustCompile(`(?m)^[^#\n].*`).Find(playlist))
	_, segment := cluster.sendRequest(cluster.Nodes[3], http.MethodGet, path)
	for byteRange, expected := range map[string][]byte{"0-1": segment[:2], "1000-": segment[1000:], "187-20000": segment[187:20001], "-189": segment[len(segment)-189:]} {
		status, _, body := cluster.openWithHeaders(path, "Range", "bytes="+byteRange)
		require.Equal(t, http.StatusPartialContent, status, byteRange)
		requireEqualBytes(t, expected, readAll(t, body))
	}
}

func TestLongPlaylistIsCompressed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	require.NoError(t, cluster.publishFrames(t.Context(), cluster.Nodes, "news", encodeFrameChunks(t, "-t 200 -s 64x64 -g 30"), time.Hour))
	const path = "/v1/streams/news/hls/replay.m3u8"
	_, header, body := cluster.openWithHeaders(path, "Accept-Encoding", "gzip;q=0")
	text := readAll(t, body)
	require.Empty(t, header.Get("Content-Encoding"))

	_, header, body = cluster.openWithHeaders(path, "Accept-Encoding", "gzip, br")
	compressed := readAll(t, body)
	require.Equal(t, "gzip", header.Get("Content-Encoding"))
	require.Contains(t, header.Values("Vary"), "Accept-Encoding")
	require.Less(t, len(compressed), len(text)/2)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	require.Equal(t, string(text), string(readAll(t, reader)))
}
