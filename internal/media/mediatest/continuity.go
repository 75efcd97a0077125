package mediatest

import (
	"fmt"
	"slices"

	"github.com/covey-live/baton/internal/media/mpegts"
)

// ListCounterJumps describes each packet whose continuity counter breaks the sequence of its PID without
// discontinuity_indicator. It checks the tables only with includesTables.
func ListCounterJumps(data []byte, includesTables bool) (jumps []string) {
	var tables mpegts.ProgramScanner
	counters := map[uint16]byte{}
	for index, packet := range slices.Collect(slices.Chunk(mpegts.Packet(data), mpegts.PacketBytes)) {
		tables.ScanPacket(packet)
		pid, counter, step := packet.GetPID(), packet[3]&0x0f, packet[3]>>4&1
		previous, isKnown := counters[pid]
		counters[pid] = counter
		isMarked := packet[3]&0x20 != 0 && packet[4] > 0 && packet[5]&0x80 != 0
		if isKnown && !isMarked && pid != mpegts.NullPID && counter != (previous+step)&0x0f && (includesTables || !tables.IsTable(pid)) {
			jumps = append(jumps, fmt.Sprintf("packet %d of PID %#x has counter %d after %d", index, pid, counter, previous))
		}
	}
	return jumps
}
