package hls

import (
	"math"
	"time"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// MinAudioGapTicks exceeds the audio that ffmpeg collects in one PES packet. A shorter segment may
	// have no audio although the track continues.
	MinAudioGapTicks = mpegts.ClockRate * 9 / 10
	// MinStartGapTicks is the shortest gap that players do not skip.
	MinStartGapTicks = mpegts.ClockRate / 4
	// maxStartGapTicks exceeds the audio that package media puts before a keyframe; a longer gap is a jump.
	maxStartGapTicks = 12 * mpegts.ClockRate
	// A filler picture must have the bytes that mpegts.EncodePES needs, and is cached with its segment.
	minPictureBytes, maxPictureBytes = 16, 1 << 20
	// fillerCompression shortens filler that must precede a delayed track. The shortest segment then has
	// the two audio frames that silence needs.
	fillerCompression = 16
)

// measureStartGap returns the ticks from startTicks to endTicks if they need filling, and otherwise 0.
func measureStartGap(startTicks, endTicks int64) int64 {
	if gap := mpegts.WrapTicks(endTicks - startTicks); gap >= MinStartGapTicks && gap <= maxStartGapTicks {
		return gap
	}
	return 0
}

// measureAudioLead returns how much earlier the first keyframe of a timeline must be shown to start
// with the audio. A browser does not start to play at a time that has no video.
func (c *Content) measureAudioLead(l *lookup, own *frameSummary) int64 {
	lead := measureStartGap(own.audio.startTicks, c.firstFrame.DecodeTicks)
	if lead == 0 || !c.skipsVideo || own.audio.pesCount == 0 || !own.video.Codec.HasNALUnits() {
		return 0
	}
	if l.summarizePreviousSegment(c.segment.start).video.pesCount > 0 {
		c.IsProvisional = true
		return 0
	}
	return lead
}

// fillAudioStart continues the silence of the previous segment up to the first audio frame.
func (c *Content) fillAudioStart(l *lookup, own *frameSummary) {
	if gap := measureStartGap(own.video.startTicks, own.audio.startTicks); gap > 0 && l.summarizePreviousSegment(c.segment.start).lacksAudio() {
		c.IsProvisional = true
		c.setFiller(own.audio.Track, mpegts.AAC, own.audioFormat.EncodeSilence(own.audio.PID, own.video.startTicks, own.video.startTicks+gap))
	}
}

func (s *frameSummary) lacksAudio() bool {
	return s.video.pesCount > 0 && s.audio.pesCount == 0 && (s.audio.PID == 0 || s.video.duration >= MinAudioGapTicks)
}

// fillMissingTrack gives a segment the track that it lacks and other segments of its broadcast have. A browser
// creates its decoders for the first segment that it loads: it fails on a further track, and waits
// forever for a missing one. duration is the listed one, or 0 if that is unknown.
func (c *Content) fillMissingTrack(l *lookup, own *frameSummary, duration time.Duration) {
	present := own.video
	switch hasVideo, hasAudio := own.video.pesCount > 0, own.audio.pesCount > 0; {
	case hasVideo && hasAudio:
		c.fillAudioStart(l, own)
		return
	case hasAudio:
		present = own.audio
	case !own.lacksAudio():
		return
	}
	startTicks, endTicks := present.startTicks, present.getEndTicks()
	if duration > 0 {
		endTicks = startTicks + int64(math.Round(duration.Seconds()*mpegts.ClockRate))
	}
	endTicks = min(endTicks, startTicks+int64(maxSegmentDuration/time.Second)*mpegts.ClockRate)

	var found reference
	if present.Codec.IsVideo {
		found = c.fillAudio(l, own, startTicks, endTicks)
	} else if !c.isSplit { // A picture would corrupt the frames after a split, which refer to earlier ones.
		found = c.fillVideo(l, own, startTicks, endTicks)
	}
	if found.mayChange {
		c.IsProvisional, c.expiresAt = true, time.Now().Add(maxSnapshotAge)
	}
	c.IsProvisional = c.IsProvisional || c.filler != nil && found.start < c.segment.start
}

func (c *Content) fillAudio(l *lookup, own *frameSummary, startTicks, endTicks int64) reference {
	found := l.findReference(c.segment.start, false)
	if found.audio.pesCount == 0 {
		return found
	}
	previous := c.findPreviousAudio(l, found, startTicks)
	limitTicks := c.newFillerLimit(l, found, false, previous.pesCount > 0, endTicks)
	fillStart, fillEnd := limitTicks(startTicks), limitTicks(endTicks)
	if previous.pesCount > 0 {
		// The stored audio may end before the video of its segment, or after it.
		lead := mpegts.WrapTicks(previous.getEndTicks() - fillStart)
		c.IsProvisional = true
		if lead > 0 && lead <= maxStartGapTicks {
			fillStart += lead
		} else if !l.summarizePreviousSegment(c.segment.start).lacksAudio() { // Otherwise that one fills the gap.
			fillStart -= measureStartGap(previous.getEndTicks(), fillStart)
		}
	}
	if fillStart < fillEnd {
		track := c.selectFillerTrack(own.audio.Track, found.audio.Track)
		c.setFiller(track, mpegts.AAC, found.audioFormat.EncodeSilence(track.PID, fillStart, fillEnd))
	}
	return found
}

// findPreviousAudio returns the last audio of the timeline, if it is stored at most maxStartGapTicks before startTicks.
func (c *Content) findPreviousAudio(l *lookup, found reference, startTicks int64) trackSummary {
	for start := c.segment.start; found.isSameTimeline; start = l.findSegmentBefore(start) {
		previous := l.summarizePreviousSegment(start)
		if age := mpegts.WrapTicks(startTicks - previous.video.startTicks); previous.audio.pesCount > 0 || previous.video.pesCount == 0 || age <= 0 || age > maxStartGapTicks {
			return previous.audio
		}
	}
	return trackSummary{}
}

func (c *Content) fillVideo(l *lookup, own *frameSummary, startTicks, endTicks int64) reference {
	found := l.findReference(c.segment.start, true)
	if found.video.pesCount == 0 || l.err != nil {
		return found
	}
	var picture []byte
	picture, l.err = found.extractKeyframe(l.readSegment(found.start), maxPictureBytes)
	if len(picture) >= minPictureBytes {
		track, limitTicks := c.selectFillerTrack(own.video.Track, found.video.Track), c.newFillerLimit(l, found, true, false, endTicks)
		// A player takes the duration of the last frame from the one before it.
		c.setFiller(track, found.video.Codec, append(mpegts.EncodePES(track, limitTicks(startTicks), picture), mpegts.EncodePES(track, limitTicks((startTicks+endTicks)/2), picture)...))
	}
	return found
}

// newFillerLimit returns a function that keeps the times of filler ascending, and before the next stored
// frame of its track. An encoder may send that frame seconds after the other track of the same time.
// The last audio before a pause sets no limit: a muxer holds it until the pause ends, which would leave no silence.
func (c *Content) newFillerLimit(l *lookup, found reference, isVideo, isAudioPause bool, endTicks int64) func(ticks int64) int64 {
	end := l.findTimelineStart(l.findTimeline(c.segment.start) + 1)
	for start := c.segment.end; found.isSameTimeline && start < end; start = l.findSegmentAfter(start+1, end) {
		later := l.omitHeldAudio(start, l.summarizeSegment(start))
		missing, present := later.audio, later.video
		switch {
		case isVideo:
			missing, present = present, missing
		case isAudioPause && l.isHeldAudio(missing, start, end):
			missing = trackSummary{}
		case isAudioPause:
			missing.startTicks += missing.resumeDelay
		}
		segmentTicks := endTicks
		if present.pesCount > 0 {
			segmentTicks += max(mpegts.WrapTicks(present.startTicks-endTicks), 0)
		}
		if frameTicks := endTicks + mpegts.WrapTicks(missing.startTicks-endTicks); missing.pesCount > 0 && frameTicks > endTicks-maxStartGapTicks {
			return func(ticks int64) int64 { return min(ticks, frameTicks-1-(segmentTicks-ticks)/fillerCompression) }
		}
		if missing.pesCount > 0 || present.pesCount == 0 || segmentTicks-endTicks > maxStartGapTicks {
			break
		}
	}
	return func(ticks int64) int64 { return ticks }
}

// isHeldAudio reports whether audio, of the segment at start, is short and precedes a pause or timelineEnd.
func (l *lookup) isHeldAudio(audio trackSummary, start, timelineEnd protocol.Offset) bool {
	if audio.pesCount == 0 || audio.duration >= MinAudioGapTicks {
		return false
	}
	nextStart := l.findSegmentAfter(start+1, timelineEnd)
	if nextStart == timelineEnd {
		return true
	}
	next := l.summarizeSegment(nextStart).audio
	return next.pesCount == 0 || audio.isEarlyResume(next.startTicks)
}

// selectFillerTrack returns declared if the program has that track, and otherwise reference on a free PID.
func (c *Content) selectFillerTrack(declared, reference mpegts.Track) mpegts.Track {
	if declared.PID != 0 {
		return declared
	}
	for reference.PID == c.program.PMTPID || c.hasTrack(reference.PID) {
		reference.PID++
	}
	return reference
}

func (c *Content) setFiller(track mpegts.Track, codec mpegts.Codec, packets []byte) {
	if packets == nil || track.Codec != codec {
		return
	}
	c.filler, c.prependsTables = packets, true
	if !c.hasTrack(track.PID) {
		c.program, c.supersededCount = c.program.AddTrack(track), math.MaxInt
	}
}
