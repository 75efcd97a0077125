package read_test

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// recordStream publishes segmentCount segments through different owners, and ends the stream.
func (c *cluster) recordStream(segmentCount int) []record.Descriptor {
	p := c.startPublisher("a/1", streamName)
	c.RunFor(time.Second)
	for index := 1; index < segmentCount; index++ {
		p.connectTo(c.Nodes[index%len(c.Nodes)].ID)
		c.RunFor(500 * time.Millisecond)
	}
	p.endStream()
	segments := c.listSealedSegments(read.NoEnd, 1000)
	require.Len(c.t, segments, segmentCount)
	require.Equal(c.t, p.acked, segments[segmentCount-1].End)
	return segments
}

func (c *cluster) listSealedSegments(before protocol.Offset, maxCount int) []record.Descriptor {
	segments, err := awaitResult(c, "a/1", func(e *engine.Engine, done func([]record.Descriptor, error)) {
		e.Reads.ResolveSnapshot(streamName, func(snapshot read.Snapshot, err error) {
			require.NoError(c.t, err)
			e.Reads.ListSealedSegments(snapshot, before, maxCount, done)
		})
	})
	require.NoError(c.t, err)
	return segments
}

func requireReadEnd(t *testing.T, expected protocol.Offset, r *reader) {
	t.Helper()
	require.ErrorIs(t, r.err, io.EOF)
	require.Equal(t, expected, r.offset)
}

func TestReadIncludesEverythingAckedBeforeIt(t *testing.T) {
	c := startCluster(t, 1)
	p := c.startPublisher("a/1", streamName)
	ackedAtStart := map[*reader]protocol.Offset{}
	for index := range 300 {
		c.AfterFunc(time.Duration(index)*17*time.Millisecond, func() {
			ackedAtStart[c.startReader(c.Nodes[index%len(c.Nodes)].ID, p.acked/2, false)] = p.acked
		})
	}
	for _, node := range []topology.NodeID{"b/1", "e/1", "c/1", "a/1", "d/1"} {
		c.RunFor(730 * time.Millisecond)
		p.connectTo(node)
	}
	c.RunFor(5 * time.Second)
	require.Len(t, ackedAtStart, 300)
	for r, acked := range ackedAtStart {
		require.ErrorIs(t, r.err, io.EOF)
		require.GreaterOrEqual(t, r.offset, acked)
	}
}

func TestReadLearnsTheEndWithoutARouteToTheOwner(t *testing.T) {
	c := startCluster(t, 1)
	p := c.startPublisher("a/1", streamName)
	node := c.findSiteWithoutReplica(p.state.Segment)[0]
	c.Network.Block(node, "a/1")
	c.RunFor(time.Second)
	p.stopGenerating()
	requireReadEnd(t, p.acked, c.readToEnd(node, 0))
	require.True(t, p.connection.isOpen)
}

func TestReadSpansDescriptorPages(t *testing.T) {
	c := startCluster(t, 1)
	segments := c.recordStream(140)
	for _, from := range []protocol.Offset{0, 1, segments[70].Start, segments[139].End - 1, segments[139].End} {
		requireReadEnd(t, segments[139].End, c.readToEnd("c/1", from))
	}
	clearRepairState := func(page []record.Descriptor) []record.Descriptor { // Repair may change it between two listings.
		for index := range page {
			page[index].Version, page[index].ConfirmedAt, page[index].IsAudited = 0, 0, false
		}
		return page
	}
	clearRepairState(segments)
	require.Equal(t, segments[130:], clearRepairState(c.listSealedSegments(read.NoEnd, 10)))
	require.Equal(t, segments[120:130], clearRepairState(c.listSealedSegments(segments[130].Start, 10)))
}

func TestSerialReadOfSmallSegmentsOverlapsItsRoundTrips(t *testing.T) {
	testenv.SkipSlowTest(t)
	c := startCluster(t, 1)
	segments := c.recordStream(400)
	startedAt := c.Now()
	r := c.readToEnd("c/1", 0)
	requireReadEnd(t, segments[399].End, r)
	t.Logf("read time: %v", c.Now()-startedAt)
	require.Less(t, c.Now()-startedAt, 40*2*maxLatency)
	for _, segment := range segments[1:] {
		require.Less(t, r.receiveTimes[segment.Start]-r.receiveTimes[segment.Start-chunkBytes], 3*maxLatency, "the read waited for a page of descriptors")
	}
}

func TestReadNeedsOnlyOneGoodReplica(t *testing.T) {
	for name, fail := range map[string]func(*world.Node){
		"dead":   (*world.Node).Crash,
		"paused": (*world.Node).Pause,
		"wiped":  func(node *world.Node) { node.Crash(); node.Disk.Wipe(); node.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			segment := c.recordStream(1)[0]
			fail(c.GetNode(segment.Replicas[0].Node))
			fail(c.GetNode(segment.Replicas[1].Node))
			startTime := c.Now()
			requireReadEnd(t, segment.End, c.readToEnd(c.findSiteWithoutReplica(&segment)[0], 0))
			require.Less(t, c.Now()-startTime, 1500*time.Millisecond)
		})
	}
}

func TestReadCombinesCorruptCopiesAndReportsThem(t *testing.T) {
	c := startCluster(t, 1)
	segment := c.recordStream(1)[0]
	key := record.SegmentKey{Stream: streamName, ID: segment.ID}
	for index, replica := range segment.Replicas {
		require.True(t, c.GetNode(replica.Node).Disk.CorruptChunk(key, protocol.Offset(index+1)*chunkBytes))
	}
	var damaged []record.SegmentKey
	c.engines["a/1"].Reads.OnDamagedCopy(func(stream string, segment record.Descriptor) {
		damaged = append(damaged, record.SegmentKey{Stream: stream, ID: segment.ID})
	})
	requireReadEnd(t, segment.End, c.readToEnd("a/1", 0))
	require.Contains(t, damaged, key)
}

func TestReadFailsWhereEveryCopyIsCorrupt(t *testing.T) {
	c := startCluster(t, 1)
	segment := c.recordStream(1)[0]
	for _, replica := range segment.Replicas {
		c.GetNode(replica.Node).Disk.CorruptChunk(record.SegmentKey{Stream: streamName, ID: segment.ID}, 3*chunkBytes)
	}
	r := c.readToEnd("e/1", 0)
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(r.err))
	require.EqualValues(t, 3*chunkBytes, r.offset)
}

func TestReadFailsWhileTheOnlyCopyIsOnADeadNode(t *testing.T) {
	c := startCluster(t, 1)
	segment := c.recordStream(1)[0]
	c.GetNode(segment.Replicas[0].Node).Crash()
	for _, replica := range segment.Replicas[1:] {
		c.GetNode(replica.Node).Disk.CorruptChunk(record.SegmentKey{Stream: streamName, ID: segment.ID}, 0)
	}
	startTime := c.Now()
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(c.readToEnd("e/1", 0).err))
	require.Less(t, c.Now()-startTime, 10*time.Second)

	c.GetNode(segment.Replicas[0].Node).Start()
	requireReadEnd(t, segment.End, c.readToEnd("e/1", 0))
}

func TestSiteSharesOneCopyOfARecording(t *testing.T) {
	c := startCluster(t, 3)
	segment := c.recordStream(1)[0]
	bytesBySite := c.countWideAreaBytes()
	for _, node := range c.Nodes {
		requireReadEnd(t, segment.End, c.readToEnd(node.ID, 0))
	}
	require.Len(t, bytesBySite, 2)
	for site, byteCount := range bytesBySite {
		require.EqualValues(t, segment.End, byteCount, "site %s", site)
	}
}

func TestReadErrorsNameTheirCause(t *testing.T) {
	c := startCluster(t, 1)
	requireError := func(from protocol.Offset, code protocol.Code, text string) {
		t.Helper()
		for _, follow := range []bool{false, true} {
			r := c.startReader("d/1", from, follow)
			c.waitUntilStopped(r)
			require.Equal(t, code, protocol.GetCode(r.err))
			require.ErrorContains(t, r.err, text)
			require.Equal(t, from, r.offset)
		}
	}
	requireError(0, protocol.CodeNotFound, "does not exist")

	last := c.recordStream(2)[1]
	requireError(last.End+1, protocol.CodeBadOffset, fmt.Sprintf("committed_offset=%d", last.End))

	requireReadEnd(t, last.End, c.readToEnd("d/1", 0))
	c.changeStream(func(service *ingest.Service, stream string, _ protocol.Epoch, done func(error)) {
		service.TrimStream(stream, last.Start, done)
	})
	requireError(last.Start-1, protocol.CodeOffsetTrimmed, fmt.Sprintf("start_offset=%d", last.Start))
	requireReadEnd(t, last.End, c.readToEnd("d/1", last.Start))
	require.Len(t, c.listSealedSegments(read.NoEnd, 10), 1)

	c.changeStream((*ingest.Service).DeleteStream)
	requireError(last.Start, protocol.CodeNotFound, "was deleted")

	c.Network.Isolate("d/1")
	requireError(0, protocol.CodeNoQuorum, "no majority")
}

func TestListLiveStreamsPagesAcrossOwners(t *testing.T) {
	c := startCluster(t, 1)
	for index, name := range []string{"s3", "s1", "s4", "s2"} {
		c.startPublisher(c.Nodes[index%2].ID, name).connectTo(c.Nodes[index].ID)
	}
	c.startPublisher("a/1", "ended").endStream()
	c.GetNode("e/1").Crash()
	c.RunFor(3 * time.Second)
	listPage := func(after string) (entries []string, list protocol.StreamList) {
		list, _ = awaitResult(c, "b/1", func(e *engine.Engine, done func(protocol.StreamList, error)) {
			e.Reads.ListLiveStreams(read.ListQuery{After: after, MaxCount: 2}, func(list protocol.StreamList) { done(list, nil) })
		})
		for _, stream := range list.Streams {
			entries = append(entries, stream.Name+" "+stream.Owner)
		}
		return entries, list
	}

	entries, list := listPage("")
	require.Equal(t, []string{"s1 b/1", "s2 d/1"}, entries)
	require.Equal(t, []string{"e/1"}, list.UnreachableNodes)
	entries, list = listPage(list.NextAfter)
	require.Equal(t, []string{"s3 a/1", "s4 c/1"}, entries)
	require.Empty(t, list.NextAfter)
}

func TestTinyChunksFitInMessages(t *testing.T) {
	const chunkCount, maxMessageBytes = 60_000, 1 << 20
	c := startCluster(t, 1)
	source := read.SegmentRange{Stream: streamName, End: chunkCount, Segment: record.Descriptor{End: chunkCount, Replicas: []record.Replica{{Node: "a/1"}}}}
	var chunks []protocol.Chunk
	for offset := range source.End {
		chunks = append(chunks, protocol.NewChunk(offset, []byte{1}))
	}
	c.GetNode("a/1").Run(func() {
		c.GetNode("a/1").Chunks.Append(source.GetKey(), chunks, func(err error) { require.NoError(t, err) })
	})
	fetched, err := awaitResult(c, "b/1", func(e *engine.Engine, done func([]protocol.Chunk, error)) {
		var pieces [][]protocol.Chunk
		e.Reads.FetchChunks(source, read.PurposeRepair, func(piece []protocol.Chunk, _ func()) { pieces = append(pieces, piece) }, func(err error) {
			require.Len(t, slices.Concat(pieces...), chunkCount)
			done(slices.MaxFunc(pieces, func(a, b []protocol.Chunk) int { return len(a) - len(b) }), err)
		})
	})
	require.NoError(t, err)
	require.Less(t, len(fetched)*protocol.ChunkHeaderBytes, maxMessageBytes)
}
