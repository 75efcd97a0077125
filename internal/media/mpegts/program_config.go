package mpegts

import "github.com/covey-live/baton/internal/media/bitstream"

// ProgramConfig is a program_config_element at the start of a raw_data_block of AAC (ISO/IEC 14496-3, 4.4.1.1).
// It gives the channels of a track whose channel configuration is 0. The empty value is none.
type ProgramConfig string

const programConfigKey = parameterSetKey(NALOther) << 8

// channelElement is a syntactic element with audio, and its instance tag.
type channelElement struct{ id, tag int }

// StartsWithProgramConfig reports whether the first element of block, a raw_data_block, is a program_config_element.
func StartsWithProgramConfig(block []byte) bool {
	return len(block) > 0 && block[0]>>(8-elementBits) == programConfigElement
}

// ParseProgramConfig returns the start of block if that is a whole element with a channel.
func ParseProgramConfig(block []byte) ProgramConfig {
	if !StartsWithProgramConfig(block) {
		return ""
	}
	return ReadProgramConfig(&bitstream.Reader{Data: block, Position: elementBits})
}

// ReadProgramConfig is ParseProgramConfig for the fields in an AudioSpecificConfig, whose byte alignment differs.
func ReadProgramConfig(fields *bitstream.Reader) ProgramConfig {
	var element bitstream.Writer
	element.WriteBits(programConfigElement, elementBits)
	if copyProgramConfig(&element, fields) == nil {
		return ""
	}
	return ProgramConfig(element.Data)
}

// WriteFields is the inverse of ReadProgramConfig.
func (c ProgramConfig) WriteFields(record *bitstream.Writer) { c.copyFields(record) }

// ToSets returns c as the only parameter set of AAC, for the search that finds those of video.
func (c ProgramConfig) ToSets() ParameterSets { return ParameterSets{programConfigKey: string(c)} }

// GetProgramConfig is the inverse of ToSets.
func (s ParameterSets) GetProgramConfig() ProgramConfig { return ProgramConfig(s[programConfigKey]) }

// CountChannels returns 0 for the empty value.
func (c ProgramConfig) CountChannels() (count int) {
	for _, element := range c.copyFields(new(bitstream.Writer)) {
		count++
		if element.id == channelPairElement {
			count++
		}
	}
	return count
}

// EncodeSilence is EncodeSilentAAC for the channels of c. The result does not include c.
func (c ProgramConfig) EncodeSilence() []byte {
	return encodeSilentElements(c.copyFields(new(bitstream.Writer)))
}

func (c ProgramConfig) copyFields(output *bitstream.Writer) []channelElement {
	if c == "" {
		return nil
	}
	return copyProgramConfig(output, &bitstream.Reader{Data: []byte(c), Position: elementBits})
}

// copyProgramConfig returns the elements that the fields list, or nil unless they are whole and list a main channel.
func copyProgramConfig(output *bitstream.Writer, fields *bitstream.Reader) (elements []channelElement) {
	copyBits := func(bitCount int) int { return output.CopyBits(fields, bitCount) }
	copyBits(10) // The instance tag, object type and sample rate.
	frontCount, sideCount, backCount := copyBits(4), copyBits(4), copyBits(4)
	lowFrequencyCount, dataCount, couplingCount := copyBits(2), copyBits(3), copyBits(4)
	for _, mixdownBits := range []int{4, 4, 3} {
		presenceBit := copyBits(1)
		if presenceBit == 1 {
			copyBits(mixdownBits)
		}
	}
	for range frontCount + sideCount + backCount {
		elements = append(elements, channelElement{copyBits(1), copyBits(tagBits)}) // The flag equals the ID.
	}
	for range lowFrequencyCount {
		elements = append(elements, channelElement{lowFrequencyElement, copyBits(tagBits)})
	}
	for range tagBits*dataCount + (1+tagBits)*couplingCount {
		copyBits(1)
	}
	fields.AlignToByte()
	output.AlignToByte()
	for range copyBits(8) { // The comment.
		copyBits(8)
	}
	if fields.Err != nil || frontCount+sideCount+backCount == 0 {
		return nil
	}
	return elements
}
