// Package mp4 writes frames as MP4, without transcoding. It carries the video track if that is H.264 or H.265,
// and the first audio track if that is AAC, Opus, MP2, MP3, AC-3 or E-AC-3.
package mp4

import (
	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mpegts"
)

func getTimeScale(format *demux.Format) int64 {
	if format.Codec.IsVideo {
		return mpegts.ClockRate
	}
	return int64(format.SampleRate)
}

// scaleTicks returns the nearest time in the time scale of format.
func scaleTicks(format *demux.Format, ticks int64) int64 {
	scale := getTimeScale(format)
	return ticks/mpegts.ClockRate*scale + (ticks%mpegts.ClockRate*scale+mpegts.ClockRate/2)/mpegts.ClockRate
}

// computeDuration returns the duration of a sample that the next one follows at distance, in the time scale of format.
// An audio frame keeps its own duration, unless it precedes a gap or an overlap of half a frame.
func computeDuration(format *demux.Format, durationTicks, distance int64) int64 {
	// A frame has a multiple of 8 samples, and durationTicks is rounded down.
	nominal := (scaleTicks(format, durationTicks) + 4) &^ 7
	if durationTicks > 0 && max(distance-nominal, nominal-distance) < nominal/2 {
		return nominal
	}
	return max(distance, 1)
}
