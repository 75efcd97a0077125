package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

func setShortBroadcastTimeout(spec *localcluster.Spec) {
	spec.Configure = func(settings *config.Node) { settings.Broadcasts.Timeout = 2 * time.Second }
}

// saveRecording returns the path of a file with all bytes of stream.
func (c testCluster) saveRecording(stream string) string {
	path := filepath.Join(c.t.TempDir(), "recording.ts")
	require.NoError(c.t, os.WriteFile(path, c.readStream(c.Nodes[1:], stream), 0o600))
	return path
}

// requireRefusedEnd requires that an end on the second node names the first.
func (c testCluster) requireRefusedEnd(stream string) {
	c.t.Helper()
	var current protocol.StreamEpoch
	require.NoError(c.t, client.Call(c.t.Context(), client.Config{Servers: []string{c.Nodes[1].URL}, Token: c.Token}, http.MethodGet, "/v1/streams/"+stream+"/epoch", nil, &current))
	status, body := c.sendRequest(c.Nodes[1], http.MethodPost, fmt.Sprintf("/v1/streams/%s/end?epoch=%d", stream, current.Epoch))
	require.Equal(c.t, http.StatusServiceUnavailable, status, "%s", body)
	require.Contains(c.t, string(body), `"unavailable"`)
	require.Contains(c.t, string(body), "node "+string(c.Nodes[0].ID)+" does not answer")
}

func TestNeitherAnEndNorATimeoutDiscardsTheDirectInputOfASilentNode(t *testing.T) {
	t.Parallel()
	for name, setSilence := range map[string]func(cluster testCluster, isSilent bool){
		"paused": func(cluster testCluster, isSilent bool) {
			if isSilent {
				require.NoError(cluster.t, cluster.Nodes[0].Pause())
			} else {
				require.NoError(cluster.t, cluster.Nodes[0].Resume())
			}
		},
		"isolated": func(cluster testCluster, isSilent bool) {
			if isSilent {
				cluster.isolateNodes(cluster.Nodes[0])
			} else {
				cluster.isolateNodes()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, enableDirectIngest, setShortBroadcastTimeout)
			clip := cluster.publishAcrossFault(cluster.Nodes[0], func() { setSilence(cluster, true) })
			cluster.requireRefusedEnd("news")
			timedOut := cluster.waitForStream(cluster.Nodes[1], "news", func(status protocol.StreamStatus) bool { return status.State == protocol.StreamEnded })
			setSilence(cluster, false)
			cluster.waitForCommit(cluster.Nodes[1], "news", int(timedOut.CommittedOffset)+1)
			cluster.startClient(cluster.Nodes[1:], "end", "news").requireSuccess()
			require.Equal(t, hashTracks(t, clip), hashTracks(t, cluster.saveRecording("news")))
		})
	}
}

func TestStreamOfAKilledDirectNodeCanBeEnded(t *testing.T) {
	t.Parallel()
	for name, unblockEnd := range map[string]func(testCluster){
		"restart": func(cluster testCluster) { cluster.startNode(cluster.Nodes[0]) },
		"declaration": func(cluster testCluster) {
			cluster.startClient(cluster.Nodes[1:], "cluster", "declare-lost", string(cluster.Nodes[0].ID), "--no-wait").requireSuccess()
		},
		"key reset": func(cluster testCluster) {
			cluster.startClient(cluster.Nodes[1:], "key", "reset", "news").requireSuccess()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, clip := startCluster(t, enableDirectIngest), encodeClip(t, 4, h264Options+aacOptions)
			for _, stream := range []string{"news", "deleted"} {
				cluster.startDirectEncoder(cluster.Nodes[0], "rtmp", stream, cluster.Token, clip)
			}
			epochQuery := cluster.getEpochQuery("deleted")
			require.NoError(t, cluster.Nodes[0].Kill())
			cluster.requireRefusedEnd("news")
			status, body := cluster.sendRequest(cluster.Nodes[1], http.MethodDelete, "/v1/streams/deleted"+epochQuery)
			require.Equal(t, http.StatusNoContent, status, "%s", body)
			unblockEnd(cluster)
			cluster.startClient(cluster.Nodes[1:], "end", "news").requireSuccess()
			require.NotEmpty(t, cluster.readStream(cluster.Nodes[1:], "news"))
		})
	}
}

func TestEndAwaitsNoNodeThatHasDrainedItsDirectSession(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest)
	cluster.startDirectEncoder(cluster.Nodes[0], "rtmp", "news", cluster.Token, encodeClip(t, 4, h264Options+aacOptions))
	require.NoError(t, cluster.Nodes[0].Terminate())
	cluster.startClient(cluster.Nodes[1:], "end", "news").requireSuccess()
}

func TestEndDisconnectsALiveDirectEncoderWithoutUncommittedInput(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t, enableDirectIngest), encodeClip(t, 4, h264Options+aacOptions)
	for _, scheme := range []string{"rtmp", "srt"} {
		encoder := cluster.startDirectEncoder(cluster.Nodes[0], scheme, scheme, cluster.Token, clip)
		cluster.startClient(cluster.Nodes[1:], "end", scheme).requireSuccess()
		require.NotZero(t, encoder.waitForExit())
		cluster.waitForLog(cluster.Nodes[0], `"stream":"`+scheme+`","error":"stream_ended`)
	}
	require.NotContains(t, string(readFile(t, cluster.Nodes[0].LogFile)), "unacked_bytes")
}

func TestExpiryOfATokenKeepsTheDirectInputInTheSocket(t *testing.T) {
	t.Parallel()
	const tokenLifetime = 20 * time.Second
	cluster := startCluster(t, enableDirectIngest)
	var expiryTime time.Time
	issueToken := func() string {
		expiryTime = time.Now().Add(tokenLifetime)
		return issueStreamToken(t, cluster.Keyring, "news", auth.ActionPublish, tokenLifetime)
	}
	clip := cluster.publishAcrossFaultWith(issueToken, cluster.Nodes[0], func() { require.NoError(t, cluster.Nodes[0].Pause()) })
	time.Sleep(time.Until(expiryTime))
	require.NoError(t, cluster.Nodes[0].Resume())
	cluster.startClient(cluster.Nodes[1:], "end", "news").requireSuccess()
	cluster.requireEqualFrames("news", clip)
}
