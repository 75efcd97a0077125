package rtmp

import (
	"cmp"
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

// Packet types of FLV and Enhanced RTMP tags.
const (
	packetConfiguration = 0
	packetFrame         = 1
	// packetFrameWithoutOffset is a video frame whose composition offset is 0.
	packetFrameWithoutOffset = 3
	// packetMetadata is the last type with the codec directly after the first byte.
	packetMetadata = 4
)

const (
	enhancedHeaderBytes = 5
	enhancedAudioFormat = 9
	commandFrameType    = 5
)

// Codec names by FLV codec ID and by Enhanced RTMP FourCC. ID 12 is a common unofficial extension.
var (
	videoCodecNames = map[byte]string{2: "Sorenson H.263 (FLV1)", 3: "Screen Video", 4: "VP6", 5: "VP6", 6: "Screen Video 2", 7: mpegts.H264.Name, 8: "H.263", 9: "MPEG-4 Part 2", 12: mpegts.H265.Name}
	audioCodecNames = map[byte]string{0: "PCM", 1: "ADPCM", 2: "MP3", 3: "PCM", 4: "Nellymoser", 5: "Nellymoser", 6: "Nellymoser", 7: "G.711 A-law", 8: "G.711 mu-law", 10: mpegts.AAC.Name, 11: "Speex", 14: "MP3"}
	fourCCNames     = map[string]string{"avc1": mpegts.H264.Name, "hvc1": mpegts.H265.Name, "mp4a": mpegts.AAC.Name, "av01": "AV1", "vp08": "VP8", "vp09": "VP9", ".mp3": "MP3"}
)

// tag is the body of an audio or video message.
type tag struct {
	codec      mpegts.Codec
	packetType byte
	// compositionOffset is the presentation time minus the decode time.
	compositionOffset time.Duration
	data              []byte
}

// parseVideoTag returns a tag without data for a message that holds no media.
func parseVideoTag(body []byte) (parsed tag, err error) {
	if len(body) < 2 || body[0]>>4&7 == commandFrameType {
		return tag{}, nil
	}
	isEnhanced := body[0]&0x80 != 0
	parsed, err = parseTagHeader(body, isEnhanced, body[0]&0x0f, videoCodecNames, mpegts.H264, mpegts.H265)
	switch {
	case err != nil:
	case isEnhanced && parsed.packetType == packetFrameWithoutOffset:
		parsed.packetType = packetFrame
	case isEnhanced && parsed.packetType != packetFrame:
	case len(parsed.data) < 3:
		err = newTruncatedTagError(body)
	default:
		milliseconds := int(int8(parsed.data[0]))<<16 | int(parsed.data[1])<<8 | int(parsed.data[2])
		parsed.compositionOffset, parsed.data = time.Duration(milliseconds)*time.Millisecond, parsed.data[3:]
	}
	return parsed, err
}

func isKeyframeTag(videoBody []byte) bool { return videoBody[0]>>4&7 == 1 }

// parseAudioTag returns a tag without data for a message that holds no media.
func parseAudioTag(body []byte) (tag, error) {
	if len(body) < 2 {
		return tag{}, nil
	}
	return parseTagHeader(body, body[0]>>4 == enhancedAudioFormat, body[0]>>4, audioCodecNames, mpegts.AAC)
}

func parseTagHeader(body []byte, isEnhanced bool, codecID byte, namesByID map[byte]string, supported ...mpegts.Codec) (tag, error) {
	name, parsed := namesByID[codecID], tag{packetType: body[1], data: body[2:]}
	if isEnhanced {
		if len(body) < enhancedHeaderBytes {
			return tag{}, newTruncatedTagError(body)
		}
		name, parsed = fourCCNames[string(body[1:enhancedHeaderBytes])], tag{packetType: body[0] & 0x0f, data: body[enhancedHeaderBytes:]}
		if parsed.packetType > packetMetadata {
			return tag{}, protocol.Errorf(protocol.CodeBadRequest, "unsupported Enhanced RTMP packet type %d: send one video and one audio track, without multitrack", parsed.packetType)
		}
	}
	for _, parsed.codec = range supported {
		if parsed.codec.Name == name {
			return parsed, nil
		}
	}
	if isEnhanced {
		return tag{}, media.NewCodecError(cmp.Or(name, fmt.Sprintf("%q", body[1:enhancedHeaderBytes])))
	}
	return tag{}, media.NewCodecError(cmp.Or(name, fmt.Sprintf("with FLV ID %d", codecID)))
}

func newTruncatedTagError(body []byte) error {
	return protocol.Errorf(protocol.CodeMalformedFrame, "an RTMP media message of %d bytes ends inside its header", len(body))
}
