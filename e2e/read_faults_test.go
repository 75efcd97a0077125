package e2e

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

func TestReadFromInsideAMaximumSizeChunk(t *testing.T) {
	t.Parallel()
	const firstChunkBytes, offset = 512 << 10, protocol.MaxPayloadBytes + 100
	cluster, data := startCluster(t), generateRandomBytes(firstChunkBytes+2*protocol.MaxPayloadBytes)
	publisher, err := client.NewPublisher(client.Config{Servers: localcluster.ListURLs(cluster.Nodes[0]), Token: cluster.Token}, "news", client.PublisherOptions{})
	require.NoError(t, err)
	defer publisher.Close()
	require.NoError(t, publisher.WriteChunk(t.Context(), data[:firstChunkBytes], 0, 0))
	for payload := range slices.Chunk(data[firstChunkBytes:], protocol.MaxPayloadBytes) {
		require.NoError(t, publisher.WriteChunk(t.Context(), payload, 0, 0))
	}
	require.NoError(t, publisher.End(t.Context()))
	for _, node := range cluster.Nodes {
		statusCode, body := cluster.sendRequest(node, http.MethodGet, fmt.Sprintf("/v1/streams/news/data?offset=%d", offset))
		require.Equal(t, http.StatusOK, statusCode)
		requireEqualBytes(t, data[offset:], body)
	}
}

func TestBlockedStreamReturnsItsSealedSegmentsAndThenAnError(t *testing.T) {
	t.Parallel()
	const sealedBytes = 3 << 20
	cluster, data := startCluster(t), generateRandomBytes(sealedBytes+1)
	cluster.publishBytes(cluster.Nodes[4:], "news", data[:sealedBytes])
	// A third copy may trail for a minute, so the nodes that wrote the sealed segments keep running.
	var sealedOwners []string
	for _, segment := range cluster.waitForCommit(cluster.Nodes[4], "news", sealedBytes).Segments {
		sealedOwners = append(sealedOwners, segment.Owner)
	}
	publisher := cluster.startClient(cluster.listNodesExcept(sealedOwners)[:1], "publish", "news")
	publisher.writeInput(data[sealedBytes:])
	running := cluster.blockOpenSegment(publisher, len(data), sealedOwners)

	var readers sync.WaitGroup
	defer readers.Wait()
	for index, options := range []client.ReaderOptions{{}, {Follow: true}, {Offset: sealedBytes}} {
		readers.Go(func() {
			received, err := cluster.readUntilFailure(running[index], "news", options)
			assert.ErrorContains(t, err, "was not recovered from the replicas", "%+v", options)
			assert.True(t, bytes.HasPrefix(received, data[options.Offset:sealedBytes]), "%+v: received %d bytes", options, len(received))
		})
	}
	_, rawBody := cluster.openURL(http.MethodGet, running[0].URL+"/v1/streams/news/data?token="+cluster.Token)
	received, err := io.ReadAll(rawBody)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	// The last byte is readable if the running replica has learned of its commit.
	requireEqualBytes(t, data[:min(max(sealedBytes, len(received)), len(data))], received)
}

// blockOpenSegment waits for the commit of byteCount bytes of "news", and pauses its owner and a second replica that is not in
// keptNodes. No recovery then has a quorum. It returns the other nodes.
func (c testCluster) blockOpenSegment(publisher *process, byteCount int, keptNodes []string) (running []*localcluster.Node) {
	var stopped []string
	c.waitForStream(c.Nodes[0], "news", func(status protocol.StreamStatus) bool {
		if int(status.CommittedOffset) < byteCount {
			return false
		}
		open := status.Segments[len(status.Segments)-1]
		others := slices.DeleteFunc(slices.Clone(open.Replicas), func(id string) bool { return id == open.Owner || slices.Contains(keptNodes, id) })
		stopped = append([]string{open.Owner}, others[:min(1, len(others))]...)
		return open.IsOpen && len(stopped) == 2 && slices.Contains(open.Replicas, open.Owner)
	})
	publisher.sendSignal(syscall.SIGSTOP) // It would move to its standby between the two pauses.
	defer publisher.sendSignal(syscall.SIGCONT)
	for _, id := range stopped {
		require.NoError(c.t, c.FindNode(topology.NodeID(id)).Pause())
	}
	return c.listNodesExcept(stopped)
}

func (c testCluster) listNodesExcept(ids []string) []*localcluster.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *localcluster.Node) bool { return slices.Contains(ids, string(node.ID)) })
}

// readUntilFailure returns the first error that a Reader would retry.
func (c testCluster) readUntilFailure(node *localcluster.Node, stream string, options client.ReaderOptions) ([]byte, error) {
	var reader *client.Reader
	var failure error
	options.OnDisconnect = func(err error) {
		failure = cmp.Or(failure, err)
		go reader.Close()
	}
	reader, err := client.NewReader(client.Config{Servers: localcluster.ListURLs(node), Token: c.Token}, stream, options)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	defer time.AfterFunc(waitTimeout, func() { reader.Close() }).Stop() // A follower may get no error.
	received, err := io.ReadAll(reader)
	return received, cmp.Or(failure, err)
}
