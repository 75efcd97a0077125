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
	"github.com/covey-live/baton/protocol"
)

func (c *cluster) listPage(query read.ListQuery) protocol.StreamList {
	list, _ := awaitResult(c, "b/1", func(e *engine.Engine, done func(protocol.StreamList, error)) {
		e.Egress.ListLiveStreams(query, func(list protocol.StreamList) { done(list, nil) })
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
	c := startCluster(t, 4)
	all, owned := []protocol.LiveStream{}, make([][]protocol.LiveStream, len(c.Nodes))
	for index := range 40_000 {
		all = append(all, protocol.LiveStream{Name: fmt.Sprintf("Creator-%05d", index)})
		ownerIndex := index * index / 7 % len(c.Nodes)
		owned[ownerIndex] = append(owned[ownerIndex], all[index])
	}
	for index, node := range c.Nodes {
		c.engines[node.ID].Egress.SetOwnedStreams(owned[index])
	}
	for search, expectedCount := range map[string]int{"": 40_000, "cREATOR-39": 1000, "7": 13_756, "39999": 1, "x": 0} {
		listedCount, lastName := 0, ""
		for query := (read.ListQuery{MaxCount: 1000, Search: search}); ; {
			page := c.listPage(query)
			for _, stream := range page.Streams {
				require.True(t, stream.Name > lastName && strings.Contains(strings.ToUpper(stream.Name), strings.ToUpper(search)), stream.Name)
				listedCount, lastName = listedCount+1, stream.Name
			}
			if query.After = page.NextAfter; query.After == "" {
				break
			}
			require.Len(t, page.Streams, query.MaxCount)
		}
		require.Equal(t, expectedCount, listedCount, "search=%q", search)
	}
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
