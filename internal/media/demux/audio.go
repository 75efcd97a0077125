package demux

import (
	"cmp"
	"slices"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

// maxPESFrames of the smallest size, 4 bytes, fill the longest PES packet that has a length.
const maxPESFrames = 1 << 14

var errTooManyFrames = protocol.Errorf(protocol.CodeBadRequest, "an audio PES packet of the stream has more than %d frames", maxPESFrames)

// parseAudio queues the frames of the PES packet that whole describes. It skips bytes that start no frame.
// Each frame has its own copy, so that a small one does not keep the packet in memory.
func (d *Demuxer) parseAudio(t *track, whole Frame) error {
	whole.IsKeyframe, whole.Data = true, slices.Concat(t.remainder, t.pes.data)
	parseHeader := t.selectAudioParser()
	if parseHeader == nil {
		t.format = cmp.Or(t.format, &Format{Codec: t.entry.Codec})
		whole.Format = t.format
		d.queueFrame(t, whole)
		return nil
	}
	// The timestamp belongs to the first frame that starts in the PES packet.
	startsEarlier, data, sampleCount, frameCount := len(t.remainder) > 0, whole.Data, 0, 0
	for t.remainder = nil; len(data) > 0; {
		header := parseHeader(data)
		if header.frameBytes > len(data) {
			t.remainder = slices.Clone(data)
			break
		}
		if header.frameBytes <= header.headerBytes {
			data, startsEarlier = data[1:], false
			continue
		}
		if startsEarlier {
			sampleCount, startsEarlier = -header.sampleCount, false
		}
		frameCount++
		if frameCount > maxPESFrames {
			return errTooManyFrames
		}
		frame, rate := whole, int64(header.format.SampleRate)
		t.setAudioContent(&frame, header, data[:header.frameBytes])
		if !t.format.IsDescribed() && d.adoptEarlierProgramConfig(t) {
			t.setAudioContent(&frame, header, data[:header.frameBytes])
		}
		frame.DecodeTicks += int64(sampleCount) * mpegts.ClockRate / rate
		frame.PresentationTicks, frame.DurationTicks = frame.DecodeTicks, int64(header.sampleCount)*mpegts.ClockRate/rate
		d.queueFrame(t, frame)
		data, sampleCount = data[header.frameBytes:], sampleCount+header.sampleCount
		t.times.endTicks = frame.DecodeTicks + frame.DurationTicks
	}
	return nil
}
