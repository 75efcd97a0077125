package mediatest

import (
	"slices"

	"github.com/covey-live/baton/internal/media/mpegts"
)

// PadPackets puts zeros before and after each packet: 4 and 0 for M2TS, 0 and 16 for 204-byte packets.
func PadPackets(data []byte, prefixBytes, suffixBytes int) (output []byte) {
	for packet := range slices.Chunk(data, mpegts.PacketBytes) {
		output = append(output, slices.Concat(make([]byte, prefixBytes), packet, make([]byte, suffixBytes))...)
	}
	return output
}

// DeletePackets returns a copy of data without the packets that isDeleted selects.
func DeletePackets(data []byte, isDeleted func(index int, packet mpegts.Packet) bool) (output []byte) {
	for index, packet := range slices.Collect(slices.Chunk(data, mpegts.PacketBytes)) {
		if !isDeleted(index, packet) {
			output = append(output, packet...)
		}
	}
	return output
}
