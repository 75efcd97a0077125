package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/node"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

// repeatFrame sends frame every second until the connection or the test ends.
func (e rawEncoder) repeatFrame(frame protocol.Frame) {
	go func() {
		for e.socket.Write(e.ctx, websocket.MessageBinary, protocol.AppendFrame(nil, frame)) == nil {
			time.Sleep(time.Second)
		}
	}()
}

func TestStandbyConnectionsCannotFillANode(t *testing.T) {
	t.Parallel()
	const maxConnections = 192
	cluster := startCluster(t, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.MaxConnections = maxConnections }
	})
	openStandbys := func(stream, key string) {
		for range maxConnections {
			dialWithSubprotocol(t, cluster, stream, key, protocol.SubprotocolV2).repeatFrame(&protocol.Watch{})
		}
	}
	key := cluster.runKeyCommand("get", "news")
	publisher := dialRawEncoder(t, cluster, "news", key)
	publisher.commitPrefix()
	publisher.repeatFrame(&protocol.Heartbeat{})
	openStandbys("news", key)
	dialRawEncoder(t, cluster, "sports", cluster.Token).commitPrefix()
	publisher.sendMessage(encodeChunkFrame(3, "def"))
	require.EqualValues(t, 6, receiveFrame[*protocol.Ack](publisher).CommittedOffset)

	openStandbys("weather", cluster.runKeyCommand("get", "weather"))
	status, body := cluster.sendRequest(cluster.Nodes[0], http.MethodPost, "/v1/streams/weather/key/reset")
	require.Equal(t, http.StatusOK, status, "two keys have filled the node: %s", body)
}

// getHeapBytes returns the heap of the first node, without its ballast.
func (c *testCluster) getHeapBytes() int {
	return int(c.sumMetric(c.Nodes[:1], "go_memstats_heap_alloc_bytes")) - node.BallastBytes
}

func TestJoinsShareTheBufferAllowanceOfTheirSession(t *testing.T) {
	t.Parallel()
	const sessionCount, chunkBytes = 8, 500_000 // An established session may read 512 KiB at once.
	cluster := startCluster(t, useThreeNearSites)
	getAllocatedBytes := func() int { return int(cluster.sumMetric(cluster.Nodes[:1], "go_memstats_alloc_bytes_total")) }
	firsts, tokens := make([]rawEncoder, sessionCount), make([]string, sessionCount)
	for index := range firsts {
		firsts[index], tokens[index] = startVersion2Session(t, cluster, fmt.Sprint("joins-", index))
	}
	var offset protocol.Offset
	for startTime := time.Now(); time.Since(startTime) < 5*time.Second; time.Sleep(100 * time.Millisecond) {
		chunk := protocol.NewChunk(offset, make([]byte, 10_000))
		offset = chunk.End()
		for _, first := range firsts {
			first.sendFrame(&chunk)
			first.waitForReceipt(offset)
		}
	}
	var joins []rawEncoder
	for index, token := range tokens {
		firsts[index].repeatFrame(&protocol.Heartbeat{})
		for number := range uint32(protocol.MaxAttemptConnections - 1) {
			joined := dialVersion2(t, cluster, fmt.Sprint("joins-", index), &protocol.Join{ResumeToken: token, Attempt: 1, Connection: number + 1})
			joined.waitForReceipt(offset)
			joins = append(joins, joined)
		}
	}

	bytesBefore := getAllocatedBytes()
	prefix := append(protocol.AppendChunkPrefix(nil, protocol.ChunkHeader{Offset: offset, Length: chunkBytes}), make([]byte, 16<<10)...)
	for _, joined := range joins {
		message, err := joined.socket.Writer(joined.ctx, websocket.MessageBinary)
		require.NoError(t, err)
		_, err = message.Write(prefix)
		require.NoError(t, err)
	}
	waitUntil(t, "the node has filled its frame buffers", func() bool { return getAllocatedBytes()-bytesBefore > 60<<20 })
	time.Sleep(time.Second) // A node without the limit now allocates the rest.
	// A preempted session makes room for the next one, so the test measures the live heap and not the allocations.
	status, _ := cluster.sendRequest(&localcluster.Node{URL: cluster.Nodes[0].DebugURL}, http.MethodGet, "/debug/pprof/heap?gc=1")
	require.Equal(t, http.StatusOK, status)
	heapBytes := cluster.getHeapBytes()
	t.Logf("heap_bytes=%d", heapBytes)
	require.Less(t, heapBytes, len(joins)*chunkBytes*2/3)
}
