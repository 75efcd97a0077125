package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/protocol"
)

func TestLeadCorrectionKeepsTheNextSegmentNearestInDate(t *testing.T) {
	requireNextSegmentNearestInDate(t, 2000)
}

func TestKnownIssueLeadCorrectionSkipsAShortSegment(t *testing.T) {
	knownissue.ExpectFailure(t, "K580", "a later segment is nearer")
	requireNextSegmentNearestInDate(t, 1000)
}

// requireNextSegmentNearestInDate takes segmentDuration in milliseconds.
func requireNextSegmentNearestInDate(t *testing.T, segmentDuration int64) {
	const origin, lead, frameInterval = 1_000_000, 9000, 40
	detector := newDriftDetector(false)
	detector.setBacklog(0, origin)
	current := record.Anchor{Time: origin}
	var dates []int64
	for mediaTime := int64(0); mediaTime <= 80_000; mediaTime += frameInterval {
		arrival := record.Anchor{Timestamp: time.Duration(mediaTime) * time.Millisecond, Time: origin + max(mediaTime-lead, 0)}
		if corrected, found := detector.observeChunk(current, arrival); found {
			current = corrected
		}
		if mediaTime%segmentDuration == 0 {
			dates = append(dates, current.ConvertTimestamp(arrival.Timestamp))
		}
	}
	require.InDelta(t, origin+80_000-lead, dates[len(dates)-1], maxLead)
	for index := range len(dates) - 2 {
		end := dates[index] + segmentDuration
		require.Less(t, end-dates[index+1], dates[index+2]-end, "a later segment is nearer to the end of index=%d", index)
	}
}

func TestLagOfADirectEncoderIsCorrectedUnlessItMayBeABacklog(t *testing.T) {
	for name, test := range map[string]struct {
		lagPercent                            int64
		isObserved, isLinkIdle, shouldCorrect bool
	}{
		"slow encoder":       {30, true, true, true},
		"slow link":          {30, true, false, false},
		"nearly steady link": {2, true, false, false},
		"unobserved clock":   {2, false, false, true},
		"unobserved link":    {30, false, false, false},
	} {
		detector, current, isCorrected := newDriftDetector(true), record.Anchor{Time: 1_000_000}, false
		for mediaTime := int64(0); mediaTime < 200_000 && !isCorrected; mediaTime += 100 {
			if test.isObserved {
				detector.recordLinkState(test.isLinkIdle)
			}
			arrival := record.Anchor{Timestamp: time.Duration(mediaTime) * time.Millisecond, Time: current.Time + mediaTime*(100+test.lagPercent)/100}
			_, isCorrected = detector.observeChunk(current, arrival)
		}
		require.Equal(t, test.shouldCorrect, isCorrected, name)
	}
}

func TestKnownIssueCatchUpMovesDatesBackByHalfASegment(t *testing.T) {
	const message, origin, segmentDuration = "largest move of a date between two playlist reloads", 1_000_000, 2000
	knownissue.ExpectFailure(t, "K880", message)
	tracker := anchorTracker{drift: newDriftDetector(false)}
	tracker.drift.setBacklog(0, origin)
	var previousDate, maxMove int64
	for mediaTime := int64(0); mediaTime <= 60_000; mediaTime += 100 {
		delay := max(min(mediaTime, 48_000-mediaTime)*2/5, 0)
		header := protocol.ChunkHeader{Offset: protocol.Offset(mediaTime), Timestamp: time.Duration(mediaTime+1) * time.Millisecond}
		if tracker.observeChunk(header, mediaTime == 0, origin+mediaTime+delay); mediaTime%(2*segmentDuration) == 0 {
			date := tracker.current.ConvertTimestamp(0)
			previousDate, maxMove = date, max(maxMove, previousDate-date)
		}
	}
	require.Less(t, maxMove, int64(segmentDuration/2), message)
}
