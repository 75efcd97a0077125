package hls

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueLastSegmentOfOneFrameLacksItsDuration(t *testing.T) {
	knownissue.ExpectFailure(t, "K821", "actual  : 1ms")
	segments := listSegments(t, NewService(new(memoryLog).apply("D.|KE")), Replay)
	require.Len(t, segments, 2)
	require.Equal(t, frameDuration, segments[1].Duration)
}
