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
	const origin, lead, frameInterval, segmentDuration = 1_000_000, 9000, 40, 2000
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

func TestSlowEncoderChangesNoDateNearTheLiveEnd(t *testing.T) {
	const origin, liveDuration = 1_000_000, 20_000
	for _, lagPercent := range []int64{8, 19, 45} {
		tracker := anchorTracker{drift: newDriftDetector(false)}
		tracker.drift.setBacklog(0, origin)
		getDate := func(mediaTime int64) int64 {
			covering := tracker.pending[record.CountAnchorsBelow(tracker.pending, protocol.Offset(mediaTime+1))-1]
			return covering.ConvertTimestamp(time.Duration(mediaTime+1) * time.Millisecond)
		}
		firstDates := map[int64]int64{}
		for mediaTime := int64(0); mediaTime <= 200_000; mediaTime += 500 {
			header := protocol.ChunkHeader{Offset: protocol.Offset(mediaTime), Timestamp: time.Duration(mediaTime+1) * time.Millisecond}
			tracker.observeChunk(header, mediaTime == 0, origin+mediaTime*(100+lagPercent)/100)
			firstDates[mediaTime] = getDate(mediaTime)
			for earlier := max(mediaTime-liveDuration, 0); earlier < mediaTime; earlier += 500 {
				require.Equal(t, firstDates[earlier], getDate(earlier), "lag_percent=%d, media_time=%d", lagPercent, earlier)
			}
		}
		for mediaTime := range firstDates {
			require.InDelta(t, origin+mediaTime*(100+lagPercent)/100, getDate(mediaTime), float64(maxLag+90*lagPercent), "lag_percent=%d, media_time=%d", lagPercent, mediaTime)
		}
	}
}

const overloadErrorMessage = "largest error of a date after an overload"

func TestDeferredCorrectionsAreAddedWithoutALaterCorrection(t *testing.T) {
	require.LessOrEqual(t, measureErrorAfterOverload(130_000), int64(maxLag), overloadErrorMessage)
}

func TestKnownIssueEndDiscardsDeferredCorrections(t *testing.T) {
	knownissue.ExpectFailure(t, "K1122", overloadErrorMessage)
	require.LessOrEqual(t, measureErrorAfterOverload(70_000), int64(maxLag), overloadErrorMessage)
}

// measureErrorAfterOverload ends a recording, whose first 20 s were encoded slowly, at mediaDuration. It
// returns the largest error of a date from 40 s on. Both are in milliseconds.
func measureErrorAfterOverload(mediaDuration int64) (maxError int64) {
	const origin, slowDuration, lagPercent = 1_000_000, 20_000, 45
	getRecordingTime := func(mediaTime int64) int64 { return origin + mediaTime + min(mediaTime, slowDuration)*lagPercent/100 }
	tracker := anchorTracker{drift: newDriftDetector(false)}
	tracker.drift.setBacklog(0, origin)
	for mediaTime := int64(0); mediaTime <= mediaDuration; mediaTime += 500 {
		header := protocol.ChunkHeader{Offset: protocol.Offset(mediaTime), Timestamp: time.Duration(mediaTime+1) * time.Millisecond}
		tracker.observeChunk(header, mediaTime == 0, getRecordingTime(mediaTime))
	}
	tracker.correctPendingPause()
	for mediaTime := int64(2 * slowDuration); mediaTime <= mediaDuration; mediaTime += 500 {
		covering := tracker.pending[record.CountAnchorsBelow(tracker.pending, protocol.Offset(mediaTime+1))-1]
		dateError := covering.ConvertTimestamp(time.Duration(mediaTime+1)*time.Millisecond) - getRecordingTime(mediaTime)
		maxError = max(maxError, dateError, -dateError)
	}
	return maxError
}

const dateMoveMessage = "largest move of a date between two playlist reloads"

func TestCatchUpOfAShortDelayMovesNoDate(t *testing.T) {
	require.Zero(t, measureDateMove(48_000), dateMoveMessage)
}

func TestKnownIssueCatchUpMovesDatesBackByHalfASegment(t *testing.T) {
	knownissue.ExpectFailure(t, "K880", dateMoveMessage)
	require.Less(t, measureDateMove(200_000), int64(1000), dateMoveMessage)
}

// measureDateMove delays the first delayedDuration of the media, most in its middle, and returns the largest move back of a date. Both are in milliseconds.
func measureDateMove(delayedDuration int64) (maxMove int64) {
	const origin, reloadInterval = 1_000_000, 4000
	tracker := anchorTracker{drift: newDriftDetector(false)}
	tracker.drift.setBacklog(0, origin)
	var previousDate int64
	for mediaTime := int64(0); mediaTime <= delayedDuration+12_000; mediaTime += 100 {
		delay := max(min(mediaTime, delayedDuration-mediaTime)*2/5, 0)
		header := protocol.ChunkHeader{Offset: protocol.Offset(mediaTime), Timestamp: time.Duration(mediaTime+1) * time.Millisecond}
		if tracker.observeChunk(header, mediaTime == 0, origin+mediaTime+delay); mediaTime%reloadInterval == 0 {
			date := tracker.current.ConvertTimestamp(0)
			previousDate, maxMove = date, max(maxMove, previousDate-date)
		}
	}
	return maxMove
}

func TestKnownIssueShortPauseMovesListedDatesForward(t *testing.T) {
	const origin, pauseStart, pauseDuration = 1_000_000, 30_000, 4000
	knownissue.ExpectFailure(t, "K1020", dateMoveMessage)
	tracker := anchorTracker{drift: newDriftDetector(false)}
	tracker.drift.setBacklog(0, origin)
	var listedDate int64
	for mediaTime := int64(0); mediaTime <= 2*pauseStart; mediaTime += 100 {
		header := protocol.ChunkHeader{Offset: protocol.Offset(mediaTime), Timestamp: time.Duration(mediaTime+1) * time.Millisecond}
		if tracker.observeChunk(header, mediaTime == 0, origin+mediaTime+min(mediaTime/pauseStart, 1)*pauseDuration); mediaTime == pauseStart+2000 {
			listedDate = tracker.current.ConvertTimestamp(0)
		}
	}
	require.Less(t, tracker.current.ConvertTimestamp(0)-listedDate, int64(1000), dateMoveMessage)
}

func TestPendingPauseRequiresAnIdleLinkAndNoDroppedBacklog(t *testing.T) {
	const origin, stallStart, stallDuration, end = 1_000_000, 2000, 4000, 5500
	for name, test := range map[string]struct {
		isLinkIdle                  bool
		timestampGap, expectedShift int64
	}{"sleep": {true, -end, stallDuration}, "busy link": {false, -end, 0}, "dropped backlog": {true, stallDuration, 0}} {
		tracker := anchorTracker{drift: newDriftDetector(true)}
		for mediaTime := int64(0); mediaTime <= end; mediaTime += 100 {
			header := protocol.ChunkHeader{Offset: protocol.Offset(mediaTime), Timestamp: time.Duration(mediaTime+1) * time.Millisecond}
			if mediaTime == end {
				header.Flags, header.Timestamp = protocol.FlagDiscontinuity, header.Timestamp+time.Duration(test.timestampGap)*time.Millisecond
			}
			tracker.drift.recordLinkState(test.isLinkIdle || mediaTime <= stallStart)
			tracker.observeChunk(header, mediaTime == 0, origin+mediaTime+min(mediaTime/stallStart, 1)*stallDuration)
		}
		require.Equal(t, origin+test.expectedShift, tracker.pending[len(tracker.pending)-2].ConvertTimestamp(time.Millisecond), name)
	}
}
