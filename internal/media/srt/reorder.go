package srt

import (
	"cmp"
	"slices"
	"time"

	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"
)

const (
	// maxBufferedPackets holds 21 s of a 6 Mbps stream, in 18 MB. Beyond it the caller must wait.
	maxBufferedPackets = 12 << 10
	// The last minFlowWindow packets of a full buffer are delivered and acknowledged one at a time,
	// until the caller sends again. libsrt 1.5.1 wakes its sender only when the acknowledged sequence
	// number rises, and does so before it applies the new window.
	minFlowWindow = 16
	// ackLagPackets is how many further acknowledgements rise after a caller's last packet. A caller that has
	// exhausted any window loses the wake-up of the first one, and a datagram can be lost too.
	ackLagPackets = 3
	// maxBoundCount is half of the sequence numbers that fit in one loss report.
	maxBoundCount = packet.MAX_PAYLOAD_SIZE / 8
)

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
	// acknowledged is the latest result of advanceAck. It is at most next.
	acknowledged circular.Number
	// held is ascending from next. Together with deliveries it has at most maxBufferedPackets.
	held       []heldPacket
	deliveries chan delivery
	// minDeadline extends the deadline of every held packet.
	minDeadline time.Time
	// isCallerBlocked is set from a full buffer until the next new packet.
	isCallerBlocked bool
	// isNodeFull reduces the flow window. Packets that an earlier window allowed are still held.
	isNodeFull bool
}

func getSequence(data packet.Packet) circular.Number { return data.Header().PacketSequenceNumber }

// getFlowWindow returns how many packets the caller may send, from next on.
func (b *reorderBuffer) getFlowWindow() int {
	if b.isNodeFull {
		return max(minBufferedPackets-len(b.deliveries), minFlowWindow)
	}
	return maxBufferedPackets - len(b.deliveries)
}

// getGap returns the missing packets directly before held[index]. end is exclusive.
func (b *reorderBuffer) getGap(index int) (start, end circular.Number) {
	start = b.next
	if index > 0 {
		start = getSequence(b.held[index-1].Packet).Inc()
	}
	return start, getSequence(b.held[index].Packet)
}

func (b *reorderBuffer) hasExpiredGap(now time.Time) bool {
	return len(b.held) > 0 && !getSequence(b.held[0].Packet).Equals(b.next) && b.isExpired(b.held[0], now)
}

func (b *reorderBuffer) isExpired(held heldPacket, now time.Time) bool {
	return !held.deadline.After(now) && !b.minDeadline.After(now)
}

// isOldestMissing reports whether held packets wait for sequence, and for no earlier one.
func (b *reorderBuffer) isOldestMissing(sequence circular.Number) bool {
	return len(b.held) > 0 && sequence.Equals(b.next) && !getSequence(b.held[0].Packet).Equals(b.next)
}

// advanceAck returns the sequence number for an acknowledgement. It rises until it has reached next.
func (b *reorderBuffer) advanceAck() circular.Number {
	if lag := b.next.Distance(b.acknowledged); lag > 0 {
		b.acknowledged = b.next.Sub(min(lag-1, ackLagPackets))
	}
	return b.acknowledged
}

// addPacket ignores a duplicate, a packet that is already lost, and one that does not fit.
func (b *reorderBuffer) addPacket(data packet.Packet, deadline time.Time) {
	if getSequence(data).Lt(b.next) || len(b.held)+len(b.deliveries) >= maxBufferedPackets {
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
	b.held, b.isCallerBlocked = slices.Insert(b.held, index, added), false
}

// deliverPackets delivers the packets up to the first gap whose deadline is after now.
func (b *reorderBuffer) deliverPackets(now time.Time) {
	count := 0
	for _, held := range b.held {
		followsGap := !getSequence(held.Packet).Equals(b.next)
		isFull := b.getFlowWindow() <= minFlowWindow
		b.isCallerBlocked = b.isCallerBlocked || isFull
		if isFull || b.isCallerBlocked && count > 0 && len(b.held)-count < minFlowWindow || followsGap && !b.isExpired(held, now) {
			break
		}
		b.deliverPacket(held.Packet)
		count++
	}
	b.held = slices.Delete(b.held, 0, count)
}

// closeDeliveries first delivers every held packet.
func (b *reorderBuffer) closeDeliveries() {
	for _, held := range b.held {
		b.deliverPacket(held.Packet)
	}
	close(b.deliveries)
}

func (b *reorderBuffer) deliverPacket(data packet.Packet) {
	lostCount := int(getSequence(data).Distance(b.next))
	b.next = getSequence(data).Inc()
	b.deliveries <- delivery{data, lostCount}
}

// reportGaps returns the first and the last sequence number of each gap that it has not returned
// within interval.
func (b *reorderBuffer) reportGaps(now time.Time, interval time.Duration) (bounds []circular.Number) {
	for index := 0; index < len(b.held) && len(bounds) < maxBoundCount; index++ {
		if start, end := b.getGap(index); !start.Equals(end) && now.Sub(b.held[index].reportedAt) >= interval {
			bounds, b.held[index].reportedAt = append(bounds, start, end.Dec()), now
		}
	}
	return bounds
}
