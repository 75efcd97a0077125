package history

import (
	"fmt"
	"strconv"
)

// The layout of every video session. A tick is 1/90,000 s.
const (
	TicksPerSecond    = 90_000
	VideoFrameTicks   = TicksPerSecond / 25
	AudioFrameTicks   = TicksPerSecond * 1024 / 48_000
	FramesPerKeyframe = 50
	// PresentationDelayTicks separates the decode and presentation times of a picture.
	PresentationDelayTicks = 2 * VideoFrameTicks
	// TickModulus is where the timestamps of MPEG-TS wrap around.
	TickModulus = 1 << 33

	frameHeaderBytes, frameLabelBytes = 4, 16
)

// Video is the record of a stream of H.264 and AAC, which `baton publish` wrote and the outputs read.
type Video struct {
	IsLiveFirst bool
	// Sessions are in order. All but the last were killed, without a spool.
	Sessions []*VideoSession
	// UplinkOutages are the intervals in which no packet passed between the publisher and the nodes.
	UplinkOutages []Interval
	Outputs       []*Output
	Files         []File
	// Recording is a read of the whole stream after the audits, with one site down.
	Recording *Output
	// PublishError and ForwardError describe the failure of the last `baton publish`, and of `baton forward`.
	PublishError, ForwardError string
}

// VideoSession is one process of `baton publish`.
type VideoSession struct {
	Interval
	// ContentSeed is not 0.
	ContentSeed uint32
	// WriteTimes has one entry per picture, which precedes the write of that picture and of the audio that starts during it.
	WriteTimes []Time
}

// OutputKind names a way to read a Video.
type OutputKind string

// The outputs of docs/outputs.md, and the read with live=true.
const (
	SRT      OutputKind = "srt"
	RTMP     OutputKind = "rtmp"
	Forward  OutputKind = "forward"
	LiveRead OutputKind = "live_read"
	HLS      OutputKind = "ll_hls"
	MP4      OutputKind = "mp4"
)

// Output is what one connection, download or run of consecutive HLS parts has delivered.
type Output struct {
	Interval
	Kind OutputKind
	// Nodes served it. It is empty for Forward.
	Nodes  []string
	Frames []Frame
	// IsComplete means that the node marked the end, or closed an SRT or RTMP connection.
	IsComplete bool
	// Offset and EndOffset are the parameters of an MP4 request, and CommittedOffset is from a status before it. EndOffset may be 0.
	Offset, EndOffset, CommittedOffset int64
	IsMarkedIncomplete                 bool
	// FormatError describes a reply that its format does not allow.
	FormatError string
	Failure
}

// File is one download. All downloads with one Name must have the same bytes.
type File struct {
	Name, Node string
	Checksum   uint32
}

// FrameID determines the bytes of a frame. ContentSeed is 0 for a frame without a valid label.
type FrameID struct {
	ContentSeed uint32
	IsAudio     bool `json:",omitempty"`
	Index       int
}

// Frame is a slice of H.264 or an access unit of AAC, as received.
type Frame struct {
	FrameID
	At                             Time
	Length                         int
	Checksum                       uint32
	DecodeTicks, PresentationTicks int64
	// Offset and EndOffset enclose its MPEG-TS packets in a Recording.
	Offset, EndOffset int64 `json:",omitempty"`
	// FillsLastPacket means that it has no stuffing there, so that only the next packet shows its end.
	FillsLastPacket bool `json:",omitempty"`
}

// IsKeyframe is false for audio.
func (id FrameID) IsKeyframe() bool { return !id.IsAudio && id.Index%FramesPerKeyframe == 0 }

// GetTicks returns the decode time from the start of the session.
func (id FrameID) GetTicks() int64 {
	if id.IsAudio {
		return int64(id.Index) * AudioFrameTicks
	}
	return int64(id.Index) * VideoFrameTicks
}

// GetLength returns the length of the whole frame. The lengths add up to about 2 Mbps.
func (id FrameID) GetLength() int {
	switch {
	case id.IsAudio:
		return 200 + id.Index*37%200
	case id.IsKeyframe():
		return 30_000 + id.Index*997%50_000
	}
	return 2000 + id.Index*7919%10_000
}

// GenerateFrame returns the frame's header, its label, and bytes without a start code. No decoder accepts them.
func (id FrameID) GenerateFrame() []byte {
	header := "\x41\x9a\x21\x6c"
	if id.IsAudio {
		header = "\x21\x10\x05\x20"
	} else if id.IsKeyframe() {
		header = "\x65\x88\x84\x21"
	}
	frame := GenerateContent(uint64(id.ContentSeed)<<32|uint64(id.Index), 0, int64(id.GetLength()))
	for index := range frame {
		frame[index] |= 1
	}
	copy(frame, fmt.Sprintf("%s%08x%08x", header, id.ContentSeed, id.Index))
	return frame
}

// silentFrame is stereo AAC without any scale factor band.
var silentFrame = []byte{0x20, 0, 0, 0, 0, 0, 0x0e}

// IsSilence reports whether the frame is silent audio, which no session writes.
func (f Frame) IsSilence() bool {
	return f.IsAudio && f.Length == len(silentFrame) && f.Checksum == ComputeChecksum(silentFrame)
}

// DescribeFrame returns the record of payload, without its times.
func DescribeFrame(payload []byte, isAudio bool) Frame {
	frame := Frame{FrameID: FrameID{IsAudio: isAudio}, Length: len(payload), Checksum: ComputeChecksum(payload)}
	if len(payload) < frameHeaderBytes+frameLabelBytes {
		return frame
	}
	label, err := strconv.ParseUint(string(payload[frameHeaderBytes:][:frameLabelBytes]), 16, 64)
	if err == nil {
		frame.ContentSeed, frame.Index = uint32(label>>32), int(uint32(label))
	}
	return frame
}
