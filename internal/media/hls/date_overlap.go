package hls

import (
	"iter"
	"time"
)

// Input that is faster than real time has times that advance by less than its durations. A playlist omits a date
// that would overlap the range of an earlier one, because RFC 8216 (6.2.1) forbids an ambiguous mapping.
const (
	// maxDateOverlap is below half a frame at 60 Hz. It covers rounding, and a clock that is 0.1% fast.
	maxDateOverlap = 8 * time.Millisecond
	// maxBurst is the most by which a date precedes its chunk. A longer burst is an upload or a backlog.
	maxBurst = time.Second
	// After a reload, Chromium continues with any segment whose date is within dateMatchDistance of the expected one.
	dateMatchDistance = time.Second
)

// measureOverlap returns by how much later starts before earlier does plus distance, or 0 if a time is unknown.
func measureOverlap(earlier, later Segment, distance time.Duration) time.Duration {
	if earlier.Time == 0 || later.Time == 0 {
		return 0
	}
	return time.UnixMilli(earlier.getDate()).Add(distance).Sub(time.UnixMilli(later.getDate()))
}

// measureBurst returns the milliseconds by which a segment is dated before its first chunk. Most inputs start with a burst,
// by which the segment would overlap every later one. The date stays within the pause before it, where it selects the same chunk.
func measureBurst(startTime, endTime int64, duration time.Duration, pause int64) int32 {
	burst := startTime + duration.Milliseconds() - endTime
	if endTime == 0 || burst <= maxDateOverlap.Milliseconds() || burst > min(pause, maxBurst.Milliseconds()) {
		return 0
	}
	return int32(burst)
}

// omitReplayOverlaps sets omitsDate where a segment overlaps the dates that follow from the last listed one.
func omitReplayOverlaps(segments iter.Seq[Segment]) iter.Seq[Segment] {
	return func(yield func(Segment) bool) {
		var listed Segment
		var distance time.Duration
		for segment := range segments {
			segment.omitsDate = measureOverlap(listed, segment, distance) > maxDateOverlap
			if !segment.omitsDate && segment.Time != 0 {
				listed, distance = segment, 0
			}
			distance += segment.Duration
			if !yield(segment) {
				return
			}
		}
	}
}

// omitLiveOverlaps sets omitsDate from startIndex on. The result for a segment depends only on those that precede
// it within about one window, so it is the same after each reload and on each node.
func omitLiveOverlaps(segments []Segment, startIndex int) {
	// steps has the index of each segment that its successor overlaps. starts has the media time of each segment.
	var steps []int
	starts := make([]time.Duration, len(segments))
	for index := 1; index < len(segments); index++ {
		previous := segments[index-1]
		starts[index] = starts[index-1] + previous.Duration
		if measureOverlap(previous, segments[index], previous.Duration) > maxDateOverlap {
			steps = append(steps, index-1)
		}
		if index < startIndex || len(steps) == 0 {
			continue
		}
		target, _ := findWindowTarget(segments[:index+1])
		windowIndex, _ := findSuffix(segments[:index+1], minWindowSegments, windowTargetCount*target)
		// Where Chromium would skip to this segment, it first gets playlists without any date.
		marginIndex, _ := findSuffix(segments[:index+1], minWindowSegments+1, (windowTargetCount+1)*target)
		for position := len(steps) - 1; position >= 0 && steps[position] >= marginIndex && !segments[index].omitsDate; position-- {
			step := steps[position]
			overlap := measureOverlap(segments[step], segments[index], starts[index]-starts[step])
			segments[index].omitsDate = overlap > maxDateOverlap && (step >= windowIndex || overlap > previous.Duration-dateMatchDistance)
		}
	}
}
