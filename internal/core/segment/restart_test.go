package segment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/flow"
)

func TestClosedSegmentFreesTheLinkToARestartedReplica(t *testing.T) {
	s := openChosenSegment()
	s.writeKeyframe(4<<20, "c/1")
	s.GetNode("a/1").Run(func() { s.writer.Close() })
	link := s.writer.findReplica("c/1").link
	require.False(t, link.HasRoom(flow.PriorityRedundancy))
	s.GetNode("c/1").Restart()
	require.True(t, s.RunUntil(time.Second, func() bool { return link.HasRoom(flow.PriorityRedundancy) }))
}
