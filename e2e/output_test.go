package e2e

import (
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/node/api"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func TestOutputsContinueAcrossAKilledOwnerAndAnEncoderRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest)
	reader := cluster.Nodes[4]
	clips := []string{encodeClip(t, 10, h264Options+aacOptions), encodeClip(t, 4, h264Options+aacOptions+"-vf hue=h=90")}
	expected := slices.Concat(decodeVideo(t, "ffmpeg", clips[0]), decodeVideo(t, "ffmpeg", clips[1]))

	rtmpTarget, srtTarget := "rtmp://"+reserveAddress(t)+"/live/key", "srt://"+reserveAddress(t)
	silentTarget, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silentTarget.Close()
	captures := map[string]capture{
		"forward to RTMP": startCapture(t, "ffmpeg", "-listen 1", rtmpTarget),
		"forward to SRT":  startCapture(t, "ffmpeg", "", srtTarget+"?mode=listener&latency=1000000"),
	}
	// The forwarder's first node is the first owner, and its first target never replies.
	forwarder := cluster.startClient(cluster.Nodes, "forward", "news", "rtmp://"+silentTarget.Addr().String()+"/live/secret-key", rtmpTarget, srtTarget+"?latency=1000")
	agent, url := cluster.startAgent(cluster.Nodes[:3], "news", "rtmp")
	encoder := startFFmpeg(t, clips[0], url)
	cluster.waitForCommit(reader, "news", 1)
	captures["RTMP"] = startCapture(t, "ffmpeg", "", formatOutputURL(reader, "rtmp", "news", cluster.Token))
	captures["RTMP in ffmpeg 9"] = startCapture(t, "ffmpeg9", "", formatOutputURL(reader, "rtmp", "news", cluster.Token))
	captures["SRT"] = startCapture(t, "ffmpeg", "", formatOutputURL(reader, "srt", "news", cluster.Token)+"&latency=1000000")
	livePath := "/v1/streams/news/hls/live.m3u8?token=" + cluster.Token
	liveDecoders := map[string]*process{}
	for _, program := range []string{"ffmpeg", "ffmpeg9"} {
		liveDecoders[program] = startDecoder(t, program, "error", reader.URL+livePath) // It warns of every reload and discontinuity.
	}
	waitUntil(t, "every output has started", func() bool {
		for _, output := range captures {
			info, err := os.Stat(output.path)
			if err != nil || info.Size() == 0 {
				return false
			}
		}
		return true
	})
	require.Equal(t, 1.0, cluster.sumMetric(cluster.Nodes[4:], "baton_output_streams"))
	cluster.killOwner(reader, "news")
	encoder.requireSuccess()
	startFFmpeg(t, clips[1], url).requireSuccess()
	stopAgent(agent)
	cluster.startClient(cluster.Nodes[4:], "end", "news").requireSuccess()

	silentTarget.Close()
	forwarder.requireFailure("target 1 (rtmp://" + silentTarget.Addr().String() + ") was never reached")
	require.NotContains(t, string(forwarder.stderr.getBytes()), "secret-key")
	for name, output := range captures {
		t.Run(name, func(t *testing.T) {
			output.waitForExit() // ffmpeg takes the close of a live input for an error.
			requireSuffix(t, expected, decodeVideo(t, "ffmpeg", output.path), 200)
			requireSuffix(t, expected, decodeVideo(t, "ffmpeg9", output.path), 200)
			requireContinuousTimes(t, output.path, 0.2)
		})
	}
	for program, decoder := range liveDecoders {
		t.Run("live.m3u8 in "+program, func(t *testing.T) { requireSuffix(t, expected, requirePictures(t, decoder), 200) })
	}
	waitUntil(t, "the outputs hold no memory", func() bool { return cluster.sumMetric(cluster.Nodes[4:], "baton_output_memory_bytes") == 0 })
}

func TestForwardContinuesAfterAGapThatExceedsTheIdleTimeoutOfATarget(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest, func(spec *localcluster.Spec) { spec.ClientTLS = true })
	clips := []string{encodeClip(t, 2, h264Options+aacOptions), encodeClip(t, 4, h264Options+aacOptions+"-vf hue=h=90")}
	cluster.publishBytes(cluster.Nodes, "news", readFile(t, clips[1]))
	target, schemes := cluster.Nodes[2], []string{"rtmps", "srt"}
	address := strings.Split(target.RTMPURL, "/")[2]
	rtmpsAddress := startIdleProxy(t, address, 10*time.Second)
	rtmpsURL := strings.Replace(formatDirectURL(target, "rtmps", "rtmps", cluster.Token), address, rtmpsAddress, 1)
	command := exec.Command(testenv.BuildBaton(t), "forward", "news", rtmpsURL, formatDirectURL(target, "srt", "srt", cluster.Token))
	caFile := filepath.Join(cluster.Directory, config.CAFileName)
	command.Env = append(os.Environ(), "BATON_SERVER="+cluster.Nodes[1].URL, "BATON_TOKEN="+cluster.Token, "BATON_CA_FILE="+caFile, "SSL_CERT_FILE="+caFile)
	forwarder := startProcess(t, command)
	waitForDiagnostic(forwarder, "waiting for the next broadcast")

	url := formatDirectURL(cluster.Nodes[0], "rtmps", "news", cluster.Token)
	startFFmpeg(t, clips[0], url).requireSuccess()
	gapStart := time.Now()
	waitUntil(t, "the RTMPS target has timed out, and the gap has lasted 15 s", func() bool {
		return strings.Contains(string(forwarder.stderr.getBytes()), rtmpsAddress+"): retrying") && time.Since(gapStart) > 15*time.Second
	})
	startFFmpeg(t, clips[1], url).requireSuccess()
	cluster.endDirectStream("news", len(clips))
	forwarder.requireSuccess()

	last := decodeVideo(t, "ffmpeg", clips[1])
	for _, stream := range schemes {
		cluster.waitForStream(target, stream, func(status protocol.StreamStatus) bool { return status.State == protocol.StreamDisconnected })
		path := filepath.Join(t.TempDir(), "copy.ts")
		require.NoError(t, os.WriteFile(path, cluster.readStream(cluster.Nodes, stream), 0o600))
		actual := hashTracks(t, path)["0"]
		require.Greater(t, len(actual), len(last), stream)
		require.Equal(t, last, actual[len(actual)-len(last):], stream)
	}
}

func TestOutputsCarryEachCodec(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest, func(spec *localcluster.Spec) {
		spec.Configure = func(node *config.Node) { node.Direct.SRTPassphrase = "a long passphrase" }
	})
	for stream, variant := range map[string]struct{ options, srtCodecs, rtmpCodecs string }{
		"hevc-opus":  {h265Options + "-map 1 -c:a libopus", "hevc opus", "hevc opus"},
		"mp3-ac3":    {h264Options + "-map 1 -map 1 -c:a:0 libmp3lame -c:a:1 ac3", "ac3 h264 mp3", "h264 mp3"},
		"audio-only": {aacOptions, "aac", "aac"},
		"mpeg2":      {"-map 0 -c:v mpeg2video -g 25 -map 1 -c:a mp2", "mp2 mpeg2video", ""},
	} {
		cluster.runSubtest(stream, func(t *testing.T, cluster testCluster) {
			node, publisher := cluster.Nodes[3], cluster.startClient(cluster.Nodes, "publish", stream)
			command := exec.Command("ffmpeg", "-v", "error", "-re", "-stream_loop", "-1", "-i", encodeClip(t, 30, variant.options), "-map", "0", "-c", "copy", "-f", "mpegts", "-")
			command.Stdout = publisher.stdin
			startProcess(t, command)
			cluster.waitForCommit(node, stream, 1)
			const durationOptions = "-t 3 -map 0 -f null -"
			srtURL := formatOutputURL(node, "srt", stream, cluster.Token) + "&latency=1000000&passphrase="
			srtReader := startProcess(t, exec.Command("ffmpeg", append([]string{"-nostdin", "-threads", "1", "-i", srtURL + "a long passphrase"}, strings.Fields(durationOptions)...)...))
			rtmpReader := startProcess(t, exec.Command(testenv.RequireProgram(t, "ffmpeg9"), append([]string{"-nostdin", "-threads", "1", "-i", formatOutputURL(node, "rtmp", stream, cluster.Token)}, strings.Fields(durationOptions)...)...))
			requireDecodedCodecs(t, srtReader, variant.srtCodecs)
			if variant.rtmpCodecs == "" {
				require.NotZero(t, rtmpReader.waitForExit())
				require.Contains(t, string(rtmpReader.stderr.getBytes()), "RTMP output cannot carry MPEG-2 video")
				startCapture(t, "ffmpeg", "", srtURL+"another passphrase").requireFailure("")
			} else {
				requireDecodedCodecs(t, rtmpReader, variant.rtmpCodecs)
			}
		})
	}
}

// requireDecodedCodecs reads the stream mapping that ffmpeg prints, and fails on a message of a decoder or demuxer.
func requireDecodedCodecs(t *testing.T, decoder *process, expected string) {
	t.Helper()
	decoder.requireSuccess()
	var codecs []string
	for line := range strings.Lines(string(decoder.stderr.getBytes())) {
		require.False(t, strings.HasPrefix(line, "[") && !strings.HasPrefix(line, "[out#"), line)
		if fields := strings.Fields(line); len(fields) > 4 && fields[0] == "Stream" && fields[2] == "->" {
			codecs = append(codecs, strings.Trim(fields[4], "("))
		}
	}
	slices.Sort(codecs)
	require.Equal(t, expected, strings.Join(codecs, " "))
}

func TestOutputsObeyTokensRevocationAndDeletion(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest)
	node, clip := cluster.Nodes[3], encodeClip(t, 2, h264Options+aacOptions)
	cluster.publishBytes(cluster.Nodes, "ended", readFile(t, clip))
	cluster.startDirectEncoder(cluster.Nodes[0], "rtmp", "news", cluster.Token, clip)
	administrator := client.Config{Servers: []string{node.URL}, Token: cluster.Token}
	key, err := client.GetStreamKey(t.Context(), administrator, "news")
	require.NoError(t, err)
	startReaders := func(stream, token string) []capture {
		return []capture{startCapture(t, "ffmpeg", "", formatOutputURL(node, "rtmp", stream, token)), startCapture(t, "ffmpeg", "", formatOutputURL(node, "srt", stream, token))}
	}
	expectedCounts := map[protocol.Code]float64{}
	requireCloses := func(readers []capture, code protocol.Code) {
		t.Helper()
		expectedCounts[code]++
		for index, name := range []string{"rtmp", "srt"} {
			readers[index].waitForExit()
			series := `baton_output_closed_readers_total{code="` + string(code) + `",protocol="` + name + `"}`
			waitUntil(t, series+" has increased", func() bool { return cluster.sumMetric(cluster.Nodes[3:4], series) == expectedCounts[code] })
		}
	}
	for _, refusal := range []struct {
		stream, token string
		code          protocol.Code
	}{
		{"news", "", protocol.CodeInvalidToken},
		{"news", key.Key, protocol.CodeForbidden},
		{"news", issueStreamToken(t, cluster.Keyring, "news", auth.ActionPublish, time.Hour), protocol.CodeForbidden},
		{"news", issueStreamToken(t, cluster.Keyring, "other", auth.ActionRead, time.Hour), protocol.CodeForbidden},
		{"absent", cluster.Token, protocol.CodeNotFound},
		{"ended", cluster.Token, protocol.CodeNotFound},
	} {
		readers := startReaders(refusal.stream, refusal.token)
		requireCloses(readers, refusal.code)
		require.NoFileExists(t, readers[0].path)
		require.NoFileExists(t, readers[1].path)
	}

	revokedToken := issueStreamToken(t, cluster.Keyring, "news", auth.ActionRead, time.Hour)
	revoked, remaining := startReaders("news", revokedToken), startReaders("news", cluster.Token)
	cluster.waitForReaders(node, 4)
	require.NoError(t, client.Call(t.Context(), administrator, http.MethodPost, "/v1/revocations", api.Revocation{Token: revokedToken}, new(api.Revocation)))
	requireCloses(revoked, protocol.CodeTokenRevoked)
	cluster.waitForReaders(node, 2)
	require.Equal(t, string(cluster.Nodes[0].ID), cluster.waitForCommit(node, "news", 1).Owner, "a reader with a publish token takes no stream")
	require.NoError(t, client.DeleteStream(t.Context(), administrator, "news"))
	requireCloses(remaining, protocol.CodeNotFound)
}

func TestSlowRTMPReaderSkipsToAKeyframe(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest)
	node, clip := cluster.Nodes[0], encodeClip(t, 14, h264Options+aacOptions+"-b:v 20M -minrate 20M -maxrate 20M -bufsize 2M -nal-hrd cbr")
	encoder := startFFmpeg(t, clip, formatDirectURL(node, "rtmp", "news", cluster.Token))
	cluster.waitForCommit(node, "news", 1)
	reader := startCapture(t, "ffmpeg", "", formatOutputURL(node, "rtmp", "news", cluster.Token))
	waitUntil(t, "the reader has started", func() bool { _, err := os.Stat(reader.path); return err == nil })
	reader.sendSignal(syscall.SIGSTOP)
	// The socket buffers hold at most 8 MiB, and the node keeps 3 s.
	cluster.waitForCommit(node, "news", int(cluster.waitForCommit(node, "news", 1).CommittedOffset)+18<<20)
	reader.sendSignal(syscall.SIGCONT)
	waitUntil(t, "the reader has skipped", func() bool { return cluster.sumMetric(cluster.Nodes[:1], "baton_output_skips_total") > 0 })
	encoder.requireSuccess()
	cluster.endDirectStream("news", 1)
	reader.waitForExit()
	require.Subset(t, decodeVideo(t, "ffmpeg", clip), decodeVideo(t, "ffmpeg", reader.path))
}
