package mpegts

import (
	"slices"
	"time"
)

const (
	// MaxStepTicks is the most that a decode time may be ahead of every track without being a jump.
	MaxStepTicks = 10 * ClockRate
	// MaxPauseTicks replaces MaxStepTicks for a single track, such as the video of an idle screen.
	MaxPauseTicks = 60 * ClockRate
	// MaxJitterTicks is the longest step back that needs no explanation.
	MaxJitterTicks = ClockRate / 10
	// MaxReorderTicks is the most by which B-frames that have no DTS may precede a track's first frame.
	MaxReorderTicks = ClockRate
)

// Clock maps the decode times of a program's tracks to one continuous timeline. It unwraps them and
// removes jumps. A track that pauses while another continues does not jump. The zero value is ready for use.
type Clock struct{ tracks []trackClock }

type trackClock struct {
	pid uint16
	// ticks is the latest time on the timeline, and step its distance from the one before.
	ticks, step int64
	shift       int64
	// peak is the highest time so far. A time below floor, which follows the peak before that, is a jump.
	// One between them is a B-frame that has no DTS, or shows that the peak was an outlier.
	peak, floor int64
}

func newTrackClock(pid uint16, ticks, shift int64) trackClock {
	return trackClock{pid: pid, ticks: ticks, shift: shift, peak: ticks, floor: ticks - MaxReorderTicks}
}

// GetLatestTicks returns the time of the track that is furthest ahead.
func (c *Clock) GetLatestTicks() (latest int64) {
	for index, track := range c.tracks {
		if index == 0 || track.ticks > latest {
			latest = track.ticks
		}
	}
	return latest
}

// Advance returns the time on the timeline of a track's next decode time, and the shift that it includes.
func (c *Clock) Advance(pid uint16, decodeTicks int64) (ticks, shift int64) {
	if len(c.tracks) == 0 {
		c.tracks = []trackClock{newTrackClock(pid, decodeTicks, 0)}
		return decodeTicks, 0
	}
	index := c.findTrack(pid)
	if index < 0 {
		latest := c.GetLatestTicks()
		ticks = c.findTime(decodeTicks, latest-MaxStepTicks, latest, false)
		c.tracks = append(c.tracks, newTrackClock(pid, ticks, WrapTicks(ticks-decodeTicks)))
		return ticks, WrapTicks(ticks - decodeTicks)
	}
	track := &c.tracks[index]
	ticks = c.findTime(decodeTicks, track.floor, track.ticks+min(max(track.step, 0), MaxReorderTicks), len(c.tracks) == 1)
	track.floor = max(track.floor, min(ticks, track.ticks)-MaxReorderTicks)
	if ticks > track.peak {
		track.floor, track.peak = track.peak-MaxJitterTicks, ticks
	}
	track.ticks, track.step, track.shift = ticks, ticks-track.ticks, WrapTicks(ticks-decodeTicks)
	return ticks, track.shift
}

// RestartTrack makes ticks the time of decodeTicks, the next decode time of a track whose last ones were outliers.
func (c *Clock) RestartTrack(pid uint16, decodeTicks, ticks int64) {
	c.tracks[c.findTrack(pid)] = newTrackClock(pid, ticks, WrapTicks(ticks-decodeTicks))
}

// SetExpectedTime sets the time that the next decode time of a track gets if it is a jump. By default the last step repeats.
func (c *Clock) SetExpectedTime(pid uint16, ticks int64) {
	track := &c.tracks[c.findTrack(pid)]
	track.step = ticks - track.ticks
}

func (c *Clock) findTrack(pid uint16) (index int) {
	return slices.IndexFunc(c.tracks, func(track trackClock) bool { return track.pid == pid })
}

// findTime prefers no shift, or the shift of some track, so that tracks that jump together stay in sync.
func (c *Clock) findTime(decodeTicks, earliest, expected int64, isOnlyTrack bool) int64 {
	best, isFound, latest := expected, false, c.GetLatestTicks()+MaxStepTicks
	if isOnlyTrack {
		latest += MaxPauseTicks - MaxStepTicks
	}
	tryShift := func(shift int64) {
		distance := WrapTicks(decodeTicks + shift - expected)
		if ticks := expected + distance; ticks >= earliest && ticks <= latest && (!isFound || max(distance, -distance) < max(best-expected, expected-best)) {
			best, isFound = ticks, true
		}
	}
	tryShift(0)
	for _, track := range c.tracks {
		tryShift(track.shift)
	}
	return best
}

// WrapTicks returns the value nearest to 0 that equals difference modulo the range of a timestamp.
func WrapTicks(difference int64) int64 {
	const unusedBits = 64 - TimestampBits
	return difference << unusedBits >> unusedBits
}

// ConvertTicks returns the duration of ticks.
func ConvertTicks(ticks int64) time.Duration {
	return time.Duration(ticks/ClockRate)*time.Second + time.Duration(ticks%ClockRate)*time.Second/ClockRate
}
