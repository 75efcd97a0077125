package demux

import "github.com/covey-live/baton/internal/media/mpegts"

const (
	// TimelineStartTicks is the time of a Timeline's first frame. It leaves room for a track that lags.
	TimelineStartTicks = 10 * mpegts.ClockRate
	// A session's last picture lasts as long as the one before it, within these limits.
	minLastStepTicks, maxLastStepTicks = mpegts.ClockRate / 60, mpegts.ClockRate / 10
	// maxAudioErrorTicks, or one frame if that is longer, is how far the sample count may be from the timestamps.
	maxAudioErrorTicks = mpegts.ClockRate * 30 / 1000
	// For jitterMemoryFlicks after jitter, a larger error that jitter can explain must last for minErrorRunFlicks.
	jitterMemoryFlicks, minErrorRunFlicks = 60 * flicksPerSecond, 2 * flicksPerSecond
	// maxAudioLagTicks is how long a muxer holds audio.
	maxAudioLagTicks = mpegts.ClockRate / 2
	// maxLiveSilenceTicks is the longest gap that a live output fills. Its silence follows the gap, and would stall a player for as long.
	maxLiveSilenceTicks = mpegts.ClockRate
	// A Timeline adds at most initialSilentFrames, which last 5 minutes, and one more for each bytesPerSilentFrame of input.
	initialSilentFrames, bytesPerSilentFrame = 1 << 14, 8
)

// Timeline joins the sessions of a stream: each starts where the previous one ended, however long the pause was.
// The decode times of each track increase. Audio keeps its timestamps unless they have jitter, and the Timeline adds
// silence or drops frames so that its sample count follows them, since many players only count. The zero value is for a live output.
type Timeline struct {
	// FillsLongGaps is for a file.
	FillsLongGaps bool

	hasStarted bool
	// shift applies to all tracks, so they stay in sync.
	shift int64
	video videoTimeline
	audio [MaxTrackCount]audioTimeline
	// silenceBytes is the input that the silence so far requires, minus the input so far.
	silenceBytes int64
}

type videoTimeline struct {
	// isPending is set until a session's first picture.
	isPending bool
	// decodeTicks is the time of the last picture, and inputTicks that without reorderTicks. It lasts for durationTicks.
	decodeTicks, inputTicks, durationTicks int64
	// presentationTicks is the highest presentation time.
	presentationTicks int64
	// reorderTicks is subtracted from decode times. It is the most by which one has exceeded its presentation
	// time since the last keyframe but one, and groupReorderTicks since the last.
	reorderTicks, groupReorderTicks int64
}

type audioTimeline struct {
	// decodeTicks is the time of the last frame, and endTicks that of its end. endFlicks is its end by the sample count. They are 0 before the first.
	decodeTicks, endTicks, endFlicks int64
	// isAligned is false from the start of a session or an overlap without jitter until the next frame that is kept.
	isAligned bool
	silence   silenceCache
	jitter    jitterDetector
	errorRun  errorRun
}

// AddFrame passes to visit the silence that precedes frame, and then frame on the timeline, unless it overlaps earlier audio.
func (t *Timeline) AddFrame(frame Frame, visit VisitFunc) error {
	if !t.hasStarted || frame.startsSession() {
		t.startSession(frame)
	}
	t.silenceBytes -= int64(len(frame.Data))
	if frame.TrackIndex == VideoTrack {
		return visit(t.shiftPicture(frame))
	}
	frame.shiftTimes(t.shift)
	return t.addAudio(&t.audio[frame.TrackIndex], frame, visit)
}

// startSession keeps the shift if first continues its track, as after a change of the format, or resumes it beside the others.
// The audio that the muxer has held then still has its place.
func (t *Timeline) startSession(first Frame) {
	endTicks := int64(TimelineStartTicks)
	for index := range t.audio {
		endTicks, t.audio[index].isAligned = max(endTicks, t.getEndTicks(index)), false
	}
	ticks, ownEndTicks := first.DecodeTicks+t.shift, t.getEndTicks(first.TrackIndex)
	isContinued := ticks-ownEndTicks >= -maxAudioErrorTicks && ticks-ownEndTicks < minJumpTicks
	isResumed := ownEndTicks < endTicks-maxAudioLagTicks && measureDistance(ticks, endTicks) <= maxAudioLagTicks
	if !t.hasStarted || (!isContinued && !isResumed) {
		t.shift = endTicks - first.DecodeTicks
	}
	t.hasStarted, t.video.isPending = true, true
}

func (t *Timeline) getEndTicks(trackIndex int) int64 {
	if trackIndex == VideoTrack {
		return t.video.inputTicks + t.video.durationTicks
	}
	return t.audio[trackIndex].endTicks
}

func (t *Timeline) shiftPicture(frame Frame) Frame {
	video := &t.video
	if video.isPending {
		t.shift = max(t.shift, t.getEndTicks(VideoTrack)-frame.DecodeTicks, video.presentationTicks+video.durationTicks-frame.PresentationTicks)
		video.isPending = false
	}
	frame.shiftTimes(t.shift)
	if frame.IsKeyframe {
		video.reorderTicks, video.groupReorderTicks = video.groupReorderTicks, 0
	}
	video.groupReorderTicks = max(video.groupReorderTicks, frame.DecodeTicks-frame.PresentationTicks)
	video.reorderTicks = max(video.reorderTicks, video.groupReorderTicks)
	video.inputTicks, video.durationTicks = frame.DecodeTicks, min(max(frame.DecodeTicks-video.inputTicks, minLastStepTicks), maxLastStepTicks)
	frame.DecodeTicks = max(frame.DecodeTicks-video.reorderTicks, video.decodeTicks+minStepTicks)
	video.decodeTicks, video.presentationTicks = frame.DecodeTicks, max(video.presentationTicks, frame.PresentationTicks)
	return frame
}

func (t *Timeline) addAudio(track *audioTimeline, frame Frame, visit VisitFunc) error {
	silent, flicks, durationFlicks := track.silence.getFrame(frame), frame.DecodeTicks*flicksPerTick, frame.getDurationFlicks()
	gapFlicks, toleranceFlicks := flicks-track.endFlicks, max(durationFlicks, silent.getDurationFlicks())/2
	isCounted := track.isAligned && durationFlicks > 0
	if isCounted {
		toleranceFlicks = max(2*toleranceFlicks, maxAudioErrorTicks*flicksPerTick)
	} else {
		track.jitter.inputEndFlicks = 0
	}
	_, isStep := track.jitter.addFrame(flicks, durationFlicks, jitterMemoryFlicks)
	if isCounted && (isStep || track.jitter.hasJitter()) && measureDistance(gapFlicks, 0) <= toleranceFlicks+maxJitterFlicks {
		return t.addUncertainAudio(track, frame, toleranceFlicks, visit)
	}
	isOverlap := gapFlicks < -toleranceFlicks
	track.errorRun, track.isAligned = errorRun{}, !isOverlap || (isCounted && track.jitter.hasJitter())
	if isOverlap {
		return nil
	}
	if gapFlicks > toleranceFlicks {
		err := t.fillGap(track, frame, gapFlicks, visit)
		if err != nil {
			return err
		}
	}
	return track.addFrame(frame, visit)
}

// addUncertainAudio takes a frame whose timestamp may have jitter. With jitter, the sample count
// gives the frame its time, and is corrected only by the error that all frames of minErrorRunFlicks have.
func (t *Timeline) addUncertainAudio(track *audioTimeline, frame Frame, toleranceFlicks int64, visit VisitFunc) error {
	run, durationFlicks := &track.errorRun, frame.getDurationFlicks()
	run.addError(frame.DecodeTicks*flicksPerTick-track.endFlicks, toleranceFlicks, durationFlicks)
	switch {
	case !track.jitter.hasJitter():
		if run.leastFlicks > 0 { // If the next frame confirms a gap, its silence follows this one.
			frame = frame.moveAudio(track.endTicks * flicksPerTick)
		}
		return track.addFrame(frame, visit)
	case run.durationFlicks < minErrorRunFlicks:
	case run.leastFlicks < 0:
		run.leastFlicks += durationFlicks
		if run.leastFlicks >= -toleranceFlicks {
			*run = errorRun{}
		}
		return nil
	default:
		gapFlicks := divideRounding(run.leastFlicks, durationFlicks) * durationFlicks
		*run = errorRun{}
		err := t.fillGap(track, frame.moveAudio(track.endFlicks+gapFlicks), gapFlicks, visit)
		if err != nil {
			return err
		}
	}
	return track.addFrame(frame.moveAudio(track.endFlicks), visit)
}

// addFrame delays a frame whose jitter exceeds its duration.
func (a *audioTimeline) addFrame(frame Frame, visit VisitFunc) error {
	frame.shiftTimes(max(a.decodeTicks+minStepTicks-frame.DecodeTicks, 0))
	a.decodeTicks, a.endTicks = frame.DecodeTicks, frame.DecodeTicks+max(frame.DurationTicks, minStepTicks)
	a.endFlicks += max(frame.getDurationFlicks(), minStepTicks*flicksPerTick)
	return visit(frame)
}

// fillGap adds gapFlicks of silence to the sample count of track, or else leaves a gap. The frames
// end at next, and are closer than their duration if the missing samples have added up from small errors.
func (t *Timeline) fillGap(track *audioTimeline, next Frame, gapFlicks int64, visit VisitFunc) error {
	silent, endTicks := track.silence.getFrame(next), next.DecodeTicks
	silentFlicks := silent.getDurationFlicks()
	frameCount := divideRounding(gapFlicks, max(silentFlicks, 1))
	isAllowed := t.silenceBytes/bytesPerSilentFrame+frameCount <= initialSilentFrames && (t.FillsLongGaps || gapFlicks <= maxLiveSilenceTicks*flicksPerTick)
	if track.endFlicks == 0 || silentFlicks == 0 || !isAllowed {
		track.endFlicks += gapFlicks
		return nil
	}
	t.silenceBytes += frameCount * bytesPerSilentFrame
	stepFlicks := min(silentFlicks, max(endTicks-track.decodeTicks, 0)*flicksPerTick/(frameCount+1))
	for ; frameCount > 0; frameCount-- {
		err := track.addFrame(silent.moveAudio(endTicks*flicksPerTick-frameCount*stepFlicks), visit)
		if err != nil {
			return err
		}
	}
	return nil
}
