package hls

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueTargetDurationRises(t *testing.T) {
	knownissue.ExpectFailure(t, "K43", "the target duration has changed")
	log := new(memoryLog).apply("D.K.K")
	getTarget := func() string {
		return regexp.MustCompile(`TARGETDURATION:\d+`).FindString(buildPlaylist(t, NewService(log), Live))
	}
	expected := getTarget()
	log.apply(strings.Repeat(".", 16) + "K")
	require.Equal(t, expected, getTarget(), "the target duration has changed")
}

func TestKnownIssueLaterSessionRemovesEndList(t *testing.T) {
	knownissue.ExpectFailure(t, "K43", "an ended playlist has changed")
	log := new(memoryLog).apply("D.K.E")
	expected := buildPlaylist(t, NewService(log), Replay)
	require.Equal(t, expected, buildPlaylist(t, NewService(log.apply("D.K")), Replay), "an ended playlist has changed")
}

func TestKnownIssueVideoPauseInAnOpenGOPStopsThePlaylist(t *testing.T) {
	knownissue.ExpectFailure(t, "K40", "one segment spans the pause")
	segments, _ := downloadReplay(t, publishVideoPause(t, "-g 50 -bf 2 -x264-params open-gop=1"))
	for _, segment := range segments {
		require.Less(t, segment.Duration, 10*time.Second, "one segment spans the pause")
	}
}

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

// Chromium reloads once per target duration, and skips all but the last three of the new segments.
func TestKnownIssueDefaultTargetDurationSpansOverThreeSegments(t *testing.T) {
	knownissue.ExpectFailure(t, "K1021", "count of new segments per reload")
	segments, target := parsePlaylist(t, buildPlaylist(t, NewService(new(memoryLog).apply("D."+strings.Repeat("K.", 10))), Live))
	require.LessOrEqual(t, int(target/segments[0].Duration), 3, "count of new segments per reload")
}
