// Package wire implements the frames and connections of docs/protocol.md, from that page alone.
package wire

import (
	"encoding/binary"
	"encoding/json"
	"fmt"

	"github.com/covey-live/baton/promisecheck/history"
)

// Frame types.
const (
	Hello byte = iota + 1
	Session
	Resume
	Chunk
	Ack
	Heartbeat
	End
	Ended
	Refuse
	Drain
	Authorize
	Join
	Piece
	Receipt
	EndAt
	Advice
	Watch
	Notice
	Open       byte = 21
	Opened     byte = 22
	LiveStatus byte = 24
)

// The kinds of a live command.
const (
	LiveStart byte = iota + 1
	LiveStop
	LiveCopy
	LiveList
)

// Chunk flags, and the unit of a Piece.
const (
	FlagKeyframe      = 1
	FlagDiscontinuity = 2
	FlagLiveCommand   = 1 << 29
	FlagBacklog       = 1 << 30
	FlagLive          = 1 << 31
	BlockBytes        = 4000
)

// Fields is the JSON body of a frame to send.
type Fields map[string]any

// ChunkHeader has the layout of the wire.
type ChunkHeader struct {
	Offset, Epoch, Timestamp         int64
	Length, Checksum, Attempt, Flags uint32
}

// Frame has the fields of every frame that a node sends.
type Frame struct {
	Type    byte        `json:"-"`
	Header  ChunkHeader `json:"-"`
	Payload []byte      `json:"-"`
	history.Failure
	ResumeToken     string              `json:"resume_token"`
	Node            string              `json:"node"`
	Epoch           int64               `json:"epoch"`
	CommittedOffset int64               `json:"committed_offset"`
	EndOffset       int64               `json:"end_offset"`
	Standby         string              `json:"standby"`
	Stalled         bool                `json:"stalled"`
	Owner           string              `json:"owner"`
	LiveFirst       bool                `json:"live_first"`
	Ranges          []history.LiveRange `json:"ranges"`
}

// EncodeJSON returns a frame with a JSON body.
func EncodeJSON(frameType byte, fields Fields) []byte {
	body, err := json.Marshal(fields)
	if err != nil {
		panic(err)
	}
	return append([]byte{frameType}, body...)
}

// EncodeChunk returns a Chunk frame.
func EncodeChunk(header ChunkHeader, payload []byte) []byte {
	return append(encodeHeader(Chunk, header), payload...)
}

// EncodePiece returns a Piece frame with payload[start:end].
func EncodePiece(header ChunkHeader, payload []byte, start, end int) []byte {
	frame := binary.BigEndian.AppendUint32(encodeHeader(Piece, header), uint32(start))
	return append(binary.BigEndian.AppendUint32(frame, uint32(end-start)), payload[start:end]...)
}

// EncodeLiveStart returns the payload of a command.
func EncodeLiveStart(offset int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{LiveStart}, uint64(offset))
}

// EncodeLiveCopy returns the payload of a command.
func EncodeLiveCopy(header ChunkHeader) []byte { return encodeHeader(LiveCopy, header) }

func encodeHeader(frameType byte, header ChunkHeader) []byte {
	frame, err := binary.Append([]byte{frameType}, binary.BigEndian, header)
	if err != nil {
		panic(err)
	}
	return frame
}

// DecodeFrame parses a frame from a node, and verifies the checksum of a Chunk.
func DecodeFrame(data []byte) (frame Frame, err error) {
	if len(data) == 0 {
		return frame, fmt.Errorf("frame has 0 bytes")
	}
	frame.Type = data[0]
	body := data[1:]
	isValid := true
	switch frame.Type {
	case Session, Resume, Ended, Refuse, Drain, Advice, Notice, LiveStatus:
		err = json.Unmarshal(body, &frame)
	case Heartbeat:
		isValid = len(body) == 0
	case Ack, Receipt:
		isValid = frame.Type == Ack && len(body) == 8 || frame.Type == Receipt && len(body) >= 18 && len(body) == 18+8*int(body[17])
		if isValid {
			frame.CommittedOffset = int64(binary.BigEndian.Uint64(body))
		}
	case Chunk:
		headerBytes, err := binary.Decode(body, binary.BigEndian, &frame.Header)
		frame.Payload = body[headerBytes:]
		isValid = err == nil && len(frame.Payload) == int(frame.Header.Length) && history.ComputeChecksum(frame.Payload) == frame.Header.Checksum
	default:
		isValid = false
	}
	if !isValid {
		err = fmt.Errorf("frame has a wrong type, size or checksum: type=%d, body_bytes=%d", frame.Type, len(body))
	}
	return frame, err
}
