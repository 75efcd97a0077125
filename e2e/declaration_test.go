package e2e

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/faults"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// lastCopyCluster has a stream whose last bytes only damaged and holder have acked.
type lastCopyCluster struct {
	testCluster
	data            []byte
	damaged, holder *localcluster.Node
	others          []*localcluster.Node
}

// startLastCopyCluster applies damageCopy while only that node runs, and then starts all nodes but the holder.
func startLastCopyCluster(t *testing.T, sites string, damageCopy func(lastCopyCluster)) lastCopyCluster {
	const firstByteCount = 100_000
	t.Parallel()
	c := lastCopyCluster{testCluster: startCluster(t, withSites(sites, ""), withPromptRepair(func(*config.Node) {})), data: generateRandomBytes(3 * firstByteCount)}
	publisher := c.startClient(c.Nodes[:1], "publish", "news")
	publisher.writeInput(c.data[:firstByteCount])
	segments := c.waitForCommit(c.Nodes[0], "news", firstByteCount).Segments
	replicas := segments[len(segments)-1].Replicas
	c.damaged, c.holder = c.FindNode(topology.NodeID(replicas[0])), c.FindNode(topology.NodeID(replicas[1]))
	c.others = slices.DeleteFunc(slices.Clone(c.Nodes), func(node *localcluster.Node) bool { return node == c.damaged || node == c.holder })
	for _, node := range c.others { // They still vote, but receive no payload.
		require.NoError(t, node.SetConditions(faults.Conditions{LinkBitsPerSecond: 1}))
	}
	publisher.writeInput(c.data[firstByteCount:])
	publisher.requireSuccess()
	for _, node := range append(slices.Clone(c.others), c.holder) {
		require.NoError(t, node.Kill())
		require.NoError(t, node.SetConditions(faults.Conditions{}))
	}
	damageCopy(c)
	for _, node := range c.others {
		require.NoError(t, node.Start())
	}
	for _, node := range append(slices.Clone(c.others), c.damaged) {
		c.waitUntilReady(node)
	}
	return c
}

func (c lastCopyCluster) wipeCopy() {
	require.NoError(c.t, c.damaged.Kill())
	require.NoError(c.t, os.RemoveAll(c.damaged.DataDirectory))
	require.NoError(c.t, c.damaged.Start())
}

// corruptCopy inverts one bit near the end of the stream.
func (c lastCopyCluster) corruptCopy() {
	pattern := c.data[len(c.data)-32:]
	paths, err := filepath.Glob(filepath.Join(c.damaged.DataDirectory, "chunks-*", "*.chunks"))
	require.NoError(c.t, err)
	corruptedCount := 0
	for _, path := range paths {
		position := bytes.Index(readFile(c.t, path), pattern[:16])
		if position < 0 {
			continue
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(c.t, err)
		_, err = file.WriteAt([]byte{pattern[0] ^ 1}, int64(position))
		require.NoError(c.t, errors.Join(err, file.Close()))
		corruptedCount++
	}
	require.Positive(c.t, corruptedCount)
}

func (c lastCopyCluster) declareHolderLost(arguments ...string) *process {
	return c.startClient(c.others[:1], append([]string{"cluster", "declare-lost", string(c.holder.ID)}, arguments...)...)
}

func (c lastCopyCluster) namesStream() bool {
	return bytes.Contains(c.startClient(c.others[:1], "cluster", "status").requireSuccess(), []byte(`see stream "news"`))
}

// requireSalvage overrides the refusal, and then starts the declared node.
func (c lastCopyCluster) requireSalvage(obstacleKind string) {
	c.declareHolderLost("--accept-data-loss", obstacleKind+":"+string(c.damaged.ID)+",unconfirmed,last-copies:9").requireFailure(`no complete copy on any working disk; see stream "news"`)
	waitUntil(c.t, "the status names the stream between shard moves", c.namesStream)
	require.NoError(c.t, c.holder.Start())
	waitUntil(c.t, "a coordinator reaches the declared node", func() bool {
		return slices.ContainsFunc(c.Nodes, func(node *localcluster.Node) bool {
			return bytes.Contains(readFile(c.t, node.LogFile), []byte("declared lost is running"))
		})
	})
	c.declareHolderLost().requireFailure("with --salvage")
	c.declareHolderLost("--salvage")
	requireEqualBytes(c.t, c.data, c.readStream(c.others[:1], "news"))
	for _, path := range []string{"/readyz", "/v1/streams/news/data"} {
		status, _ := c.sendRequest(c.holder, http.MethodGet, path)
		require.Equal(c.t, http.StatusServiceUnavailable, status, path)
	}
}

func TestDeclarationIsRefusedAfterKnownCorruptionAndIsSalvagedIfForced(t *testing.T) {
	c := startLastCopyCluster(t, "abc", lastCopyCluster.corruptCopy)
	waitUntil(t, "repair finds the corruption", func() bool { return bytes.Contains(readFile(t, c.damaged.LogFile), []byte("chunk file is corrupt")) })
	c.declareHolderLost("--accept-data-loss", "unconfirmed,unread").requireFailure("[obstacle damaged:" + string(c.damaged.ID) + "]")
	c.requireSalvage("damaged")
}

func TestDeclarationIsRefusedWhileAWipedNodeIsSilentAndIsSalvagedIfForced(t *testing.T) {
	c := startLastCopyCluster(t, "abcde", lastCopyCluster.wipeCopy)
	refusal, commanded := "["+string(c.damaged.ID)+"] did not report", c.others[0]
	c.blockPairs(func(a, b *localcluster.Node) bool {
		return a == c.damaged && b == commanded || a == commanded && b == c.damaged
	})
	c.declareHolderLost().requireFailure(refusal)
	require.NoError(t, c.damaged.Kill())
	c.blockPairs(func(_, _ *localcluster.Node) bool { return false })
	c.declareHolderLost().requireFailure(refusal)

	c.startNode(c.damaged)
	c.requireSalvage("unrestored")
	waitUntil(t, "no segment is named", func() bool { return !c.namesStream() })
	c.declareHolderLost().requireSuccess()
	require.NoError(t, c.holder.Kill())
	require.NoError(t, c.damaged.Kill())
	requireEqualBytes(t, c.data, c.readStream(c.others, "news"))
}
