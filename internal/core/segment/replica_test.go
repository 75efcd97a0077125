package segment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplicaStoresNothingAfterAMissedAppend(t *testing.T) {
	s := openChosenSegment()
	s.writeKeyframe(100, "b/1")
	s.writeKeyframe(100)
	s.writeKeyframe(100)
	require.EqualValues(t, 300, s.writer.GetCommitted())
	require.Empty(t, s.GetNode("b/1").Disk.ListSegments())
}
