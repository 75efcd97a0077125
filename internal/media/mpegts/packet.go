// Package mpegts reads and edits the packets, tables and frame headers of MPEG-TS (ISO/IEC 13818-1),
// without reassembling frames. Its parsers accept any bytes.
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

	packetHeaderBytes = 4
	maxPayloadBytes   = PacketBytes - packetHeaderBytes
	// counterModulus is the period of continuity_counter.
	counterModulus = 16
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

// IsStuffed reports whether the adaptation field fills space that the payload leaves, as at the end of a PES packet.
func (p Packet) IsStuffed() bool {
	const otherFieldFlags = 0x0f
	if !p.hasAdaptationField() {
		return false
	}
	return p[4] == 0 || p[5] == 0 || (p[5]&otherFieldFlags == 0 && int(p[4]) > len(p.getTimingField()))
}

func (p Packet) hasAdaptationField() bool { return p[3]&0x20 != 0 }

func (p Packet) getCounter() byte { return p[3] % counterModulus }

// getTimingField returns the adaptation field without its length, reduced to its indicators and PCR.
func (p Packet) getTimingField() []byte {
	const indicatorBits, pcrFlag, pcrBytes = 0xe0, 0x10, 6
	switch {
	case !p.hasAdaptationField() || p[4] == 0:
		return nil
	case p[5]&pcrFlag != 0 && p[4] > pcrBytes:
		return append([]byte{p[5] & (indicatorBits | pcrFlag)}, p[6:6+pcrBytes]...)
	default:
		return []byte{p[5] & indicatorBits}
	}
}

// packetRun describes consecutive packets of one PID.
type packetRun struct {
	pid uint16
	// counter, isUnitStart and timingField belong to the first packet.
	counter     byte
	isUnitStart bool
	timingField []byte
	payload     []byte
}

// countPackets returns the least number of packets that hold the run.
func (r packetRun) countPackets() int {
	return (len(r.payload) + r.countFieldBytes() + maxPayloadBytes - 1) / maxPayloadBytes
}

func (r packetRun) countFieldBytes() int { return len(r.timingField) + min(len(r.timingField), 1) }

// encodeUntil spreads the payload over so many packets that the next one has nextCounter. The
// payload must have counterModulus bytes besides its header.
func (r packetRun) encodeUntil(nextCounter byte) []byte {
	count := r.countPackets()
	return r.encodePackets(count + int((nextCounter-r.counter-byte(count))%counterModulus))
}

func (r packetRun) encodePackets(count int) (output []byte) {
	for ; count > 0; count-- {
		size := min(maxPayloadBytes-r.countFieldBytes(), len(r.payload)-(count-1))
		packet := bytes.Repeat([]byte{0xff}, PacketBytes)
		copy(packet, []byte{SyncByte, byte(r.pid >> 8), byte(r.pid), 0x10 | r.counter%counterModulus})
		if r.isUnitStart {
			packet[1] |= 0x40
		}
		if size < maxPayloadBytes {
			packet[3], packet[4], packet[5] = packet[3]|0x20, byte(maxPayloadBytes-size-1), 0
			copy(packet[5:], r.timingField)
		}
		copy(packet[PacketBytes-size:], r.payload)
		output, r = append(output, packet...), packetRun{pid: r.pid, counter: r.counter + 1, payload: r.payload[size:]}
	}
	return output
}

func decodePID(field []byte) uint16 { return binary.BigEndian.Uint16(field) & NullPID }

func skipBytes(data []byte, count int) []byte { return data[min(count, len(data)):] }

// skipCountedBytes skips the first byte of data and the number of bytes that it gives.
func skipCountedBytes(data []byte) []byte { return skipBytes(data, 1+int(data[0])) }
