package e2e

import (
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

// withPromptRepair shortens segments and the audit delay, and then applies edit.
func withPromptRepair(edit func(*config.Node)) func(*localcluster.Spec) {
	return func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) {
			settings.Repair.AuditDelay, settings.Storage.MaxSegmentSize = 300*time.Millisecond, 1<<20
			edit(settings)
		}
	}
}

func (c testCluster) waitForClusterStatus(servers []*localcluster.Node, pattern string) {
	c.t.Helper()
	expected := regexp.MustCompile(pattern)
	waitUntil(c.t, "baton status matches "+pattern, func() bool { return expected.Match(c.startClient(servers, "status").requireSuccess()) })
}

func countListedBytes(status protocol.StreamStatus, node *localcluster.Node) (byteCount float64) {
	for _, segment := range status.Segments {
		if slices.Contains(segment.Replicas, string(node.ID)) {
			byteCount += float64(segment.EndOffset - segment.StartOffset)
		}
	}
	return byteCount
}

func TestStreamSurvivesTheWipeOfEachDiskInTurn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withSites("abc", ""), withPromptRepair(func(*config.Node) {}))
	data := generateRandomBytes(8 << 20)
	c.publishBytes(c.Nodes, "news", data)
	for _, node := range c.Nodes {
		c.startClient(c.Nodes, "cluster", "can-erase", string(node.ID)).requireFailure("stop it first")
		require.NoError(t, node.Kill())
		others := slices.DeleteFunc(slices.Clone(c.Nodes), func(other *localcluster.Node) bool { return other == node })
		c.startClient(others, "cluster", "can-erase", string(node.ID), "--wait", "20s").requireSuccess()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		c.startNode(node)
		waitUntil(t, "the wiped node has every byte", func() bool {
			return c.sumMetric([]*localcluster.Node{node}, "baton_repaired_bytes_total") >= float64(len(data))
		})
	}
	requireEqualBytes(t, data, c.readStream(c.Nodes, "news"))
}

func TestCopiesOfAnUnreachableNodeAreReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withPromptRepair(func(settings *config.Node) { settings.Repair.UnreachableTimeout = 3 * time.Second }))
	data := generateRandomBytes(4 << 20)
	c.publishBytes(c.Nodes[:1], "news", data)
	// The first node with a copy is the owner, unless placement has avoided its disk as slow.
	committed := c.waitForCommit(c.Nodes[1], "news", len(data))
	killedIndex := slices.IndexFunc(c.Nodes, func(node *localcluster.Node) bool { return countListedBytes(committed, node) > 0 })
	require.NotEqual(t, -1, killedIndex, "no node has a copy")
	require.NoError(t, c.Nodes[killedIndex].Kill())
	liveNodes := slices.Concat(c.Nodes[:killedIndex], c.Nodes[killedIndex+1:])
	c.waitForStream(liveNodes[0], "news", func(status protocol.StreamStatus) bool {
		listedBytes := 0.0
		for _, node := range liveNodes {
			listedBytes += countListedBytes(status, node)
		}
		return int(listedBytes) == 3*len(data)
	})
	requireEqualBytes(t, data, c.readStream(liveNodes, "news"))
}

func TestStatusShowsUnderReplication(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withSites("abc", ""), withPromptRepair(func(*config.Node) {}))
	c.publishBytes(c.Nodes, "news", []byte("data"))
	require.NoError(t, c.Nodes[0].Kill())
	c.waitForClusterStatus(c.Nodes[1:], `under-replicated segments +[1-9]`)
	c.startNode(c.Nodes[0])
	c.waitForClusterStatus(c.Nodes[1:], `under-replicated segments +0`)
}

func TestCountIsUnknownAndErasingIsRefusedWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withSites("abc", ""), withPromptRepair(func(*config.Node) {}))
	c.waitForClusterStatus(c.Nodes[:1], `under-replicated segments +0`)
	require.NoError(t, c.Nodes[1].Kill())
	require.NoError(t, c.Nodes[2].Kill())
	c.waitForClusterStatus(c.Nodes[:1], `under-replicated segments +unknown`)
	c.startClient(c.Nodes[:1], "cluster", "can-erase", "b").requireFailure("lease registers")
	c.startClient(c.Nodes[:1], "cluster", "can-erase", "z").requireFailure(`no node or site is named "z"`)
}
