package rtmp

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/bluenviron/gortmplib/pkg/message"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/flv"
	"github.com/covey-live/baton/protocol"
)

const (
	initialChunkBytes = 128
	// readBufferBytes holds the average frame of a 6 Mbps stream.
	readBufferBytes = 32 << 10
	maxMessageBytes = 10 << 20
	// maxIncompleteBytes limits the sum of the lengths of the messages under assembly.
	maxIncompleteBytes  = 12 << 20
	maxChunkStreamCount = 256
	// extendedTimestampMarker in the timestamp field announces a field of 32 bits after the header.
	extendedTimestampMarker = 0xffffff
)

// headerBytesByFormat is the size of the message header for each chunk format. Each is a prefix of:
// timestamp (3), length (3), type (1), message stream ID (4). An omitted field keeps its last value.
var headerBytesByFormat = [4]int{11, 7, 3, 0}

// chunkStream is the state of one chunk stream ID.
type chunkStream struct {
	// current has the bytes received so far of a message of messageBytes.
	current      flv.Tag
	messageBytes int
	// timestampField is the last timestamp or timestamp delta.
	timestampField       uint32
	hasExtendedTimestamp bool
}

// chunkReader assembles messages from RTMP chunks (RTMP 1.0, section 5.3).
type chunkReader struct {
	input             *bufio.Reader
	chunkBytes        int
	streams           map[uint32]*chunkStream
	incompleteBytes   int
	limiter           media.InputLimiter
	isBetweenMessages atomic.Bool
	// onMedia follows each read of a part of a media message.
	onMedia func()
	// omitsExtendedTimestamp is set for an encoder that, like OBS before 2024, does not repeat the extended
	// timestamp in chunks of format 3. This first shows after 4.66 hours.
	omitsExtendedTimestamp bool
	field                  [11]byte
}

func newChunkReader(input io.Reader) *chunkReader {
	return &chunkReader{input: bufio.NewReaderSize(input, readBufferBytes), chunkBytes: initialChunkBytes, limiter: media.NoInputLimit{}, onMedia: func() {}, streams: map[uint32]*chunkStream{}}
}

// readMessage returns io.EOF only if no message is incomplete.
func (r *chunkReader) readMessage() (flv.Tag, error) {
	if r.incompleteBytes == 0 {
		r.limiter.ReleaseInput()
	}
	for {
		r.isBetweenMessages.Store(r.incompleteBytes == 0)
		_, err := r.input.Peek(1)
		r.isBetweenMessages.Store(false)
		if err != nil && (r.incompleteBytes == 0 || !errors.Is(err, io.EOF)) {
			return flv.Tag{}, err
		}
		stream, err := r.readChunk()
		switch {
		case errors.Is(err, io.EOF):
			return flv.Tag{}, io.ErrUnexpectedEOF
		case err != nil:
			return flv.Tag{}, err
		case len(stream.current.Body) == stream.messageBytes:
			complete := r.takeMessage(stream)
			return complete, r.applyControlMessage(complete)
		}
	}
}

func (r *chunkReader) readChunk() (*chunkStream, error) {
	format, streamID, err := r.readBasicHeader()
	if err != nil {
		return nil, err
	}
	stream := r.streams[streamID]
	if stream == nil {
		if len(r.streams) == maxChunkStreamCount {
			return nil, fmt.Errorf("more than %d chunk streams", maxChunkStreamCount)
		}
		stream = &chunkStream{}
		r.streams[streamID] = stream
	}
	err = r.readMessageHeader(stream, format)
	if err != nil {
		return nil, err
	}
	return stream, r.readPayload(stream)
}

func (r *chunkReader) readBasicHeader() (format byte, streamID uint32, err error) {
	const firstExtendedID = 64
	firstByte, err := r.input.ReadByte()
	format, streamID = firstByte>>6, uint32(firstByte&0x3f)
	if err != nil || streamID > 1 {
		return format, streamID, err
	}
	r.field[1] = 0
	_, err = r.readField(1 + int(streamID))
	return format, firstExtendedID + uint32(binary.LittleEndian.Uint16(r.field[:])), err
}

func (r *chunkReader) readMessageHeader(stream *chunkStream, format byte) error {
	header, err := r.readField(headerBytesByFormat[format])
	if err != nil {
		return err
	}
	isFirstChunk := len(stream.current.Body) == 0
	if format <= 1 {
		messageBytes := flv.DecodeUint24(header[3:])
		if !isFirstChunk && messageBytes != stream.messageBytes {
			return fmt.Errorf("a message of %d bytes starts inside one of %d bytes", messageBytes, stream.messageBytes)
		}
		stream.messageBytes, stream.current.Type = messageBytes, header[6]
	}
	if format <= 2 {
		stream.timestampField = uint32(flv.DecodeUint24(header))
		stream.hasExtendedTimestamp = stream.timestampField == extendedTimestampMarker
	}
	err = r.readExtendedTimestamp(stream, format)
	if err != nil || !isFirstChunk {
		return err
	}
	if format == 0 {
		stream.current.Milliseconds = 0
	}
	stream.current.Milliseconds += stream.timestampField
	return r.reserveBytes(stream.messageBytes)
}

func (r *chunkReader) readExtendedTimestamp(stream *chunkStream, format byte) error {
	const fieldBytes = 4
	if !stream.hasExtendedTimestamp || (format == 3 && r.omitsExtendedTimestamp) {
		return nil
	}
	field, err := r.input.Peek(fieldBytes)
	if err != nil {
		return err
	}
	switch value := binary.BigEndian.Uint32(field); {
	case format < 3 || len(stream.current.Body) == 0:
		stream.timestampField = value
	case value != stream.timestampField && value != stream.current.Milliseconds:
		r.omitsExtendedTimestamp = true
		return nil
	}
	_, err = r.input.Discard(fieldBytes)
	return err
}

func (r *chunkReader) reserveBytes(messageBytes int) error {
	r.incompleteBytes += messageBytes
	switch {
	case messageBytes > maxMessageBytes:
		return protocol.Errorf(protocol.CodeFrameTooLarge, "an RTMP message has %d bytes, above the limit of %d", messageBytes, maxMessageBytes)
	case r.incompleteBytes > maxIncompleteBytes:
		return protocol.Errorf(protocol.CodeFrameTooLarge, "the RTMP input exceeds %d bytes of incomplete messages", maxIncompleteBytes)
	default:
		r.limiter.ReserveInput(r.incompleteBytes)
		return nil
	}
}

// readPayload allocates in proportion to the bytes received, whatever length the header announces.
func (r *chunkReader) readPayload(stream *chunkStream) error {
	body := stream.current.Body
	for end := len(body) + min(r.chunkBytes, stream.messageBytes-len(body)); len(body) < end; {
		if len(body) == cap(body) {
			body = slices.Grow(body, min(stream.messageBytes-len(body), len(body)+r.input.Buffered()+initialChunkBytes))
		}
		count, err := io.ReadAtLeast(r.input, body[len(body):min(end, cap(body))], 1)
		if err != nil {
			return err
		}
		if kind := stream.current.Type; kind == flv.TypeVideo || kind == flv.TypeAudio || kind == flv.TypeAggregate {
			r.onMedia()
		}
		body = body[:len(body)+count]
	}
	stream.current.Body = body
	return nil
}

// readField returns bytes that are valid until its next call.
func (r *chunkReader) readField(byteCount int) ([]byte, error) {
	_, err := io.ReadFull(r.input, r.field[:byteCount])
	return r.field[:byteCount], err
}

func (r *chunkReader) takeMessage(stream *chunkStream) flv.Tag {
	taken := stream.current
	stream.current.Body = nil
	r.incompleteBytes -= stream.messageBytes
	if r.incompleteBytes == 0 {
		r.limiter.MarkInputComplete()
	}
	return taken
}

// applyControlMessage handles the two messages that affect the chunk layer.
func (r *chunkReader) applyControlMessage(received flv.Tag) error {
	switch value := decodeControlValue(received.Body); message.Type(received.Type) {
	case message.TypeSetChunkSize:
		r.chunkBytes = int(int32(value))
		if r.chunkBytes < 1 {
			return fmt.Errorf("chunk size is %d, expected at least 1", r.chunkBytes)
		}
	case message.TypeAbortMessage:
		if stream := r.streams[value]; stream != nil && len(stream.current.Body) > 0 {
			r.takeMessage(stream)
		}
	}
	return nil
}

// decodeControlValue returns 0 if field is too short.
func decodeControlValue(field []byte) uint32 {
	if len(field) < 4 {
		return 0
	}
	return binary.BigEndian.Uint32(field)
}
