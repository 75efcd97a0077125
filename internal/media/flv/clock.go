package flv

import "time"

const (
	// maxRegression is the longest step back that continues a timeline. It covers an encoder that
	// stamps reordered frames with their presentation times. A longer one is a restarted clock.
	maxRegression = 500 * time.Millisecond
	// maxTrackSkew is the longest that ffmpeg delays one track for another. Tracks that start together
	// with timestamps further apart have unrelated clocks.
	maxTrackSkew = 10 * time.Second
	// maxJitter is below any frame interval, so moving a presentation time by it reorders no frames.
	maxJitter = 5 * time.Millisecond
)

type frameTimes struct{ decodeTime, presentationTime time.Duration }

// trackClock unwraps the timestamps of one track, and makes the decode times of video increase:
// hls.js sorts frames by them before it decodes.
type trackClock struct {
	hasFrame bool
	// inputTime is the unwrapped timestamp of the last frame, and times is what was written for it.
	inputTime time.Duration
	times     frameTimes
	// skew is subtracted from the timestamps until they agree with those of the first track.
	skew time.Duration
}

func (c *trackClock) getMilliseconds() uint32 { return uint32(c.inputTime.Milliseconds()) }

func (c *trackClock) addFrame(frame packet, firstTrackMilliseconds uint32) {
	if subtractTimestamps(frame.milliseconds, firstTrackMilliseconds).Abs() <= maxTrackSkew {
		c.skew = 0
	}
	step := subtractTimestamps(frame.milliseconds, c.getMilliseconds())
	c.inputTime += step
	decodeTime, minDecodeTime := c.inputTime-c.skew, c.times.decodeTime+time.Millisecond
	c.times = frameTimes{decodeTime, decodeTime + frame.compositionOffset}
	if c.hasFrame && frame.isVideo && step >= -maxRegression && decodeTime < minDecodeTime {
		c.times.decodeTime = minDecodeTime
		if minDecodeTime-c.times.presentationTime <= maxJitter {
			c.times.presentationTime = max(c.times.presentationTime, minDecodeTime)
		}
	}
	c.hasFrame = true
}
