package mp4

import (
	"math"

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
	descriptionBytes   int

	sampleCount int64
	// delayVersion is that of the ctts box: 1 if a presentation delay is negative.
	delayVersion uint32
	// startTicks is the first presentation time, and startDelay its distance from the first decode time.
	startTicks, startDelay int64
	// These are in the time scale. position is the last decode time, and endPosition the last end of a presentation.
	firstPosition, position, endPosition int64
	lastDuration                         int64
	lastDurationTicks                    int64
	endsWithSilence                      bool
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
		if t.endsWithSilence && !frame.IsSilence { // The frame gets its exact time.
			t.lastDurationTicks = 0
		}
		t.lastDuration = min(computeDuration(t.format, t.lastDurationTicks, position-t.position), math.MaxInt32)
		t.position += t.lastDuration
	}
	added = sample{PreviousDuration: uint32(t.lastDuration), PresentationDelay: uint32(min(delay, math.MaxInt32)), DescriptionNumber: t.currentNumber, TrackIndex: uint8(frame.TrackIndex), IsKeyframe: frame.IsKeyframe}
	if delay < 0 {
		t.delayVersion = 1
	}
	added.ByteCount, t.endsWithSilence = uint32(frame.CountSampleBytes()), frame.IsSilence
	if frame.DurationTicks > 0 {
		t.lastDuration = scaleTicks(t.format, frame.DurationTicks)
	}
	t.sampleCount, t.lastDurationTicks, t.endPosition = t.sampleCount+1, frame.DurationTicks, max(t.endPosition, t.position+delay+t.lastDuration)
	return added, nil
}
