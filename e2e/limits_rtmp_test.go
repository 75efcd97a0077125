package e2e

import (
	"fmt"
	"net"
	"net/url"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/stretchr/testify/require"

	batonnode "github.com/covey-live/baton/internal/node"
	"github.com/covey-live/baton/protocol"
)

// dialRawRTMP sends a publish command with a chunk size of 4 MiB, and reads no reply.
func dialRawRTMP(t *testing.T, cluster testCluster, stream string) net.Conn {
	t.Helper()
	target, err := url.Parse(cluster.Nodes[0].RTMPURL)
	require.NoError(t, err)
	conn, err := net.Dial("tcp", target.Host)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	counter := bytecounter.NewReadWriter(conn)
	_, _, err = handshake.DoClient(counter, false, false)
	require.NoError(t, err)
	writer := message.NewWriter(counter, counter.Writer, false)
	for _, outgoing := range []message.Message{
		&message.SetChunkSize{Value: 4 << 20},
		&message.CommandAMF0{ChunkStreamID: 3, Name: "connect", CommandID: 1, Arguments: []any{amf0.Object{{Key: "app", Value: "live"}}}},
		&message.CommandAMF0{ChunkStreamID: 3, Name: "publish", Arguments: []any{nil, stream + "?token=" + cluster.Token}},
	} {
		require.NoError(t, writer.Write(outgoing))
	}
	return conn
}

func TestRTMPMessagesAreNotBufferedBeyondTheBudget(t *testing.T) {
	t.Parallel()
	const senderCount, messageBytes = 100, 4 << 20
	cluster, clip := startCluster(t, useThreeNearSites, enableDirectIngest), encodeClip(t, 2, h264Options)
	node := cluster.Nodes[0]
	incompleteVideo := append([]byte("\x04\x00\x00\x00\x40\x00\x00\x09\x01\x00\x00\x00"), make([]byte, messageBytes-1)...)
	for index := range senderCount {
		conn := dialRawRTMP(t, cluster, fmt.Sprint("large-", index))
		go func() { _, _ = conn.Write(incompleteVideo) }() // Most writes block until the test ends.
	}
	for index := range senderCount {
		cluster.waitForStream(node, fmt.Sprint("large-", index), func(status protocol.StreamStatus) bool { return status.State == protocol.StreamLive })
	}
	startFFmpeg(t, clip, formatDirectURL(node, "rtmp", "live", cluster.Token)).requireSuccess()
	cluster.waitForCommit(node, "live", 1)
	heapBytes := int(cluster.sumMetric(cluster.Nodes[:1], "go_memstats_heap_alloc_bytes")) - batonnode.BallastBytes
	t.Logf("heap_bytes=%d", heapBytes)
	require.Less(t, heapBytes, senderCount*messageBytes*3/4)
}
