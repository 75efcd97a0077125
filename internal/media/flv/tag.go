package flv

import (
	"errors"
	"time"
)

// Types of a Tag. RTMP uses the same numbers for its messages.
const (
	TypeAudio     = 8
	TypeVideo     = 9
	TypeData      = 18
	TypeAggregate = 22
)

// Tag is an FLV tag or an RTMP message.
type Tag struct {
	Type byte
	// Milliseconds is the decode time. It wraps around after 49.7 days.
	Milliseconds uint32
	Body         []byte
}

var errTruncated = errors.New("the message ends inside a field")

// ParseTags calls visit for each tag of an aggregate message, or of a file after its header.
func ParseTags(data []byte, visit func(Tag) error) error {
	const streamIDBytes, previousSizeBytes = 3, 4
	for fields := (fieldReader{data: data}); len(fields.data) > 0; fields.readBytes(min(previousSizeBytes, len(fields.data))) {
		tag := Tag{Type: byte(fields.readInteger(1))}
		bodyBytes := fields.readInteger(3)
		tag.Milliseconds = uint32(fields.readInteger(3)) | uint32(fields.readInteger(1))<<24
		fields.readBytes(streamIDBytes)
		tag.Body = fields.readBytes(bodyBytes)
		if fields.err != nil {
			return fields.err
		}
		err := visit(tag)
		if err != nil {
			return err
		}
	}
	return nil
}

// DecodeUint24 returns the big-endian integer in the first 3 bytes of field.
func DecodeUint24(field []byte) int { return (&fieldReader{data: field}).readInteger(3) }

// subtractTimestamps returns later minus earlier, across a wraparound too.
func subtractTimestamps(later, earlier uint32) time.Duration {
	return time.Duration(int32(later-earlier)) * time.Millisecond
}

// fieldReader consumes big-endian fields. Past the end it returns zero values and sets err.
type fieldReader struct {
	data []byte
	err  error
}

func (r *fieldReader) readBytes(count int) (field []byte) {
	if count > len(r.data) {
		r.data, r.err = nil, errTruncated
		return nil
	}
	field, r.data = r.data[:count:count], r.data[count:]
	return field
}

func (r *fieldReader) readInteger(byteCount int) (value int) {
	for _, digit := range r.readBytes(byteCount) {
		value = value<<8 | int(digit)
	}
	return value
}
