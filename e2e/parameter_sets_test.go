package e2e

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/protocol"
)

func TestOutputsJoinAfterParameterSetsThatWereSentOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest)
	node, input := cluster.Nodes[4], mediatest.DeleteRepeatedSets(readFile(t, encodeClip(t, 30, h264Options+aacOptions)))
	expected := decodeVideo(t, "ffmpeg", writeTemporaryMP4(t, input))
	keyframes := slices.DeleteFunc(mediatest.SplitLog(t, input), func(chunk protocol.Chunk) bool { return chunk.Flags == 0 })
	joinOffset := int(keyframes[len(keyframes)-3].Offset)
	publisher := cluster.startClient(cluster.Nodes, "publish", "news")
	publisher.writeInput(input[:joinOffset])
	cluster.waitForCommit(node, "news", joinOffset)

	playlist, _ := cluster.getLiveFile(node, "live.m3u8?token="+cluster.Token, http.StatusOK)
	var window string
	for _, file := range slices.DeleteFunc(liveFilePattern.FindAllString(playlist, -1), func(file string) bool { return strings.HasPrefix(file, "part") }) {
		data, _ := cluster.getLiveFile(node, file, http.StatusOK)
		window += data
	}
	pictures := decodeVideo(t, "ffmpeg", writeTemporaryMP4(t, []byte(window)))
	require.Greater(t, len(pictures), 100)
	require.Subset(t, expected, pictures)

	reader := startCapture(t, "ffmpeg", "", formatOutputURL(node, "rtmp", "news", cluster.Token))
	waitUntil(t, "the reader has a keyframe", func() bool {
		info, err := os.Stat(reader.path)
		return err == nil && info.Size() > 1000
	})
	publisher.writeInput(input[joinOffset:])
	publisher.requireSuccess()
	reader.waitForExit()
	require.Contains(t, decodeVideo(t, "ffmpeg", reader.path), expected[len(expected)-1])

	status, file := cluster.sendRequest(node, http.MethodGet, fmt.Sprint("/v1/streams/news/data?format=mp4&offset=", joinOffset))
	require.Equal(t, http.StatusOK, status)
	require.Equal(t, expected[len(expected)-3*25:], decodeVideo(t, "ffmpeg", writeTemporaryMP4(t, file)))
}

func TestOutputsJoinAfterAProgramConfigElementThatWasSentOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest)
	node, input := cluster.Nodes[4], mediatest.Samples["aac-program-config"].Encode(t)
	keyframes := slices.DeleteFunc(mediatest.SplitLog(t, input), func(chunk protocol.Chunk) bool { return chunk.Flags == 0 })
	joinOffset := int(keyframes[3].Offset)
	publisher := cluster.startClient(cluster.Nodes, "publish", "news")
	publisher.writeInput(input[:joinOffset])
	cluster.waitForCommit(node, "news", joinOffset)
	reader := startCapture(t, "ffmpeg", "", formatOutputURL(node, "rtmp", "news", cluster.Token))
	waitUntil(t, "the reader has a keyframe", func() bool {
		info, err := os.Stat(reader.path)
		return err == nil && info.Size() > 1000
	})
	publisher.writeInput(input[joinOffset:])
	publisher.requireSuccess()
	reader.waitForExit()
	_, file := cluster.sendRequest(node, http.MethodGet, fmt.Sprint("/v1/streams/news/data?format=mp4&offset=", joinOffset))
	for _, output := range [][]byte{readFile(t, reader.path), file} {
		tracks := mediatest.HashDecodedFrames(t, output)
		require.Len(t, tracks, 2)
		require.Greater(t, len(tracks[1]), 80, "the audio frames of 2 s")
	}
}
