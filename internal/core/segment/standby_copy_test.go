package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

func TestStandbyDoesNotTrailAnEquallyNearReplica(t *testing.T) {
	s := openChosenSegment()
	for _, roles := range [][2]topology.NodeID{{"b/1", "c/1"}, {"c/1", "b/1"}, {"b/1", "c/1"}} {
		s.writer.SetStandby(roles[0])
		for range 4 {
			s.writeKeyframe(100)
		}
		require.Equal(t, roles[1], s.writer.optional.Node)
	}
	for range 6 {
		s.writeKeyframe(100, "b/1")
	}
	require.EqualValues(t, "b/1", s.writer.optional.Node, "a silent standby yields")
}
