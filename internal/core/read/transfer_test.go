package read_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func (c *cluster) readOnce(node *world.Node, from, end protocol.Offset) ([]protocol.Chunk, error) {
	return awaitResult(c, node.ID, func(e *engine.Engine, done func([]protocol.Chunk, error)) { e.Reads.Read(streamName, from, end, done) })
}

func TestReadFromInsideAMaximumSizeChunk(t *testing.T) {
	c := startCluster(t, 2)
	c.recordChunks(streamName, []int{protocol.MaxPayloadBytes, protocol.MaxPayloadBytes})
	for range 2 { // The second read of each node finds the chunks cached.
		for _, node := range c.Nodes {
			chunks, err := c.readOnce(node, protocol.MaxPayloadBytes, 2*protocol.MaxPayloadBytes)
			require.NoError(t, err, "node %s", node.ID)
			require.EqualValues(t, chunkBytes, chunks[0].Offset)
		}
	}
}

func TestBulkReadsSurviveLostAndReorderedPieces(t *testing.T) {
	testenv.SkipSlowTest(t)
	runSeeds(t, 2, func(t *testing.T, c *cluster) {
		lengths := make([]int, 300)
		for index := range lengths {
			lengths[index] = chunkBytes + c.Random.IntN(50_000)
		}
		lengths[c.Random.IntN(len(lengths))] = protocol.MaxPayloadBytes
		end := c.recordChunks(streamName, lengths).connection.nextOffset
		c.Network.Filter = func(packet world.Packet) world.Action {
			if !isEgressPacket(packet) || !c.DrawBool(0.1) {
				return world.Deliver
			}
			c.AfterFunc(c.DrawDuration(time.Second), func() { c.Network.Release(nil) })
			return []world.Action{world.Drop, world.Hold}[c.Random.IntN(2)]
		}
		burst := readBurst{cluster: c}
		for range 20 {
			burst.startRead(c.Nodes[c.Random.IntN(len(c.Nodes))].ID, streamName, protocol.Offset(c.Random.IntN(int(end))), end)
		}
		burst.measureDuration()
		require.Less(t, burst.maxInterval, maxChunkInterval)
		c.RunFor(time.Minute)
		for _, node := range c.Nodes {
			require.Zero(t, c.engines[node.ID].Reads.GetUsage(), "node %s", node.ID)
		}
	})
}

func TestReadContinuesWhenItsSourceStopsBetweenPieces(t *testing.T) {
	c := startCluster(t, 2)
	end := c.recordChunks(streamName, slices.Repeat([]int{8000}, 1000)).connection.nextOffset
	for _, node := range c.Nodes {
		node.Disk.ReadBandwidth.BytesPerSecond = 1 << 20
	}
	burst := readBurst{cluster: c}
	for _, node := range c.listSiteNodes("e") {
		burst.startRead(node, streamName, 0, end)
	}
	c.RunFor(2 * time.Second)
	for _, replica := range c.listSealedSegments(read.NoEnd, 1)[0].Replicas[:2] {
		c.GetNode(replica.Node).Pause()
	}
	burst.measureDuration()
	require.Less(t, burst.maxInterval, maxChunkInterval)
	require.Zero(t, burst.errorCount)
}

// startSlowDiskCluster returns a range of 100 chunks on one disk, on which each read takes readLatency.
func startSlowDiskCluster(t *testing.T, readLatency time.Duration) (*cluster, read.SegmentRange) {
	c := startCluster(t, 1)
	c.recordChunks(streamName, slices.Repeat([]int{chunkBytes}, 99))
	segment := c.listSealedSegments(read.NoEnd, 1)[0]
	for _, node := range c.Nodes {
		node.Disk.ReadLatency = readLatency
	}
	segment.Replicas = segment.Replicas[:1]
	return c, read.SegmentRange{Stream: streamName, Segment: segment, End: segment.End}
}

func TestCanceledReadsLeaveTheDiskQueue(t *testing.T) {
	c, source := startSlowDiskCluster(t, time.Second)
	bytesBySite, node, doneCount := c.countWideAreaBytes(), c.GetNode("e/1"), 0
	for from := source.From; from < source.End; from += chunkBytes {
		node.Run(func() {
			cancel := c.engines[node.ID].Reads.Read(streamName, from, from+chunkBytes, func([]protocol.Chunk, error) { doneCount++ })
			node.Env.AfterFunc(5*maxLatency, cancel)
		})
	}
	c.RunFor(time.Minute)
	require.Equal(t, 100, doneCount)
	require.EqualValues(t, 100, c.GetCounter("baton_read_dropped_transfers_total"))
	require.Zero(t, bytesBySite["e"])
}

// fetchEach returns the number of ranges that e/1 gets if it requests all at once.
func (c *cluster) fetchEach(sources []read.SegmentRange) (successCount int, lastError error) {
	c.GetNode("e/1").Run(func() {
		for index, source := range sources {
			c.engines["e/1"].Reads.FetchChunks(source, read.PurposeRepair, discardPiece, func(err error) {
				if err == nil {
					successCount++
				} else if index == len(sources)-1 {
					lastError = err
				}
			})
		}
	})
	c.RunFor(time.Minute)
	return successCount, lastError
}

func TestDiskReadsNothingForARequestThatHasTimedOut(t *testing.T) {
	c, whole := startSlowDiskCluster(t, 500*time.Millisecond)
	var sources []read.SegmentRange
	for from := whole.From; from < whole.End; from += chunkBytes {
		sources = append(sources, read.SegmentRange{Stream: streamName, Segment: whole.Segment, From: from, End: from + chunkBytes})
	}
	c.GetNode("a/1").Disk.ReadBandwidth.BytesPerSecond = 10 * chunkBytes
	bytesBySite := c.countWideAreaBytes()
	successCount, _ := c.fetchEach(sources)
	require.Less(t, successCount, len(sources))
	require.Equal(t, successCount*chunkBytes, bytesBySite["e"])
}

func TestRetriesDoNotLengthenTheDiskQueue(t *testing.T) {
	c, retried := startSlowDiskCluster(t, 500*time.Millisecond)
	other := retried
	other.From += chunkBytes
	c.GetNode("a/1").Disk.ReadBandwidth.BytesPerSecond = 1 << 20
	_, err := c.fetchEach(append(slices.Repeat([]read.SegmentRange{retried}, 200), other))
	require.NoError(t, err)
}

// A node of version 1 ignores TransferID, and sends none.
func TestReadFromANodeThatSendsNoPieces(t *testing.T) {
	c := startCluster(t, 2)
	end := c.recordChunks(streamName, slices.Repeat([]int{8000}, 1000)).connection.nextOffset
	clearedCount := 0
	c.Network.Filter = func(packet world.Packet) world.Action {
		if field := reflect.ValueOf(packet.Message).Elem().FieldByName("TransferID"); field.IsValid() {
			field.SetZero()
			clearedCount++
		}
		return world.Deliver
	}
	burst := readBurst{cluster: c}
	for _, node := range c.listSiteNodes("e") {
		burst.startRead(node, streamName, 0, end)
	}
	burst.measureDuration()
	require.Zero(t, burst.errorCount)
	require.Positive(t, clearedCount)
}

func TestReadWithoutAReachableCopyNamesEachFailure(t *testing.T) {
	c := startCluster(t, 1)
	segment := c.recordStream(1)[0]
	dead, corrupt, wiped := c.GetNode(segment.Replicas[0].Node), c.GetNode(segment.Replicas[1].Node), c.GetNode(segment.Replicas[2].Node)
	dead.Crash()
	corrupt.Disk.CorruptChunk(record.SegmentKey{Stream: streamName, ID: segment.ID}, 0)
	wiped.Crash()
	wiped.Disk.Wipe()
	wiped.Start()
	startedAt := c.Now()
	_, err := c.readOnce(c.GetNode("e/1"), 0, segment.End)
	require.ErrorContains(t, err, string(dead.ID)+": no reply")
	require.ErrorContains(t, err, string(corrupt.ID)+": stored data fails its checksum")
	require.ErrorContains(t, err, string(wiped.ID)+": offset is not stored")
	require.Less(t, c.Now()-startedAt, 5*time.Second)
}
