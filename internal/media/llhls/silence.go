package llhls

import (
	"fmt"
	"math"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/media/mpegts"
)

// maxSilenceTicks is the duration of the longest segment. It limits the silence of one part, in which further gaps are jumps of the timestamps.
const maxSilenceTicks = 60 * mpegts.ClockRate

// silenceFiller fills the pauses of the audio beside a video track: a browser plays only times that both tracks have.
// Audio has paused once no frame has arrived during hls.MinAudioGapTicks of video, or during twice the duration of its last
// batch if that is longer, as with large PES packets. The silence stays hls.MinAudioGapTicks behind the video, since the
// muxer may hold the audio that ends the pause. The zero value is for the start of a timeline.
type silenceFiller struct {
	hasStarted bool
	// endTicks is the end of the last audio frame. endsWithSilence is set if that frame is not a stored one.
	endTicks        int64
	endsWithSilence bool
	// pauseTicks is the time of the video after which the audio has paused.
	pauseTicks int64
}

// start takes the time of the first picture. If hasAudio, the wait for the first audio frame is no pause.
func (f *silenceFiller) start(videoTicks int64, hasAudio bool) {
	*f = silenceFiller{hasStarted: true, endTicks: videoTicks, pauseTicks: videoTicks + hls.MinAudioGapTicks}
	if hasAudio {
		f.pauseTicks = math.MaxInt64
	}
}

// describeState returns all that the filler takes from earlier frames.
func (f *silenceFiller) describeState() []byte { return fmt.Append(nil, *f) }

// fillPart returns the frames of a part with silence, and without audio at times that already have silence.
// Its video ends at videoTicks, and all its audio has format.
func (f *silenceFiller) fillPart(frames []*demux.Frame, format *demux.Format, videoTicks int64) (filled []*demux.Frame) {
	batchTicks, remainingTicks := int64(0), int64(maxSilenceTicks)
	for _, frame := range frames {
		if frame.TrackIndex == demux.FirstAudioTrack {
			batchTicks += frame.DurationTicks
			f.pauseTicks = videoTicks + max(hls.MinAudioGapTicks, 2*batchTicks)
			if f.endsWithSilence && frame.DecodeTicks+frame.DurationTicks/2 < f.endTicks {
				continue
			}
			if f.endsWithSilence || frame.DecodeTicks-f.endTicks >= hls.MinStartGapTicks {
				filled = f.appendSilence(filled, format, frame.DecodeTicks, &remainingTicks)
			}
			f.endTicks, f.endsWithSilence = frame.DecodeTicks+frame.DurationTicks, false
		}
		filled = append(filled, frame)
	}
	if videoTicks > f.pauseTicks {
		f.pauseTicks = videoTicks
		filled = f.appendSilence(filled, format, videoTicks-hls.MinAudioGapTicks, &remainingTicks)
	}
	return filled
}

// appendSilence appends the frames between f.endTicks and endTicks, each rounded to the nearest multiple of their
// duration. Their times therefore do not depend on the start of the pause. It subtracts the gap from remainingTicks.
func (f *silenceFiller) appendSilence(frames []*demux.Frame, format *demux.Format, endTicks int64, remainingTicks *int64) []*demux.Frame {
	if endTicks-f.endTicks > *remainingTicks {
		f.endTicks = endTicks
	}
	*remainingTicks -= max(endTicks-f.endTicks, 0)
	unit, sampleCount := encodeSilentUnit(format)
	units, frameTicks := [][]byte{unit}, float64(sampleCount*mpegts.ClockRate)/float64(format.SampleRate)
	for index := math.Round(float64(f.endTicks) / frameTicks); index < math.Round(float64(endTicks)/frameTicks); index++ {
		frame := &demux.Frame{Format: format, DurationTicks: int64(frameTicks), Units: units}
		frame.TrackIndex, frame.IsKeyframe = demux.FirstAudioTrack, true
		frame.DecodeTicks, frame.PresentationTicks = int64(index*frameTicks), int64(index*frameTicks)
		frames, f.endTicks, f.endsWithSilence = append(frames, frame), frame.DecodeTicks+frame.DurationTicks, true
	}
	return frames
}

func encodeSilentUnit(format *demux.Format) (unit []byte, sampleCount int) {
	if format.Codec == mpegts.AAC {
		return mpegts.EncodeSilentAAC(format.AAC.ChannelConfig), 1024
	}
	// One CELT frame of 20 ms with the silence flag, which a decoder outputs on any number of channels (RFC 6716).
	return []byte{0xf8, 0xff, 0xfe}, 960
}
