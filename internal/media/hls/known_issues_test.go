package hls

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueHeldAudioOverlapsTheSilence(t *testing.T) {
	knownissue.ExpectFailure(t, "K90", "is not positive")
	log, _, err := publishInput(t, pauseAudio(mediatest.Samples["regular"].Encode(t), 2.5, 8.5, true), true)
	require.NoError(t, err)
	requireAscendingDecodeTimes(t, log)
}

func TestKnownIssueLastSegmentOfOneFrameLacksItsDuration(t *testing.T) {
	knownissue.ExpectFailure(t, "K821", "actual  : 1ms")
	segments := listSegments(t, NewService(new(memoryLog).apply("D.|KE")), Replay)
	require.Len(t, segments, 2)
	require.Equal(t, frameDuration, segments[1].Duration)
}
