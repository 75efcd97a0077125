package srt

import (
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/require"
)

func newTestConnection() *connection {
	request := packet.CIFHandshake{SRTHS: &packet.CIFHandshakeExtension{}, InitialPacketSequenceNumber: getTestSequence(0)}
	return newConnection(handshake{caller: caller{conn: &net.UDPConn{}}, request: request}, "")
}

func TestCallerAllocatesLittleBeforeItIsAccepted(t *testing.T) {
	var before, after runtime.MemStats
	connections := make([]*connection, 1000)
	runtime.ReadMemStats(&before)
	for index := range connections {
		connections[index] = newTestConnection()
	}
	runtime.ReadMemStats(&after)
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc)/len(connections), 16<<10)
}

func TestFullNodeSlowsACallerAndLosesNoPacket(t *testing.T) {
	c, sentCount := newTestConnection(), 0
	deliveries := c.acceptCaller()
	c.memory.packetCount.Store(maxNodePackets)
	sendThrough := func(endIndex int) {
		for ; sentCount < endIndex; sentCount++ {
			addTestPackets(&c.buffer, 0, sentCount)
		}
		require.NoError(t, c.handleTick(t.Context(), c.lastPacketTime))
	}
	sendThrough(1)
	sendThrough(3 * minBufferedPackets) // The window of the handshake allows these.
	require.LessOrEqual(t, len(deliveries), minBufferedPackets)
	require.Equal(t, minFlowWindow, c.buffer.getFlowWindow())

	const packetCount = 5 * minBufferedPackets
	receivedCount := 0
	for tickCount := 0; receivedCount < packetCount; tickCount++ {
		require.Less(t, tickCount, 40, "received_count=%d", receivedCount)
		for ; len(deliveries) > 0; receivedCount++ {
			require.Equal(t, getTestSequence(receivedCount), getSequence(<-deliveries))
		}
		sendThrough(min(packetCount+minBufferedPackets, receivedCount+c.buffer.getFlowWindow()))
	}
}

func TestCallerThatIgnoresTheWindowOfAFullNodeIsClosed(t *testing.T) {
	c := newTestConnection()
	c.acceptCaller()
	c.memory.packetCount.Store(2 * maxNodePackets)
	for index := range minBufferedPackets + 1 {
		require.NoError(t, c.chargeMemory())
		addTestPackets(&c.buffer, time.Now().Add(time.Hour).Unix(), 1+index)
	}
	require.ErrorIs(t, c.handleTick(t.Context(), c.lastPacketTime), errNodeMemory)
}
