package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

func writeTemporaryMP4(t *testing.T, data []byte) string {
	path := filepath.Join(t.TempDir(), "file.mp4")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return path
}

func TestMP4HasEverySessionAndCanBeSought(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	clips := []string{encodeClip(t, 4, h264Options+aacOptions), encodeClip(t, 3, h264Options+aacOptions+"-vf hue=h=90")}
	var pictures []string
	for _, clip := range clips {
		cluster.publishBytes(cluster.Nodes, "news", readFile(t, clip))
		pictures = append(pictures, decodeVideo(t, "ffmpeg", clip)...)
	}
	node, secondOffset := cluster.Nodes[4], len(readFile(t, clips[0]))
	endOffset := secondOffset + len(readFile(t, clips[1]))
	getFile := func(query string, expectedStatus int) []byte {
		status, body := cluster.sendRequest(node, http.MethodGet, "/v1/streams/news/data?"+query)
		require.Equal(t, expectedStatus, status, "%.200s", body)
		return body
	}
	whole := getFile("format=mp4", http.StatusOK)
	requireEqualBytes(t, whole, cluster.startClient(cluster.Nodes, "read", "news", "--format", "mp4").requireSuccess())
	thumbnail := getFile("format=thumbnail&start=keyframe", http.StatusOK)
	requireEqualBytes(t, thumbnail, cluster.startClient(cluster.Nodes, "read", "news", "--format", "thumbnail", "--latest-keyframe").requireSuccess())
	for _, program := range []string{"ffmpeg", "ffmpeg9"} {
		require.Equal(t, pictures, decodeVideo(t, program, writeTemporaryMP4(t, whole)))
		require.Equal(t, pictures[100:], decodeVideo(t, program, writeTemporaryMP4(t, getFile(fmt.Sprint("format=mp4&offset=", secondOffset), http.StatusOK))))
		require.Equal(t, pictures[150:151], decodeVideo(t, program, writeTemporaryMP4(t, thumbnail)))
	}
	requireContinuousTimes(t, writeTemporaryMP4(t, whole), 0.2)
	getFile("format=mp4&follow=true", http.StatusBadRequest)

	// Only a range with a fixed end always has the same bytes.
	fixedPath := fmt.Sprint("news/data?format=mp4&end_offset=", endOffset)
	_, header, body := cluster.openWithHeaders("/v1/streams/"+fixedPath, "Range", "bytes=70000-139999")
	requireEqualBytes(t, whole[70_000:140_000], readAll(t, body))
	require.Empty(t, header.Get(protocol.IncompleteHeader))
	status, _, _ := cluster.openWithHeaders("/v1/streams/news/data?format=mp4", "Range", "bytes=70000-139999")
	require.Equal(t, http.StatusConflict, status)
	cluster.startBrowserScript("mp4_seek.js", fixedPath, "7").requireSuccess()

	// A range that an open stream has not reached gives the frames so far, and says so.
	publisher := cluster.startClient(cluster.Nodes, "publish", "open")
	publisher.writeInput(readFile(t, clips[0]))
	cluster.waitForCommit(node, "open", secondOffset)
	reader := cluster.startClient(cluster.Nodes, "read", "open", "--format", "mp4", "--end-offset", fmt.Sprint(endOffset))
	reader.requireFailure("incomplete")
	require.True(t, slices.Equal(pictures[:100], decodeVideo(t, "ffmpeg", writeTemporaryMP4(t, reader.stdout.getBytes()))))
}

// A pipe delivers a large picture in several reads, and each becomes a chunk.
func TestMP4OmitsAPictureThatItsRangeCuts(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	input := mediatest.Samples["video-only"].Encode(t)
	node, keyframeOffset := cluster.Nodes[0], int(mediatest.SplitLog(t, input)[50].Offset)
	cutOffset := keyframeOffset + 6*mpegts.PacketBytes
	requirePictureCount := func(endOffset, expectedCount int) {
		status, body := cluster.sendRequest(node, http.MethodGet, fmt.Sprint("/v1/streams/news/data?format=mp4&end_offset=", endOffset))
		require.Equal(t, http.StatusOK, status, "%.200s", body)
		require.Equal(t, mediatest.HashDecodedFrames(t, input)[0][:expectedCount], mediatest.HashDecodedFrames(t, body)[0])
		requireEqualBytes(t, body, cluster.startClient(cluster.Nodes, "read", "news", "--format", "mp4", "--end-offset", fmt.Sprint(endOffset)).requireSuccess())
	}
	publisher := cluster.startClient(cluster.Nodes, "publish", "news")
	publisher.writeInput(input[:cutOffset])
	cluster.waitForCommit(node, "news", cutOffset)
	requirePictureCount(cutOffset, 50)
	status, body := cluster.sendRequest(node, http.MethodGet, "/v1/streams/news/data?format=thumbnail&start=keyframe")
	require.Equal(t, http.StatusServiceUnavailable, status, "%.200s", body)

	publisher.writeInput(input[cutOffset:])
	cluster.waitForCommit(node, "news", len(input))
	requirePictureCount(cutOffset, 50)
}

func TestMP4KeepsMP2AndNamesAnOmittedTrack(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.publishBytes(cluster.Nodes, "news", readFile(t, encodeClip(t, 1, h264Options+"-map 1 -map 1 -c:a mp2 ")))
	_, header, body := cluster.openWithHeaders("/v1/streams/news/data?format=mp4")
	require.Len(t, mediatest.HashDecodedFrames(t, readAll(t, body)), 2)
	require.Equal(t, "audio 2 (MP2)", header.Get(protocol.OmittedTracksHeader))
	reader := cluster.startClient(cluster.Nodes, "read", "news", "--format", "mp4")
	reader.requireSuccess()
	require.Contains(t, string(reader.stderr.getBytes()), "omits these tracks, which --format raw has: audio 2 (MP2)")
}
