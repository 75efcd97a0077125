package srt

import (
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/require"
)

// getTestSequence wraps around at index 4.
func getTestSequence(index int) circular.Number {
	return circular.New(uint32(index-4)&packet.MAX_SEQUENCENUMBER, packet.MAX_SEQUENCENUMBER)
}

func newTestBuffer() *reorderBuffer {
	return &reorderBuffer{next: getTestSequence(0), deliveries: make(chan delivery, maxBufferedPackets)}
}

func addTestPackets(buffer *reorderBuffer, deadlineSeconds int64, indexes ...int) {
	for _, index := range indexes {
		data := packet.NewPacket(nil)
		data.Header().PacketSequenceNumber = getTestSequence(index)
		buffer.addPacket(data, time.Unix(deadlineSeconds, 0))
	}
}

func TestPacketsAreDeliveredOnceAndInOrderBeforeTheirDeadline(t *testing.T) {
	buffer := newTestBuffer()
	for _, index := range rand.New(rand.NewPCG(1, 0)).Perm(200) {
		addTestPackets(buffer, 1, index/2)
		buffer.deliverPackets(time.Unix(0, 0))
	}
	require.Len(t, buffer.deliveries, 100)
	for index := range 100 {
		require.Equal(t, getTestSequence(index), getSequence(<-buffer.deliveries))
	}
}

func TestGapsAreReportedUntilTheirDeadline(t *testing.T) {
	buffer := newTestBuffer()
	addTestPackets(buffer, 5, 7)
	addTestPackets(buffer, 6, 2)
	expected := []circular.Number{getTestSequence(0), getTestSequence(1), getTestSequence(3), getTestSequence(6)}
	require.Equal(t, expected, buffer.reportGaps(time.Unix(1, 0), 2*time.Second))
	require.Empty(t, buffer.reportGaps(time.Unix(2, 0), 2*time.Second))
	buffer.deliverPackets(time.Unix(4, 0))
	require.Equal(t, expected, buffer.reportGaps(time.Unix(4, 0), 2*time.Second))

	buffer.deliverPackets(time.Unix(5, 0))
	require.Len(t, buffer.deliveries, 2)
	require.Equal(t, []int{2, 4}, []int{(<-buffer.deliveries).lostCount, (<-buffer.deliveries).lostCount})
}

func TestFullBufferAcknowledgesOnlyWhatItHolds(t *testing.T) {
	buffer := newTestBuffer()
	for index := range maxBufferedPackets + 10 {
		addTestPackets(buffer, 1, index)
		buffer.deliverPackets(time.Unix(0, 0))
	}
	require.Equal(t, getTestSequence(maxBufferedPackets-minFlowWindow), buffer.next)
	require.Equal(t, minFlowWindow, buffer.getFlowWindow())

	for range len(buffer.deliveries) {
		<-buffer.deliveries
	}
	for index := range minFlowWindow / 2 {
		buffer.deliverPackets(time.Unix(0, 0))
		require.Equal(t, getTestSequence(maxBufferedPackets-minFlowWindow+index+1), buffer.next, "each acknowledgement must wake a blocked caller")
	}
	buffer.closeDeliveries()
	require.Equal(t, getTestSequence(maxBufferedPackets), buffer.next)
}

func TestAcknowledgementsKeepRisingAfterACallerHasExhaustedItsWindow(t *testing.T) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer socket.Close()
	request := packet.CIFHandshake{SRTHS: &packet.CIFHandshakeExtension{}, InitialPacketSequenceNumber: getTestSequence(0)}
	c := newConnection(handshake{caller: caller{conn: socket, address: socket.LocalAddr().(*net.UDPAddr).AddrPort()}, request: request}, "")
	deliveries := c.acceptCaller()
	const packetCount = 100
	for index := range packetCount {
		addTestPackets(&c.buffer, 1, index)
	}
	var acknowledged []circular.Number
	for len(acknowledged) < 5 {
		require.NoError(t, c.handleTick(t.Context(), time.Now()))
		encoded := make([]byte, 1500)
		byteCount, err := socket.Read(encoded)
		require.NoError(t, err)
		received, err := packet.NewPacketFromData(socket.LocalAddr(), encoded[:byteCount])
		require.NoError(t, err)
		if ack := new(packet.CIFACK); received.Header().ControlType == packet.CTRLTYPE_ACK {
			require.NoError(t, received.UnmarshalCIF(ack))
			acknowledged = append(acknowledged, ack.LastACKPacketSequenceNumber)
		}
	}
	require.Len(t, deliveries, packetCount)
	require.Equal(t, []circular.Number{getTestSequence(97), getTestSequence(98), getTestSequence(99), getTestSequence(100), getTestSequence(100)}, acknowledged)
}
