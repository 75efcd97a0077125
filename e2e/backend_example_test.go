//go:build unix

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

type exampleBroadcast struct {
	source, directory   string
	manifest            localcluster.Manifest
	dev, agent, encoder *process
	// waitForText returns the backend's output once it has expected, and fails if the backend logs an error.
	waitForText func(expected string) string
}

// startExampleBroadcast publishes the earlier recordings before the backend runs, which delays their events.
func startExampleBroadcast(t *testing.T, broadcastTimeout string, earlierRecordings ...string) exampleBroadcast {
	source, directory := encodeClip(t, 15, "-c:v libx264 -preset ultrafast -g 25 -c:a aac"), t.TempDir()
	startProcess(t, exec.Command("go", "build", "-o", directory, "../examples/backend")).requireSuccess()
	ports, err := localcluster.ReservePorts("")
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	backendAddress := fmt.Sprint("127.0.0.1:", ports.GetPort(1))
	dev := startBaton(t, "dev", "--directory", directory, "--webhook-url", "http://"+backendAddress, "--broadcast-timeout", broadcastTimeout)
	dev.waitForOutput(1)
	var manifest localcluster.Manifest
	require.NoError(t, json.Unmarshal(readFile(t, filepath.Join(directory, localcluster.ManifestFileName)), &manifest))
	startWithEnvironment := func(arguments ...string) *process {
		command := exec.Command("sh", append([]string{"-c", `. "$0" && exec "$@"`, filepath.Join(directory, localcluster.EnvironmentFileName)}, arguments...)...)
		command.Env = append(os.Environ(), "XDG_STATE_HOME="+directory)
		return startProcess(t, command)
	}

	for _, path := range earlierRecordings {
		startWithEnvironment("sh", "-c", `ffmpeg -nostdin -v error -re -i "$1" -c copy -f mpegts - | "$0" publish news`, testenv.BuildBaton(t), path).requireSuccess()
	}
	backend := startWithEnvironment(filepath.Join(directory, "backend"), "--listen", backendAddress, "--output-directory", directory)
	waitForText := func(expected string) (output string) {
		waitUntil(t, "the backend prints "+expected, func() bool {
			require.Empty(t, string(backend.stderr.getBytes()))
			output = string(backend.stdout.getBytes())
			return strings.Contains(output, expected)
		})
		return output
	}
	key := strings.Fields(waitForText("\n"))[1]
	agent := startWithEnvironment(testenv.BuildBaton(t), "publish", "news", "--token", key, "--listen", "rtmp://127.0.0.1:0")
	waitForDiagnostic(agent, "listening")
	encoder := startFFmpeg(t, source, parseAgentURL("rtmp", agent.stderr.getBytes()))
	waitForText("broadcast.started")
	return exampleBroadcast{source, directory, manifest, dev, agent, encoder, waitForText}
}

func TestExampleBackendFinishesItsJobsAfterABroadcastTimeout(t *testing.T) {
	t.Parallel()
	example := startExampleBroadcast(t, "10s")
	defer stopAgent(example.dev)
	example.encoder.requireSuccess()
	example.waitForText("broadcast.ended")
	example.waitForText("news~0-preview.mp4 (incomplete")
	example.waitForText("news~0-clip.mp4")
	require.NotEmpty(t, hashDecodedFrames(t, filepath.Join(example.directory, "news~0-preview.mp4"), nil))
}

func TestExampleBackendPreviewsTheBroadcastOfADelayedEvent(t *testing.T) {
	t.Parallel()
	recordings := []string{encodeClip(t, 2, "-c:v libx264 -preset ultrafast -g 25 -c:a aac"), encodeClip(t, 3, "-c:v libx264 -preset ultrafast -g 25 -c:a aac")}
	example := startExampleBroadcast(t, "10m", recordings...)
	defer stopAgent(example.dev)
	previewPath := filepath.Join(example.directory, "news~0-preview.mp4")
	example.waitForText("wrote " + previewPath)
	require.Len(t, hashDecodedFrames(t, previewPath, nil), len(hashDecodedFrames(t, recordings[0], nil)))
}

func TestExampleBackendFollowsABroadcastAcrossAKilledOwner(t *testing.T) {
	t.Parallel()
	example := startExampleBroadcast(t, "10m")
	defer stopAgent(example.dev)
	status, err := client.GetStreamStatus(t.Context(), client.Config{Servers: []string{example.manifest.Nodes[0].URL}, Token: example.manifest.Token}, "news")
	require.NoError(t, err)
	previewPath, clipPath := filepath.Join(example.directory, "news~0-preview.mp4"), filepath.Join(example.directory, "news~0-clip.mp4")
	waitUntil(t, "ffmpeg has opened the preview", func() bool { _, err := os.Stat(previewPath); return err == nil })
	killProcess(t, example.manifest.Nodes[slices.IndexFunc(example.manifest.Nodes, func(node localcluster.ManifestNode) bool { return string(node.Name) == status.Owner })].PID)
	example.waitForText("broadcast.resumed")
	example.encoder.requireSuccess()
	stopAgent(example.agent)

	example.waitForText("wrote " + previewPath)
	require.Regexp(t, `^key .*\nbroadcast.started news~0 .* offset=0\n(broadcast.interrupted news~0 .*\nbroadcast.resumed news~0 .*\n)+broadcast.ended news~0 .*\n(wrote .*\n){2}$`,
		example.waitForText("wrote "+clipPath))
	sourceFrames, clipFrames := hashDecodedFrames(t, example.source, nil), hashDecodedFrames(t, clipPath, nil)
	clipStart := slices.Index(sourceFrames, clipFrames[0])
	require.Positive(t, clipStart)
	require.Less(t, clipStart+len(clipFrames), len(sourceFrames))
	require.Equal(t, sourceFrames[clipStart:][:len(clipFrames)], clipFrames)
	previewFrames := hashDecodedFrames(t, previewPath, nil)
	require.NotEmpty(t, previewFrames)
	require.Zero(t, len(previewFrames)%25, "the preview has every frame from a keyframe on")
}
