package demux

import (
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// TimelineStartTicks is the time of a Timeline's first frame. It leaves room for a track that lags.
	TimelineStartTicks = 10 * mpegts.ClockRate
	// minStepTicks keeps two pictures apart in the milliseconds of FLV.
	minStepTicks = mpegts.ClockRate / 1000
	// A session's last picture lasts as long as the one before it, within these limits.
	minLastStepTicks, maxLastStepTicks = mpegts.ClockRate / 60, mpegts.ClockRate / 10
)

// Timeline joins the sessions of a stream: each starts where the previous one ended, however long
// the pause was. The decode times of each track increase. The zero value is ready for use.
type Timeline struct {
	hasStarted bool
	// shift applies to all tracks, so they stay in sync. isVideoPending is set until a session's first picture.
	shift          int64
	isVideoPending bool
	// decodeTicks has the time of each track's last frame, and endTicks that of its end.
	decodeTicks, endTicks [MaxTrackCount]int64
	// presentationTicks is the highest presentation time of a picture.
	presentationTicks int64
}

// ShiftFrame returns frame on the timeline. isKept is false for audio that overlaps earlier audio.
func (t *Timeline) ShiftFrame(frame Frame) (shifted Frame, isKept bool) {
	if !t.hasStarted || (frame.HasMark(protocol.FlagDiscontinuity) && !frame.HasMark(protocol.FlagSplit)) {
		t.startSession(frame)
	}
	index := frame.TrackIndex
	if index == VideoTrack && t.isVideoPending {
		step := t.endTicks[index] - t.decodeTicks[index]
		t.shift, t.isVideoPending = max(t.shift, t.endTicks[index]-frame.DecodeTicks, t.presentationTicks+step-frame.PresentationTicks), false
	}
	frame.DecodeTicks, frame.PresentationTicks = frame.DecodeTicks+t.shift, frame.PresentationTicks+t.shift
	durationTicks := frame.DurationTicks
	if index == VideoTrack {
		frame.DecodeTicks = max(frame.DecodeTicks, t.decodeTicks[index]+minStepTicks)
		frame.PresentationTicks = max(frame.PresentationTicks, frame.DecodeTicks)
		t.presentationTicks = max(t.presentationTicks, frame.PresentationTicks)
		durationTicks = min(max(frame.DecodeTicks-t.decodeTicks[index], minLastStepTicks), maxLastStepTicks)
	} else if frame.DecodeTicks < t.decodeTicks[index]+minStepTicks {
		return frame, false
	}
	t.decodeTicks[index], t.endTicks[index] = frame.DecodeTicks, frame.DecodeTicks+max(durationTicks, minStepTicks)
	return frame, true
}

func (t *Timeline) startSession(first Frame) {
	endTicks := int64(TimelineStartTicks)
	for _, ticks := range t.endTicks {
		endTicks = max(endTicks, ticks)
	}
	t.hasStarted, t.isVideoPending, t.shift = true, true, endTicks-first.DecodeTicks
}
