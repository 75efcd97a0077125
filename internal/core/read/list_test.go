package read_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func (c *cluster) listPage(query read.ListQuery) protocol.StreamList {
	list, _ := awaitResult(c, "b/1", func(e *engine.Engine, done func(protocol.StreamList, error)) {
		e.Reads.ListLiveStreams(query, func(list protocol.StreamList) { done(list, nil) })
	})
	return list
}

func TestListDoesNotWaitForAnUnreachableNode(t *testing.T) {
	c := startCluster(t, 1)
	c.Network.Isolate("e/1")
	c.RunFor(3 * time.Second)
	start := c.Now()
	require.Equal(t, []string{"e/1"}, c.listPage(read.ListQuery{MaxCount: 1}).UnreachableNodes)
	require.Less(t, c.Now()-start, 3*maxLatency)
}

func TestListSearchesAndPagesFortyThousandStreams(t *testing.T) {
	testenv.SkipSlowTest(t)
	c := startCluster(t, 4)
	all, owned := []protocol.LiveStream{}, make([][]protocol.LiveStream, len(c.Nodes))
	for index := range 40_000 {
		all = append(all, protocol.LiveStream{Name: fmt.Sprintf("Creator-%05d", index)})
		ownerIndex := index * index / 7 % len(c.Nodes)
		owned[ownerIndex] = append(owned[ownerIndex], all[index])
	}
	for index, node := range c.Nodes {
		c.engines[node.ID].Reads.SetOwnedStreams(owned[index])
	}
	for search, expectedCount := range map[string]int{"": 40_000, "cREATOR-39": 1000, "7": 13_756, "39999": 1, "x": 0} {
		listedCount, lastName := 0, ""
		for query := (read.ListQuery{MaxCount: 1000, Search: search}); ; {
			page := c.listPage(query)
			for _, stream := range page.Streams {
				require.True(t, stream.Name > lastName && strings.Contains(strings.ToUpper(stream.Name), strings.ToUpper(search)), stream.Name)
				listedCount, lastName = listedCount+1, stream.Name
			}
			query.After = page.NextAfter
			if query.After == "" {
				break
			}
			require.Len(t, page.Streams, query.MaxCount)
		}
		require.Equal(t, expectedCount, listedCount, "search=%q", search)
	}
}

func TestListPagesTheLateStreams(t *testing.T) {
	c := startCluster(t, 4)
	for nodeIndex, node := range c.Nodes {
		var owned []protocol.LiveStream
		for index := nodeIndex; index < 1000; index += len(c.Nodes) {
			owned = append(owned, protocol.LiveStream{Name: fmt.Sprintf("s%03d", index), BacklogMilliseconds: uint64(index % 333)})
		}
		c.engines[node.ID].Reads.SetOwnedStreams(owned)
	}
	query := read.ListQuery{MaxCount: 2, MinBacklogMilliseconds: 332}
	page := c.listPage(query)
	require.Equal(t, []protocol.LiveStream{{Name: "s332", BacklogMilliseconds: 332}, {Name: "s665", BacklogMilliseconds: 332}}, page.Streams)
	query.After = page.NextAfter
	require.Equal(t, protocol.StreamList{Streams: []protocol.LiveStream{{Name: "s998", BacklogMilliseconds: 332}}}, c.listPage(query))
}

func TestListOmitsAStreamThatEndedWhileItsOwnerWasPaused(t *testing.T) {
	c := startCluster(t, 1)
	c.startPublisher("b/1", streamName).stopGenerating()
	c.Network.Isolate("b/1")
	c.GetNode("b/1").Pause()
	_, err := awaitResult(c, "c/1", func(e *engine.Engine, done func(bool, error)) {
		e.Ingest.EndStream(streamName, 0, func(err error) { done(true, err) })
	})
	require.NoError(t, err)
	c.RunFor(20 * time.Second)
	c.Network.Heal()
	c.GetNode("b/1").Resume()
	for range 10 {
		require.Empty(t, c.listPage(read.ListQuery{MaxCount: 1}).Streams)
		c.RunFor(200 * time.Millisecond)
	}
	require.Empty(t, c.listPage(read.ListQuery{MaxCount: 1}).UnreachableNodes)
}

func TestListOmitsAnEndedStreamWhoseReplicasAreStillFenced(t *testing.T) {
	c := startCluster(t, 1)
	c.startPublisher("b/1", streamName).stopGenerating()
	c.Network.Filter = func(packet world.Packet) world.Action {
		if _, isRelease := packet.Message.(*segment.ReleaseFenced); isRelease {
			return world.Drop
		}
		return world.Deliver
	}
	_, err := awaitResult(c, "c/1", func(e *engine.Engine, done func(bool, error)) {
		e.Ingest.EndStream(streamName, 0, func(err error) { done(true, err) })
	})
	require.NoError(t, err)
	require.Empty(t, c.listPage(read.ListQuery{MaxCount: 1}).Streams)
}

// startSegmentRoll returns when a/1 has closed the writer of its segment, and no record has sealed that segment yet.
func (c *cluster) startSegmentRoll() protocol.LiveStream {
	c.startPublisher("c/1", streamName).connectTo("a/1")
	c.RunFor(2 * time.Second) // The fenced segment of c/1 is released.
	owner := c.engines["a/1"]
	require.True(c.t, c.RunUntil(10*time.Minute, func() bool { return len(owner.Replica.ListInterruptedStreams(time.Second)) > 0 }))
	return owner.Ingest.ListOwnedStreams()[0]
}

// listWithFault calls injectFault after all nodes have replied to b/1, and before it has read any record.
func (c *cluster) listWithFault(injectFault func()) protocol.StreamList {
	c.AfterFunc(maxLatency*5/2, injectFault)
	return c.listPage(read.ListQuery{MaxCount: 1})
}

func TestListHasARollingStreamWhoseOwnerHasReplied(t *testing.T) {
	c := startCluster(t, 1)
	expected := protocol.StreamList{Streams: []protocol.LiveStream{c.startSegmentRoll()}}
	require.Equal(t, expected, c.listWithFault(c.engines["b/1"].Reads.MarkPeersUnreachable))
}

func TestListNamesTheOwnerOfARollingStreamWhoseRecordItCannotRead(t *testing.T) {
	c := startCluster(t, 1)
	c.startSegmentRoll()
	start := c.Now()
	list := c.listWithFault(func() {
		c.Network.Isolate("b/1")
		c.GetNode("b/1").Env.ReplyMargin = 2 * time.Second // The read then outlasts its usual timeout.
	})
	require.Empty(t, list.Streams)
	require.Equal(t, []string{"a/1"}, list.UnreachableNodes)
	require.LessOrEqual(t, c.Now()-start, time.Second+2*maxLatency)
}

func TestListNamesTheUnreachableOwnerOfAStreamThatOnlyAReplicaReported(t *testing.T) {
	c := startCluster(t, 1)
	c.startSegmentRoll()
	c.engines["a/1"].Reads.SetOwnedStreams(nil)
	list := c.listWithFault(c.engines["b/1"].Reads.MarkPeersUnreachable)
	require.Empty(t, list.Streams)
	require.Equal(t, []string{"a/1"}, list.UnreachableNodes)
}

func TestListNamesAStreamWithoutAKnownOwnerWhoseRecordItCannotRead(t *testing.T) {
	c := startCluster(t, 1)
	c.startSegmentRoll()
	c.engines["a/1"].Reads.SetOwnedStreams(nil)
	list := c.listWithFault(func() { c.Network.Isolate("b/1") })
	require.Empty(t, list.Streams)
	require.Equal(t, []string{streamName}, list.UnknownStreams)
}

func TestListPrefersARollingOwnerToAnEarlierOwner(t *testing.T) {
	c := startCluster(t, 1)
	expected := c.startSegmentRoll()
	c.engines["c/1"].Reads.SetOwnedStreams([]protocol.LiveStream{{Name: streamName, Owner: "c/1", Epoch: expected.Epoch - 1}})
	require.Equal(t, []protocol.LiveStream{expected}, c.listPage(read.ListQuery{MaxCount: 1}).Streams)
}
