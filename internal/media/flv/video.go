package rtmp

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/abema/go-mp4"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mpegts"
)

// maxNALCount bounds the memory for one frame. The highest level of H.265 allows 600 slices.
const maxNALCount = 1024

// accessUnitDelimiters start every frame in MPEG-TS.
var accessUnitDelimiters = map[mpegts.Codec][]byte{mpegts.H264: {0x09, 0xf0}, mpegts.H265: {0x46, 0x01, 0x50}}

// parameterSets is indexed by media.NALKind.
type parameterSets [media.NALPictureParameters + 1][][]byte

// videoTrack converts length-prefixed NAL units to Annex B frames at whose keyframes a decoder can start.
type videoTrack struct {
	codec mpegts.Codec
	// lengthBytes is the size of the prefix of each NAL unit.
	lengthBytes   int
	parameterSets parameterSets
}

// setConfiguration applies an AVCDecoderConfigurationRecord or an HEVCDecoderConfigurationRecord.
func (v *videoTrack) setConfiguration(record []byte) (err error) {
	var units [][]byte
	if v.codec == mpegts.H264 {
		box := mp4.AVCDecoderConfiguration{AnyTypeBox: mp4.AnyTypeBox{Type: mp4.BoxTypeAvcC()}}
		_, err = mp4.Unmarshal(bytes.NewReader(record), uint64(len(record)), &box, mp4.Context{})
		v.lengthBytes = int(box.LengthSizeMinusOne) + 1
		for _, set := range slices.Concat(box.SequenceParameterSets, box.PictureParameterSets) {
			units = append(units, set.NALUnit)
		}
	} else {
		var box mp4.HvcC
		_, err = mp4.Unmarshal(bytes.NewReader(record), uint64(len(record)), &box, mp4.Context{})
		v.lengthBytes = int(box.LengthSizeMinusOne) + 1
		for _, array := range box.NaluArrays {
			for _, set := range array.Nalus {
				units = append(units, set.NALUnit)
			}
		}
	}
	v.storeParameterSets(units)
	return err
}

// storeParameterSets replaces the stored sets of each kind that occurs in units.
func (v *videoTrack) storeParameterSets(units [][]byte) {
	var latest parameterSets
	for _, unit := range units {
		if kind := v.classifyUnit(unit); kind <= media.NALPictureParameters {
			latest[kind] = append(latest[kind], bytes.Clone(unit))
			v.parameterSets[kind] = latest[kind]
		}
	}
}

// convertFrame returns the NAL units to write. isFlagged is the keyframe flag of the tag.
func (v *videoTrack) convertFrame(data []byte, isFlagged bool) (output [][]byte, isKeyframe bool, err error) {
	units, err := v.splitUnits(data)
	if err != nil {
		return nil, false, err
	}
	v.storeParameterSets(units)
	isKeyframe = slices.ContainsFunc(units, func(unit []byte) bool {
		kind := v.classifyUnit(unit)
		return kind == media.NALKeyframeSlice || (isFlagged && kind == media.NALSlice)
	})
	output = [][]byte{accessUnitDelimiters[v.codec]}
	if isKeyframe {
		output = append(output, slices.Concat(v.parameterSets[:]...)...)
	}
	return append(output, slices.DeleteFunc(units, func(unit []byte) bool {
		kind := v.classifyUnit(unit)
		return kind == media.NALDelimiter || (isKeyframe && kind <= media.NALPictureParameters)
	})...), isKeyframe, nil
}

func (v *videoTrack) splitUnits(data []byte) (units [][]byte, err error) {
	for len(data) > 0 {
		var length uint64
		for _, digit := range data[:min(v.lengthBytes, len(data))] {
			length = length<<8 | uint64(digit)
		}
		end := uint64(v.lengthBytes) + length
		switch {
		case end > uint64(len(data)):
			return nil, fmt.Errorf("a NAL unit needs %d bytes, but %d remain", end, len(data))
		case len(units) == maxNALCount:
			return nil, fmt.Errorf("a frame has more than %d NAL units", maxNALCount)
		case length > 0:
			units = append(units, data[v.lengthBytes:end])
		}
		data = data[end:]
	}
	return units, nil
}

func (v *videoTrack) classifyUnit(unit []byte) media.NALKind {
	if len(unit) == 0 {
		return media.NALOther
	}
	return media.ClassifyNAL(v.codec, unit[0])
}
