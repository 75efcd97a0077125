package hls

import (
	"context"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/protocol"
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

type slowScanLog struct{ *memoryLog }

func (l slowScanLog) FetchMarks(ctx context.Context, source read.SegmentRange) ([]protocol.ChunkHeader, error) {
	time.Sleep(5 * time.Second)
	return l.memoryLog.FetchMarks(ctx, source)
}

func TestKnownIssueFirstReplayOfALongRecordingTimesOut(t *testing.T) {
	knownissue.ExpectFailure(t, "K43", "the first request has failed")
	synctest.Test(t, func(t *testing.T) {
		log := slowScanLog{new(memoryLog).apply(strings.Repeat("D.K.|", 5*maxScanUnits) + "E")}
		_, err := requestPlaylist(t, NewService(log), Selection{Kind: Replay}, packetBytes)
		time.Sleep(buildTimeout)
		require.NoError(t, err, "the first request has failed")
	})
}

func TestKnownIssueVideoPauseInAnOpenGOPStopsThePlaylist(t *testing.T) {
	knownissue.ExpectFailure(t, "K40", "one segment spans the pause")
	segments, _ := downloadReplay(t, publishVideoPause(t, "-g 50 -bf 2 -x264-params open-gop=1"))
	for _, segment := range segments {
		require.Less(t, segment.Duration, 10*time.Second, "one segment spans the pause")
	}
}
