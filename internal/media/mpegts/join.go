package mpegts

import (
	"bytes"
	"slices"
)

const (
	discontinuityIndicator = 0x80
	// maxAddedBytes keeps a marked chunk within its size limit. It allows for 256 tracks.
	maxAddedBytes = 256 * PacketBytes
)

// JoinMarker sets discontinuity_indicator where the packets of a PID follow those of another source, whose
// continuity counters are unrelated. A demuxer otherwise takes the jump for a loss, and the frame before
// it for corrupt. The zero value marks nothing.
//
// A PID that continues in the middle of a PES packet or section is not marked, since a jump there is a loss.
type JoinMarker struct {
	// pending has a bit for each PID whose next packet follows a join.
	pending [(NullPID + 1) / 8]byte
}

// JoinAll declares a join before the next packet of every PID.
func (m *JoinMarker) JoinAll() {
	for index := range m.pending {
		m.pending[index] = 0xff
	}
}

// JoinPID declares a join before the next packet of pid.
func (m *JoinMarker) JoinPID(pid uint16) { m.pending[pid/8] |= 1 << (pid % 8) }

// MarkPackets returns packets itself if none of them follows a join, and otherwise a marked copy, which may have further packets.
func (m *JoinMarker) MarkPackets(packets []byte) []byte {
	var marked []byte
	copiedBytes := 0
	for start := 0; start+PacketBytes <= len(packets) && len(marked)-copiedBytes < maxAddedBytes; start += PacketBytes {
		packet := Packet(packets[start : start+PacketBytes])
		pid := packet.GetPID()
		bit := m.pending[pid/8] & (1 << (pid % 8))
		m.pending[pid/8] ^= bit
		if bit != 0 && pid != NullPID && (packet.IsUnitStart() || packet.GetPayload() == nil) {
			marked = append(append(marked, packets[copiedBytes:start]...), packet.markDiscontinuity()...)
			copiedBytes = start + PacketBytes
		}
	}
	if marked == nil {
		return packets
	}
	return append(marked, packets[copiedBytes:]...)
}

// markDiscontinuity returns a copy of p with the indicator. If p has no room for it, a packet without payload precedes p.
func (p Packet) markDiscontinuity() []byte {
	const adaptationFlag, fieldBytes = 0x20, 2
	switch {
	case p.hasAdaptationField() && p[4] > 0:
		marked := bytes.Clone(p)
		marked[5] |= discontinuityIndicator
		return marked
	case !p.hasAdaptationField() && p.countSectionStuffing() >= fieldBytes:
		return slices.Concat(p[:3], []byte{p[3] | adaptationFlag, fieldBytes - 1, discontinuityIndicator}, p[packetHeaderBytes:PacketBytes-fieldBytes])
	}
	// A packet without payload repeats the counter of its predecessor.
	header := []byte{SyncByte, p[1] & (NullPID >> 8), p[2], adaptationFlag | (p.getCounter()-1)%counterModulus, maxPayloadBytes - 1, discontinuityIndicator}
	return slices.Concat(header, bytes.Repeat([]byte{stuffingByte}, PacketBytes-len(header)), p)
}

// countSectionStuffing returns 0 unless the payload is one section and stuffing. The start of a PES packet reads as a longer section.
func (p Packet) countSectionStuffing() int {
	payload := p.GetPayload()
	if len(payload) <= sectionPrefixBytes || payload[0] != 0 {
		return 0
	}
	rest := skipBytes(payload, 1+sectionPrefixBytes+decodeLength(payload[2:]))
	if bytes.Count(rest, []byte{stuffingByte}) < len(rest) {
		return 0
	}
	return len(rest)
}
