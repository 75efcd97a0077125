package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// The node is paused until the fence has succeeded, so no fence waits for it.
func TestFencedInputOfAPausedNodeBecomesARemainder(t *testing.T) {
	t.Parallel()
	for name, fenceSession := range map[string]func(testCluster){
		"direct encoder": func(c testCluster) {
			startFFmpeg(c.t, encodeClip(c.t, 1, h264Options+aacOptions), formatDirectURL(c.Nodes[1], "rtmp", "news", c.Token)).requireSuccess()
			c.startClient(c.Nodes[1:], "end", "news").requireSuccess()
		},
		"publisher": func(c testCluster) { c.publishBytes(c.Nodes[1:], "news", []byte("next")) },
		"key reset": func(c testCluster) { c.startClient(c.Nodes[1:], "key", "reset", "news").requireSuccess() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, enableDirectIngest)
			clip := cluster.publishAcrossFault(cluster.Nodes[0], func() { require.NoError(t, cluster.Nodes[0].Pause()) })
			fenceSession(cluster)
			recording := cluster.readStream(cluster.Nodes[1:], "news")
			require.NoError(t, cluster.Nodes[0].Resume())
			cluster.waitForLog(cluster.Nodes[0], "is kept as a remainder")
			require.Equal(t, recording, cluster.readStream(cluster.Nodes, "news"))

			status := cluster.waitForCommit(cluster.Nodes[1], "news", 1)
			require.Len(t, status.LiveLogs, 1)
			epoch := fmt.Sprint(status.LiveLogs[0].Epoch)
			require.Contains(t, string(cluster.startClient(cluster.Nodes, "status", "news").requireSuccess()), "--live-log "+epoch)
			if status.SessionStartOffset > 0 {
				recording = recording[:status.SessionStartOffset]
			}
			remainder, path := cluster.startClient(cluster.Nodes, "read", "news", "--live-log", epoch).requireSuccess(), filepath.Join(t.TempDir(), "input.ts")
			require.NoError(t, os.WriteFile(path, remainder, 0o600))
			expected, actual := hashTracks(t, clip), hashTracks(t, path)
			require.Equal(t, expected["0"][len(expected["0"])-len(actual["0"]):], actual["0"], "the remainder plays alone")
			if start := bytes.LastIndex(recording, remainder[:min(len(remainder), 3*188)]); start >= 0 { // It repeats the last keyframe.
				recording = recording[:start]
			}
			require.NoError(t, os.WriteFile(path, append(recording, remainder...), 0o600))
			require.Equal(t, expected, hashTracks(t, path))

			cluster.startClient(cluster.Nodes, "delete", "news").requireSuccess()
			cluster.publishBytes(cluster.Nodes, "news", []byte("reused"))
			require.Empty(t, cluster.waitForCommit(cluster.Nodes[1], "news", 1).LiveLogs)
			cluster.startClient(cluster.Nodes, "read", "news", "--live-log", epoch).requireFailure("not_found")
		})
	}
}

func TestDirectInputOutlastsTheDrainTimeout(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.DrainTimeout = time.Second }
	})
	owner := cluster.Nodes[0]
	clip := cluster.publishAcrossFault(owner, cluster.isolateEveryNode)
	require.NoError(t, owner.Terminate())
	cluster.isolateNodes()
	cluster.startNode(owner)
	cluster.waitForLog(owner, "input of a disconnected direct encoder is committed")
	cluster.startClient(cluster.Nodes[1:], "end", "news").requireSuccess()
	cluster.requireEqualFrames("news", clip)
}
