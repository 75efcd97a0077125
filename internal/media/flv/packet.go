package flv

import (
	"fmt"
	"time"
)

// Packet types of Enhanced RTMP. The first three are those of legacy FLV too.
const (
	packetConfiguration      = 0
	packetFrame              = 1
	packetSequenceEnd        = 2
	packetFrameWithoutOffset = 3
	// packetMetadata holds color information, which the bitstream also has, or a MultichannelConfig.
	packetMetadata        = 4
	packetAudioMultitrack = 5
	packetVideoMultitrack = 6
	packetModifier        = 7
)

// Layouts of a multitrack tag.
const (
	layoutOneTrack   = 0
	layoutManyCodecs = 2
)

const (
	keyframeType        = 1
	commandFrameType    = 5
	enhancedVideoFlag   = 0x80
	enhancedAudioFormat = 9
	fourCCBytes         = 4
	maxPacketsPerTag    = 256
)

// trackKey identifies a track. The ID is 0 outside a multitrack tag.
type trackKey struct {
	isVideo bool
	id      byte
}

// packet is the part of an audio or video tag that belongs to one track.
type packet struct {
	trackKey
	codec        codec
	packetType   int
	milliseconds uint32
	// compositionOffset is the presentation time minus the decode time.
	compositionOffset time.Duration
	hasKeyframeFlag   bool
	data              []byte
}

// parsePackets returns no packets for a tag that holds no media.
func parsePackets(tag Tag) ([]packet, error) {
	if len(tag.Body) < 2 {
		return nil, nil
	}
	header, fields := packet{trackKey: trackKey{isVideo: tag.Type == TypeVideo}, milliseconds: tag.Milliseconds}, &fieldReader{data: tag.Body}
	firstByte := fields.readInteger(1)
	frameType := firstByte >> 4 & 7
	header.hasKeyframeFlag = header.isVideo && frameType == keyframeType
	switch {
	case header.isVideo && frameType == commandFrameType:
		return nil, nil
	case header.isVideo && firstByte&enhancedVideoFlag == 0:
		return parseLegacyPacket(header, findLegacyCodec(videoCodecsByID, firstByte&0x0f), fields)
	case !header.isVideo && firstByte>>4 != enhancedAudioFormat:
		return parseLegacyPacket(header, findLegacyCodec(audioCodecsByID, firstByte>>4), fields)
	default:
		header.packetType = skipModifiers(firstByte&0x0f, fields)
		return parseEnhancedPackets(header, fields)
	}
}

func parseLegacyPacket(parsed packet, codec codec, fields *fieldReader) ([]packet, error) {
	parsed.codec, parsed.packetType = codec, packetFrame
	if codec.hasLegacyPacketType {
		parsed.packetType = fields.readInteger(1)
		if parsed.isVideo && len(fields.data) > 0 {
			parsed.compositionOffset = readCompositionOffset(fields)
		}
	}
	parsed.data = fields.data
	return []packet{parsed}, fields.err
}

// skipModifiers returns the packet type after them. The only one adds nanoseconds to the timestamp.
func skipModifiers(packetType int, fields *fieldReader) int {
	for packetType == packetModifier {
		dataBytes := fields.readInteger(1) + 1
		if dataBytes == 256 {
			dataBytes = fields.readInteger(2) + 1
		}
		fields.readBytes(dataBytes)
		packetType = fields.readInteger(1) & 0x0f
	}
	return packetType
}

func parseEnhancedPackets(parsed packet, fields *fieldReader) (packets []packet, err error) {
	layout := layoutOneTrack
	isMultitrack := (parsed.isVideo && parsed.packetType == packetVideoMultitrack) || (!parsed.isVideo && parsed.packetType == packetAudioMultitrack)
	if isMultitrack {
		types := fields.readInteger(1)
		layout, parsed.packetType = types>>4, types&0x0f
	}
	for len(packets) == 0 || len(fields.data) > 0 {
		if len(packets) == maxPacketsPerTag {
			return nil, fmt.Errorf("the message has more than %d tracks", maxPacketsPerTag)
		}
		if len(packets) == 0 || layout == layoutManyCodecs {
			parsed.codec = findEnhancedCodec(fields.readBytes(fourCCBytes))
		}
		if isMultitrack {
			parsed.id = byte(fields.readInteger(1))
		}
		dataBytes := len(fields.data)
		if layout != layoutOneTrack {
			dataBytes = fields.readInteger(3)
		}
		body := fieldReader{data: fields.readBytes(dataBytes)}
		if parsed.packetType == packetFrame && parsed.codec.hasCompositionOffset {
			parsed.compositionOffset = readCompositionOffset(&body)
		}
		parsed.data = body.data
		packets = append(packets, parsed)
	}
	return packets, fields.err
}

func readCompositionOffset(fields *fieldReader) time.Duration {
	return time.Duration(int32(fields.readInteger(3))<<8>>8) * time.Millisecond
}
