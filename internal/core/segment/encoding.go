package segment

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Append and AppendAck are sent once per chunk and replica, so they avoid the reflection of CBOR:
//
//	Append:    prefix(start, boot, watermark, max sync delay in ms) | chunk...
//	AppendAck: prefix(status, synced, has readers) | hold time, and the disk, receiver, device and scheduling delays in ms
//	prefix:    name length u8 | stream name | epoch | version | fields, all unsigned varints
//
// The version in the transport's handshake covers this layout. A receiver ignores further bytes of an
// AppendAck, and takes absent times as 0.

// ChunkList is a sequence of chunks that CBOR carries as one byte string. Decoding verifies them.
type ChunkList []protocol.Chunk

// MarshalBinary implements encoding.BinaryMarshaler.
func (l ChunkList) MarshalBinary() ([]byte, error) { return appendChunks(nil, l), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler. The payloads alias data.
func (l *ChunkList) UnmarshalBinary(data []byte) (err error) {
	*l, err = protocol.DecodeChunks(data)
	return err
}

// HeaderList is a sequence of chunk headers that CBOR carries as one byte string.
type HeaderList []protocol.ChunkHeader

// MarshalBinary implements encoding.BinaryMarshaler.
func (l HeaderList) MarshalBinary() (data []byte, err error) {
	for _, header := range l {
		data = protocol.AppendChunkHeader(data, header)
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *HeaderList) UnmarshalBinary(data []byte) error {
	for *l = nil; len(data) > 0; {
		header, err := protocol.DecodeChunkHeader(data)
		if err != nil {
			return err
		}
		*l, data = append(*l, header), data[header.CountEncodedBytes():]
	}
	return nil
}

// AppendEncoding implements env.BinaryMessage.
func (a *Append) AppendEncoding(buffer []byte) []byte {
	head, tail := a.AppendHead(buffer)
	return append(head, tail...)
}

// AppendHead implements env.PooledMessage.
func (a *Append) AppendHead(buffer []byte) (head, tail []byte) {
	buffer = appendPrefix(buffer, a.Key, uint64(a.Start), uint64(a.Boot), uint64(a.Watermark), uint64(a.MaxSyncDelay.Milliseconds()))
	if len(a.Chunks) == 0 {
		return buffer, nil
	}
	last := len(a.Chunks) - 1
	return protocol.AppendChunkHeader(appendChunks(buffer, a.Chunks[:last]), a.Chunks[last].ChunkHeader), a.Chunks[last].Payload
}

// GetChunks implements env.PooledMessage.
func (a *Append) GetChunks() []protocol.Chunk { return a.Chunks }

// Decode implements env.BinaryMessage.
func (a *Append) Decode(data []byte) error {
	var delayMilliseconds uint64
	rest, err := decodePrefix(data, &a.Key, (*uint64)(&a.Start), (*uint64)(&a.Boot), (*uint64)(&a.Watermark), &delayMilliseconds)
	if err != nil {
		return err
	}
	a.MaxSyncDelay = min(time.Duration(delayMilliseconds)*time.Millisecond, maxSyncDelay)
	a.Chunks, err = protocol.DecodeChunks(rest)
	return err
}

// AppendEncoding implements env.BinaryMessage.
func (a *AppendAck) AppendEncoding(buffer []byte) []byte {
	var hasReaders uint64
	if a.HasReaders {
		hasReaders = 1
	}
	return appendPrefix(buffer, a.Key, uint64(a.Status), uint64(a.Synced), hasReaders,
		uint64(a.Feedback.HoldTime.Milliseconds()), uint64(a.Feedback.DiskDelay.Milliseconds()), uint64(a.Feedback.ReceiverDelay.Milliseconds()),
		uint64(a.Feedback.DeviceDelay.Milliseconds()), uint64(a.Feedback.SchedulingDelay.Milliseconds()))
}

// Decode implements env.BinaryMessage.
func (a *AppendAck) Decode(data []byte) error {
	var status, hasReaders, holdMilliseconds, diskMilliseconds, receiverMilliseconds, deviceMilliseconds, schedulingMilliseconds uint64
	rest, err := decodePrefix(data, &a.Key, &status, (*uint64)(&a.Synced), &hasReaders)
	if len(rest) > 0 {
		rest, err = decodeUvarints(rest, &holdMilliseconds, &diskMilliseconds, &receiverMilliseconds, &deviceMilliseconds)
	}
	if len(rest) > 0 {
		_, err = decodeUvarints(rest, &schedulingMilliseconds)
	}
	a.Feedback = flow.Feedback{
		HoldTime:        time.Duration(holdMilliseconds) * time.Millisecond,
		DiskDelay:       time.Duration(diskMilliseconds) * time.Millisecond,
		ReceiverDelay:   time.Duration(receiverMilliseconds) * time.Millisecond,
		DeviceDelay:     time.Duration(deviceMilliseconds) * time.Millisecond,
		SchedulingDelay: time.Duration(schedulingMilliseconds) * time.Millisecond,
	}
	a.Status, a.HasReaders = AppendStatus(min(status, uint64(AppendFailed))), hasReaders != 0
	return err
}

func appendChunks(buffer []byte, chunks []protocol.Chunk) []byte {
	for _, chunk := range chunks {
		buffer = protocol.AppendChunk(buffer, chunk)
	}
	return buffer
}

func appendPrefix(buffer []byte, key record.SegmentKey, fields ...uint64) []byte {
	buffer = append(append(buffer, byte(len(key.Stream))), key.Stream...)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(key.ID.Epoch)), key.ID.Version)
	for _, field := range fields {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return buffer
}

func decodePrefix(data []byte, key *record.SegmentKey, fields ...*uint64) (rest []byte, err error) {
	if len(data) == 0 || len(data) <= int(data[0]) {
		return nil, fmt.Errorf("message of %d bytes ends inside its stream name", len(data))
	}
	nameEnd := 1 + int(data[0])
	key.Stream = string(data[1:nameEnd])
	rest, err = decodeUvarints(data[nameEnd:], (*uint64)(&key.ID.Epoch), &key.ID.Version)
	if err != nil {
		return nil, err
	}
	return decodeUvarints(rest, fields...)
}

func decodeUvarints(data []byte, fields ...*uint64) (rest []byte, err error) {
	for _, field := range fields {
		var size int
		*field, size = binary.Uvarint(data)
		if size <= 0 {
			return nil, fmt.Errorf("invalid varint %d bytes before the end of the message", len(data))
		}
		data = data[size:]
	}
	return data, nil
}
