//go:build unix

package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

func (s *timedStream) listDates() []string {
	require.NoError(s.t, s.publisher.Flush(s.t.Context()))
	return regexp.MustCompile(`#EXT-X-PROGRAM-DATE-TIME:.*`).FindAllString(string(s.fetchPath("/hls/replay.m3u8")), -1)
}

// writeDatedSegments writes keyframes whose dates no player can derive, because each is a discontinuity after a gap.
func (s *timedStream) writeDatedSegments(count int) {
	for range count {
		payload := generateNullPackets(1000)
		require.NoError(s.t, s.publisher.WriteChunk(s.t.Context(), payload, time.Second, protocol.FlagKeyframe|protocol.FlagDiscontinuity))
		require.NoError(s.t, s.publisher.Flush(s.t.Context()))
		s.data = append(s.data, payload...)
	}
}

// restartWithoutIndexes also empties the caches of every node.
func (c testCluster) restartWithoutIndexes() {
	for _, node := range c.Nodes {
		require.NoError(c.t, node.Kill())
		require.DirExists(c.t, filepath.Join(node.DataDirectory, "index"))
		require.NoError(c.t, os.RemoveAll(filepath.Join(node.DataDirectory, "index")))
	}
	for _, node := range c.Nodes {
		require.NoError(c.t, node.Start())
	}
	for _, node := range c.Nodes {
		c.waitUntilReady(node)
	}
}

func TestTimesSurviveAKilledOwnerARebuiltIndexAndTheArchive(t *testing.T) {
	t.Parallel()
	for _, hasArchive := range []bool{false, true} {
		t.Run(map[bool]string{false: "replicas", true: "archive"}[hasArchive], func(t *testing.T) {
			t.Parallel()
			var cluster testCluster
			if hasArchive {
				cluster, _ = startArchivingCluster(t, true)
			} else {
				cluster = startCluster(t)
			}
			stream := cluster.startTimedStream("news")
			stream.writeDatedSegments(8)
			before := stream.listDates()
			require.Len(t, before, 7)

			owner := cluster.FindNode(topology.NodeID(stream.publisher.GetStatus().LastResume.Node))
			require.NoError(t, owner.Kill())
			stream.writeDatedSegments(4)
			require.NoError(t, stream.publisher.End(t.Context()))
			cluster.startNode(owner)
			expected := stream.listDates()
			require.Equal(t, before, expected[:len(before)])
			require.Len(t, expected, 12)
			require.True(t, slices.IsSorted(expected))

			if hasArchive {
				cluster.waitUntilOnlyInArchive("news")
			}
			cluster.restartWithoutIndexes()
			require.Equal(t, expected, stream.listDates())
		})
	}
}
