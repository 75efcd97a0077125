package mpegts

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

const (
	muxerPMTPID, muxerFirstPID = 0x1000, 0x100
	// ETSI TR 101 290 allows 500 ms between tables, and 100 ms between PCRs.
	tableIntervalTicks, pcrIntervalTicks = ClockRate / 4, ClockRate / 20
	// pcrDelayTicks covers the audio that ffmpeg collects in one PES packet, which arrives that late.
	pcrDelayTicks   = 4 * ClockRate / 10
	privateStreamID = 0xbd
)

var stuffing = bytes.Repeat([]byte{stuffingByte}, maxPayloadBytes)

// Muxer writes one program. A track's PID depends only on its index, so a receiver keeps its tracks
// when the encoder changes. The zero value is ready for use.
type Muxer struct {
	entries []Entry
	// counters has the next continuity_counter of each PID.
	counters             map[uint16]byte
	version              byte
	pcrPID               uint16
	tableTicks, pcrTicks int64
}

// Payload is the content of one PES packet.
type Payload struct {
	// Entries describes the program. A zero Entry is an unused index.
	Entries                        []Entry
	TrackIndex                     int
	DecodeTicks, PresentationTicks int64
	// IsKeyframe reports that a decoder of this track can start at Data.
	IsKeyframe bool
	Data       []byte
}

// AppendPayload appends the packets of payload, after the tables and the PCR that are due.
func (m *Muxer) AppendPayload(output []byte, payload Payload) []byte {
	output, _ = m.WritePayload(output, payload, math.MaxInt, nil) // Only flush fails.
	return output
}

// WritePayload is AppendPayload with a bounded output: whenever that exceeds flushBytes, it passes the first flushBytes
// to flush and removes them. After an error of flush the Muxer is not usable.
func (m *Muxer) WritePayload(output []byte, payload Payload, flushBytes int, flush func([]byte) error) ([]byte, error) {
	entry, pid := payload.Entries[payload.TrackIndex], uint16(muxerFirstPID+payload.TrackIndex)
	isChanged := !slices.Equal(m.entries, payload.Entries)
	if isChanged {
		m.setEntries(payload.Entries)
	}
	if isChanged || (payload.IsKeyframe && entry.Codec.IsVideo) || payload.DecodeTicks >= m.tableTicks+tableIntervalTicks {
		output, m.tableTicks = m.appendTables(output), payload.DecodeTicks
	}
	var field []byte
	switch {
	case pid == m.pcrPID:
		field = m.advancePCR(payload.DecodeTicks)
	case payload.DecodeTicks >= m.pcrTicks+pcrIntervalTicks:
		output = appendPacketHeader(output, m.pcrPID, m.counters[m.pcrPID]-1, false, m.advancePCR(payload.DecodeTicks), 0)
		fallthrough
	default:
		field = []byte{0}
	}
	if payload.IsKeyframe {
		field[0] |= 0x40
	}
	counter, header, data := m.counters[pid], encodePESHeader(entry, payload), payload.Data
	for ; len(header)+len(data) > 0; counter++ {
		dataBytes := min(len(data), maxPayloadBytes-len(header)-len(field)-min(len(field), 1))
		output = appendPacketHeader(output, pid, counter, header != nil, field, len(header)+dataBytes)
		output = append(append(output, header...), data[:dataBytes]...)
		header, field, data = nil, nil, data[dataBytes:]
		for len(output) > flushBytes {
			err := flush(output[:flushBytes])
			if err != nil {
				return nil, err
			}
			output = slices.Delete(output, 0, flushBytes)
		}
	}
	m.counters[pid] = counter
	return output, nil
}

func (m *Muxer) setEntries(entries []Entry) {
	if m.counters == nil {
		m.counters = map[uint16]byte{}
	} else if !slices.EqualFunc(m.entries, entries, func(a, b Entry) bool { return a.StreamType == b.StreamType && a.Descriptors == b.Descriptors }) {
		m.version++
	}
	m.entries = entries
	m.pcrPID = uint16(muxerFirstPID + slices.IndexFunc(entries, func(entry Entry) bool { return entry != Entry{} }))
}

// advancePCR returns an adaptation field, without its length.
func (m *Muxer) advancePCR(decodeTicks int64) []byte {
	const pcrFlag, reservedBits = 0x10, 0x7e
	m.pcrTicks = max(m.pcrTicks, decodeTicks)
	base := m.pcrTicks - pcrDelayTicks
	return append(binary.BigEndian.AppendUint32([]byte{pcrFlag}, uint32(base>>1)), byte(base)<<7|reservedBits, 0)
}

func (m *Muxer) appendTables(output []byte) []byte {
	const programNumber, reservedPIDBits, reservedLengthBits = 1, 0xe000, 0xf000
	pat := binary.BigEndian.AppendUint16([]byte{patTableID, 0, 0, 0, 1, 0xc1, 0, 0, 0, programNumber}, reservedPIDBits|muxerPMTPID)
	pmt := binary.BigEndian.AppendUint16([]byte{pmtTableID, 0, 0, 0, programNumber, 0xc1 | m.version<<1, 0, 0}, reservedPIDBits|m.pcrPID)
	pmt = binary.BigEndian.AppendUint16(pmt, reservedLengthBits)
	for index, entry := range m.entries {
		if entry != (Entry{}) {
			pmt = binary.BigEndian.AppendUint16(append(pmt, entry.StreamType), uint16(reservedPIDBits|muxerFirstPID+index))
			pmt = append(binary.BigEndian.AppendUint16(pmt, uint16(reservedLengthBits|len(entry.Descriptors))), entry.Descriptors...)
		}
	}
	return m.appendSection(m.appendSection(output, PATPID, pat), muxerPMTPID, pmt)
}

func (m *Muxer) appendSection(output []byte, pid uint16, data []byte) []byte {
	for packet := range slices.Chunk(section{data: data}.encodePackets(pid), PacketBytes) {
		packet[3] = packet[3]&0xf0 | m.counters[pid]%counterModulus
		m.counters[pid]++
		output = append(output, packet...)
	}
	return output
}

func encodePESHeader(entry Entry, payload Payload) PESHeader {
	header := PESHeader{0, 0, 1, audioStreamID, 0, 0, 0x84, 0x80, timestampBytes, 0x20, 0, 0, 0, 0}
	switch {
	case entry.Codec.IsVideo:
		header[len(StartCode)] = videoStreamID
	case entry.StreamType == privateStreamType || entry.StreamType >= 0x80:
		header[len(StartCode)] = privateStreamID
	}
	// The format has no DTS above the PTS. A receiver then derives it.
	if payload.DecodeTicks < payload.PresentationTicks {
		header = append(header[:pesFlagsIndex], 0xc0, 2*timestampBytes, 0x30, 0, 0, 0, 0, 0x10, 0, 0, 0, 0)
		putTimestamp(header[len(header)-timestampBytes:], payload.DecodeTicks)
	}
	putTimestamp(header[pesHeaderLengthIndex+1:], payload.PresentationTicks)
	// With a length, a receiver need not wait for the next PES packet.
	if length := len(header) - pesLengthIndex - 2 + len(payload.Data); length <= math.MaxUint16 {
		binary.BigEndian.PutUint16(header[pesLengthIndex:], uint16(length))
	}
	return header
}

// appendPacketHeader appends all of a packet but its last payloadBytes.
func appendPacketHeader(output []byte, pid uint16, counter byte, isUnitStart bool, field []byte, payloadBytes int) []byte {
	control := counter % counterModulus
	if isUnitStart {
		pid |= 0x4000
	}
	if payloadBytes > 0 {
		control |= 0x10
	}
	if payloadBytes == maxPayloadBytes {
		return append(output, SyncByte, byte(pid>>8), byte(pid), control)
	}
	fieldBytes := maxPayloadBytes - payloadBytes - 1
	if len(field) == 0 && fieldBytes > 0 {
		field = []byte{0}
	}
	output = append(output, SyncByte, byte(pid>>8), byte(pid), control|0x20, byte(fieldBytes))
	return append(append(output, field...), stuffing[:fieldBytes-len(field)]...)
}
