package hls

import (
	"math"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

// mayHaveHeldAudio reports short AAC audio that is far behind the video, and precedes a pause or the end of the segment.
func (s *frameSummary) mayHaveHeldAudio() bool {
	isLate := s.video.pesCount > 0 && s.audio.pesCount > 0 && mpegts.WrapTicks(s.video.startTicks-s.audio.startTicks) >= MinAudioGapTicks
	return isLate && s.audio.Codec == mpegts.AAC && (s.resumedAudio.pesCount > 0 || s.audio.duration < MinAudioGapTicks)
}

// omitHeldAudio returns the summary of the segment at start without the audio that a muxer has held during a
// pause. Earlier segments have silence at its time: a live playlist lists them before that audio is stored.
func (l *lookup) omitHeldAudio(start protocol.Offset, stored *frameSummary) *frameSummary {
	if !l.isRevised || !stored.mayHaveHeldAudio() || !l.summarizeStoredPredecessor(start).lacksAudio() {
		return stored
	}
	if stored.resumedAudio.pesCount == 0 && !l.isHeldAudio(stored.audio, start, l.findTimelineStart(l.findTimeline(start)+1)) {
		return stored
	}
	served := *stored
	served.audio, served.resumedAudio = stored.resumedAudio, trackSummary{}
	served.audio.Track = stored.audio.Track
	return &served
}

// planHeldAudio returns stored without the audio that it omits.
func (c *Content) planHeldAudio(l *lookup, source chunkSource, stored *frameSummary) (*frameSummary, error) {
	served := l.omitHeldAudio(c.segment.start, stored)
	heldCount := stored.audio.pesCount - served.audio.pesCount
	// Retention or further audio can change the result for every candidate.
	c.IsProvisional = c.IsProvisional || stored.mayHaveHeldAudio()
	if heldCount == 0 {
		return stored, nil
	}
	c.heldAudioPID, c.heldAudioEnd = stored.audio.PID, math.MaxInt
	pesCount := 0
	return served, scanPackets(source, func(number int, packet mpegts.Packet) {
		header, _ := packet.SplitPES()
		if _, found := header.GetDecodeTicks(); found && packet.GetPID() == c.heldAudioPID {
			if pesCount == heldCount {
				c.heldAudioEnd = number
			}
			pesCount++
		}
	})
}
