package broadcast_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/broadcast"
	"github.com/covey-live/baton/protocol"
)

func TestRestoredBroadcastOutlivesTheNextRecordWithoutAHistory(t *testing.T) {
	c := newCluster(t, 3, false)
	c.publishBroadcast("news")
	for range 2 {
		c.proposeWithoutHistory("news", 50)
		c.publishBroadcast("news")
	}
	var ends []protocol.Offset
	for _, listed := range c.listAllPages(broadcast.Query{}) {
		ends = append(ends, listed.End)
	}
	require.Equal(t, []protocol.Offset{100, 150, 250, 300, 400}, ends)
}
