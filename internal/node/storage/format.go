package storage

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// A chunk file is a sequence of batches. A batch is a sequence of records, padded with zeros to a
// multiple of blockBytes. A record of format version 1 is, with integers in big-endian order:
//
//	 0  marker          8  random, and the same in all records of a data directory
//	 8  header CRC      4  CRC-32C of the bytes from 12 to the end of the stream name
//	12  location check  4  see location.computeCheck
//	16  synced length   4  the prefix of this file that was synced before this record was written
//	20  segment ID     16  epoch and version
//	36  chunk header   40  protocol.ChunkHeader, with the length and the CRC of the payload
//	76  name length     1
//	77  stream name, then the payload
//
// A chunk header with a time has 48 bytes, which moves the later fields.
//
// Every record can be decoded alone. After a damaged one, a scan searches for the next marker.
// Clients never learn the marker, so a payload cannot imitate a record. Damage below the synced
// length of any record is corruption; other damage may be a write that a crash tore.
const (
	formatVersion = 1
	// blockBytes is the alignment of writes and holes.
	blockBytes = 4096

	markerBytes        = 8
	checksummedFrom    = 12
	chunkHeaderIndex   = 36
	fixedHeaderBytes   = chunkHeaderIndex + protocol.ChunkHeaderBytes + 1
	maxStreamNameBytes = 255
	maxHeaderBytes     = chunkHeaderIndex + protocol.MaxChunkHeaderBytes + 1 + maxStreamNameBytes
	maxRecordBytes     = maxHeaderBytes + protocol.MaxPayloadBytes
)

type recordMarker [markerBytes]byte

// fileID names a chunk file. The low generationBits are 0 except in the outputs of its compactions, and the
// others are its sequence number, so a compaction keeps its records below all later appends.
type fileID uint64

// generationBits is ample, because a file has about maxPartialOutputs outputs at most.
const generationBits = 8

// getSuccessor returns the ID of the file that the writer creates after id.
func (id fileID) getSuccessor() fileID { return (id>>generationBits + 1) << generationBits }

// location is the address of a record. A later append has a higher location.
type location struct {
	file     fileID
	position int64
}

func (l location) isBefore(other location) bool {
	return l.file < other.file || l.file == other.file && l.position < other.position
}

// getChunkPosition keeps the order of the locations that the writer assigns.
func (l location) getChunkPosition() env.ChunkPosition {
	return env.ChunkPosition(uint64(l.file>>generationBits)<<32 | uint64(l.position))
}

// computeCheck returns a hash that detects a record in a misdirected or stale block.
func (l location) computeCheck() uint32 { return uint32(l.file)*0x9e3779b1 + uint32(l.position) }

// recordHeader describes one stored copy of a chunk.
type recordHeader struct {
	protocol.ChunkHeader
	key      record.SegmentKey
	location location
}

// countHeaderBytes returns the size of a record without its payload, if its chunk has no time.
func countHeaderBytes(key record.SegmentKey) int { return fixedHeaderBytes + len(key.Stream) }

func (h recordHeader) getPayloadIndex() int {
	return countHeaderBytes(h.key) + h.CountEncodedBytes() - protocol.ChunkHeaderBytes
}

func (h recordHeader) countRecordBytes() int64 { return int64(h.getPayloadIndex()) + int64(h.Length) }

// countAppendBytes returns the total size of the records of chunks.
func countAppendBytes(key record.SegmentKey, chunks []protocol.Chunk) (byteCount int) {
	for _, chunk := range chunks {
		byteCount += int(recordHeader{ChunkHeader: chunk.ChunkHeader, key: key}.countRecordBytes())
	}
	return byteCount
}

func (h recordHeader) getEndPosition() int64 { return h.location.position + h.countRecordBytes() }

func (h recordHeader) getExtent() extent { return extent{h.location.position, h.getEndPosition()} }

func roundUpToBlock(position int64) int64   { return roundDownToBlock(position + blockBytes - 1) }
func roundDownToBlock(position int64) int64 { return position &^ (blockBytes - 1) }

// validateAppend refuses what could be written but not decoded.
func validateAppend(key record.SegmentKey, chunks []protocol.Chunk) error {
	if len(key.Stream) > maxStreamNameBytes || strings.IndexByte(key.Stream, 0) >= 0 {
		return fmt.Errorf("stream name %q has a zero byte or more than %d bytes", key.Stream, maxStreamNameBytes)
	}
	for _, chunk := range chunks {
		if int(chunk.Length) != len(chunk.Payload) || chunk.Length > protocol.MaxPayloadBytes || chunk.End() <= chunk.Offset {
			return fmt.Errorf("chunk of segment %s is invalid: offset=%d, length=%d, payload_bytes=%d", key, chunk.Offset, chunk.Length, len(chunk.Payload))
		}
	}
	return nil
}

func (m recordMarker) appendRecord(buffer []byte, header recordHeader, syncedLength int64, payload []byte) []byte {
	start := len(buffer)
	buffer = append(append(buffer, m[:]...), 0, 0, 0, 0)
	buffer = binary.BigEndian.AppendUint32(buffer, header.location.computeCheck())
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(syncedLength))
	buffer = appendSegmentID(buffer, header.key.ID)
	buffer = protocol.AppendChunkHeader(buffer, header.ChunkHeader)
	buffer = append(append(buffer, byte(len(header.key.Stream))), header.key.Stream...)
	binary.BigEndian.PutUint32(buffer[start+markerBytes:], protocol.ComputeCRC(buffer[start+checksummedFrom:]))
	return append(buffer, payload...)
}

// decodeHeader decodes and verifies the record header at the start of data, which was read from source.
func (m recordMarker) decodeHeader(data []byte, source location) (header recordHeader, syncedLength int64, isValid bool) {
	if len(data) < fixedHeaderBytes || recordMarker(data) != m {
		return recordHeader{}, 0, false
	}
	chunkHeader, err := protocol.DecodeChunkHeader(data[chunkHeaderIndex:])
	nameIndex := chunkHeaderIndex + chunkHeader.CountEncodedBytes() + 1
	if err != nil || len(data) < nameIndex {
		return recordHeader{}, 0, false
	}
	end := nameIndex + int(data[nameIndex-1])
	if len(data) < end ||
		binary.BigEndian.Uint32(data[markerBytes:]) != protocol.ComputeCRC(data[checksummedFrom:end]) ||
		binary.BigEndian.Uint32(data[checksummedFrom:]) != source.computeCheck() {
		return recordHeader{}, 0, false
	}
	key := record.SegmentKey{Stream: string(data[nameIndex:end]), ID: decodeSegmentID(data[20:])}
	return recordHeader{chunkHeader, key, source}, int64(binary.BigEndian.Uint32(data[16:])), true
}

// decodePayload returns the verified payload of the record at the start of data, or nil.
func (h recordHeader) decodePayload(data []byte) []byte {
	end := h.countRecordBytes()
	if int64(len(data)) < end {
		return nil
	}
	payload := data[h.getPayloadIndex():end:end]
	if protocol.ComputeCRC(payload) != h.CRC {
		return nil
	}
	return payload
}

func appendSegmentID(buffer []byte, id record.SegmentID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(id.Epoch)), id.Version)
}

func decodeSegmentID(data []byte) record.SegmentID {
	return record.SegmentID{Epoch: protocol.Epoch(binary.BigEndian.Uint64(data)), Version: binary.BigEndian.Uint64(data[8:])}
}
