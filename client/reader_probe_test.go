package client

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

// readWithDelayedResponse returns the duration and the nodes of a read whose first node responds after 5 s.
// From the request on, the first nodeCount nodes are in mode.
func readWithDelayedResponse(t *testing.T, cluster *fakeCluster, nodeCount int, mode nodeMode) (_ time.Duration, servers []string) {
	cluster.fillLog()
	cluster.nodes[0].modifyReply = func(frames []protocol.Frame) []protocol.Frame {
		cluster.setMode(nodeCount, mode)
		select {
		case <-time.After(5 * time.Second):
		case <-t.Context().Done():
		}
		return frames
	}
	startedAt := time.Now()
	data, err := io.ReadAll(cluster.openReader(ReaderOptions{OnConnect: func(endpoint Endpoint) { servers = append(servers, endpoint.URL) }}))
	require.NoError(t, err)
	require.Equal(t, "abcdefghi", string(data))
	return time.Since(startedAt), servers
}

func TestReaderLeavesASiteThatFailsBeforeItsResponse(t *testing.T) {
	for name, mode := range map[string]nodeMode{"paused": modePaused, "cut off": modeDropping} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 8, func(t *testing.T, cluster *fakeCluster) {
				duration, _ := readWithDelayedResponse(t, cluster, 4, mode)
				require.Less(t, duration, 2*time.Second)
			})
		})
	}
}

func TestReaderAwaitsTheSlowResponseOfALiveNode(t *testing.T) {
	runWithFakeCluster(t, 3, func(t *testing.T, cluster *fakeCluster) {
		_, servers := readWithDelayedResponse(t, cluster, 1, modeLive)
		require.Equal(t, []string{"http://server0.invalid"}, servers)
		require.LessOrEqual(t, listDialCounts(cluster)[0], 4)
		require.Zero(t, listDialCounts(cluster)[1])
	})
}
