package e2e

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// ffmpeg options for encodeClip. Video has B-frames, and a keyframe every second.
const (
	h264Options = "-map 0 -c:v libx264 -preset veryfast -g 25 -sc_threshold 0 "
	h265Options = "-map 0 -c:v libx265 -preset ultrafast -x265-params keyint=25:open-gop=0:log-level=error "
	aacOptions  = "-map 1 -c:a aac "

	constantBitrateOptions = "-b:v 6M -minrate 6M -maxrate 6M -bufsize 1M -nal-hrd cbr "
)

func enableDirectIngest(spec *localcluster.Spec) { spec.DirectIngest = true }

// encodeClip returns the path of an MPEG-TS file at 25 frames per second.
func encodeClip(t testing.TB, secondCount int, options string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "clip.ts")
	arguments := fmt.Sprintf("-v error -f lavfi -i testsrc2=size=320x180:rate=25 -f lavfi -i sine -t %d %s", secondCount, options)
	output, err := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "ffmpeg"), append(strings.Fields(arguments), path)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// newFFmpegCommand sends clip to an RTMP or SRT URL, or to "-", without transcoding.
func newFFmpegCommand(inputOptions, clip, url string) *exec.Cmd {
	outputOptions := "-c copy -f mpegts"
	if strings.HasPrefix(url, "rtmp") {
		outputOptions = "-c copy -f flv -flvflags no_duration_filesize"
	} else if strings.HasPrefix(url, "srt") {
		// By default libsrt discards its send buffer at the close, and waits only 3 s for a takeover.
		outputOptions += " -linger 5 -connect_timeout 30000"
	}
	return exec.Command("ffmpeg", slices.Concat(strings.Fields("-nostdin -v error "+inputOptions), []string{"-i", clip}, strings.Fields(outputOptions), []string{url})...)
}

// startFFmpeg sends clip in real time.
func startFFmpeg(t *testing.T, clip, url string) *process {
	t.Helper()
	return startProcess(t, newFFmpegCommand("-re", clip, url))
}

// startGStreamer encodes H.264 and AAC live, and also writes what it sends to the file at recording.
func startGStreamer(t *testing.T, secondCount int, url string) (encoder *process, recording string) {
	t.Helper()
	recording = filepath.Join(t.TempDir(), "recording")
	muxer, sink := "flvmux streamable=true", "rtmp2sink location="+url
	if strings.HasPrefix(url, "srt") {
		muxer, sink = "mpegtsmux alignment=7", "srtsink uri="+url
		// srtsink discards its send buffer at the close, so an idle branch keeps the pipeline open for 1 s.
		sink += fmt.Sprintf(" audiotestsrc num-buffers=%d samplesperbuffer=8000 ! audio/x-raw,rate=8000 ! fakesink sync=true", secondCount+1)
	}
	pipeline := fmt.Sprintf(`-q videotestsrc num-buffers=%d pattern=ball ! video/x-raw,format=I420,width=320,height=180,framerate=25/1
		! x264enc tune=zerolatency key-int-max=25 ! h264parse ! queue ! muxer.
		audiotestsrc num-buffers=%[1]d samplesperbuffer=1920 ! audio/x-raw,rate=48000 ! voaacenc ! aacparse ! queue ! muxer.
		%s name=muxer ! tee name=copies ! queue ! %s copies. ! queue ! filesink`, 25*secondCount, muxer, sink)
	return startProcess(t, exec.Command(testenv.RequireProgram(t, "gst-launch-1.0"), append(strings.Fields(pipeline), "location="+recording)...)), recording
}

// startAgent runs `baton publish --listen` on a free port, and returns the URL for an encoder.
func (c testCluster) startAgent(servers []*localcluster.Node, stream, scheme string) (agent *process, url string) {
	c.t.Helper()
	agent = c.startClient(servers, "publish", stream, "--listen", scheme+"://127.0.0.1:0")
	waitForDiagnostic(agent, "listening")
	return agent, parseAgentURL(scheme, agent.stderr.getBytes())
}

func parseAgentURL(scheme string, diagnostics []byte) string {
	url := scheme + "://" + string(regexp.MustCompile(`127\.0\.0\.1:\d+`).Find(diagnostics))
	if scheme == "rtmp" {
		return url + "/any/path"
	}
	return url
}

func stopAgent(agent *process) {
	agent.t.Helper()
	agent.sendSignal(os.Interrupt)
	agent.requireSuccess()
}

func formatDirectURL(node *localcluster.Node, scheme, stream, token string) string {
	if scheme == "srt" {
		return fmt.Sprintf("%s?streamid=publish:%s:%s", node.SRTURL, stream, token)
	}
	return fmt.Sprintf("%s/%s?token=%s", node.RTMPURL, stream, token)
}

// hashTracks returns, by track index, the MD5 of each decoded frame of inputs, one after another.
func hashTracks(t *testing.T, inputs ...string) map[string][]string {
	t.Helper()
	hashes := map[string][]string{}
	for _, input := range inputs {
		// The noise substitution of AAC depends on the decoder's history, so audio is hashed undecoded.
		options := "-map 0:v? -map 0:a? -fps_mode passthrough -autoscale 0 -c:a copy -bsf:a aac_adtstoasc -f framemd5 -"
		decoder := startProcess(t, exec.Command("ffmpeg", append([]string{"-v", "error", "-i", input}, strings.Fields(options)...)...))
		for line := range strings.Lines(string(decoder.requireSuccess())) {
			if fields := strings.Split(line, ","); line[0] != '#' {
				hashes[fields[0]] = append(hashes[fields[0]], strings.TrimSpace(fields[5]))
			}
		}
	}
	require.NotEmpty(t, hashes)
	return hashes
}

// requireEqualFrames checks that an ended stream, read raw and as HLS, has the frames of clips.
func (c testCluster) requireEqualFrames(stream string, clips ...string) {
	c.t.Helper()
	expected, rawPath := hashTracks(c.t, clips...), filepath.Join(c.t.TempDir(), "raw.ts")
	require.NoError(c.t, os.WriteFile(rawPath, c.readStream(c.Nodes[3:], stream), 0o600))
	for name, input := range map[string]string{"raw": rawPath, "HLS": c.Nodes[3].URL + "/v1/streams/" + stream + "/hls/replay.m3u8?token=" + c.Token} {
		actual := hashTracks(c.t, input)
		for track, hashes := range expected {
			require.True(c.t, slices.Equal(hashes, actual[track]), "%s track %s of stream %s differs: expected %d frames, actual %d", name, track, stream, len(hashes), len(actual[track]))
		}
	}
}

// requireValidMarks checks the timestamps and flags of a stream, and counts its discontinuities.
func (c testCluster) requireValidMarks(stream string) (discontinuityCount int) {
	c.t.Helper()
	reader, err := client.NewReader(client.Config{Servers: localcluster.ListURLs(c.Nodes[3:]...), Token: c.Token, TLS: c.TLS}, stream, client.ReaderOptions{})
	require.NoError(c.t, err)
	defer reader.Close()
	var previousTime, keyframeTime time.Duration
	for {
		chunk, err := reader.ReadChunk(c.t.Context())
		if errors.Is(err, io.EOF) {
			return discontinuityCount
		}
		require.NoError(c.t, err)
		if chunk.Flags&protocol.FlagDiscontinuity != 0 {
			discontinuityCount++
			require.NotZero(c.t, chunk.Flags&protocol.FlagKeyframe, "stream %s at offset %d", stream, chunk.Offset)
		} else {
			require.GreaterOrEqual(c.t, chunk.Timestamp, previousTime)
			require.Less(c.t, chunk.Timestamp-keyframeTime, 1100*time.Millisecond, "stream %s at offset %d", stream, chunk.Offset)
		}
		previousTime = chunk.Timestamp
		if chunk.Flags&protocol.FlagKeyframe != 0 {
			keyframeTime = chunk.Timestamp
		}
	}
}

// runSubtest runs test in parallel with the other subtests of the cluster.
func (c testCluster) runSubtest(name string, test func(t *testing.T, cluster testCluster)) {
	c.t.Run(name, func(t *testing.T) {
		t.Parallel()
		test(t, testCluster{c.Cluster, t})
	})
}

// generateNullPackets returns byteCount bytes of MPEG-TS whose packets have random payloads. The last may be incomplete.
func generateNullPackets(byteCount int) []byte {
	data := generateRandomBytes(byteCount)
	for start := 0; start < byteCount; start += 188 {
		copy(data[start:], []byte{0x47, 0x1f, 0xff, 0x10})
	}
	return data
}
