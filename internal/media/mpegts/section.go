package mpegts

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"
)

const (
	// sectionPrefixBytes precede the bytes that section_length counts.
	sectionPrefixBytes = 3
	sectionHeaderBytes = 8
	sectionCRCBytes    = 4
	stuffingByte       = 0xff
)

// section is one copy of a table.
type section struct {
	// counter is the continuity_counter of the packet that completed the section.
	counter byte
	// data is the header and the body, without the CRC.
	data []byte
}

func (s section) getBody() []byte { return s.data[sectionHeaderBytes:] }

func (s section) encodePackets(pid uint16) []byte {
	const pointerBytes, syntaxBits = 1, 0xb000
	payload := append(make([]byte, pointerBytes), s.data...)
	binary.BigEndian.PutUint16(payload[pointerBytes+1:], syntaxBits|uint16(len(s.data)-sectionPrefixBytes+sectionCRCBytes))
	run := packetRun{pid: pid, isUnitStart: true, payload: binary.BigEndian.AppendUint32(payload, computeSectionCRC(payload[pointerBytes:]))}
	count := run.countPackets()
	run.counter = s.counter - byte(count-1)
	run.payload = append(run.payload, bytes.Repeat([]byte{stuffingByte}, count*maxPayloadBytes-len(run.payload))...)
	return run.encodePackets(count)
}

// computeSectionCRC returns the CRC-32/MPEG-2 of data: the IEEE CRC without reflection or final inversion.
func computeSectionCRC(data []byte) uint32 {
	reflected := make([]byte, len(data))
	for index, value := range data {
		reflected[index] = bits.Reverse8(value)
	}
	return bits.Reverse32(^crc32.ChecksumIEEE(reflected))
}

// sectionAssembler collects the sections of one PID, which have at most 4 KiB each.
type sectionAssembler struct {
	// pending is the start of an incomplete section.
	pending []byte
	// hasValidCRC shows that the muxer computes CRCs. Only then is a wrong one taken for damage.
	hasValidCRC bool
}

// addPacket returns the current sections with tableID that packet completes.
func (a *sectionAssembler) addPacket(packet Packet, tableID byte) (sections []section) {
	continuation, start := packet.GetPayload(), []byte(nil)
	if packet.IsUnitStart() && len(continuation) > 0 {
		start = skipCountedBytes(continuation)
		continuation = continuation[1 : len(continuation)-len(start)]
	}
	if len(a.pending) > 0 {
		a.pending = append(a.pending, continuation...)
		sections = a.takeSections(packet, tableID)
	}
	if packet.IsUnitStart() {
		a.pending = slices.Clone(start)
		sections = append(sections, a.takeSections(packet, tableID)...)
	}
	return sections
}

func (a *sectionAssembler) takeSections(packet Packet, tableID byte) (sections []section) {
	for len(a.pending) >= sectionPrefixBytes {
		end := sectionPrefixBytes + decodeLength(a.pending[1:])
		if len(a.pending) < end {
			break
		}
		if a.pending[0] == tableID && end >= sectionHeaderBytes+sectionCRCBytes {
			data := slices.Clip(a.pending[:end-sectionCRCBytes])
			isValid, isCurrent := computeSectionCRC(data) == binary.BigEndian.Uint32(a.pending[len(data):]), data[5]&1 != 0
			a.hasValidCRC = a.hasValidCRC || isValid
			if isCurrent && isValid == a.hasValidCRC {
				sections = append(sections, section{packet.getCounter(), data})
			}
		}
		a.pending = a.pending[end:]
	}
	return sections
}
