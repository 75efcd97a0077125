package read_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func TestEveryReadAdvancesOnASaturatedUplink(t *testing.T) {
	testenv.SkipSlowTest(t)
	const rangeBytes, readerCount, uplinkBytesPerSecond = 28 * 75_000, 160, 15_000_000
	c := startCluster(t, 4)
	c.recordChunks(streamName, slices.Repeat([]int{75_000}, 28*readerCount))
	for _, node := range c.Nodes {
		if node.Site < "d" {
			node.SendBandwidth.BytesPerSecond = uplinkBytesPerSecond
		}
	}
	burst, nodes := readBurst{cluster: c}, append(c.listSiteNodes("e"), c.listSiteNodes("d")...)
	for index := range protocol.Offset(readerCount) {
		burst.startRead(nodes[int(index)%len(nodes)], streamName, index*rangeBytes, (index+1)*rangeBytes)
	}
	require.Less(t, burst.measureDuration(), readerCount*rangeBytes*time.Second/uplinkBytesPerSecond*5/4)
	require.Less(t, burst.maxInterval, maxChunkInterval)
	require.Zero(t, burst.errorCount)
}

func TestReadTakesTurnsWithManyRepairFetches(t *testing.T) {
	const fetchCount, fetchBytes, readBytes, linkBytesPerSecond = 1000, 50_000, 5_000_000, 5_000_000
	c := startCluster(t, 1)
	c.recordChunks(streamName, slices.Repeat([]int{fetchBytes}, fetchCount))
	segment, node, repairedCount := c.listSealedSegments(read.NoEnd, 1)[0], c.GetNode("e/1"), 0
	node.ReceiveBandwidth.BytesPerSecond = linkBytesPerSecond
	node.Run(func() {
		for index := range protocol.Offset(fetchCount) {
			source := read.SegmentRange{Stream: streamName, Segment: segment, From: segment.End - (index+1)*fetchBytes, End: segment.End - index*fetchBytes}
			c.engines[node.ID].Reads.FetchChunks(source, read.PurposeRepair, discardPiece, func(err error) {
				require.NoError(t, err)
				repairedCount++
			})
		}
	})
	c.RunFor(time.Second)
	burst := readBurst{cluster: c}
	burst.startRead(node.ID, streamName, 0, readBytes)
	require.Less(t, burst.measureDuration(), 3*readBytes*time.Second/linkBytesPerSecond)
	c.RunFor(15 * time.Second)
	require.Equal(t, fetchCount, repairedCount)
}

func TestTransfersToACrashedNodeEnd(t *testing.T) {
	c := startCluster(t, 1)
	end := c.recordChunks(streamName, slices.Repeat([]int{75_000}, 400)).connection.nextOffset
	burst, node := readBurst{cluster: c}, c.GetNode("e/1")
	node.ReceiveBandwidth.BytesPerSecond = 1 << 20
	for from := protocol.Offset(0); from < end; from += 1 << 20 {
		burst.startRead(node.ID, streamName, from, end)
	}
	c.RunFor(3 * time.Second)
	node.Crash()
	require.Positive(t, c.engines["a/1"].Reads.GetUsage().TransferCount)
	c.RunFor(5 * time.Second)
	require.Zero(t, c.engines["a/1"].Reads.GetUsage())
}

func discardPiece(_ []protocol.Chunk, ackPiece func()) { ackPiece() }
