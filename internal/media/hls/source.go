package hls

import (
	"cmp"
	"iter"
	"slices"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

// playlistSource is the part of the log that a playlist is built from.
type playlistSource struct {
	snapshot  read.Snapshot
	selection Selection
	// [start, end) is the retained part of the selection.
	start, end protocol.Offset
	isTrimmed  bool
	// parts are contiguous, and end with the log segment that holds end, or with the open one.
	parts []index
	// unprobedCount is the number of runs whose format a failed build has left unknown.
	unprobedCount int
}

func newPlaylistSource(snapshot read.Snapshot, selection Selection) *playlistSource {
	selection.applyBroadcasts(snapshot.Record)
	retainedStart := snapshot.Record.StartOffset
	return &playlistSource{snapshot: snapshot, selection: selection, start: max(selection.Start, retainedStart), end: cmp.Or(selection.End, read.NoEnd), isTrimmed: retainedStart > selection.Start}
}

// isLastSegmentComplete relies on the first chunk of a session or broadcast being a discontinuity.
func (s *playlistSource) isLastSegmentComplete() bool {
	return s.snapshot.Record.HasEnded() || s.snapshot.Record.GetDiscontinuityOffset() == s.snapshot.CommittedOffset
}

func (s *playlistSource) isEnded() bool {
	committed := s.snapshot.CommittedOffset
	return s.snapshot.Record.HasEnded() || s.end < committed || (s.end == committed && s.isLastSegmentComplete())
}

// hasAllSegments reports that no selected media segment starts before parts.
func (s *playlistSource) hasAllSegments() bool {
	return s.parts[0].start <= s.start || newSequence(s.parts[0].flagsBefore).Media == 0
}

func (s *playlistSource) countMarks() (count int) {
	for _, part := range s.parts {
		count += len(part.marks)
	}
	return count
}

// listSegments omits a first segment that continues a group of pictures of the previous broadcast,
// because no player can start there, unless it is the only one of an ended playlist.
func (s *playlistSource) listSegments() iter.Seq[Segment] {
	return func(yield func(Segment) bool) {
		var omitted []Segment
		for segment := range splitSegments(s.parts, s.isLastSegmentComplete()) {
			if segment.End > s.end {
				break
			}
			if segment.Start == s.start && segment.continuesPictures {
				omitted = []Segment{segment}
			} else if segment.Start >= s.start {
				omitted = nil
				if !yield(segment) {
					return
				}
			}
		}
		if omitted != nil && s.isEnded() {
			yield(omitted[0])
		}
	}
}

// explainEmptyPlaylist returns the reason why parts have no selected segment.
func (s *playlistSource) explainEmptyPlaylist() (isStarting bool, err error) {
	stream, end := s.snapshot.Stream, min(s.end, s.snapshot.CommittedOffset)
	code, isLive := protocol.CodeUnavailable, s.snapshot.GetState() == protocol.StreamLive
	if s.isEnded() {
		code, isLive = protocol.CodeBadRequest, false
	}
	hasKeyframe := slices.ContainsFunc(s.parts, func(part index) bool {
		return slices.ContainsFunc(part.marks, func(mark protocol.ChunkHeader) bool {
			return startsSegment(mark) && mark.Offset >= s.start && mark.Offset < end
		})
	})
	switch {
	case hasKeyframe:
		return isLive, protocol.Errorf(code, "stream %q has no complete HLS segment in offsets [%d, %d): a segment ends at the next keyframe, or when the stream is ended", stream, s.start, end)
	case s.isTrimmed && s.isEnded() && newSequence(s.parts[0].flagsBefore).Media > 0:
		return false, s.newTrimmedError()
	case end > s.start:
		return false, protocol.Errorf(code, "stream %q has no keyframe in offsets [%d, %d): HLS needs MPEG-TS with video or audio, in chunks with keyframe flags and timestamps, as `baton publish`, direct ingest and package client/mpegts write them", stream, s.start, end)
	case s.isTrimmed && !isLive:
		return false, s.newTrimmedError()
	default:
		return isLive, protocol.Errorf(code, "stream %q has no media from offset %d", stream, s.start)
	}
}

func (s *playlistSource) newTrimmedError() error {
	return protocol.Errorf(protocol.CodeOffsetTrimmed, "retention has removed the segments of stream %q below start_offset=%d", s.snapshot.Stream, s.snapshot.Record.StartOffset)
}
