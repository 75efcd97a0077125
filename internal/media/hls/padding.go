package hls

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/media/mpegts"
)

// trackEnds measures where the served video and audio of a segment end.
type trackEnds struct {
	video, audio mpegts.Track
	// The video has frameCount frames. Its latest presentation time is peakTicks, and its last step of
	// the decode time is stepTicks.
	frameCount                        int
	peakTicks, decodeTicks, stepTicks int64
	// audioData is that of the last audio PES packet, which starts at pesTicks.
	audioData []byte
	pesTicks  int64
	// audioEndTicks is the end of the last complete PES packet with ADTS frames, which have format.
	audioEndTicks int64
	format        mpegts.AudioFormat
}

func (e *trackEnds) addPacket(packet mpegts.Packet) {
	header, data := packet.SplitPES()
	ticks, found := header.GetDecodeTicks()
	switch pid := packet.GetPID(); {
	case pid == e.video.PID && found:
		presentationTicks := header.ListTimestamps()[0]
		if e.frameCount == 0 || mpegts.WrapTicks(presentationTicks-e.peakTicks) > 0 {
			e.peakTicks = presentationTicks
		}
		if step := mpegts.WrapTicks(ticks - e.decodeTicks); e.frameCount > 0 && step > 0 {
			e.stepTicks = step
		}
		e.frameCount, e.decodeTicks = e.frameCount+1, ticks
	case pid == e.audio.PID:
		if found {
			e.completeAudio()
			e.audioData, e.pesTicks = e.audioData[:0], ticks
		}
		e.audioData = append(e.audioData, data[:min(len(data), maxPictureBytes-len(e.audioData))]...)
	}
}

func (e *trackEnds) completeAudio() {
	if durationTicks := mpegts.MeasureADTS(e.audioData); durationTicks > 0 {
		e.audioEndTicks, e.format = e.pesTicks+durationTicks, mpegts.ParseAudioFormat(e.audioData)
	}
}

// padAudio continues the audio with silence to the end of the video, in the last segment of a timeline.
// Chromium's own player appends the next timeline at the end of the longer track, and can stop at the gap
// that this leaves in the other. ffmpeg's audio is up to 0.4 s behind its video at any point of its output.
func (c *Content) padAudio(l lookup, source chunkSource) error {
	ends := trackEnds{video: mpegts.FindTrack(c.program.Tracks, true), audio: mpegts.FindTrack(c.program.Tracks, false)}
	if ends.video.PID == 0 || ends.audio.Codec != mpegts.AAC {
		return nil
	}
	err := c.writePackets(source, newTimestampCorrector(c.outlierShifts), func(data []byte) error {
		for packet := range slices.Chunk(mpegts.Packet(data), mpegts.PacketBytes) {
			ends.addPacket(packet)
		}
		return nil
	})
	ends.completeAudio()
	if hasAudio := ends.format != (mpegts.AudioFormat{}); ends.frameCount == 1 || !hasAudio && ends.frameCount > 0 {
		previous := c.measurePreviousSegment(l, ends)
		ends.stepTicks = cmp.Or(ends.stepTicks, previous.stepTicks)
		if !hasAudio {
			ends.audioEndTicks, ends.format = previous.audioEndTicks, previous.format
		}
	}
	// Chromium tolerates a gap of one frame in either track.
	gapTicks, frameTicks := mpegts.WrapTicks(ends.peakTicks+ends.stepTicks-ends.audioEndTicks), ends.format.GetFrameTicks()
	if ends.frameCount > 0 && frameTicks > 0 && gapTicks > frameTicks && gapTicks <= maxStartGapTicks {
		c.padding = ends.format.EncodeFinalSilence(ends.audio.PID, ends.audioEndTicks, int((gapTicks+frameTicks/2)/frameTicks))
	}
	return err
}

// measurePreviousSegment is for a segment that is too short to have a whole audio packet or two frames.
// It uses a copy of the lookup, so that an unreadable previous segment does not fail this one.
func (c *Content) measurePreviousSegment(l lookup, own trackEnds) trackEnds {
	ends := trackEnds{video: own.video, audio: own.audio}
	previous := l.summarizePreviousSegment(c.segment.start)
	if previous.audio.pesCount > 0 {
		c.IsProvisional = true
		l.err = scanPackets(l.readSegment(l.findSegmentBefore(c.segment.start)), func(_ int, packet mpegts.Packet) { ends.addPacket(packet) })
	}
	if l.err != nil {
		c.IsProvisional, c.expiresAt = true, time.Now().Add(maxSnapshotAge)
		return trackEnds{}
	}
	ends.completeAudio()
	return ends
}
