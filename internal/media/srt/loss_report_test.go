package srt

import (
	"slices"
	"testing"
	"time"

	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/require"
)

// modelCaller sends 6 packets per tick, and resends every reported one, over a link with a drop-tail queue.
type modelCaller struct {
	linkPacketsPerTick, maxQueuePackets int
	// The link drops everything for outageTicks from tick 20 on. With discardsOutage those packets are never resent.
	outageTicks    int
	discardsOutage bool
	// lossInterval, if not 0, drops the first transmission of each packet whose index it divides.
	lossInterval int
}

type modelResult struct {
	// duplicateCount packets crossed the link twice. A frame is the packets of one tick.
	lostCount, duplicateCount, intactFrameCount int
}

func (m modelCaller) sendMinute(t *testing.T) (result modelResult) {
	const packetsPerTick, outageStartTick, packetCount = 6, 20, 7200
	c, hasArrived := newTestConnection(), map[uint32]bool{}
	deliveries := c.acceptCaller()
	isInOutage := func(tick int) bool { return tick >= outageStartTick && tick < outageStartTick+m.outageTicks }
	var queue []packet.Packet
	for tick, endedCount, runLength := 0, 0, 0; endedCount < packetCount; tick++ {
		require.Less(t, tick, 2*packetCount/packetsPerTick)
		sendPacket := func(header packet.PacketHeader) {
			if len(queue) < m.maxQueuePackets && !isInOutage(tick) {
				queue = append(queue, packet.NewPacket(nil))
				*queue[len(queue)-1].Header() = header
			}
		}
		receivedCount := 0
		for dataCount := 0; receivedCount < len(queue) && dataCount < m.linkPacketsPerTick; receivedCount++ {
			if header := queue[receivedCount].Header(); !header.IsControlPacket {
				dataCount++
				if hasArrived[header.PacketSequenceNumber.Val()] {
					result.duplicateCount++
				}
				hasArrived[header.PacketSequenceNumber.Val()] = true
			}
			c.handleDatagram(datagram{queue[receivedCount], c.recoveryTime})
		}
		queue = slices.Delete(queue, 0, receivedCount)
		for c.deliverPackets(); len(deliveries) > 0; {
			next := <-deliveries
			result.lostCount, endedCount = result.lostCount+next.lostCount, endedCount+next.lostCount+1
			runLength++
			if next.lostCount > 0 {
				runLength = 1
			}
			if endedCount%packetsPerTick == 0 && runLength >= packetsPerTick {
				result.intactFrameCount++
			}
		}
		c.sendAck(c.recoveryTime)
		sendPacket(packet.PacketHeader{IsControlPacket: true, ControlType: packet.CTRLTYPE_ACKACK, TypeSpecific: c.ackNumber})
		for bounds := range slices.Chunk(c.selectGaps(receivedCount), 2) {
			for sequence := bounds[0]; sequence.Lte(bounds[1]); sequence = sequence.Inc() {
				if !m.discardsOutage || !isInOutage(int(sequence.Distance(getTestSequence(0)))/packetsPerTick) {
					sendPacket(packet.PacketHeader{PacketSequenceNumber: sequence})
				}
			}
		}
		for index := tick * packetsPerTick; index < (tick+1)*packetsPerTick; index++ {
			if m.lossInterval == 0 || index%m.lossInterval != 0 {
				sendPacket(packet.PacketHeader{PacketSequenceNumber: getTestSequence(index)})
			}
		}
		c.recoveryTime = c.recoveryTime.Add(tickInterval)
	}
	return result
}

func TestNearlyFullLinkRecoversAnOutageWithoutDuplicates(t *testing.T) {
	for _, maxQueuePackets := range []int{40, 280} {
		for _, outage := range []time.Duration{time.Second, 3 * time.Second} {
			result := modelCaller{linkPacketsPerTick: 7, maxQueuePackets: maxQueuePackets, outageTicks: int(outage / tickInterval)}.sendMinute(t)
			require.Zero(t, result.lostCount, "queue=%d outage=%v", maxQueuePackets, outage)
			require.Zero(t, result.duplicateCount, "queue=%d outage=%v", maxQueuePackets, outage)
		}
	}
}

func TestDiscardedPacketsDoNotStarveLaterRequests(t *testing.T) {
	result := modelCaller{linkPacketsPerTick: 100, maxQueuePackets: 100, outageTicks: 60, discardsOutage: true, lossInterval: 10}.sendMinute(t)
	require.Equal(t, 360, result.lostCount)
}

func TestLinkBelowTheBitrateKeepsMostOfTheFramesThatItCanCarry(t *testing.T) {
	const maxFrameCount = 1200 * 4 / 6
	require.Greater(t, modelCaller{linkPacketsPerTick: 4, maxQueuePackets: 40}.sendMinute(t).intactFrameCount, maxFrameCount*3/4)
}

func TestLinkBelowTheBitrateLosesNoPacketThatItsCallerResends(t *testing.T) {
	require.Zero(t, modelCaller{linkPacketsPerTick: 4, maxQueuePackets: 40}.sendMinute(t).lostCount)
}

func TestOnlyTheRecoveryOfTheOldestPacketExtendsTheRecoveryTimeout(t *testing.T) {
	const recoveryTickCount, timeoutTickCount = int(8 * time.Second / tickInterval), int(minRecoveryTimeout / tickInterval)
	for recoveredIndex, expectedTickCount := range map[int]int{0: recoveryTickCount + timeoutTickCount, 1: timeoutTickCount} {
		c := newTestConnection()
		c.acceptCaller()
		for tick := range expectedTickCount + 1 {
			require.False(t, c.buffer.next.Gt(getTestSequence(1)), "recovered_index=%d tick=%d", recoveredIndex, tick)
			data := packet.NewPacket(nil)
			data.Header().PacketSequenceNumber = getTestSequence(2)
			if tick == recoveryTickCount {
				data.Header().PacketSequenceNumber = getTestSequence(recoveredIndex)
			}
			c.inbox <- datagram{data, c.lastPacketTime}
			require.NoError(t, c.handleTick(t.Context(), c.lastPacketTime))
			if tick == recoveryTickCount-1 {
				require.False(t, c.isLinkIdle.Load(), "packets that wait for a missing one are a backlog")
			}
		}
		require.Equal(t, getTestSequence(3), c.buffer.next, "recovered_index=%d", recoveredIndex)
	}
}

func TestGapOfAnyLengthEndsAfterTheRecoveryTimeout(t *testing.T) {
	for _, missingCount := range []int{1, 1000} {
		c := newTestConnection()
		deliveries := c.acceptCaller()
		for range 10*time.Second/tickInterval + 1 {
			require.Empty(t, deliveries, "missing_count=%d", missingCount)
			data := packet.NewPacket(nil)
			data.Header().PacketSequenceNumber = getTestSequence(missingCount)
			c.inbox <- datagram{data, c.lastPacketTime}
			require.NoError(t, c.handleTick(t.Context(), c.lastPacketTime))
		}
		require.Len(t, deliveries, 1, "missing_count=%d", missingCount)
	}
}

func TestNoPacketIsRequestedInTheLastRoundTripOfItsGap(t *testing.T) {
	for remainingTime, expectedBoundCount := range map[time.Duration]int{initialRoundTrip + tickInterval: 2, initialRoundTrip: 0} {
		c, data := newTestConnection(), packet.NewPacket(nil)
		c.acceptCaller()
		c.losses.handleAckReply(0)
		data.Header().PacketSequenceNumber = getTestSequence(1)
		c.buffer.addPacket(data, c.recoveryTime.Add(remainingTime))
		require.Len(t, c.selectGaps(1), expectedBoundCount, "remaining_time=%v", remainingTime)
	}
}
