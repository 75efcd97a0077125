package flv

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/covey-live/baton/internal/media/mpegts"
)

// maxNALCount bounds the memory for one frame. The highest level of H.265 allows 600 slices.
const maxNALCount = 1024

// nalFraming is the size of the length before each NAL unit, or minus the least size of the first start code.
type nalFraming int

const (
	annexBFraming nalFraming = -3
	// longAnnexBFraming cannot be taken for a length from 256 to 511.
	longAnnexBFraming nalFraming = -4
	defaultFraming    nalFraming = 4
)

func (f nalFraming) isAnnexB() bool { return f < 0 }

// splitUnits returns the NAL units at the start of data that have this framing, and the size of the
// rest. Zero bytes between and after the units are padding.
func (f nalFraming) splitUnits(data []byte) (units [][]byte, invalidBytes int) {
	if f.isAnnexB() {
		if trimmed := bytes.TrimLeft(data, "\x00"); len(data)-len(trimmed)+1 < int(-f) || !bytes.HasPrefix(trimmed, []byte{1}) {
			return nil, len(data)
		}
		return appendDelimitedUnits(nil, data)
	}
	const forbiddenBit = 0x80
	paddingBytes := len(data) - len(bytes.TrimRight(data, "\x00"))
	for fields := (fieldReader{data: data}); len(data) > paddingBytes; data = fields.data {
		unit := fields.readBytes(fields.readInteger(int(f)))
		if fields.err != nil || (len(unit) > 0 && unit[0]&forbiddenBit != 0 && f != defaultFraming) {
			return units, len(data)
		}
		units, invalidBytes = appendDelimitedUnits(units, unit)
		if invalidBytes > 0 {
			return units, invalidBytes + len(fields.data)
		}
	}
	return units, 0
}

// appendDelimitedUnits splits data at start codes, which cannot occur inside a NAL unit. Some
// Android encoders put all units of a frame behind one length.
func appendDelimitedUnits(units [][]byte, data []byte) (_ [][]byte, excessBytes int) {
	for len(data) > 0 && len(units) < maxNALCount {
		var unit []byte
		unit, data, _ = bytes.Cut(data, mpegts.StartCode)
		unit = bytes.TrimRight(unit, "\x00")
		if len(unit) > 0 {
			units = append(units, unit)
		}
	}
	return units, len(data)
}

// describeInvalidBytes returns nil if invalidBytes is 0.
func describeInvalidBytes(frame []byte, invalidBytes int) error {
	if invalidBytes == 0 {
		return nil
	}
	return fmt.Errorf("dropped the last %d of a frame's %d bytes: a NAL unit length is invalid, or there are more than %d units", invalidBytes, len(frame), maxNALCount)
}

func encodeAnnexB(units [][]byte) []byte {
	data, _ := h264.AnnexB(units).Marshal() // It cannot fail.
	return data
}

// nalPrefix holds NAL units in Annex B, which are split again only once, for the frame that takes them.
type nalPrefix struct {
	data      []byte
	unitCount int
}

// appendUnits leaves p unchanged if it would reach maxNALCount or exceed maxConfigurationBytes.
func (p *nalPrefix) appendUnits(units [][]byte) (isAppended bool) {
	data := encodeAnnexB(units)
	if p.unitCount+len(units) >= maxNALCount || len(p.data)+len(data) > maxConfigurationBytes {
		return false
	}
	p.data, p.unitCount = append(p.data, data...), p.unitCount+len(units)
	return true
}

// recordParsers return what they can decode of a sequence header, since some encoders write
// incomplete fields after the parameter sets. The caller checks the units.
var recordParsers = []func(record []byte) ([][]byte, nalFraming){parseAVCRecord, parseHEVCRecord, parseBareRecord}

func parseAVCRecord(record []byte) (units [][]byte, framing nalFraming) {
	box := mp4.AVCDecoderConfiguration{AnyTypeBox: mp4.AnyTypeBox{Type: mp4.BoxTypeAvcC()}}
	_, _ = mp4.Unmarshal(bytes.NewReader(record), uint64(len(record)), &box, mp4.Context{})
	for _, set := range slices.Concat(box.SequenceParameterSets, box.PictureParameterSets) {
		units, _ = appendDelimitedUnits(units, set.NALUnit)
	}
	return units, nalFraming(box.LengthSizeMinusOne) + 1
}

func parseHEVCRecord(record []byte) (units [][]byte, framing nalFraming) {
	var box mp4.HvcC
	_, _ = mp4.Unmarshal(bytes.NewReader(record), uint64(len(record)), &box, mp4.Context{})
	for _, array := range box.NaluArrays {
		for _, set := range array.Nalus {
			units, _ = appendDelimitedUnits(units, set.NALUnit)
		}
	}
	return units, nalFraming(box.LengthSizeMinusOne) + 1
}

// parseBareRecord takes parameter sets in Annex B in place of a record.
func parseBareRecord(record []byte) ([][]byte, nalFraming) {
	units, _ := annexBFraming.splitUnits(record)
	return units, defaultFraming
}
