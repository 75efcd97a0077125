package read_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// maxChunkInterval is the longest that a read with a reachable copy may wait for a chunk.
const maxChunkInterval = 3 * time.Second

// readBurst is a set of readers, each of which retries until it has its whole range.
type readBurst struct {
	*cluster
	pendingCount, errorCount int
	maxInterval              time.Duration
	// bytesPerSecond, if not 0, is the rate at which each reader takes chunks.
	bytesPerSecond int
}

func (b *readBurst) startRead(node topology.NodeID, stream string, from, end protocol.Offset) {
	b.pendingCount++
	waitingSince := b.Now()
	var readNext func()
	handleChunks := func(chunks []protocol.Chunk, err error) {
		if err != nil {
			b.errorCount++
			readNext()
			return
		}
		for _, chunk := range chunks {
			require.True(b.t, chunk.Offset <= from && from < chunk.End())
			from = chunk.End()
		}
		var delay time.Duration
		if b.bytesPerSecond > 0 {
			delay = time.Duration(protocol.CountPayloadBytes(chunks)) * time.Second / time.Duration(b.bytesPerSecond)
		}
		b.maxInterval, waitingSince = max(b.maxInterval, b.Now()-waitingSince), b.Now()+delay
		if from < end {
			b.AfterFunc(delay, readNext)
		} else {
			b.pendingCount--
		}
	}
	readNext = func() { b.GetNode(node).Run(func() { b.engines[node].Reads.Read(stream, from, end, handleChunks) }) }
	readNext()
}

func (b *readBurst) measureDuration() time.Duration {
	startedAt := b.Now()
	b.RunUntil(2*time.Minute, func() bool { return b.pendingCount == 0 })
	b.t.Logf("duration=%v, max_interval=%v, error_count=%d, hedge_count=%d", b.Now()-startedAt, b.maxInterval, b.errorCount, b.ListCounters()["baton_read_hedges_total"])
	require.Zero(b.t, b.pendingCount)
	return b.Now() - startedAt
}

var zeroPayload = make([]byte, protocol.MaxPayloadBytes)

// recordChunks publishes chunks of the given lengths through a/1, and ends the stream.
func (c *cluster) recordChunks(stream string, lengths []int) *publisher {
	p := c.startPublisher("a/1", stream)
	for current := p.connection; len(lengths) > 0; p.stopGenerating() {
		for limit := current.nextOffset + 1<<20; len(lengths) > 0 && current.nextOffset < limit; lengths = lengths[1:] {
			chunk := protocol.NewChunk(current.nextOffset, zeroPayload[:lengths[0]])
			current.nextOffset = chunk.End()
			current.node.Run(func() { current.owner.Write(chunk) })
		}
	}
	p.endStream()
	return p
}

func TestBusyNodesThatRelayForEachOtherDoNotDeadlock(t *testing.T) {
	testenv.SkipSlowTest(t)
	const streamCount = 400
	c := startCluster(t, 4)
	var publishers []*publisher
	for index := range streamCount {
		p := c.startPublisher("a/1", fmt.Sprint("stream", index))
		p.endStream()
		publishers = append(publishers, p)
	}
	burst, nodes := readBurst{cluster: c}, c.listSiteNodes("e")
	for index, p := range publishers {
		burst.startRead(nodes[index%len(nodes)], p.stream, 0, p.acked)
	}
	require.Less(t, burst.measureDuration(), 2*time.Second)
}

func TestSaturatedLinkCarriesFewDuplicateReplies(t *testing.T) {
	testenv.SkipSlowTest(t)
	const rangeBytes, readerCount = 1_000_000, 150
	const linkBytesPerSecond = 100_000_000 / 8
	c := startCluster(t, 1)
	c.recordChunks(streamName, slices.Repeat([]int{rangeBytes / 20}, 20*readerCount))
	c.GetNode("e/1").ReceiveBandwidth.BytesPerSecond = linkBytesPerSecond
	burst := readBurst{cluster: c}
	for index := range protocol.Offset(readerCount) {
		burst.startRead("e/1", streamName, index*rangeBytes, (index+1)*rangeBytes)
	}
	require.InEpsilon(t, readerCount*rangeBytes*time.Second/linkBytesPerSecond, burst.measureDuration(), 0.25)
	require.Less(t, burst.maxInterval, maxChunkInterval)
}

func TestEveryColdReadAdvancesOnSaturatedDisks(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, readerNodeCount := range []int{1, 8} {
		t.Run(fmt.Sprint(readerNodeCount), func(t *testing.T) {
			const rangeBytes, readerCount, diskBytesPerSecond = 1 << 20, 200, 12 << 20
			c := startCluster(t, 4)
			c.recordChunks(streamName, slices.Repeat([]int{rangeBytes / 128}, 128*readerCount))
			for _, node := range c.Nodes {
				node.Disk.ReadBandwidth.BytesPerSecond = diskBytesPerSecond
			}
			burst, nodes := readBurst{cluster: c}, append(c.listSiteNodes("e"), c.listSiteNodes("d")...)
			for index := range protocol.Offset(readerCount) {
				burst.startRead(nodes[int(index)%readerNodeCount], streamName, index*rangeBytes, (index+1)*rangeBytes)
			}
			require.Less(t, burst.measureDuration(), readerCount*rangeBytes*time.Second/diskBytesPerSecond*5/4)
			require.Less(t, burst.maxInterval, maxChunkInterval)
			require.Zero(t, burst.errorCount)
		})
	}
}

func TestReadAheadServesFastAndSlowReadersWithoutWaste(t *testing.T) {
	testenv.SkipSlowTest(t)
	const fastBytes, slowBytes, slowReaderCount = 200 << 20, 4 << 20, 20
	c := startCluster(t, 1)
	c.recordChunks(streamName, slices.Repeat([]int{32 << 10}, (fastBytes+slowReaderCount*slowBytes)/(32<<10)))
	bytesBySite := c.countWideAreaBytes()
	fast, slow := readBurst{cluster: c}, readBurst{cluster: c, bytesPerSecond: 750_000}
	for index := range protocol.Offset(slowReaderCount) {
		slow.startRead("e/1", streamName, fastBytes+index*slowBytes, fastBytes+(index+1)*slowBytes)
	}
	c.RunFor(time.Second)
	fast.startRead("e/1", streamName, 0, fastBytes)
	require.Less(t, fast.measureDuration(), 14*2*maxLatency)
	slow.measureDuration()
	require.InEpsilon(t, fastBytes+slowReaderCount*slowBytes, bytesBySite["e"], 0.1)
}

func TestReadAheadDoesNotRepeatLargeChunks(t *testing.T) {
	c := startCluster(t, 2)
	lengths := append(slices.Repeat([]int{chunkBytes}, 100), slices.Repeat([]int{protocol.MaxPayloadBytes}, 8)...)
	end := c.recordChunks(streamName, lengths).connection.nextOffset
	for _, node := range c.listSiteNodes("e") { // One of them reads through the other.
		burst, bytesBySite := readBurst{cluster: c}, c.countWideAreaBytes()
		burst.startRead(node, streamName, 0, end)
		burst.measureDuration()
		c.RunFor(time.Minute)
		require.InEpsilon(t, int(end), bytesBySite["e"], 0.01)
	}
	require.Zero(t, c.GetCounter("baton_read_failed_fetches_total"))
}

func TestRepliesToCanceledFetchesDoNotTimeOutASlowLink(t *testing.T) {
	testenv.SkipSlowTest(t)
	const rangeBytes, readerCount, linkBytesPerSecond = 28 * 75_000, 84, 15_000_000 / 8
	c := startCluster(t, 4)
	c.recordChunks(streamName, slices.Repeat([]int{75_000}, 28*readerCount))
	burst, nodes := readBurst{cluster: c}, c.listSiteNodes("e")
	for _, sender := range c.Nodes {
		for _, receiver := range nodes {
			if sender.Site != "e" {
				c.Network.SetBandwidth(sender.ID, receiver, linkBytesPerSecond)
			}
		}
	}
	for index := range protocol.Offset(readerCount) {
		burst.startRead(nodes[int(index)%len(nodes)], streamName, index*rangeBytes, (index+1)*rangeBytes)
	}
	require.Less(t, burst.measureDuration(), readerCount/4*rangeBytes*time.Second/linkBytesPerSecond*3/2)
	require.Zero(t, burst.errorCount)
}
