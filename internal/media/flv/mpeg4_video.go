package flv

import (
	"bytes"
	"slices"

	"github.com/asticode/go-astits"

	"github.com/covey-live/baton/internal/media/mpegts"
)

// mpeg4VideoConverter repeats the headers of MPEG-4 Part 2 before each keyframe.
type mpeg4VideoConverter struct {
	headers []byte
	// hasLengths is set for ffmpeg, which replaces the start codes by lengths, as it does for H.264.
	hasLengths bool
}

func (c *mpeg4VideoConverter) setConfiguration(record []byte) error {
	c.headers = bytes.Clone(record)
	return nil
}

func (c *mpeg4VideoConverter) convertFrame(frame packet) (accessUnit, error) {
	if c.hasLengths || !bytes.HasPrefix(frame.data, mpegts.StartCode) {
		if units, invalidBytes := defaultFraming.splitUnits(frame.data); invalidBytes == 0 {
			c.hasLengths, frame.data = true, bytes.Join(append([][]byte{nil}, units...), mpegts.StartCode)
		}
	}
	if frame.hasKeyframeFlag && !bytes.HasPrefix(frame.data, c.headers) {
		frame.data = slices.Concat(c.headers, frame.data)
	}
	return accessUnit{data: frame.data, isRandomAccess: frame.hasKeyframeFlag}, nil
}

func (*mpeg4VideoConverter) getFormat() streamFormat {
	return streamFormat{streamType: astits.StreamTypeMPEG4Video}
}
