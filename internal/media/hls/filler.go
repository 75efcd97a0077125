package hls

import (
	"math"
	"time"

	"github.com/covey-live/baton/internal/media/mpegts"
)

const (
	// minAudioGapTicks exceeds the audio that ffmpeg collects in one PES packet. A shorter segment may
	// have no audio although the track continues.
	minAudioGapTicks = mpegts.ClockRate * 9 / 10
	// Players skip a gap below minStartGapTicks. maxStartGapTicks exceeds the audio that package media
	// puts before a keyframe; a longer gap is a jump.
	minStartGapTicks, maxStartGapTicks = mpegts.ClockRate / 4, 12 * mpegts.ClockRate
	// A filler picture must have the bytes that mpegts.EncodePES needs, and is cached with its segment.
	minPictureBytes, maxPictureBytes = 16, 1 << 20
)

// measureStartGap returns the ticks from startTicks to endTicks if they need filling, and otherwise 0.
func measureStartGap(startTicks, endTicks int64) int64 {
	if gap := mpegts.WrapTicks(endTicks - startTicks); gap >= minStartGapTicks && gap <= maxStartGapTicks {
		return gap
	}
	return 0
}

// measureAudioLead returns how much earlier the first keyframe of a timeline must be shown to start
// with the audio. A browser does not start to play at a time that has no video.
func (c *Content) measureAudioLead(l *lookup, own *frameSummary) int64 {
	lead := measureStartGap(own.audio.startTicks, c.firstFrame.DecodeTicks)
	if lead == 0 || !c.skipsVideo || own.audio.pesCount == 0 || !own.video.Codec.HasNALUnits() || l.summarizePreviousSegment(c.segment.start).video.pesCount > 0 {
		return 0
	}
	return lead
}

// fillAudioStart continues the silence of the previous segment up to the first audio frame.
func (c *Content) fillAudioStart(l *lookup, own *frameSummary) {
	if gap := measureStartGap(own.video.startTicks, own.audio.startTicks); gap > 0 && l.summarizePreviousSegment(c.segment.start).lacksAudio() {
		c.setFiller(own.audio.Track, mpegts.AAC, own.audioFormat.EncodeSilence(own.audio.PID, own.video.startTicks, own.video.startTicks+gap))
	}
}

func (s *frameSummary) lacksAudio() bool {
	return s.video.pesCount > 0 && s.audio.pesCount == 0 && (s.audio.PID == 0 || s.video.duration >= minAudioGapTicks)
}

// fillMissingTrack gives a segment the track that it lacks and other segments have. A browser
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

	// Package media ends a timeline after the segment in which a track starts.
	timeline := l.findTimeline(c.segment.start)
	start, end := l.findTimelineStart(timeline), l.findTimelineStart(timeline+1)
	lastStart := l.findSegmentBefore(end)
	if reference := l.summarizeSegment(lastStart); present.Codec.IsVideo {
		for _, findReference := range []func() *frameSummary{
			func() *frameSummary { return l.summarizeSegment(start) },
			func() *frameSummary { return l.summarizeSegment(end) },
			func() *frameSummary { return l.summarizeSegment(l.findSegmentBefore(start)) },
		} {
			if reference.audio.pesCount == 0 {
				reference = findReference()
			}
		}
		if reference.audio.pesCount > 0 {
			if previous := l.summarizePreviousSegment(c.segment.start).audio; previous.pesCount > 0 {
				startTicks -= measureStartGap(previous.getEndTicks(), startTicks)
			}
		}
		track := c.selectFillerTrack(own.audio.Track, reference.audio.Track)
		c.setFiller(track, mpegts.AAC, reference.audioFormat.EncodeSilence(track.PID, startTicks, endTicks))
	} else if reference.firstCompleteKeyframe.lastNumber != 0 && reference.video.Codec.HasNALUnits() && !c.isSplit {
		// A picture would corrupt the frames after a split, which refer to earlier ones.
		track := c.selectFillerTrack(own.video.Track, reference.video.Track)
		var picture []byte
		if picture, l.err = reference.extractKeyframe(l.readSegment(lastStart), maxPictureBytes); len(picture) >= minPictureBytes {
			// A player takes the duration of the last frame from the one before it.
			c.setFiller(track, reference.video.Codec, append(mpegts.EncodePES(track, startTicks, picture), mpegts.EncodePES(track, (startTicks+endTicks)/2, picture)...))
		}
	}
	if c.filler == nil && end == l.snapshot.CommittedOffset {
		c.IsProvisional, c.expiresAt = !l.snapshot.Record.HasEnded(), time.Now().Add(maxSnapshotAge)
	}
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
	if c.filler, c.prependsTables = packets, true; !c.hasTrack(track.PID) {
		c.program, c.supersededCount = c.program.AddTrack(track), math.MaxInt
	}
}
