package llhls

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// targetLookback is how long a segment counts for the target duration, which thus stays constant under scene cuts.
	targetLookback = time.Minute
	// maxLookbackSegments exceeds the segments of targetLookback at the shortest interval of marks.
	maxLookbackSegments = 128
	// maxTargetDuration is that of the longest segment that package media creates.
	maxTargetDuration = time.Minute
	// maxPauseBytes limits the search for the keyframe before a pause of the video: an hour of audio at 128 kbps.
	maxPauseBytes = 64 << 20
)

// windowBounds describes the playlist whose last segment is a given one.
type windowBounds struct {
	// start is the offset of its first segment.
	start          protocol.Offset
	targetDuration time.Duration
}

// boundsTracker derives windowBounds from the headers of chunks alone, so that the index predicts those of a packager.
type boundsTracker struct {
	// segments are the last maxLookbackSegments.
	segments []hls.RecentSegment
	bounds   windowBounds
}

// measureSegment returns the duration of segments[index], or 0 if that ends at a discontinuity.
func measureSegment(segments []hls.RecentSegment, index int) time.Duration {
	if segments[index].Discontinuity != segments[index+1].Discontinuity {
		return 0
	}
	return min(max(segments[index+1].Mark.Timestamp-segments[index].Mark.Timestamp, 0), maxTargetDuration)
}

// findSuffix returns the index of the last segment from which minDuration elapses until segments[end]. It searches at most maxLookbackSegments.
func findSuffix(segments []hls.RecentSegment, end int, minDuration time.Duration) (index int, found bool) {
	for index = end; index > 0 && minDuration > 0 && end-index < maxLookbackSegments; index-- {
		minDuration -= measureSegment(segments, index-1)
	}
	return index, minDuration <= 0 || index > 0
}

// addSegment keeps windowDuration and three target durations before next, within the limits of a window. A removed segment never returns.
func (b *boundsTracker) addSegment(next hls.RecentSegment) windowBounds {
	b.segments = append(b.segments[max(len(b.segments)-maxLookbackSegments, 0):], next)
	last := len(b.segments) - 1
	b.bounds.targetDuration = minTargetDuration
	for index, _ := findSuffix(b.segments, last, targetLookback); index < last; index++ {
		b.bounds.targetDuration = max(b.bounds.targetDuration, measureSegment(b.segments, index).Round(time.Second))
	}
	first, _ := findSuffix(b.segments, last, max(windowDuration, 3*b.bounds.targetDuration))
	for first < last-1 && (last-first >= maxWindowSegments || next.Mark.Offset-b.segments[first].Mark.Offset > maxWindowBytes) {
		first++
	}
	b.bounds.start = max(b.bounds.start, b.segments[first].Mark.Offset)
	return b.bounds
}

// startPlan says where a node starts to package, so that it has the playlist and the files of one that has started earlier.
type startPlan struct {
	// firstIndex is that of the first segment to package. Those before servedOffset only supply the state for the later ones.
	firstIndex   int
	servedOffset protocol.Offset
	// isComplete reports that earlier segments would not change the plan or the bounds.
	isComplete bool
}

// planStart takes a suffix of the segments of a broadcast. It serves the window of an earlier one than the last, since parts wait for their audio.
func planStart(segments []hls.RecentSegment) (plan startPlan) {
	if len(segments) == 0 {
		return plan
	}
	var tracker boundsTracker
	audioInterval := mpegts.ConvertTicks(maxAudioIntervalTicks)
	last, _ := findSuffix(segments, len(segments)-1, audioInterval)
	for _, next := range segments[max(last-2*maxLookbackSegments, 0) : last+1] {
		plan.servedOffset = tracker.addSegment(next).start
	}
	served := slices.IndexFunc(segments, func(listed hls.RecentSegment) bool { return listed.Mark.Offset == plan.servedOffset })
	keyframe := findKeyframe(segments, served)
	first, _ := findSuffix(segments, keyframe, audioInterval)
	for segments[first].Discontinuity != segments[keyframe].Discontinuity {
		first++
	}
	plan.firstIndex = findKeyframe(segments, first)
	_, hasLookback := findSuffix(segments, served, targetLookback)
	plan.isComplete = hasLookback && plan.firstIndex > 0
	return plan
}

// findKeyframe returns the last segment up to segments[end] that starts at a keyframe, or else the first within maxPauseBytes.
func findKeyframe(segments []hls.RecentSegment, end int) (index int) {
	index = end
	for index > 0 && segments[index].Mark.Flags&protocol.FlagKeyframe == 0 && segments[end].Mark.Offset-segments[index-1].Mark.Offset <= maxPauseBytes {
		index--
	}
	return index
}
