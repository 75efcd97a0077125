package hls

import (
	"slices"
	"time"
)

const (
	// defaultTargetDuration covers the keyframe intervals of live encoders, usually 1 to 4 s.
	defaultTargetDuration = 4 * time.Second
	// Chromium reloads once per target duration, and skips all but three of the new segments. That
	// would lose some of those below maxShortSegmentDuration, which get shortTargetDuration.
	shortTargetDuration, maxShortSegmentDuration = 2 * time.Second, 1400 * time.Millisecond
	// MaxTargetDuration is the most that a request can ask for. The live window holds
	// windowTargetCount of it, as RFC 8216 requires.
	MaxTargetDuration = 10 * time.Second

	windowTargetCount = 3
	// minWindowSegments leaves one segment to spare, since a player starts three from the end.
	minWindowSegments = 4
	// maxSuffixSegments holds a window even if every frame at 60 Hz is a keyframe.
	maxSuffixSegments = 2000
	// maxWindowInputSegments holds a window and the lookback of its first segment.
	maxWindowInputSegments = 2 * maxSuffixSegments
	// targetLookback is how long a segment counts for the target duration of a live playlist. The
	// target is thus constant under scene cuts, and one pause does not delay viewers for good.
	targetLookback = 5 * time.Minute
)

func selectDefaultTarget(longestDuration time.Duration) time.Duration {
	if longestDuration < maxShortSegmentDuration {
		return shortTargetDuration
	}
	return defaultTargetDuration
}

// findSuffix returns the index of the shortest suffix that has minCount and minDuration, or
// maxSuffixSegments. It returns 0 and false if there is none.
func findSuffix(segments []Segment, minCount int, minDuration time.Duration) (startIndex int, found bool) {
	var duration time.Duration
	for position, segment := range slices.Backward(segments) {
		duration += segment.Duration
		if count := len(segments) - position; count >= maxSuffixSegments || (count >= minCount && duration >= minDuration) {
			return position, true
		}
	}
	return 0, false
}

func findLongestDuration(segments []Segment) (longest time.Duration) {
	for _, segment := range segments {
		longest = max(longest, segment.Duration)
	}
	return longest
}

// findWindowTarget returns the largest target duration that a live playlist of segments can have.
func findWindowTarget(segments []Segment) (target time.Duration, hasLookback bool) {
	lookbackIndex, hasLookback := findSuffix(segments, 0, targetLookback)
	return max(MaxTargetDuration, findLongestDuration(segments[lookbackIndex:]).Round(time.Second)), hasLookback
}

// liveWindow is the suffix of a stream's segments that its live playlist lists.
type liveWindow struct {
	startIndex int
	// longestDuration is that of the segments that are in the window or within targetLookback.
	longestDuration time.Duration
	// isComplete reports that earlier segments would leave the window unchanged.
	isComplete bool
}

// findLiveWindow returns the shortest suffix with windowTargetCount target durations. If the target
// has risen, it is shorter for a while, because a removed segment must not return.
func findLiveWindow(segments []Segment) liveWindow {
	window := liveWindow{isComplete: len(segments) > 0}
	for end := len(segments); end > window.startIndex; end-- {
		target, hasLookback := findWindowTarget(segments[:end])
		startIndex, hasStart := findSuffix(segments[:end], minWindowSegments, windowTargetCount*target)
		window.startIndex, window.isComplete = max(window.startIndex, startIndex), window.isComplete && hasLookback && hasStart
	}
	lookbackIndex, _ := findSuffix(segments, 0, targetLookback)
	window.longestDuration = findLongestDuration(segments[min(lookbackIndex, window.startIndex):])
	return window
}
