package srt

import (
	"cmp"
	"slices"
	"time"

	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"
)

// maxBufferedPackets holds 21 s of a 6 Mbps stream, in 18 MB. Beyond it the caller must wait, and
// drops what becomes older than the latency.
const maxBufferedPackets = 12 << 10

// delivery is a data packet in sequence order.
type delivery struct {
	packet.Packet
	// lostCount is the number of packets that are missing directly before this one.
	lostCount int
}

// heldPacket is a data packet that follows a missing one.
type heldPacket struct {
	packet.Packet
	// deadline ends the wait for the packets before this one.
	deadline time.Time
	// reportedAt is when the packets directly before this one were last reported missing.
	reportedAt time.Time
}

// reorderBuffer restores the order of data packets. It reads no clock, and never blocks.
type reorderBuffer struct {
	// next is the first sequence number that is neither delivered nor lost.
	next circular.Number
	// held is ascending from next. Together with deliveries it has at most maxBufferedPackets.
	held       []heldPacket
	deliveries chan delivery
}

func getSequence(data packet.Packet) circular.Number { return data.Header().PacketSequenceNumber }

func (b *reorderBuffer) countFreeSlots() int {
	return maxBufferedPackets - len(b.held) - len(b.deliveries)
}

// addPacket ignores a duplicate, a packet that is already lost, and one that does not fit.
func (b *reorderBuffer) addPacket(data packet.Packet, deadline time.Time) {
	if getSequence(data).Lt(b.next) || b.countFreeSlots() == 0 {
		return
	}
	index, isDuplicate := slices.BinarySearchFunc(b.held, getSequence(data).Distance(b.next), func(held heldPacket, distance uint32) int {
		return cmp.Compare(getSequence(held.Packet).Distance(b.next), distance)
	})
	if isDuplicate {
		return
	}
	added := heldPacket{Packet: data, deadline: deadline}
	if index < len(b.held) {
		added.deadline, added.reportedAt = b.held[index].deadline, b.held[index].reportedAt
	}
	b.held = slices.Insert(b.held, index, added)
}

// deliverPackets delivers the packets up to the first gap whose deadline is after now.
func (b *reorderBuffer) deliverPackets(now time.Time) {
	count := 0
	for _, held := range b.held {
		lostCount := int(getSequence(held.Packet).Distance(b.next))
		if lostCount > 0 && held.deadline.After(now) {
			break
		}
		b.next = getSequence(held.Packet).Inc()
		b.deliveries <- delivery{held.Packet, lostCount}
		count++
	}
	b.held = slices.Delete(b.held, 0, count)
}

// reportGaps returns the first and the last sequence number of each gap that it has not returned
// within interval.
func (b *reorderBuffer) reportGaps(now time.Time, interval time.Duration) (bounds []circular.Number) {
	const maxBoundCount = packet.MAX_PAYLOAD_SIZE / 8 // Half of what fits in one packet.
	expected := b.next
	for index := 0; index < len(b.held) && len(bounds) < maxBoundCount; index++ {
		held := &b.held[index]
		sequence := getSequence(held.Packet)
		if !sequence.Equals(expected) && now.Sub(held.reportedAt) >= interval {
			bounds, held.reportedAt = append(bounds, expected, sequence.Dec()), now
		}
		expected = sequence.Inc()
	}
	return bounds
}
