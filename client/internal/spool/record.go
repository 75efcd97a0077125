package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"iter"

	"github.com/covey-live/baton/protocol"
)

const (
	checksumBytes = 4
	// A record without a time, like all before version 4, has the shorter header.
	recordHeaderBytes    = protocol.ChunkHeaderBytes + checksumBytes
	MaxRecordHeaderBytes = protocol.MaxChunkHeaderBytes + checksumBytes
)

// chunkRecord is a chunk in a spool file: a chunk header, the big-endian CRC-32C of that header, and
// the payload. The header's offset is a position, its epoch field holds unsyncedBytes, and its time is that
// of the write, by the calendar.
type chunkRecord struct {
	protocol.Chunk
	// unsyncedBytes is the payload before this record that was not synced when it was written. It is
	// always 0 in version 1.
	unsyncedBytes Position
}

func (r chunkRecord) getSize() int64 {
	return int64(r.CountEncodedBytes()) + checksumBytes + int64(r.Length)
}

func encodeRecord(record chunkRecord) []byte {
	record.Epoch = protocol.Epoch(record.unsyncedBytes)
	encoded := protocol.AppendChunkHeader(make([]byte, 0, record.getSize()), record.ChunkHeader)
	return append(binary.BigEndian.AppendUint32(encoded, protocol.ComputeCRC(encoded)), record.Payload...)
}

func readRecord(reader io.Reader, start Position) (chunkRecord, error) {
	var encoded [MaxRecordHeaderBytes]byte
	_, err := io.ReadFull(reader, encoded[:recordHeaderBytes])
	if err != nil {
		return chunkRecord{}, err
	}
	header, err := protocol.DecodeChunkHeader(encoded[:protocol.ChunkHeaderBytes])
	if err != nil { // It may be the start of a header with a time.
		_, readErr := io.ReadFull(reader, encoded[recordHeaderBytes:])
		if readErr != nil {
			return chunkRecord{}, readErr
		}
		header, err = protocol.DecodeChunkHeader(encoded[:])
	}
	headerBytes := header.CountEncodedBytes()
	if err != nil || header.Offset != start || Position(header.Epoch) > start ||
		binary.BigEndian.Uint32(encoded[headerBytes:]) != protocol.ComputeCRC(encoded[:headerBytes]) {
		return chunkRecord{}, errors.New("invalid record header")
	}
	record := chunkRecord{protocol.Chunk{ChunkHeader: header, Payload: make([]byte, header.Length)}, Position(header.Epoch)}
	record.Epoch = 0
	_, err = io.ReadFull(reader, record.Payload)
	if err != nil {
		return chunkRecord{}, err
	}
	return record, record.Verify()
}

// scanRecords yields each valid record of the file that starts at position start, with its byte
// index in content. It skips invalid records.
func scanRecords(content []byte, start Position) iter.Seq2[int64, chunkRecord] {
	return func(yield func(int64, chunkRecord) bool) {
		for index, validBytes := int64(0), int64(0); index+recordHeaderBytes < int64(len(content)); {
			if candidate := Position(binary.BigEndian.Uint64(content[index:])); isPossibleRecordStart(candidate-start, Position(index-validBytes)) {
				record, err := readRecord(bytes.NewReader(content[index:]), candidate)
				if err == nil {
					if !yield(index, record) {
						return
					}
					index += record.getSize()
					start, validBytes = record.End(), index
					continue
				}
			}
			index++
		}
	}
}

// isPossibleRecordStart reports whether whole records of skippedBytes can hold payloadBytes.
func isPossibleRecordStart(payloadBytes, skippedBytes Position) bool {
	if payloadBytes == 0 {
		return skippedBytes == 0
	}
	if payloadBytes >= skippedBytes {
		return false
	}
	// The remainders repeat after at most recordHeaderBytes headers with a time.
	headerBytes := skippedBytes - payloadBytes
	for timedCount := range min(headerBytes/MaxRecordHeaderBytes, recordHeaderBytes) + 1 {
		if (headerBytes-timedCount*MaxRecordHeaderBytes)%recordHeaderBytes == 0 {
			return true
		}
	}
	return false
}
