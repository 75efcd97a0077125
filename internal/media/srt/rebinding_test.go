package srt

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
)

// startRebindingRelay is a NAT that forgets its mapping after packetCount packets from the caller.
func startRebindingRelay(t *testing.T, server net.Addr, packetCount int) net.Addr {
	inside, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { inside.Close() })
	var caller atomic.Value
	var outsides [2]net.Conn
	var currentIndex atomic.Int32
	for index := range outsides {
		outsides[index], err = net.Dial("udp", server.String())
		require.NoError(t, err)
		t.Cleanup(func() { outsides[index].Close() })
		go func() {
			for buffer := make([]byte, gosrt.MAX_MSS_SIZE); ; {
				count, err := outsides[index].Read(buffer)
				if err != nil {
					return
				}
				if int(currentIndex.Load()) == index {
					_, _ = inside.WriteTo(buffer[:count], caller.Load().(net.Addr))
				}
			}
		}()
	}
	go func() {
		for buffer := make([]byte, gosrt.MAX_MSS_SIZE); ; packetCount-- {
			count, source, err := inside.ReadFrom(buffer)
			if err != nil {
				return
			}
			if caller.Store(source); packetCount == 0 {
				currentIndex.Store(1)
			}
			_, _ = outsides[currentIndex.Load()].Write(buffer[:count])
		}
	}()
	return inside.LocalAddr()
}

func TestLibsrtDeliversEverythingAcrossAChangeOfItsPort(t *testing.T) {
	t.Parallel()
	address, recorder := startListener(t, "")
	input := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 700, 25))
	requireLibsrtDelivery(t, startRebindingRelay(t, address, 100), recorder, "", input, 5*time.Millisecond)
}

func TestOtherPortCountsOnlyForASilentCallerAndWithinTheWindow(t *testing.T) {
	own, other := netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.1:2")
	for name, test := range map[string]struct {
		sequence       uint32
		isCallerSilent bool
		expected       netip.AddrPort
		expectedCount  int
	}{
		"the caller has moved":         {1000, true, other, 1},
		"the caller sends keepalives":  {1000, false, own, 0},
		"the sequence number is wrong": {1000 + 2*maxBufferedPackets, true, own, 0},
	} {
		request := packet.CIFHandshake{SRTHS: &packet.CIFHandshakeExtension{}, InitialPacketSequenceNumber: circular.New(1000, packet.MAX_SEQUENCENUMBER)}
		c := newConnection(handshake{caller: caller{conn: &net.UDPConn{}, address: own}, request: request}, "")
		deliveries, startTime := c.acceptCaller(), time.Now()
		for elapsed := time.Duration(0); elapsed < 4*time.Second; elapsed += tickInterval {
			now, data, keepalive := startTime.Add(elapsed), packet.NewPacket(nil), packet.NewPacket(nil)
			data.Header().PacketSequenceNumber = circular.New(test.sequence, packet.MAX_SEQUENCENUMBER)
			c.inbox <- datagram{data, now, other}
			if !test.isCallerSilent && elapsed%time.Second == 0 {
				keepalive.Header().IsControlPacket, keepalive.Header().ControlType = true, packet.CTRLTYPE_KEEPALIVE
				c.inbox <- datagram{keepalive, now, own}
			}
			require.NoError(t, c.handleTick(t.Context(), now), name)
		}
		require.Equal(t, test.expected, c.address, name)
		require.Len(t, deliveries, test.expectedCount, name)
	}
}
