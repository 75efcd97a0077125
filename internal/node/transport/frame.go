package transport

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/covey-live/baton/internal/bufferpool"
	"github.com/covey-live/baton/internal/core/env"
)

// A frame is one envelope, or a fragment of one. TLS or a sealed record protects its integrity. All integers are big-endian:
//
//	body length u32 | sequence u32 | request ID u64 | kind u16 | flags u8 | body
//
// The sequence counts the frames of a link in one direction, from 0, and wraps around. The fragments
// of an envelope have consecutive numbers.
const (
	frameHeaderBytes = 19
	flagReply        = 1 << 0
	// flagMoreFragments is set on all fragments but the last, and flagContinuation on all but the first.
	flagMoreFragments, flagContinuation = 1 << 1, 1 << 2
	// placeholderKind belongs to no message. It fills the sequence number of an unsendable one.
	placeholderKind env.Kind = 0
)

var errMessageTooLarge = errors.New("message is too large")

type frame struct {
	sequence  uint32
	requestID uint64
	kind      env.Kind
	flags     uint8
	body      []byte
	// tail continues the body of an outgoing frame. It aliases a payload of message.
	tail []byte
	// buffer is the reference to body, if that is pooled.
	buffer bufferpool.Reference
	// message is set in a received frame once it is decoded, and in the last outgoing frame of an env.PooledMessage.
	message env.Message
}

func (f *frame) countBodyBytes() int { return len(f.body) + len(f.tail) }

func (f *frame) isFragment() bool { return f.flags&(flagMoreFragments|flagContinuation) != 0 }

// encodeFrame appends the body to buffer, which is empty. If it returns an error, the frame is a placeholder.
func encodeFrame(buffer []byte, envelope env.Envelope) (encoded frame, err error) {
	encoded = frame{requestID: envelope.RequestID, kind: envelope.Message.Route().Kind}
	if pooled, isPooled := envelope.Message.(env.PooledMessage); isPooled {
		encoded.body, encoded.tail = pooled.AppendHead(buffer)
		encoded.message = pooled
	} else {
		encoded.body, err = env.AppendMessage(buffer, envelope.Message)
	}
	err = cmp.Or(err, checkBodyLength(encoded.kind, int64(encoded.countBodyBytes())))
	if err != nil {
		return frame{kind: placeholderKind}, err
	}
	if envelope.IsReply {
		encoded.flags = flagReply
	}
	return encoded, nil
}

func (f *frame) appendHeader(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(f.countBodyBytes()))
	buffer = binary.BigEndian.AppendUint32(buffer, f.sequence)
	buffer = binary.BigEndian.AppendUint64(buffer, f.requestID)
	return append(binary.BigEndian.AppendUint16(buffer, uint16(f.kind)), f.flags)
}

// allocateBody gives each body its own buffer, so a retained payload retains no other message.
func (f *frame) allocateBody(lane env.Lane, length int) {
	if lane == env.LaneMedia || f.isFragment() {
		f.body, f.buffer = bufferpool.Get(length)
	} else {
		f.body = make([]byte, length)
	}
}

// releaseBody follows the last use of body and tail.
func (f *frame) releaseBody() {
	f.buffer.Release()
	env.ReleaseChunks(env.GetPooledChunks(f.message))
}

// setMessage passes the reference to a received body on to the chunks that alias it. Any other message may
// keep the body.
func (f *frame) setMessage(decoded env.Message) {
	if pooled, isPooled := decoded.(env.PooledMessage); isPooled {
		chunks := pooled.GetChunks()
		for index := range chunks {
			chunks[index].Buffer = f.buffer.Retain()
		}
		f.buffer.Release()
	}
	f.buffer.Abandon()
	f.message = decoded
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

func (r *frameReader) readFrame() (frame, error) {
	_, err := io.ReadFull(r.source, r.header[:])
	if err != nil {
		return frame{}, err
	}
	length := binary.BigEndian.Uint32(r.header[:])
	result := frame{
		sequence:  binary.BigEndian.Uint32(r.header[4:]),
		requestID: binary.BigEndian.Uint64(r.header[8:]),
		kind:      env.Kind(binary.BigEndian.Uint16(r.header[16:])),
		flags:     r.header[18],
	}
	err = checkBodyLength(result.kind, int64(length))
	if err != nil {
		return frame{}, err
	}
	result.allocateBody(r.lane, int(length))
	_, err = io.ReadFull(r.source, result.body)
	return result, err
}
