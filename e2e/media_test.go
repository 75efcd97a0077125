package e2e

import (
	"bytes"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

func TestAgentLosesNoFrameAcrossAKilledOwnerAZombieAndAnOutage(t *testing.T) {
	t.Parallel()
	const secondCount, outageDuration = 40, 30 * time.Second
	clip := encodeClip(t, secondCount, h264Options+aacOptions+constantBitrateOptions)
	sources := map[string]string{"stdin": clip, "ffmpeg-rtmp": clip, "ffmpeg-srt": encodeClip(t, secondCount, h265Options+aacOptions)}
	cluster := startCluster(t)
	servers := cluster.Nodes[:3]
	pipeAgent, pipeCommand := cluster.startClient(servers, "publish", "stdin"), newFFmpegCommand("-re", clip, "-")
	pipeCommand.Stdout = pipeAgent.stdin
	agents, encoders := []*process{}, []*process{startProcess(t, pipeCommand)}
	for _, scheme := range []string{"rtmp", "srt"} {
		ffmpegAgent, ffmpegURL := cluster.startAgent(servers, "ffmpeg-"+scheme, scheme)
		gstreamerAgent, gstreamerURL := cluster.startAgent(servers, "gstreamer-"+scheme, scheme)
		gstreamer, recording := startGStreamer(t, secondCount, gstreamerURL)
		sources["gstreamer-"+scheme] = recording
		agents, encoders = append(agents, ffmpegAgent, gstreamerAgent), append(encoders, gstreamer, startFFmpeg(t, sources["ffmpeg-"+scheme], ffmpegURL))
	}
	// waitForOwners returns the owners once every stream is live on one of candidates.
	waitForOwners := func(candidates []*localcluster.Node) map[*localcluster.Node]bool {
		owners := map[*localcluster.Node]bool{}
		for stream := range sources {
			status := cluster.waitForStream(candidates[0], stream, func(status protocol.StreamStatus) bool {
				return status.State == protocol.StreamLive && slices.Contains(candidates, cluster.FindNode(topology.NodeID(status.Owner))) && status.CommittedOffset > 0
			})
			owners[cluster.FindNode(topology.NodeID(status.Owner))] = true
		}
		return owners
	}

	// failOwners makes every stream lose its owner, one node at a time. The last one stays stopped.
	failOwners := func(nodes []*localcluster.Node, stop, restart func(*localcluster.Node) error) (stopped *localcluster.Node, running []*localcluster.Node) {
		for owner := range waitForOwners(nodes) {
			if stopped != nil {
				require.NoError(t, restart(stopped))
				cluster.waitUntilReady(stopped)
			}
			stopped, running = owner, slices.DeleteFunc(slices.Clone(nodes), func(node *localcluster.Node) bool { return node == owner })
			require.NoError(t, stop(stopped))
			waitForOwners(running)
		}
		return stopped, running
	}

	_, running := failOwners(cluster.Nodes, (*localcluster.Node).Kill, (*localcluster.Node).Start)
	zombie, running := failOwners(running, (*localcluster.Node).Pause, (*localcluster.Node).Resume)
	cluster.isolateEveryNode()
	time.Sleep(outageDuration)
	cluster.isolateNodes()
	waitForOwners(running)
	require.NoError(t, zombie.Resume())

	for _, encoder := range encoders {
		encoder.requireSuccess()
	}
	pipeAgent.requireSuccess()
	for _, agent := range agents {
		stopAgent(agent)
	}
	requireEqualBytes(t, encoders[0].stdout.getBytes(), cluster.readStream(cluster.Nodes[3:], "stdin"))
	for stream, source := range sources {
		cluster.runSubtest(stream, func(t *testing.T, cluster testCluster) {
			cluster.requireEqualFrames(stream, source)
			require.Equal(t, 1, cluster.requireValidMarks(stream))
		})
	}
}

func TestAgentJoinsSuccessiveConnections(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for name, options := range map[string]string{"both": h264Options + aacOptions, "video": h264Options, "audio": aacOptions} {
		for _, scheme := range []string{"rtmp", "srt"} {
			stream := name + "-" + scheme
			cluster.runSubtest(stream, func(t *testing.T, cluster testCluster) {
				clips := []string{encodeClip(t, 2, options), encodeClip(t, 1, options+"-s 160x90")}
				agent, agentURL := cluster.startAgent(cluster.Nodes, stream, scheme)
				for _, clip := range clips {
					startFFmpeg(t, clip, agentURL).requireSuccess()
				}
				stopAgent(agent)
				cluster.requireEqualFrames(stream, clips...)
				require.Equal(t, 2, cluster.requireValidMarks(stream))
			})
		}
	}
}

func TestAgentReplacesOnlyASilentEncoder(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t), encodeClip(t, 1, h264Options)
	agent, agentURL := cluster.startAgent(cluster.Nodes, "news", "rtmp")
	first := startProcess(t, newFFmpegCommand("-re -stream_loop -1", clip, agentURL))
	cluster.waitForCommit(cluster.Nodes[0], "news", 1)
	startFFmpeg(t, clip, agentURL).requireEncoderFailure("another encoder is sending")
	first.sendSignal(syscall.SIGSTOP)
	startFFmpeg(t, clip, agentURL).requireSuccess()
	waitForDiagnostic(agent, "session_replaced")
}

func TestAgentFailsIfItIsStoppedBeforeItsEncoder(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t), encodeClip(t, 1, h264Options)
	for _, scheme := range []string{"rtmp", "srt"} {
		cluster.runSubtest(scheme, func(t *testing.T, cluster testCluster) {
			agent, agentURL := cluster.startAgent(cluster.Nodes, scheme, scheme)
			startProcess(t, newFFmpegCommand("-re -stream_loop -1", clip, agentURL))
			cluster.waitForCommit(cluster.Nodes[0], scheme, 1)
			agent.sendSignal(os.Interrupt)
			agent.requireFailure("unacked_bytes=0): an encoder was still connected")
			cluster.waitForStream(cluster.Nodes[0], scheme, func(status protocol.StreamStatus) bool { return status.State == protocol.StreamEnded })
		})
	}
}

// requireEncoderFailure is like requireFailure, but accepts any exit code other than 0.
func (p *process) requireEncoderFailure(expectedText string) {
	p.t.Helper()
	require.NotZero(p.t, p.waitForExit())
	require.Contains(p.t, string(p.stderr.getBytes()), expectedText)
}

// sendBadInputs sends unsupported codecs and garbage to targetURL, and calls requireReport with the
// text that the receiver must report for each.
func sendBadInputs(t *testing.T, scheme, targetURL string, requireReport func(expected string)) {
	var codecs map[string]string // MPEG-TS is stored whatever its tracks are.
	format := "mpegts"
	if scheme == "rtmp" {
		codecs, format = map[string]string{"-map 0 -c:v flv1": "Sorenson H.263", h264Options + "-map 1 -c:a pcm_alaw -ar 8000": "G.711 A-law"}, "flv"
	}
	for options, name := range codecs {
		arguments := "-nostdin -v error -re -f lavfi -i testsrc2 -f lavfi -i sine " + options + " -f " + format + " " + targetURL
		encoder := startProcess(t, exec.Command("ffmpeg", strings.Fields(arguments)...))
		requireReport("unsupported codec " + name)
		require.NotZero(t, encoder.waitForExit())
		if scheme == "rtmp" {
			encoder.requireEncoderFailure("unsupported codec " + name)
		}
	}
	garbagePath := filepath.Join(t.TempDir(), "garbage")
	require.NoError(t, os.WriteFile(garbagePath, append([]byte("text"), generateRandomBytes(1000)...), 0o600))
	expected := "the input is not MPEG-TS"
	if scheme == "rtmp" {
		parsed, err := url.Parse(targetURL)
		require.NoError(t, err)
		targetURL, expected = "tcp://"+parsed.Host, "invalid RTMP handshake"
	}
	startProcess(t, exec.Command("ffmpeg", "-v", "error", "-f", "data", "-i", garbagePath, "-map", "0", "-c", "copy", "-f", "data", "-linger", "5", targetURL))
	requireReport(expected)
}

func TestAgentNamesBadInputAndContinues(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t), encodeClip(t, 1, h264Options+aacOptions)
	for _, scheme := range []string{"rtmp", "srt"} {
		cluster.runSubtest(scheme, func(t *testing.T, cluster testCluster) {
			agent, agentURL := cluster.startAgent(cluster.Nodes, scheme, scheme)
			sendBadInputs(t, scheme, agentURL, func(expected string) { waitForDiagnostic(agent, expected) })
			cluster.startClient(cluster.Nodes, "publish", scheme, "--listen", agentURL).requireFailure("address already in use")
			startFFmpeg(t, clip, agentURL).requireSuccess()
			stopAgent(agent)
			cluster.requireEqualFrames(scheme, clip)
		})
	}
	cluster.startClient(cluster.Nodes, "publish", "news", "--listen", "127.0.0.1:0").requireFailure("is not rtmp://HOST:PORT")
}

// ffmpeg before 6.1 cannot send H.265 over RTMP, so gortmplib's client is the encoder.
func TestAgentTakesH265OverEnhancedRTMP(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t), encodeClip(t, 3, h265Options)
	agent, agentURL := cluster.startAgent(cluster.Nodes, "news", "rtmp")
	parsedURL, err := url.Parse(agentURL)
	require.NoError(t, err)
	encoder := &gortmplib.Client{URL: parsedURL, Publish: true}
	require.NoError(t, encoder.Initialize(t.Context()))
	demuxer, writer := mpegts.Reader{R: bytes.NewReader(readFile(t, clip))}, gortmplib.Writer{Conn: encoder}
	require.NoError(t, demuxer.Initialize())
	demuxer.OnDataH265(demuxer.Tracks()[0], func(presentationTicks, decodeTicks int64, units [][]byte) error {
		// The parameter sets are sent once, in the configuration record, so the agent must repeat them.
		parameterSets := map[h265.NALUType][]byte{}
		units = slices.DeleteFunc(units, func(unit []byte) bool {
			unitType := h265.NALUType(unit[0] >> 1)
			parameterSets[unitType] = unit
			return unitType >= h265.NALUType_VPS_NUT
		})
		if writer.Tracks == nil {
			writer.Tracks = []*gortmplib.Track{{Codec: &codecs.H265{VPS: parameterSets[h265.NALUType_VPS_NUT], SPS: parameterSets[h265.NALUType_SPS_NUT], PPS: parameterSets[h265.NALUType_PPS_NUT]}}}
			require.NoError(t, writer.Initialize())
		}
		return writer.WriteH265(writer.Tracks[0], time.Duration(presentationTicks/90)*time.Millisecond, time.Duration(decodeTicks/90)*time.Millisecond, units)
	})
	for demuxer.Read() == nil {
	}
	encoder.Close()
	stopAgent(agent)
	cluster.requireEqualFrames("news", clip)
	require.Equal(t, 1, cluster.requireValidMarks("news"))
}
