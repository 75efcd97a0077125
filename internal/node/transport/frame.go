package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/covey-live/baton/internal/core/env"
)

// A frame is one envelope. TLS protects its integrity. All integers are big-endian:
//
//	body length u32 | sequence u32 | request ID u64 | kind u16 | flags u8 | body
//
// The sequence counts the frames of a link in one direction, from 0, and wraps around.
const (
	frameHeaderBytes = 19
	flagReply        = 1 << 0
	// placeholderKind belongs to no message. It fills the sequence number of an unsendable one.
	placeholderKind env.Kind = 0
)

var errMessageTooLarge = errors.New("message is too large")

type frame struct {
	sequence  uint32
	requestID uint64
	kind      env.Kind
	isReply   bool
	body      []byte
	// recycleBody is nil unless body is from a pool.
	recycleBody func()
}

// appendFrame always appends one frame. If it returns an error, that frame is a placeholder.
func appendFrame(buffer []byte, sequence uint32, envelope env.Envelope) ([]byte, error) {
	bodyStart := len(buffer) + frameHeaderBytes
	kind := envelope.Message.Route().Kind
	buffer, err := env.AppendMessage(append(buffer, make([]byte, frameHeaderBytes)...), envelope.Message)
	if err == nil {
		err = checkBodyLength(kind, int64(len(buffer)-bodyStart))
	}
	if err != nil {
		buffer, kind = buffer[:bodyStart], placeholderKind
	}
	header := buffer[bodyStart-frameHeaderBytes:]
	binary.BigEndian.PutUint32(header, uint32(len(buffer)-bodyStart))
	binary.BigEndian.PutUint32(header[4:], sequence)
	binary.BigEndian.PutUint64(header[8:], envelope.RequestID)
	binary.BigEndian.PutUint16(header[16:], uint16(kind))
	if envelope.IsReply {
		header[18] = flagReply
	}
	return buffer, err
}

func checkBodyLength(kind env.Kind, length int64) error {
	if length > env.MaxMessageBytes {
		return fmt.Errorf("%w: kind=%d, length=%d, limit=%d", errMessageTooLarge, kind, length, env.MaxMessageBytes)
	}
	return nil
}

type frameReader struct {
	source io.Reader
	lane   env.Lane
	header [frameHeaderBytes]byte
}

// readFrame allocates each body separately, so a retained payload retains no other message.
func (r *frameReader) readFrame() (frame, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return frame{}, err
	}
	length := binary.BigEndian.Uint32(r.header[:])
	result := frame{
		sequence:  binary.BigEndian.Uint32(r.header[4:]),
		requestID: binary.BigEndian.Uint64(r.header[8:]),
		kind:      env.Kind(binary.BigEndian.Uint16(r.header[16:])),
		isReply:   r.header[18]&flagReply != 0,
	}
	if err := checkBodyLength(result.kind, int64(length)); err != nil {
		return frame{}, err
	}
	if r.lane == env.LaneMedia && length >= minPooledBodyBytes {
		result.body, result.recycleBody = getPooledBody(int(length))
	} else {
		result.body = make([]byte, length)
	}
	_, err := io.ReadFull(r.source, result.body)
	return result, err
}
