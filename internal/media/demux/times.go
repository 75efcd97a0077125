package demux

import (
	"slices"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// defaultPictureTicks is the distance of pictures until the timestamps show it.
	defaultPictureTicks = mpegts.ClockRate / 30
	// minStepTicks keeps two pictures apart in the milliseconds of FLV.
	minStepTicks = mpegts.ClockRate / 1000
	// minJumpTicks is the least distance from the expected time at which a timestamp may be an outlier.
	minJumpTicks = mpegts.MaxJitterTicks
	// maxOutlierTicks is the longest run of outliers, and so the longest wait for its end.
	maxOutlierTicks = mpegts.ClockRate
	// A picture is presented at most maxReorderPictures after it is decoded, and an encoder holds maxHeldPictures over a pause.
	maxReorderPictures, maxHeldPictures = 16, 8
)

// timestamp has the times of a PES header.
type timestamp struct {
	isPresent, isRandomAccess      bool
	headerTicks, presentationDelay int64
	// receiptTime is the Time of its chunk, or 0.
	receiptTime int64
}

// holdReasons is a bit set of what must arrive before the times of a queued frame are final.
type holdReasons uint8

const (
	// awaitsTimestamp is for a picture without a timestamp of its own, which gets a time between those of its neighbors.
	awaitsTimestamp holdReasons = 1 << iota
	// awaitsReturn is for the frames after a jump. They are outliers if the timestamps return.
	awaitsReturn
	// awaitsDecodeTime is for a picture whose presentation time has jumped, which the decode times may follow.
	awaitsDecodeTime
)

// trackTimes is the state from which the times of a track's frames follow. Its times are those of the Demuxer's clock.
type trackTimes struct {
	// last is the last timestamp, which has the time ticks and was lastStepTicks after the previous one.
	last                 timestamp
	ticks, lastStepTicks int64
	// endTicks is the expected time of the next frame. stepTicks is the usual distance of frames that have no duration.
	endTicks, stepTicks int64
	// untimedCount counts the pictures since last.
	untimedCount int64
	jump         timeJump
	// hasDecodeTimes is set once a timestamp has had a DTS. B-frames without one are out of order.
	hasBFrames, hasDecodeTimes bool
	// usualDelay is the presentation delay before delayedCount pictures ago. delayedTicks is their highest presentation time.
	usualDelay, delayedTicks int64
	delayedCount             int

	// heldReasons has the reasons of the queued frames, and nextReasons those of the next ones.
	heldReasons, nextReasons holdReasons
}

// timeJump is a timestamp that was offsetTicks from its expected time, or the first one of a track.
type timeJump struct {
	isActive, isFirst bool
	// startTicks is its time.
	startTicks, offsetTicks int64
	// errorTicks is the part of offsetTicks that the clock has not removed.
	errorTicks int64
	// baseTicks and baseHeaderTicks belong to the last timestamp before it, or else to itself.
	baseTicks, baseHeaderTicks int64
}

// startFrame returns the next frame of t with its times. Audio without a timestamp continues the previous frame.
func (d *Demuxer) startFrame(t *track, next timestamp) Frame {
	times := &t.times
	frame := Frame{Payload: mpegts.Payload{Entries: d.entries, TrackIndex: t.index, DecodeTicks: times.endTicks, PresentationTicks: times.endTicks}}
	times.nextReasons &= awaitsReturn
	switch isVideo := t.index == VideoTrack; {
	case next.isPresent && (!isVideo || !times.isRepeatedBy(next)):
		frame.DecodeTicks = d.addTimestamp(t, next)
		frame.PresentationTicks = frame.DecodeTicks + next.presentationDelay
	case isVideo:
		frame.PresentationTicks += times.last.presentationDelay
		times.untimedCount, times.endTicks, times.nextReasons = times.untimedCount+1, times.endTicks+times.stepTicks, times.nextReasons|awaitsTimestamp
	}
	return frame
}

// isRepeatedBy reports whether next gives a picture both times of the previous one.
func (t *trackTimes) isRepeatedBy(next timestamp) bool {
	return t.last.isPresent && next.presentationDelay == t.last.presentationDelay && measureDistance(mpegts.WrapTicks(next.headerTicks-t.last.headerTicks), 0) < 2*minStepTicks
}

// addTimestamp returns the decode time of next, and corrects the frames that have waited for it.
func (d *Demuxer) addTimestamp(t *track, next timestamp) (ticks int64) {
	times := &t.times
	times.hasDecodeTimes = times.hasDecodeTimes || next.presentationDelay != 0
	headerStepTicks := mpegts.WrapTicks(next.headerTicks - times.last.headerTicks)
	isReordered := times.last.isPresent && times.hasBFrames && !times.hasDecodeTimes && measureDistance(headerStepTicks, 0) <= mpegts.MaxReorderTicks
	hasReturned := !isReordered && d.undoJump(t, next, headerStepTicks)
	switch {
	case isReordered:
		d.clock.RestartTrack(uint16(t.index), next.headerTicks, times.ticks+headerStepTicks)
	case times.last.isPresent && !hasReturned:
		d.clock.SetExpectedTime(uint16(t.index), times.endTicks)
	}
	ticks, shiftTicks := d.advanceClock(t.index, next.headerTicks)
	stepTicks := ticks - times.ticks
	if jump := times.jump; jump.isFirst && jump.offsetTicks < 0 && shiftTicks == 0 {
		d.endJump(t, func(frame *Frame) { frame.shiftTimes(jump.offsetTicks) })
	}
	if jump := times.jump; jump.isFirst || ticks-jump.startTicks >= min(maxOutlierTicks, measureDistance(jump.offsetTicks, 0)) || (isReordered && jump.offsetTicks <= mpegts.MaxReorderTicks) {
		d.endJump(t, nil)
	}
	switch {
	case !times.last.isPresent:
		times.stepTicks, stepTicks, headerStepTicks = defaultPictureTicks, 0, 0
		d.startFirstJump(t, next, ticks, shiftTicks)
	case isReordered:
	case hasReturned:
		stepTicks, headerStepTicks = times.stepTicks, times.stepTicks
	case !d.detectJump(t, next, ticks, headerStepTicks) && stepTicks > 0:
		d.setPictureStep(t, stepTicks/(times.untimedCount+1))
	}
	d.releaseFrames(t, awaitsTimestamp, nil)
	times.last, times.ticks, times.lastStepTicks, times.endTicks, times.untimedCount = next, ticks, stepTicks, ticks+times.stepTicks, 0
	if t.index == VideoTrack {
		d.checkPresentationDelay(t, headerStepTicks-stepTicks)
	}
	return ticks
}

func (d *Demuxer) advanceClock(trackIndex int, decodeTicks int64) (ticks, shiftTicks int64) {
	if !d.hasClockStarted {
		decodeTicks, d.hasClockStarted = d.chunkTicks+mpegts.WrapTicks(decodeTicks-d.chunkTicks), true
	}
	return d.clock.Advance(uint16(trackIndex), decodeTicks)
}

// setPictureStep also gives that distance to the pictures without a timestamp.
func (d *Demuxer) setPictureStep(t *track, stepTicks int64) {
	times := &t.times
	d.releaseFrames(t, awaitsTimestamp, func(frame *Frame) {
		frame.shiftTimes((frame.DecodeTicks - times.ticks) / times.stepTicks * (stepTicks - times.stepTicks))
	})
	times.stepTicks = max(stepTicks, 1)
}

func (f *Frame) shiftTimes(ticks int64) {
	f.DecodeTicks, f.PresentationTicks = f.DecodeTicks+ticks, f.PresentationTicks+ticks
}

// startFirstJump holds the first picture, and first audio that is far ahead of the other tracks, until the next timestamp. It also
// holds audio that the clock has delayed by shiftTicks: if the next needs no shift, a muxer has held this over a pause.
func (d *Demuxer) startFirstJump(t *track, next timestamp, ticks, shiftTicks int64) {
	t.times.jump = timeJump{isActive: true, isFirst: true, startTicks: ticks, offsetTicks: 2 * mpegts.MaxReorderTicks, baseTicks: ticks, baseHeaderTicks: next.headerTicks}
	if t.index != VideoTrack && shiftTicks > 0 {
		t.times.jump.offsetTicks = -shiftTicks
	}
	if _, hasOther := d.findOtherEnd(t); hasOther || t.index == VideoTrack {
		t.times.nextReasons |= awaitsReturn
	}
}

// detectJump reports whether next, which has the time ticks, is far from the expected time. It holds the frames from there on,
// unless the clock has put them in place, or the time of their receipt shows a pause.
func (d *Demuxer) detectJump(t *track, next timestamp, ticks, headerStepTicks int64) (isJump bool) {
	times := &t.times
	offsetTicks, errorTicks := headerStepTicks-(times.endTicks-times.ticks), ticks-times.endTicks
	hasDuration := t.hasFrameDurations()
	isJump = measureDistance(offsetTicks, 0) >= minJumpTicks && (hasDuration || measureDistance(headerStepTicks, times.lastStepTicks) >= minJumpTicks)
	if !isJump || times.nextReasons&awaitsReturn != 0 {
		return isJump
	}
	times.jump = timeJump{isActive: true, startTicks: ticks, offsetTicks: offsetTicks, errorTicks: errorTicks, baseTicks: times.ticks, baseHeaderTicks: times.last.headerTicks}
	if !times.hasReceiptPause(next, headerStepTicks, offsetTicks) && (errorTicks >= minJumpTicks || (hasDuration && errorTicks <= -minJumpTicks)) {
		times.nextReasons |= awaitsReturn
	}
	return true
}

// hasReceiptPause reports whether the time of receipt explains why next is offsetTicks after its expected time.
func (t *trackTimes) hasReceiptPause(next timestamp, headerStepTicks, offsetTicks int64) bool {
	return t.last.receiptTime != 0 && offsetTicks > 0 && headerStepTicks-(next.receiptTime-t.last.receiptTime)*(mpegts.ClockRate/1000) < offsetTicks/2
}

// isFirstPictureBehind reports whether next, the second timestamp of a session's video, shows that the first was too low.
// The clock allows a long pause to a single track, and does not know that the declared audio is missing from it.
func (d *Demuxer) isFirstPictureBehind(t *track, next timestamp, headerStepTicks int64) bool {
	_, hasOther := d.findOtherEnd(t)
	return t.index == VideoTrack && headerStepTicks > mpegts.MaxStepTicks && headerStepTicks <= mpegts.MaxPauseTicks &&
		len(d.entries) > FirstAudioTrack && !hasOther && !t.times.hasReceiptPause(next, headerStepTicks, headerStepTicks) &&
		slices.ContainsFunc(d.marks, func(mark protocol.ChunkHeader) bool { return startsSession(mark.Flags) })
}

func (t *track) hasFrameDurations() bool { return t.format != nil && t.format.SampleRate > 0 }

// undoJump reports whether next returns to the times before the jump. It then moves the held frames to end at next.
func (d *Demuxer) undoJump(t *track, next timestamp, headerStepTicks int64) (hasReturned bool) {
	times, jump := &t.times, t.times.jump
	backTicks := times.endTicks - times.ticks - headerStepTicks
	ticks := jump.baseTicks + mpegts.WrapTicks(next.headerTicks-jump.baseHeaderTicks)
	hasReturned = measureDistance(backTicks, jump.offsetTicks) < measureDistance(jump.offsetTicks, 0)/2 && ticks > jump.baseTicks
	if !t.hasFrameDurations() && jump.offsetTicks > 0 && headerStepTicks > 0 { // Pictures that are in order have a variable rate.
		hasReturned = false
	}
	if jump.isFirst {
		hasReturned = (jump.baseTicks-ticks > mpegts.MaxReorderTicks && jump.baseTicks-ticks < mpegts.MaxStepTicks) || d.isFirstPictureBehind(t, next, headerStepTicks)
	}
	// After frames that were passed on far ahead, the clock must remove the return instead.
	isCorrectable := times.nextReasons&awaitsReturn != 0 || times.endTicks-ticks <= mpegts.MaxReorderTicks
	if !jump.isActive || !hasReturned || !isCorrectable {
		return false
	}
	shiftTicks := ticks - times.endTicks
	d.endJump(t, func(frame *Frame) {
		if frame.PresentationTicks-frame.DecodeTicks < -mpegts.MaxReorderTicks { // Only the decode time was wrong.
			frame.PresentationTicks -= shiftTicks
		}
		frame.shiftTimes(shiftTicks)
	})
	d.clock.RestartTrack(uint16(t.index), next.headerTicks, ticks)
	return true
}

func (d *Demuxer) endJump(t *track, correctFrame func(*Frame)) {
	d.releaseFrames(t, awaitsReturn, correctFrame)
	t.times.jump = timeJump{}
}

// confirmJumps releases the frames whose time another track has reached. It may pass that of an audio outlier before the next PES packet.
func (d *Demuxer) confirmJumps() {
	d.confirmJump(&d.tracks[VideoTrack], d.tracks[VideoTrack].times.jump.offsetTicks/2)
	for index := FirstAudioTrack; index < len(d.tracks); index++ {
		d.confirmJump(&d.tracks[index], -maxOutlierTicks)
	}
}

// confirmJump releases the frames after a jump of t if they end at most maxLeadTicks after another track.
func (d *Demuxer) confirmJump(t *track, maxLeadTicks int64) {
	if t.times.nextReasons&awaitsReturn == 0 {
		return
	}
	if endTicks, found := d.findOtherEnd(t); found && t.times.endTicks-endTicks <= maxLeadTicks {
		d.releaseFrames(t, awaitsReturn, nil)
	}
}

// findOtherEnd returns the highest end of the tracks other than t.
func (d *Demuxer) findOtherEnd(t *track) (endTicks int64, found bool) {
	for index := range d.tracks {
		if other := &d.tracks[index].times; index != t.index && other.last.isPresent && (!found || other.endTicks > endTicks) {
			endTicks, found = other.endTicks, true
		}
	}
	return endTicks, found
}

// checkPresentationDelay follows each timestamp of a picture, before which the clock has removed a jump of removedTicks.
// An encoder with B-frames decodes the first pictures after a pause at times before it. If the decode times
// do not follow a presentation time, and the later pictures have their usual delay, it was an outlier.
func (d *Demuxer) checkPresentationDelay(t *track, removedTicks int64) {
	times := &t.times
	delay, maxDelay := times.last.presentationDelay, times.usualDelay+mpegts.MaxReorderTicks+maxReorderPictures*times.stepTicks
	if delay > maxDelay {
		times.delayedTicks, times.nextReasons = times.ticks+delay, times.nextReasons|awaitsDecodeTime
	}
	if (times.heldReasons|times.nextReasons)&awaitsDecodeTime != 0 {
		times.delayedCount++
	}
	switch {
	case times.delayedCount == 0 || times.delayedTicks <= d.clock.GetLatestTicks()+maxDelay:
		d.releaseFrames(t, awaitsDecodeTime, nil)
	case removedTicks > 0 && times.delayedCount > 1:
		d.releaseFrames(t, awaitsDecodeTime, func(frame *Frame) { frame.PresentationTicks -= removedTicks })
	case times.delayedCount <= maxHeldPictures:
		return
	case delay > maxDelay:
		d.releaseFrames(t, awaitsDecodeTime, nil)
	default:
		d.releaseFrames(t, awaitsDecodeTime, times.restoreUsualDelay)
	}
	times.usualDelay, times.delayedCount = delay, 0
}

// removeUnconfirmedJumps is for the end of a session, which ingest also marks when the timestamps return at a keyframe.
func (d *Demuxer) removeUnconfirmedJumps(t *track, maxPauseTicks int64) {
	isPause := func(ticks int64) bool { return t.index == VideoTrack && ticks > 0 && ticks <= maxPauseTicks }
	if jump := t.times.jump; !jump.isFirst && !isPause(jump.errorTicks) {
		d.endJump(t, func(frame *Frame) { frame.shiftTimes(-jump.errorTicks) })
	}
	if !isPause(t.times.delayedTicks - t.times.ticks) {
		d.releaseFrames(t, awaitsDecodeTime, t.times.restoreUsualDelay)
	}
}

func (t *trackTimes) restoreUsualDelay(frame *Frame) {
	frame.PresentationTicks = frame.DecodeTicks + t.usualDelay
}

// releaseFrames removes reasons from the frames of t. correctFrame, if not nil, first gets each that had one of them.
func (d *Demuxer) releaseFrames(t *track, reasons holdReasons, correctFrame func(*Frame)) {
	t.times.nextReasons &^= reasons
	if t.times.heldReasons&reasons == 0 {
		return
	}
	t.times.heldReasons &^= reasons
	for index := range d.queue {
		if queued := &d.queue[index]; queued.TrackIndex == t.index && queued.reasons&reasons != 0 {
			queued.reasons &^= reasons
			if correctFrame != nil {
				correctFrame(&queued.Frame)
			}
		}
	}
}

func (d *Demuxer) releaseAllFrames() {
	for index := range d.tracks {
		d.releaseFrames(&d.tracks[index], ^holdReasons(0), nil)
	}
}

// orderPicture gives frame, which is the next to be passed on, a decode time above that of the session's previous picture.
func (d *Demuxer) orderPicture(frame *Frame) {
	if frame.startsSession() {
		d.hasPicture = false
	}
	if frame.TrackIndex != VideoTrack {
		return
	}
	if d.hasPicture {
		frame.DecodeTicks = max(frame.DecodeTicks, d.pictureTicks+minStepTicks)
	}
	if frame.PresentationTicks < frame.DecodeTicks-mpegts.MaxReorderTicks {
		frame.PresentationTicks = frame.DecodeTicks
	}
	d.hasPicture, d.pictureTicks = true, frame.DecodeTicks
}
