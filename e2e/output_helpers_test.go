package e2e

import (
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func formatOutputURL(node *localcluster.Node, scheme, stream, token string) string {
	return strings.Replace(formatDirectURL(node, scheme, stream, token), "streamid=publish:", "streamid=read:", 1)
}

// capture is an ffmpeg that writes what it receives to path.
type capture struct {
	*process
	path string
}

// startCapture keeps the bytes of SRT and RTMP as they arrive, so that ffmpeg corrects nothing in them.
func startCapture(t *testing.T, program, inputOptions, url string) capture {
	t.Helper()
	path := filepath.Join(t.TempDir(), "capture")
	arguments := append(strings.Fields("-nostdin -v error -f data "+inputOptions), "-i", url, "-map", "0", "-c", "copy", "-flush_packets", "1", "-f", "data", path)
	return capture{startProcess(t, exec.Command(testenv.RequireProgram(t, program), arguments...)), path}
}

// decodeVideo returns the MD5 of each picture. It fails if program reports anything about any track.
func decodeVideo(t *testing.T, program, input string) (hashes []string) {
	t.Helper()
	return requirePictures(t, startDecoder(t, program, "warning", input))
}

// startDecoder renumbers the decoded audio, which ffmpeg itself may overlap at a discontinuity of HLS.
func startDecoder(t *testing.T, program, logLevel, input string) *process {
	t.Helper()
	options := strings.Fields("-map 0:v -fps_mode passthrough -enc_time_base 1:1000 -noautoscale -f framemd5 - -map 0:a? -af asetpts=N/SR/TB -f null -")
	return startProcess(t, exec.Command(testenv.RequireProgram(t, program), append([]string{"-nostdin", "-v", logLevel, "-i", input}, options...)...))
}

func requirePictures(t *testing.T, decoder *process) (hashes []string) {
	t.Helper()
	hashes = parseFrameHashes(decoder.requireSuccess())
	require.Empty(t, string(decoder.stderr.getBytes()), "diagnostics of %s", decoder.command)
	return hashes
}

func parseFrameHashes(output []byte) (hashes []string) {
	for line := range strings.Lines(string(output)) {
		if line[0] != '#' {
			hashes = append(hashes, strings.TrimSpace(strings.Split(line, ",")[5]))
		}
	}
	return hashes
}

// requireSuffix checks that actual has all pictures of expected, except at most maxMissingCount at the start.
func requireSuffix(t *testing.T, expected, actual []string, maxMissingCount int) {
	t.Helper()
	require.InDelta(t, len(expected)-maxMissingCount/2, len(actual), float64(maxMissingCount/2))
	require.Equal(t, expected[len(expected)-len(actual):], actual)
}

// requireContinuousTimes checks that the decode times of the video and the audio increase, in steps of at most maxStepSeconds.
func requireContinuousTimes(t *testing.T, path string, maxStepSeconds float64) {
	t.Helper()
	for _, track := range []string{"v", "a"} {
		output := startProcess(t, exec.Command("ffprobe", "-v", "error", "-select_streams", track, "-show_entries", "packet=dts_time", "-of", "default=nw=1:nk=1", path)).requireSuccess()
		fields, previous := strings.Fields(string(output)), 0.0
		require.NotEmpty(t, fields, "track %s", track)
		for index, field := range fields {
			seconds, err := strconv.ParseFloat(field, 64)
			require.NoError(t, err)
			require.True(t, index == 0 || (seconds > previous && seconds <= previous+maxStepSeconds), "packet %d of track %s has dts=%f after %f", index, track, seconds, previous)
			previous = seconds
		}
	}
}

// killOwner kills the node that owns stream now, which a move may have changed, and returns the committed offset.
func (c testCluster) killOwner(viewer *localcluster.Node, stream string) int {
	c.t.Helper()
	status := c.waitForStream(viewer, stream, func(status protocol.StreamStatus) bool {
		return status.State == protocol.StreamLive && status.Owner != string(viewer.ID)
	})
	index := slices.IndexFunc(c.Nodes, func(node *localcluster.Node) bool { return string(node.ID) == status.Owner })
	require.NoError(c.t, c.Nodes[index].Kill())
	return int(status.CommittedOffset)
}

// waitForReaders waits until node has count RTMP and SRT readers.
func (c testCluster) waitForReaders(node *localcluster.Node, count int) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("node %s has %d readers", node.ID, count), func() bool {
		return c.sumMetric([]*localcluster.Node{node}, "baton_output_readers") == float64(count)
	})
}

// reserveAddress returns a local address at which nothing listens, for TCP and UDP.
func reserveAddress(t *testing.T) string {
	t.Helper()
	ports, err := localcluster.ReservePorts("")
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	return fmt.Sprint("127.0.0.1:", ports.GetPort(1))
}

// startIdleProxy relays TCP to address, and closes a connection whose client sends nothing for timeout.
func startIdleProxy(t *testing.T, address string, timeout time.Duration) (proxyAddress string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	relay := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(client, server) }()
		buffer := make([]byte, 64<<10)
		for err == nil {
			var count int
			_ = client.SetReadDeadline(time.Now().Add(timeout))
			count, err = client.Read(buffer)
			_, _ = server.Write(buffer[:count]) // The client sees a failure of the server as a timeout.
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client)
		}
	}()
	return listener.Addr().String()
}
