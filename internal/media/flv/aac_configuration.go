package flv

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/covey-live/baton/protocol"
)

// Audio object types of ISO/IEC 14496-3.
const (
	objectTypeLC     = 2
	objectTypeLTP    = 4
	objectTypeSBR    = 5
	objectTypePS     = 29
	objectTypeEscape = 31
	maxObjectType    = 46
)

// Syntactic elements of a raw data block.
const (
	elementSingleChannel = 0
	elementProgramConfig = 5
)

const (
	explicitRateIndex = 15
	maxADTSChannels   = 7
	// maxRecordBytes exceeds any AudioSpecificConfig: a program config element has at most 305 bytes.
	maxRecordBytes = 1 << 10
)

var (
	sampleRatesByIndex = []int{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}
	// aacObjectTypes are Main, LC, SSR, LTP, scalable, their error-resilient forms, BSAC, LD, ELD and USAC.
	aacObjectTypes = []int{1, 2, 3, 4, 6, 17, 19, 20, 22, 23, 39, 42}
)

// aacConfiguration is an AudioSpecificConfig. With SBR or PS, its fields describe the core codec.
// mediacommon's parser accepts only AAC-LC, and discards the program config element.
type aacConfiguration struct {
	objectType, rateIndex, channelConfiguration int
	// programConfig is the element that defines the channels if channelConfiguration is 0.
	programConfig []byte
	// latmRecord is the whole record if ADTS cannot express it.
	latmRecord []byte
}

func parseAACConfiguration(record []byte) (*aacConfiguration, error) {
	fields := &bitReader{data: record}
	c := &aacConfiguration{objectType: readObjectType(fields), rateIndex: readRateIndex(fields), channelConfiguration: fields.readBits(4)}
	if c.objectType == objectTypeSBR || c.objectType == objectTypePS {
		readRateIndex(fields)
		c.objectType = readObjectType(fields)
	}
	isReservedRate := c.rateIndex >= len(sampleRatesByIndex) && c.rateIndex != explicitRateIndex
	if fields.err != nil || c.objectType == 0 || c.objectType > maxObjectType || isReservedRate || len(record) > maxRecordBytes {
		return nil, fmt.Errorf("ignored an invalid sequence header that starts with %#.8x", record)
	}
	if !slices.Contains(aacObjectTypes, c.objectType) {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "unsupported MPEG-4 audio object type %d, expected a profile of AAC", c.objectType)
	}
	hasShortFramesOrCoreCoder := fields.readBits(3)>>1 != 0
	if c.objectType > objectTypeLTP || c.rateIndex == explicitRateIndex || c.channelConfiguration > maxADTSChannels || hasShortFramesOrCoreCoder {
		c.latmRecord = bytes.Clone(record)
	} else if c.channelConfiguration == 0 {
		c.programConfig = readProgramConfig(fields)
	}
	return c, nil
}

func readObjectType(fields *bitReader) int {
	objectType := fields.readBits(5)
	if objectType != objectTypeEscape {
		return objectType
	}
	return objectTypeEscape + 1 + fields.readBits(6)
}

// readRateIndex returns explicitRateIndex only for a rate that has no index.
func readRateIndex(fields *bitReader) int {
	index := fields.readBits(4)
	if index != explicitRateIndex {
		return index
	}
	sampleRate := fields.readBits(24)
	if index := slices.Index(sampleRatesByIndex, sampleRate); index >= 0 {
		return index
	}
	return explicitRateIndex
}

// readProgramConfig returns a program_config_element as the start of a raw data block, whose byte
// alignment differs from that of the record. It returns nil if the record leaves it to the frames.
func readProgramConfig(fields *bitReader) []byte {
	var element bitWriter
	element.writeBits(elementProgramConfig, 3)
	isCopied := copyProgramConfig(&element, fields)
	if !isCopied {
		return nil
	}
	return element.data
}

// encodeProgramRecord returns the AudioSpecificConfig of a track whose channelConfiguration is 0. It returns
// nil if the raw data block does not start with a program_config_element.
func encodeProgramRecord(objectType, sampleRate int, block []byte) []byte {
	fields := &bitReader{data: block}
	var record bitWriter
	record.writeBits(objectType, 5)
	record.writeBits(slices.Index(sampleRatesByIndex, sampleRate), 4)
	record.writeBits(0, 4+3) // channelConfiguration, and the flags of GASpecificConfig.
	lacksProgramConfig := fields.readBits(3) != elementProgramConfig || !copyProgramConfig(&record, fields)
	if lacksProgramConfig {
		return nil
	}
	return record.data
}

// copyProgramConfig copies the fields of a program_config_element, and reports whether it is whole and has a channel.
func copyProgramConfig(element *bitWriter, fields *bitReader) (isValid bool) {
	copyBits := func(bitCount int) int { return element.copyBits(fields, bitCount) }
	copyBits(10) // The instance tag, object type and sample rate.
	frontCount, sideCount, backCount := copyBits(4), copyBits(4), copyBits(4)
	lowFrequencyCount, dataCount, couplingCount := copyBits(2), copyBits(3), copyBits(4)
	for _, mixdownBits := range []int{4, 4, 3} {
		presenceBit := copyBits(1)
		if presenceBit == 1 {
			copyBits(mixdownBits)
		}
	}
	for range 5*(frontCount+sideCount+backCount+couplingCount) + 4*(lowFrequencyCount+dataCount) {
		copyBits(1)
	}
	fields.alignToByte()
	element.alignToByte()
	for range copyBits(8) { // The comment.
		copyBits(8)
	}
	return fields.err == nil && frontCount+sideCount+backCount > 0
}
