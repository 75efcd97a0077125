// Package mp4 writes frames as MP4, without transcoding. It carries the video track if that is H.264 or H.265,
// and the first audio track if that is AAC, or Opus in mono or stereo.
package mp4

import (
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

// Formats holds the format of each track, by index, or nil for an absent one.
type Formats [demux.FirstAudioTrack + 1]*demux.Format

// CheckFrame reports whether MP4 carries frame. It fails if it cannot carry the main track.
func CheckFrame(frame *demux.Frame) (isCarried bool, err error) {
	format := frame.Format
	isCarried = format.Codec.HasNALUnits() || (format.ChannelCount > 0 && (format.Codec == mpegts.AAC || (format.Codec == mpegts.Opus && format.ChannelCount <= 2)))
	if !isCarried && frame.IsMainTrack() {
		return false, protocol.Errorf(protocol.CodeBadRequest, "MP4 cannot carry this %s track, expected H.264, H.265, AAC with a standard channel layout, or Opus with at most 2 channels", format.Codec.Name)
	}
	return isCarried && frame.TrackIndex < len(Formats{}), nil
}

// CanDecode reports whether the formats describe frame. Video has its parameter sets in the frames too.
func (f Formats) CanDecode(frame *demux.Frame) bool {
	format := f[frame.TrackIndex]
	return format != nil && format.Codec == frame.Format.Codec && format.SampleRate == frame.Format.SampleRate && format.ChannelCount == frame.Format.ChannelCount
}

// DescribeTracks returns the fields of the formats that the result of EncodeFragment depends on.
func (f Formats) DescribeTracks() (description []byte) {
	for index, format := range f {
		if format != nil {
			description = fmt.Appendf(description, "%d:%s:%d:%d;", index, format.Codec.Name, format.SampleRate, format.ChannelCount)
		}
	}
	return description
}

func convertFormat(format *demux.Format) codecs.Codec {
	switch format.Codec {
	case mpegts.H264:
		return &codecs.H264{SPS: format.SPS[0], PPS: format.PPS[0]}
	case mpegts.H265:
		return &codecs.H265{VPS: format.VPS[0], SPS: format.SPS[0], PPS: format.PPS[0]}
	case mpegts.AAC:
		return &codecs.MPEG4Audio{Config: format.AAC}
	default:
		return &codecs.Opus{ChannelCount: format.ChannelCount}
	}
}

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
