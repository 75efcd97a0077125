package flv

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/covey-live/baton/internal/media/bitstream"
	"github.com/covey-live/baton/internal/media/mpegts"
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

// elementSingleChannel is a syntactic element of a raw data block.
const elementSingleChannel = 0

const (
	explicitRateIndex = 15
	maxADTSChannels   = 7
	// maxRecordBytes exceeds any AudioSpecificConfig: a program config element has at most 305 bytes.
	maxRecordBytes = 1 << 10
)

// aacObjectTypes are Main, LC, SSR, LTP, scalable, their error-resilient forms, BSAC, LD, ELD and USAC.
var aacObjectTypes = []int{1, 2, 3, 4, 6, 17, 19, 20, 22, 23, 39, 42}

// aacConfiguration is an AudioSpecificConfig. With SBR or PS, its fields describe the core codec.
// mediacommon's parser accepts only AAC-LC, and discards the program config element.
type aacConfiguration struct {
	objectType, rateIndex, channelConfiguration int
	// programConfig is the element that defines the channels if channelConfiguration is 0.
	programConfig mpegts.ProgramConfig
	// latmRecord is the whole record if ADTS cannot express it.
	latmRecord []byte
}

func parseAACConfiguration(record []byte) (*aacConfiguration, error) {
	fields := &bitstream.Reader{Data: record}
	c := &aacConfiguration{objectType: readObjectType(fields), rateIndex: readRateIndex(fields), channelConfiguration: fields.ReadBits(4)}
	if c.objectType == objectTypeSBR || c.objectType == objectTypePS {
		readRateIndex(fields)
		c.objectType = readObjectType(fields)
	}
	isReservedRate := c.rateIndex >= len(mpegts.AACSampleRates) && c.rateIndex != explicitRateIndex
	if fields.Err != nil || c.objectType == 0 || c.objectType > maxObjectType || isReservedRate || len(record) > maxRecordBytes {
		return nil, fmt.Errorf("ignored an invalid sequence header that starts with %#.8x", record)
	}
	if !slices.Contains(aacObjectTypes, c.objectType) {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "unsupported MPEG-4 audio object type %d, expected a profile of AAC", c.objectType)
	}
	hasShortFramesOrCoreCoder := fields.ReadBits(3)>>1 != 0
	if c.objectType > objectTypeLTP || c.rateIndex == explicitRateIndex || c.channelConfiguration > maxADTSChannels || hasShortFramesOrCoreCoder {
		c.latmRecord = bytes.Clone(record)
	} else if c.channelConfiguration == 0 {
		c.programConfig = mpegts.ReadProgramConfig(fields) // The record may leave it to the frames.
	}
	return c, nil
}

func readObjectType(fields *bitstream.Reader) int {
	objectType := fields.ReadBits(5)
	if objectType != objectTypeEscape {
		return objectType
	}
	return objectTypeEscape + 1 + fields.ReadBits(6)
}

// readRateIndex returns explicitRateIndex only for a rate that has no index.
func readRateIndex(fields *bitstream.Reader) int {
	index := fields.ReadBits(4)
	if index != explicitRateIndex {
		return index
	}
	sampleRate := fields.ReadBits(24)
	if index := slices.Index(mpegts.AACSampleRates, sampleRate); index >= 0 {
		return index
	}
	return explicitRateIndex
}
