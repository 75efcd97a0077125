package e2e

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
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
	cluster.publishBytes(cluster.Nodes[:1], "news", data[:sealedBytes])
	publisher := cluster.startClient(cluster.Nodes[:1], "publish", "news")
	publisher.writeInput(data[sealedBytes:])
	segments := cluster.waitForCommit(cluster.Nodes[0], "news", len(data)).Segments
	waitUntil(t, "the sealed segment has its third copy", func() bool { return cluster.sumMetric(cluster.Nodes[:1], "baton_trailing_bytes") == 0 })
	// With two replicas paused, no recovery has a quorum.
	stopped := segments[len(segments)-1].Replicas[:2]
	running := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *localcluster.Node) bool { return slices.Contains(stopped, string(node.ID)) })
	for _, node := range cluster.Nodes {
		if !slices.Contains(running, node) {
			require.NoError(t, node.Pause())
		}
	}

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
	requireEqualBytes(t, data[:sealedBytes], received)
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
	received, err := io.ReadAll(reader)
	return received, cmp.Or(failure, err)
}
