package demux

import "github.com/covey-live/baton/internal/media/mpegts"

// A flick is 1/705,600,000 s. A tick, and a sample at every rate of AAC, Opus, MP2 and MP3, are whole numbers of flicks.
const (
	flicksPerSecond = 705_600_000
	flicksPerTick   = flicksPerSecond / mpegts.ClockRate
)

// getDurationFlicks returns the exact duration of an audio frame, or 0 if it is unknown.
func (f Frame) getDurationFlicks() int64 {
	if f.DurationTicks == 0 {
		return 0
	}
	// A frame has a multiple of 8 samples, and DurationTicks is rounded down.
	rate := int64(f.Format.SampleRate)
	return (f.DurationTicks*rate/mpegts.ClockRate + 4) &^ 7 * (flicksPerSecond / rate)
}

func (f Frame) moveAudio(flicks int64) Frame {
	f.DecodeTicks = divideRounding(flicks, flicksPerTick)
	f.PresentationTicks = f.DecodeTicks
	return f
}

// divideRounding returns the integer nearest to dividend/divisor. divisor must be positive.
func divideRounding(dividend, divisor int64) int64 {
	if dividend < 0 {
		return -((divisor/2 - dividend) / divisor)
	}
	return (dividend + divisor/2) / divisor
}

// silenceCache holds the silent frame of the last format.
type silenceCache struct{ frame Frame }

// getFrame returns a silent frame for the track and the format of next. Its DurationTicks is 0 if the format has none.
func (c *silenceCache) getFrame(next Frame) Frame {
	if c.frame.Format != next.Format {
		c.frame = Frame{Format: next.Format, IsSilence: true}
		if data, unit, sampleCount := next.Format.EncodeSilentFrame(); data != nil {
			c.frame.Data, c.frame.Units, c.frame.DurationTicks = data, [][]byte{unit}, int64(sampleCount*mpegts.ClockRate/next.Format.SampleRate)
		}
	}
	c.frame.Entries, c.frame.TrackIndex, c.frame.IsKeyframe = next.Entries, next.TrackIndex, true
	return c.frame
}
