package mp4

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"

	"github.com/covey-live/baton/internal/media/demux"
)

// Fragment is the content of a moof and an mdat box.
type Fragment struct {
	SequenceNumber uint32
	Frames         []*demux.Frame
	// EndTicks is the end of the last picture. ShiftTicks is added to all times, which must then not be negative.
	EndTicks, ShiftTicks int64
}

// EncodeFragment omits the frames that the initialization segment does not describe.
func (f Formats) EncodeFragment(content Fragment) ([]byte, error) {
	fragment := fmp4.Part{SequenceNumber: content.SequenceNumber}
	for index, format := range f {
		var selected []*demux.Frame
		for _, frame := range content.Frames {
			if frame.TrackIndex == index && f.CanDecode(frame) {
				selected = append(selected, frame)
			}
		}
		if len(selected) > 0 {
			fragment.Tracks = append(fragment.Tracks, buildTrackFragment(index+1, format, selected, content.EndTicks, content.ShiftTicks))
		}
	}
	const maxRowBytes, maxHeaderBytes = 16, 256
	byteCount := maxHeaderBytes
	for _, frame := range content.Frames {
		byteCount += maxRowBytes + frame.CountSampleBytes()
	}
	var output seekablebuffer.Buffer
	output.Grow(byteCount)
	err := fragment.Marshal(&output)
	return output.Bytes(), err
}

func buildTrackFragment(id int, format *demux.Format, frames []*demux.Frame, endTicks, shiftTicks int64) *fmp4.PartTrack {
	baseTicks := frames[0].DecodeTicks + shiftTicks
	track, position := &fmp4.PartTrack{ID: id, BaseTime: uint64(scaleTicks(format, baseTicks))}, scaleTicks(format, frames[0].DecodeTicks)
	for index, frame := range frames {
		nextTicks := frame.DecodeTicks + frame.DurationTicks
		if index+1 < len(frames) {
			nextTicks = frames[index+1].DecodeTicks
		} else if format.Codec.IsVideo {
			nextTicks = endTicks
		}
		duration := computeDuration(format, frame.DurationTicks, scaleTicks(format, nextTicks)-position)
		position += duration
		payload := bytes.NewBuffer(make([]byte, 0, frame.CountSampleBytes()))
		_ = frame.WriteSample(payload) // A bytes.Buffer returns no error.
		track.Samples = append(track.Samples, &fmp4.Sample{
			Duration: uint32(duration), PTSOffset: int32(frame.PresentationTicks - frame.DecodeTicks), IsNonSyncSample: !frame.IsKeyframe, Payload: payload.Bytes(),
		})
	}
	return track
}
