package hls

import (
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/read"
)

const (
	// DefaultTargetDuration covers the keyframe intervals of live encoders, usually 1 to 4 s.
	// Package media splits longer ones.
	DefaultTargetDuration = 4 * time.Second
	// MaxTargetDuration keeps three target durations in the live window, as RFC 8216 requires.
	MaxTargetDuration = minWindowDuration / 3

	// maxRoundedExcess is the most that a segment may exceed the target duration by.
	maxRoundedExcess  = 499 * time.Millisecond
	minWindowDuration = 30 * time.Second
	// minWindowSegments leaves one segment to spare, since a player starts three from the end.
	minWindowSegments = 4
	// maxWindowSegments holds minWindowDuration even if every frame at 60 Hz is a keyframe.
	maxWindowSegments = 2000
)

// Kind selects the part of a stream that a playlist lists.
type Kind uint8

const (
	// Live lists the shortest suffix that lasts minWindowDuration and has minWindowSegments.
	Live Kind = iota
	// Replay lists everything that is retained.
	Replay
)

// Playlist is a media playlist. It is immutable.
type Playlist struct {
	Segments []Segment
	IsEnded  bool

	kind      Kind
	isTrimmed bool
	// next numbers the playlist while it has no segments.
	next Sequence
}

func newPlaylist(snapshot read.Snapshot, source index) Playlist {
	// The first chunk of a session is a discontinuity, so no chunk can extend the segment before it.
	isLastSegmentComplete := snapshot.Record.Ended || snapshot.Record.SessionStart == snapshot.CommittedOffset
	segments, next := splitSegments(source, isLastSegmentComplete)
	return Playlist{
		Segments:  slices.DeleteFunc(segments, func(segment Segment) bool { return segment.Start < snapshot.Record.StartOffset }),
		IsEnded:   snapshot.Record.Ended,
		isTrimmed: snapshot.Record.StartOffset > 0,
		next:      next,
	}
}

// findLiveWindow returns the index of the first segment of the live window, and whether earlier
// segments would leave the window unchanged.
func findLiveWindow(segments []Segment) (startIndex int, isComplete bool) {
	var duration time.Duration
	for position, segment := range slices.Backward(segments) {
		duration += segment.Duration
		if count := len(segments) - position; count >= maxWindowSegments || (count >= minWindowSegments && duration >= minWindowDuration) {
			return position, true
		}
	}
	return 0, false
}

// Encode returns the text of the playlist. A segment that exceeds targetDuration, because the log
// has no split in it, is listed with the longest allowed duration; its timestamps have the real one.
func (p Playlist) Encode(targetDuration time.Duration, getURL func(Segment) string) []byte {
	sequence := p.getFirstSequence()
	text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:%d\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n",
		targetDuration/time.Second, sequence.Media, sequence.Discontinuity)
	if p.kind == Replay {
		text = append(text, "#EXT-X-START:TIME-OFFSET=0\n"...)
		if !p.isTrimmed {
			text = append(text, "#EXT-X-PLAYLIST-TYPE:EVENT\n"...)
		}
	}
	for _, segment := range p.Segments {
		// A session without a keyframe leaves two tags in a row. Players count each of them.
		for ; sequence.Discontinuity < segment.Discontinuity; sequence.Discontinuity++ {
			text = append(text, "#EXT-X-DISCONTINUITY\n"...)
		}
		text = fmt.Appendf(text, "#EXTINF:%.6f,\n%s\n", min(segment.Duration, targetDuration+maxRoundedExcess).Seconds(), getURL(segment))
	}
	if p.IsEnded {
		text = append(text, "#EXT-X-ENDLIST\n"...)
	}
	return text
}

func (p Playlist) getFirstSequence() Sequence {
	if len(p.Segments) == 0 {
		return p.next
	}
	return p.Segments[0].Sequence
}
