package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestCodecsDecodeFrameForFrameFromReadsAndHLS(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest)
	for stream, test := range map[string]struct{ scheme, program, options string }{
		"aac-main":           {"rtmp", "ffmpeg", h264Options + aacOptions + "-profile:a aac_main -f flv"},
		"aac-program-config": {"rtmp", "ffmpeg", h264Options + aacOptions + "-af aformat=channel_layouts=4.1 -f flv"},
		"mp3":                {"rtmp", "ffmpeg", h264Options + "-map 1 -c:a libmp3lame -f flv"},
		"enhanced":           {"rtmp", mediatest.ReferenceFFmpeg, h265Options + "-map 1 -map 1 -map 1 -c:a:0 aac -c:a:1 libopus -c:a:2 eac3 -f flv"},
		"mp2-and-opus":       {"srt", "ffmpeg", h264Options + "-map 1 -map 1 -c:a:1 libopus -f mpegts"},
	} {
		cluster.runSubtest(stream, func(t *testing.T, cluster testCluster) {
			encoderArguments := strings.Fields("-nostdin -v error -f lavfi -i testsrc2=size=160x96 -f lavfi -i sine -t 3 " + test.options + " -")
			clip, path := startProcess(t, exec.Command(testenv.RequireProgram(t, test.program), encoderArguments...)).requireSuccess(), filepath.Join(t.TempDir(), "clip")
			require.NoError(t, os.WriteFile(path, clip, 0o600))
			expected := mediatest.HashDecodedFrames(t, clip)
			// With the data format, ffmpeg sends the bytes of the file without remuxing.
			startProcess(t, exec.Command("ffmpeg", "-nostdin", "-v", "error", "-f", "data", "-i", path, "-map", "0", "-c", "copy", "-f", "data",
				"-linger", "5", "-connect_timeout", "30000", formatDirectURL(cluster.Nodes[0], test.scheme, stream, cluster.Token))).requireSuccess()
			cluster.endDirectStream(stream, 1)
			require.Equal(t, expected, mediatest.HashDecodedFrames(t, cluster.readStream(cluster.Nodes[3:], stream)))
			replayURL := cluster.Nodes[3].URL + "/v1/streams/" + stream + "/hls/replay.m3u8?token=" + cluster.Token
			require.Equal(t, expected, mediatest.HashDecodedInput(t, replayURL))
		})
	}
}
