package lease

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func (c *testCluster) runScan(from Cursor) (page []ScannedRegister, next Cursor, err error) {
	err = startOperation(c, proposerQ, func(s *Service, done func(error)) {
		s.ScanQuorum(0, from, func(scanned []ScannedRegister, cursor Cursor, err error) {
			page, next = scanned, cursor
			done(err)
		})
	})()
	return page, next, err
}

func TestQuorumScanListsARecordBeforeEachOfItsDescriptors(t *testing.T) {
	c := newCluster(t, 3)
	filterMessages(c, func(world.Packet, *pageReply) world.Action { return world.Drop })
	var expected, actual []bool
	for start := range protocol.Offset(3 * maxScanCount) {
		c.restrictLinks(proposerP, [][]topology.NodeID{{nodeA, nodeB}, {nodeA, nodeC}, {nodeA, nodeC}, {nodeB, nodeC}}[start%4]...)
		require.NoError(t, startOperation(c, proposerP, func(s *Service, done func(error)) {
			s.CreateDescriptor(testStream, record.Descriptor{Start: start, End: start + 1}, done)
		})())
		expected = append(expected, start%4 == 0)
	}
	c.runAccept(proposerP, newRecord(1, 1))
	c.GetNode(nodeC).Crash()

	page, next, err := c.runScan("")
	require.NoError(t, err)
	require.Len(t, page, 1, "an unconfirmed record ends its page")
	require.False(t, page[0].IsChosen)
	for next != "" {
		page, next, err = c.runScan(next)
		require.NoError(t, err)
		for _, scanned := range page {
			actual = slices.Insert(actual, 0, scanned.IsChosen)
		}
	}
	require.Equal(t, expected, actual)
}

func TestQuorumScanNeedsAMajorityWithItsMap(t *testing.T) {
	c := newMovingCluster(t)
	later := *c.Nodes[0].InitialMap
	later.Version++
	c.applyMap(&later, proposerQ, nodeA)
	_, _, err := c.runScan("")
	require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(err))
	c.applyMap(&later, nodeB)
	_, _, err = c.runScan("")
	require.NoError(t, err)
}
