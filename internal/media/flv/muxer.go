package flv

import (
	"encoding/binary"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	interFrameType = 2
	legacyH264ID   = 7
	// The first byte of a legacy audio tag has the codec, and 44.1 kHz, 16 bits and stereo, which decoders ignore.
	legacyAACHeader, legacyMP3Header = 0xaf, 0x2f
	ticksPerMillisecond              = mpegts.ClockRate / 1000
)

// Muxer converts the video and the first audio track to tags. H.265 and Opus use Enhanced RTMP.
// Times count from the first frame. The zero value is ready for use.
type Muxer struct {
	hasStarted bool
	startTicks int64
	// formats has the format of each track's last sequence header.
	formats [demux.FirstAudioTrack + 1]*demux.Format
	header  []byte
}

// GetCodecID returns the value of codec in onMetaData, or 0 if a Muxer omits it.
func GetCodecID(codec mpegts.Codec) uint32 {
	switch codec {
	case mpegts.H264:
		return legacyH264ID
	case mpegts.H265:
		return binary.BigEndian.Uint32([]byte("hvc1"))
	case mpegts.AAC:
		return legacyAACHeader >> 4
	case mpegts.Opus:
		return binary.BigEndian.Uint32([]byte("Opus"))
	case mpegts.MP3:
		return legacyMP3Header >> 4
	default:
		return 0
	}
}

// IsCarried reports whether a Muxer writes frame.
func IsCarried(frame *demux.Frame) bool {
	format := frame.Format
	return frame.TrackIndex <= demux.FirstAudioTrack && format.IsDescribed() && GetCodecID(format.Codec) != 0
}

// WriteFrame passes the tags of frame to write, which must not retain them. If sample is not nil, the body
// continues with its WriteSample. It omits a frame that FLV cannot carry, unless that IsRefused.
func (m *Muxer) WriteFrame(frame *demux.Frame, write func(tag Tag, sample *demux.Frame) error) error {
	isCarried := IsCarried(frame)
	if !isCarried && frame.IsRefused() {
		return protocol.Errorf(protocol.CodeBadRequest, "RTMP output cannot carry %s, expected H.264, H.265, AAC, Opus or MP3; use SRT", frame.Format.Codec.Name)
	}
	if !isCarried {
		return nil
	}
	if !m.hasStarted {
		m.hasStarted, m.startTicks = true, frame.DecodeTicks
	}
	tag := Tag{Type: TypeAudio, Milliseconds: m.convertTicks(frame.DecodeTicks)}
	if frame.TrackIndex == demux.VideoTrack {
		tag.Type = TypeVideo
	}
	// A decoder resets at a sequence header. Sets that change between keyframes are in the frames.
	if frame.IsKeyframe && m.formats[frame.TrackIndex] != frame.Format && !frame.Format.Codec.IsMPEGAudio() {
		m.formats[frame.TrackIndex] = frame.Format
		tag.Body = append(appendTagHeader(nil, frame, packetConfiguration, 0), frame.Format.EncodeRecord()...)
		err := write(tag, nil)
		if err != nil {
			return err
		}
	}
	m.header = appendTagHeader(m.header[:0], frame, packetFrame, m.convertTicks(frame.PresentationTicks)-tag.Milliseconds)
	tag.Body = m.header
	return write(tag, frame)
}

func (m *Muxer) convertTicks(ticks int64) (milliseconds uint32) {
	return uint32(max(ticks-m.startTicks, 0) / ticksPerMillisecond)
}

func appendTagHeader(body []byte, frame *demux.Frame, packetType byte, offsetMilliseconds uint32) []byte {
	frameType := byte(interFrameType)
	if frame.IsKeyframe {
		frameType = keyframeType
	}
	offset := binary.BigEndian.AppendUint32(nil, offsetMilliseconds)[1:]
	switch frame.Format.Codec {
	case mpegts.H264:
		return append(append(body, frameType<<4|legacyH264ID, packetType), offset...)
	case mpegts.H265:
		if packetType == packetConfiguration {
			offset = nil
		}
		return append(append(append(body, enhancedVideoFlag|frameType<<4|packetType), "hvc1"...), offset...)
	case mpegts.AAC:
		return append(body, legacyAACHeader, packetType)
	case mpegts.Opus:
		return append(append(body, enhancedAudioFormat<<4|packetType), "Opus"...)
	default:
		return append(body, legacyMP3Header)
	}
}
