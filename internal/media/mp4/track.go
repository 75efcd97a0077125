package mp4

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	mp4ff "github.com/Eyevinn/mp4ff/mp4"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mpegts"
)

// thumbnailTicks is the duration of a track's only picture.
const thumbnailTicks = mpegts.ClockRate / 25

// track summarizes the samples of one track of a File.
type track struct {
	// format is the first one, which sets the time scale. header has the boxes that follow from it.
	format *demux.Format
	header *mp4ff.TrakBox
	// descriptions has one encoded sample entry for each format. currentNumber, from 1, is that of currentFormat.
	descriptions       [][]byte
	descriptionNumbers map[formatKey]uint8
	currentFormat      *demux.Format
	currentNumber      uint8

	sampleCount int64
	// startTicks is the first presentation time, and startDelay its distance from the first decode time.
	startTicks, startDelay int64
	// These are in the time scale. position is the last decode time, and endPosition the last end of a presentation.
	firstPosition, position, endPosition int64
	lastDuration                         int64
	lastDurationTicks                    int64
}

// addFrame returns the sample of frame, without its DataOffset.
func (t *track) addFrame(frame *demux.Frame) (added sample, err error) {
	if frame.IsKeyframe && frame.Format != t.currentFormat {
		err := t.setFormat(frame)
		if err != nil {
			return sample{}, err
		}
	}
	delay, position := frame.PresentationTicks-frame.DecodeTicks, scaleTicks(t.format, frame.DecodeTicks)
	if t.sampleCount == 0 {
		t.startTicks, t.startDelay, t.firstPosition, t.position, t.lastDuration = frame.PresentationTicks, delay, position, position, thumbnailTicks
	} else {
		t.lastDuration = min(computeDuration(t.format, t.lastDurationTicks, position-t.position), math.MaxInt32)
		t.position += t.lastDuration
	}
	added = sample{PreviousDuration: uint32(t.lastDuration), PresentationDelay: uint32(min(delay, math.MaxInt32)), DescriptionNumber: t.currentNumber, TrackIndex: uint8(frame.TrackIndex), IsKeyframe: frame.IsKeyframe}
	added.ByteCount = uint32(frame.CountSampleBytes())
	if frame.DurationTicks > 0 {
		t.lastDuration = scaleTicks(t.format, frame.DurationTicks)
	}
	t.sampleCount, t.lastDurationTicks, t.endPosition = t.sampleCount+1, frame.DurationTicks, max(t.endPosition, t.position+delay+t.lastDuration)
	return added, nil
}

// formatKey is what a description depends on.
type formatKey struct {
	vps, sps, pps                        string
	sampleRate, channelCount, objectType int
}

func newFormatKey(format *demux.Format) formatKey {
	getFirst := func(sets [][]byte) string { return string(slices.Concat(sets[:min(len(sets), 1)]...)) }
	return formatKey{getFirst(format.VPS), getFirst(format.SPS), getFirst(format.PPS), format.SampleRate, format.ChannelCount, int(format.AAC.Type)}
}

// setFormat encodes each description once. It keeps the current one once there are 255. Video also has its parameter sets in the frames.
func (t *track) setFormat(frame *demux.Frame) error {
	t.currentFormat = frame.Format
	key := newFormatKey(frame.Format)
	if number, found := t.descriptionNumbers[key]; found || len(t.descriptions) == math.MaxUint8 {
		t.currentNumber = cmp.Or(number, t.currentNumber)
		return nil
	}
	var formats Formats
	formats[frame.TrackIndex] = frame.Format
	data, err := formats.EncodeInit()
	if err != nil {
		return err
	}
	parsed, err := mp4ff.DecodeFile(bytes.NewReader(data))
	if err != nil {
		return err
	}
	if t.format == nil {
		t.format, t.header, t.descriptionNumbers = frame.Format, parsed.Moov.Trak, map[formatKey]uint8{}
	}
	description, err := encodeBoxes(parsed.Moov.Trak.Mdia.Minf.Stbl.Stsd.Children...)
	t.descriptions = append(t.descriptions, description)
	t.currentNumber = uint8(len(t.descriptions))
	t.descriptionNumbers[key] = t.currentNumber
	return err
}

func encodeBoxes(boxes ...mp4ff.Box) ([]byte, error) {
	var output bytes.Buffer
	for _, next := range boxes {
		err := next.Encode(&output)
		if err != nil {
			return nil, err
		}
	}
	return output.Bytes(), nil
}
