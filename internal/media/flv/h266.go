package flv

import (
	"fmt"
	"slices"

	"github.com/Eyevinn/mp4ff/vvc"
)

const h266StreamType = 0x33

// h266Converter converts H.266 to Annex B. A keyframe without an SPS gets the latest parameter sets.
type h266Converter struct {
	framing nalFraming
	// parameterSets, in Annex B, are those of the sequence header or of the last frame with an SPS.
	parameterSets []byte
}

func newH266Converter() converter { return &h266Converter{framing: defaultFraming} }

func (*h266Converter) getFormat() streamFormat { return streamFormat{streamType: h266StreamType} }

// newH266Matcher returns a predicate for the units with a type from firstType to lastType.
func newH266Matcher(firstType, lastType vvc.NaluType) func(unit []byte) bool {
	return func(unit []byte) bool {
		return len(unit) >= 2 && vvc.NaluType(unit[1]>>3) >= firstType && vvc.NaluType(unit[1]>>3) <= lastType
	}
}

func (c *h266Converter) setConfiguration(record []byte) error {
	decoded, err := vvc.DecodeVVCDecConfRec(record)
	if err != nil {
		return fmt.Errorf("ignored an invalid sequence header: %w", err)
	}
	var units [][]byte
	for _, array := range decoded.NaluArrays {
		units = append(units, array.Nalus...)
	}
	c.framing = nalFraming(decoded.LengthSizeMinusOne) + 1
	c.storeParameterSets(units)
	return nil
}

// storeParameterSets reports whether units has an SPS.
func (c *h266Converter) storeParameterSets(units [][]byte) bool {
	if !slices.ContainsFunc(units, newH266Matcher(vvc.NALU_SPS, vvc.NALU_SPS)) {
		return false
	}
	isParameterSet := newH266Matcher(vvc.NALU_OPI, vvc.NALU_PPS)
	c.parameterSets = encodeAnnexB(slices.DeleteFunc(slices.Clone(units), func(unit []byte) bool { return !isParameterSet(unit) }))
	return true
}

func (c *h266Converter) convertFrame(frame packet) (converted accessUnit, err error) {
	const delimiter, randomAccessDelimiter = "\x00\x00\x00\x01\x00\xa1\x28", "\x00\x00\x00\x01\x00\xa1\xa8"
	units, invalidBytes := c.framing.splitUnits(frame.data)
	units = slices.DeleteFunc(units, newH266Matcher(vvc.NALU_AUD, vvc.NALU_AUD))
	converted.isRandomAccess = slices.ContainsFunc(units, newH266Matcher(vvc.NALU_IDR_W_RADL, vvc.NALU_GDR))
	hasParameterSets := c.storeParameterSets(units)
	switch {
	case len(units) == 0:
	case !converted.isRandomAccess:
		converted.data = []byte(delimiter)
	case hasParameterSets:
		converted.data = []byte(randomAccessDelimiter)
	default:
		converted.data = append([]byte(randomAccessDelimiter), c.parameterSets...)
	}
	converted.data = append(converted.data, encodeAnnexB(units)...)
	return converted, describeInvalidBytes(frame.data, invalidBytes)
}
