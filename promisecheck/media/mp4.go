package media

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/covey-live/baton/promisecheck/history"
)

// Sample is a sample of MP4 or a message of RTMP.
type Sample struct {
	IsAudio bool
	// Payload is AAC, or H.264 units with their lengths.
	Payload []byte
	// DecodeTime and PresentationDelay have TimeScale units per second.
	DecodeTime, PresentationDelay, TimeScale int64
}

// AppendFrames appends the frames of the sample, without At.
func (s Sample) AppendFrames(frames []history.Frame) []history.Frame {
	payloads := [][]byte{s.Payload}
	var units h264.AVCC
	if !s.IsAudio && units.Unmarshal(s.Payload) == nil { // Any other picture is recorded as an unknown frame.
		payloads = nil
		for _, unit := range units {
			payloads = appendSlice(payloads, unit)
		}
	}
	for _, payload := range payloads {
		frame := history.DescribeFrame(payload, s.IsAudio)
		frame.DecodeTicks = s.DecodeTime * history.TicksPerSecond / s.TimeScale
		frame.PresentationTicks = (s.DecodeTime + s.PresentationDelay) * history.TicksPerSecond / s.TimeScale
		frames = append(frames, frame)
	}
	return frames
}

// ParseFile returns the frames of an MP4 file, track by track, with the times that its edit lists give them.
func ParseFile(data []byte) (frames []history.Frame, err error) {
	file, err := mp4.Probe(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	for _, track := range file.Tracks {
		next := Sample{IsAudio: track.Codec == mp4.CodecMP4A, TimeScale: int64(track.Timescale)}
		for _, edit := range track.EditList {
			if edit.MediaTime < 0 {
				next.DecodeTime += int64(edit.SegmentDuration) * next.TimeScale / int64(file.Timescale)
			} else {
				next.DecodeTime -= edit.MediaTime
			}
		}
		samples := track.Samples
		for _, chunk := range track.Chunks {
			position := int(chunk.DataOffset)
			for range chunk.SamplesPerChunk {
				if len(samples) == 0 || position+int(samples[0].Size) > len(data) {
					return nil, fmt.Errorf("track %d has no sample at byte %d of %d", track.TrackID, position, len(data))
				}
				next.Payload, next.PresentationDelay = data[position:][:samples[0].Size], samples[0].CompositionTimeOffset
				frames = next.AppendFrames(frames)
				position, next.DecodeTime, samples = position+len(next.Payload), next.DecodeTime+int64(samples[0].TimeDelta), samples[1:]
			}
		}
	}
	return frames, nil
}

// ParseFragments returns the frames of an HLS part or segment, whose initialization segment is initData.
func ParseFragments(initData, data []byte) (frames []history.Frame, err error) {
	var header fmp4.Init
	var parts fmp4.Parts
	err = header.Unmarshal(bytes.NewReader(initData))
	if err == nil {
		err = parts.Unmarshal(data)
	}
	if err != nil {
		return nil, err
	}
	for _, part := range parts {
		for _, track := range part.Tracks {
			index := slices.IndexFunc(header.Tracks, func(declared *fmp4.InitTrack) bool { return declared.ID == track.ID })
			if index < 0 {
				return nil, fmt.Errorf("the initialization segment lacks track %d", track.ID)
			}
			next := Sample{IsAudio: !header.Tracks[index].Codec.IsVideo(), DecodeTime: int64(track.BaseTime), TimeScale: int64(header.Tracks[index].TimeScale)}
			for _, sample := range track.Samples {
				next.Payload, next.PresentationDelay = sample.Payload, int64(sample.PTSOffset)
				frames = next.AppendFrames(frames)
				next.DecodeTime += int64(sample.Duration)
			}
		}
	}
	return frames, nil
}
