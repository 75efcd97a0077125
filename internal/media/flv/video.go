package flv

import (
	"fmt"
	"slices"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/covey-live/baton/internal/media/mpegts"
)

// nalSyntax is what differs between H.264 and H.265.
type nalSyntax struct {
	codec       mpegts.Codec
	streamType  astits.StreamType
	headerBytes int
	// delimiter starts every frame in MPEG-TS.
	delimiter    []byte
	unmarshalSPS func(unit []byte) error
}

var (
	h264Syntax = &nalSyntax{mpegts.H264, astits.StreamTypeH264Video, 1, []byte{0x09, 0xf0}, func(unit []byte) error { return new(h264.SPS).Unmarshal(unit) }}
	h265Syntax = &nalSyntax{mpegts.H265, astits.StreamTypeH265Video, 2, []byte{0x46, 0x01, 0x50}, func(unit []byte) error { return new(h265.SPS).Unmarshal(unit) }}
)

func (s *nalSyntax) classifyUnit(unit []byte) mpegts.NALKind {
	return mpegts.ClassifyNAL(s.codec, unit[0])
}

func (s *nalSyntax) isSlice(unit []byte) bool {
	kind := s.classifyUnit(unit)
	return kind == mpegts.NALSlice || kind == mpegts.NALKeyframeSlice
}

func (s *nalSyntax) isDelimiter(unit []byte) bool { return s.classifyUnit(unit) == mpegts.NALDelimiter }

func (s *nalSyntax) isSPS(unit []byte) bool {
	return s.classifyUnit(unit) == mpegts.NALSequenceParameters
}

func (s *nalSyntax) isValidSPS(unit []byte) bool { return s.isSPS(unit) && s.unmarshalSPS(unit) == nil }

// isFirstSlice reads first_mb_in_slice or first_slice_segment_in_pic_flag.
func (s *nalSyntax) isFirstSlice(slice []byte) bool {
	return len(slice) <= s.headerBytes || slice[s.headerBytes]&0x80 != 0
}

func (s *nalSyntax) isIntraSlice(slice []byte) bool {
	return len(slice) > s.headerBytes && mpegts.IsIntraSlice(s.codec, slice[s.headerBytes:])
}

// nalConverter converts H.264 or H.265 to Annex B frames at whose keyframes a decoder can start.
type nalConverter struct {
	*nalSyntax
	framing       nalFraming
	parameterSets mpegts.ParameterSets
	setCopies     mpegts.SetCopyLimiter
	isConfigured  bool
	// isFramingProven is set by a frame, until the next sequence header: that may come from another encoder.
	isFramingProven bool
	// deferredRecord is a sequence header that applies from the next keyframe on.
	deferredRecord *nalRecord
	// prefixUnits arrived without a slice, and belong to the next frame.
	prefixUnits nalPrefix
	// frameMilliseconds is the timestamp of the last frame, if hasFrame is set.
	frameMilliseconds uint32
	hasFrame          bool
}

// nalRecord is a parsed sequence header.
type nalRecord struct {
	syntax  *nalSyntax
	framing nalFraming
	units   nalPrefix
	// sequenceSets has each SPS of units.
	sequenceSets map[string]bool
}

func newH264Converter() converter {
	return &nalConverter{nalSyntax: h264Syntax, framing: defaultFraming}
}

func newH265Converter() converter {
	return &nalConverter{nalSyntax: h265Syntax, framing: defaultFraming}
}

func (c *nalConverter) getFormat() streamFormat { return streamFormat{streamType: c.streamType} }

func (s *nalSyntax) parseSequenceHeader(record []byte) (*nalRecord, error) {
	for _, parseRecord := range recordParsers {
		units, framing := parseRecord(record)
		parsed := &nalRecord{s.detectSyntax(units), framing, nalPrefix{encodeAnnexB(units), len(units)}, map[string]bool{}}
		for _, unit := range units {
			if parsed.syntax.isSPS(unit) {
				parsed.sequenceSets[string(unit)] = true
			}
		}
		if len(parsed.sequenceSets) > 0 {
			return parsed, nil
		}
	}
	return nil, fmt.Errorf("ignored a sequence header without an SPS, which starts with %#.8x", record)
}

func (c *nalConverter) setConfiguration(record []byte) error {
	parsed, err := c.parseSequenceHeader(record)
	if err == nil {
		c.applyRecord(parsed)
	}
	return err
}

func (c *nalConverter) applyRecord(record *nalRecord) {
	c.setSyntax(record.syntax)
	c.framing, c.prefixUnits, c.isConfigured, c.isFramingProven = record.framing, record.units, true, false
}

// deferConfiguration is setConfiguration for a record that may precede the last frames of the previous encoder.
func (c *nalConverter) deferConfiguration(record []byte) error {
	if !c.hasFrame || !c.parameterSets.IsComplete(c.codec) {
		return c.setConfiguration(record)
	}
	parsed, err := c.parseSequenceHeader(record)
	if err == nil {
		c.deferredRecord = parsed
	}
	return err
}

// applyDeferredRecord does so if data is a keyframe. One with an SPS of its own may be the previous encoder's.
func (c *nalConverter) applyDeferredRecord(data []byte) {
	trial := *c
	trial.applyRecord(c.deferredRecord)
	units, _ := trial.splitFrame(data)
	if !slices.ContainsFunc(units, trial.isRandomAccessUnit) {
		return
	}
	if index := slices.IndexFunc(units, trial.isSPS); index < 0 || c.deferredRecord.sequenceSets[string(units[index])] {
		trial.prefixUnits = nalPrefix{slices.Concat(trial.prefixUnits.data, c.prefixUnits.data), trial.prefixUnits.unitCount + c.prefixUnits.unitCount}
		trial.deferredRecord = nil
		*c = trial
	} else {
		c.isFramingProven = false
	}
}

// detectSyntax uses the SPS and not the tag: before Enhanced RTMP, H.265 was sent under the ID of H.264.
func (s *nalSyntax) detectSyntax(units [][]byte) *nalSyntax {
	for _, other := range []*nalSyntax{h264Syntax, h265Syntax} {
		if other != s && slices.ContainsFunc(units, other.isValidSPS) {
			s = other
		}
	}
	return s
}

// setSyntax discards the state of another codec.
func (c *nalConverter) setSyntax(syntax *nalSyntax) {
	if syntax != c.nalSyntax {
		*c = nalConverter{nalSyntax: syntax, framing: c.framing, isConfigured: true}
	}
}

func (c *nalConverter) canConvert(frame packet) bool {
	if !c.isConfigured {
		units, _ := c.splitFrame(frame.data)
		c.isConfigured = slices.ContainsFunc(units, c.isSPS)
	}
	return c.isConfigured
}

func (c *nalConverter) inferConfiguration([]packet) string {
	c.isConfigured = true
	return "they are stored, but cannot be decoded before an SPS and a PPS arrive"
}

// splitFrame changes the framing if another fits and the current one does not.
func (c *nalConverter) splitFrame(data []byte) (units [][]byte, err error) {
	units, invalidBytes := c.framing.splitUnits(data)
	for _, framing := range []nalFraming{defaultFraming, longAnnexBFraming, annexBFraming} {
		if invalidBytes == 0 || (framing == annexBFraming && c.isFramingProven && !c.framing.isAnnexB()) {
			break
		}
		if otherUnits, otherInvalidBytes := framing.splitUnits(data); otherInvalidBytes == 0 {
			c.framing, units, invalidBytes = framing, otherUnits, 0
		}
	}
	c.setSyntax(c.detectSyntax(units))
	return units, describeInvalidBytes(data, invalidBytes)
}

func (c *nalConverter) convertFrame(frame packet) (converted accessUnit, err error) {
	if c.deferredRecord != nil {
		c.applyDeferredRecord(frame.data)
	}
	c.setCopies.AddInput(max(len(frame.data), mpegts.PacketBytes))
	units, err := c.splitFrame(frame.data)
	units = slices.DeleteFunc(units, c.isDelimiter)
	if !slices.ContainsFunc(units, c.isSlice) && c.prefixUnits.appendUnits(units) {
		c.addParameterSets(units)
		return accessUnit{isContinuation: true}, err
	}
	prefixUnits, _ := annexBFraming.splitUnits(c.prefixUnits.data)
	units, c.prefixUnits = append(slices.DeleteFunc(prefixUnits, c.isDelimiter), units...), nalPrefix{}
	c.addParameterSets(units)
	sliceIndex := slices.IndexFunc(units, c.isSlice)
	converted.isContinuation = sliceIndex < 0 || (c.hasFrame && frame.milliseconds == c.frameMilliseconds && !c.isFirstSlice(units[sliceIndex]))
	if !converted.isContinuation {
		c.hasFrame, c.isFramingProven, c.frameMilliseconds = true, true, frame.milliseconds
		converted.isRandomAccess = frame.hasKeyframeFlag && c.isIntraSlice(units[sliceIndex]) || slices.ContainsFunc(units[:sliceIndex+1], c.isRandomAccessUnit)
		units = c.addFrameHeaders(units, converted.isRandomAccess)
	}
	converted.data = encodeAnnexB(units)
	return converted, err
}

func (c *nalConverter) addParameterSets(units [][]byte) {
	for _, unit := range units {
		c.parameterSets = c.parameterSets.AddUnit(c.codec, unit)
	}
}

func (c *nalConverter) isRandomAccessUnit(unit []byte) bool {
	kind := c.classifyUnit(unit)
	return kind == mpegts.NALKeyframeSlice || (kind == mpegts.NALSEI && mpegts.HasRecoveryPoint(c.codec, unit))
}

func (c *nalConverter) addFrameHeaders(units [][]byte, isRandomAccess bool) [][]byte {
	headers := [][]byte{c.delimiter}
	if isRandomAccess && c.setCopies.AdmitCopy(c.parameterSets) {
		headers, _ = appendDelimitedUnits(headers, c.parameterSets.EncodeUnits())
		units = slices.DeleteFunc(units, func(unit []byte) bool { return c.classifyUnit(unit) <= mpegts.NALPictureParameters })
	}
	return append(headers, units...)
}
