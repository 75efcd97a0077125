package flow_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// listFewestHolders returns the nodes that store the acked chunk of s with the fewest copies.
func (c *cluster) listFewestHolders(s *stream) (fewest []*world.Node) {
	fewest = c.Nodes
	for sequence := range s.ackedCount {
		holders := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *world.Node) bool {
			return !slices.ContainsFunc(node.Disk.ListSegments(), func(key record.SegmentKey) bool {
				_, found := node.Disk.FindChunk(key, getChunk(sequence).Offset)
				return key.Stream == s.hello.Stream && found
			})
		})
		if len(holders) < len(fewest) {
			fewest = holders
		}
	}
	return fewest
}

// Only the uplink of the owner is full, so the second replica could supply the copy.
func TestRepairCompletesAThirdCopyBehindItsOwnersFullUplink(t *testing.T) {
	testenv.SkipSlowTest(t)
	c := startRegions(t, 1, 1)
	ended := c.establishStreams(c.Nodes[0], 40)[0]
	c.Nodes[0].SendBandwidth.BytesPerSecond = 42 * streamRate
	c.RunFor(time.Minute)
	ended.isResumed = false
	ended.node.Run(ended.owner.End)
	endedAt := c.Now()
	for len(c.listFewestHolders(ended)) < record.ReplicaCount && c.Now()-endedAt < 15*time.Minute {
		c.RunFor(20 * time.Second)
	}
	require.Less(t, c.Now()-endedAt, 2*time.Minute, "copy_count=%d", len(c.listFewestHolders(ended)))
}
