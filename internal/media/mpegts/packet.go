// Package mpegts reads the headers and tables of MPEG-TS (ISO/IEC 13818-1) in place, without
// reassembling frames. Its parsers accept any bytes.
package mpegts

import (
	"bytes"
	"encoding/binary"
)

const (
	// PacketBytes is the size of every packet.
	PacketBytes = 188
	// SyncByte is the first byte of every packet.
	SyncByte = 0x47
	// PATPID carries the program association table.
	PATPID = 0
	// MaxTablePID is the last PID that is reserved for tables.
	MaxTablePID = 0x1f
	// NullPID carries padding.
	NullPID = 0x1fff
	// ClockRate is the number of timestamp ticks per second.
	ClockRate = 90_000
	// TimestampBits is the width of a timestamp, which wraps around after 26.5 hours.
	TimestampBits = 33
)

// StartCode precedes a PES packet, and each NAL unit in one.
var StartCode = []byte{0, 0, 1}

// Packet is PacketBytes bytes that start with SyncByte.
type Packet []byte

// GetPID returns the packet identifier.
func (p Packet) GetPID() uint16 { return decodePID(p[1:]) }

// IsUnitStart reports whether a PES packet or a section starts in the payload.
func (p Packet) IsUnitStart() bool { return p[1]&0x40 != 0 }

// IsRandomAccess reports whether random_access_indicator is set.
func (p Packet) IsRandomAccess() bool { return p.hasAdaptationField() && p[4] > 0 && p[5]&0x40 != 0 }

// GetPayload returns the bytes after the header and the adaptation field.
func (p Packet) GetPayload() []byte {
	switch hasPayload := p[3]&0x10 != 0; {
	case !hasPayload:
		return nil
	case p.hasAdaptationField():
		return skipCountedBytes(p[4:])
	default:
		return p[4:]
	}
}

func (p Packet) hasAdaptationField() bool { return p[3]&0x20 != 0 }

// ParsePES returns the decode time in ticks and the data of a prefix of a PES packet. found is
// false if the prefix holds no timestamp.
func ParsePES(prefix []byte) (decodeTicks int64, data []byte, found bool) {
	const flagsIndex, lengthIndex, timestampBytes = 7, 8, 5
	if len(prefix) <= lengthIndex || !bytes.HasPrefix(prefix, StartCode) {
		return 0, nil, false
	}
	hasPTS, hasDTS := prefix[flagsIndex]&0x80 != 0, prefix[flagsIndex]&0x40 != 0
	field := prefix[lengthIndex+1:]
	if hasDTS {
		field = skipBytes(field, timestampBytes)
	}
	if !hasPTS || len(field) < timestampBytes {
		return 0, nil, false
	}
	decodeTicks = int64(field[0]>>1&7)<<30 | int64(binary.BigEndian.Uint16(field[1:])>>1)<<15 | int64(binary.BigEndian.Uint16(field[3:])>>1)
	return decodeTicks, skipCountedBytes(prefix[lengthIndex:]), true
}

func decodePID(field []byte) uint16 { return binary.BigEndian.Uint16(field) & NullPID }

func skipBytes(data []byte, count int) []byte { return data[min(count, len(data)):] }

// skipCountedBytes skips the first byte of data and the number of bytes that it gives.
func skipCountedBytes(data []byte) []byte { return skipBytes(data, 1+int(data[0])) }
