package srt

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// startNAT forwards the datagrams of one caller, and replaces its mapping after every 40 data packets, twice.
func startNAT(t *testing.T, server net.Addr) net.Addr {
	const packetsPerMapping, mappingCount = 40, 3
	var sockets [1 + mappingCount]*net.UDPConn
	for index := range sockets {
		opened, err := openSocket("127.0.0.1:0")
		require.NoError(t, err)
		sockets[index] = opened.conn
		t.Cleanup(func() { opened.conn.Close() })
	}
	var callerAddress atomic.Value
	var dataCount atomic.Int64
	getMapping := func() *net.UDPConn { return sockets[1+min(dataCount.Load()/packetsPerMapping, mappingCount-1)] }
	for index, socket := range sockets {
		go func() {
			for buffer := make([]byte, gosrt.MAX_MSS_SIZE); ; {
				switch count, source, err := socket.ReadFrom(buffer); {
				case err != nil:
					return
				case index == 0:
					callerAddress.Store(source)
					if isData := buffer[0]&0x80 == 0; isData {
						dataCount.Add(1)
					}
					_, _ = getMapping().WriteTo(buffer[:count], server)
				case socket == getMapping():
					_, _ = sockets[0].WriteTo(buffer[:count], callerAddress.Load().(net.Addr))
				}
			}
		}()
	}
	return sockets[0].LocalAddr()
}

func TestConnectionFollowsANewPortOfItsCaller(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	address, recorder := startListener(t, "")
	input := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 100, 25))
	require.Greater(t, len(input), 80*testPayloadBytes)
	requireLibsrtDelivery(t, startNAT(t, address), recorder, "", input, 0)
}

func TestOtherPortNeedsCurrentDataAndASilentCaller(t *testing.T) {
	proven, other := netip.MustParseAddrPort("192.0.2.1:1000"), netip.MustParseAddrPort("192.0.2.1:2000")
	for name, test := range map[string]struct {
		silence                time.Duration
		sequenceDistance       uint32
		isShutdown, isAdmitted bool
	}{
		"rebinding":               {silence: minRebindingSilence, sequenceDistance: 100, isAdmitted: true},
		"the caller sends":        {silence: minRebindingSilence - 1},
		"another sequence number": {silence: time.Second, sequenceDistance: maxBufferedPackets + 2},
		"shutdown":                {silence: time.Second, isShutdown: true},
	} {
		request := packet.CIFHandshake{SRTHS: &packet.CIFHandshakeExtension{}, InitialPacketSequenceNumber: getSequence(packet.NewPacket(nil))}
		c, startTime := newConnection(handshake{caller: caller{conn: &net.UDPConn{}, address: proven}, request: request}, ""), time.Now()
		c.acceptCaller()
		c.handleDatagram(datagram{packet.NewPacket(nil), startTime})
		received := packet.NewPacket(nil)
		header := received.Header()
		header.Addr, header.PacketSequenceNumber = net.UDPAddrFromAddrPort(other), header.PacketSequenceNumber.Add(1+test.sequenceDistance)
		header.IsControlPacket, header.ControlType = test.isShutdown, packet.CTRLTYPE_SHUTDOWN
		c.handleDatagram(datagram{received, startTime.Add(test.silence)})
		require.Equal(t, test.isAdmitted, c.address == other, name)
		require.Equal(t, test.isAdmitted, len(c.buffer.held) == 2, name)
		require.False(t, c.hasCallerClosed.Load(), name)

		c.handleDatagram(datagram{packet.NewPacket(nil), startTime.Add(test.silence)})
		require.Equal(t, proven, c.address, name)
	}
}

func TestOnlyAPublisherGetsPacketsFromAnotherPortOfItsHost(t *testing.T) {
	publisher, reader := connectionKey{netip.MustParseAddrPort("192.0.2.1:1000"), 1}, connectionKey{netip.MustParseAddrPort("192.0.2.1:1001"), 2}
	inbox := make(chan datagram, 1)
	l := &listener{inboxes: map[connectionKey]chan<- datagram{publisher: inbox, reader: inbox}, publisherInboxes: map[hostKey]chan<- datagram{publisher.omitPort(): inbox}}
	for source, socketID := range map[string]uint32{"192.0.2.2:1000": 1, "192.0.2.1:2000": 2, "192.0.2.1:2001": 3} {
		require.False(t, l.forwardPacket(connectionKey{netip.MustParseAddrPort(source), socketID}, packet.NewPacket(nil)), source)
	}
	require.Empty(t, inbox)
	l.forwardPacket(connectionKey{netip.MustParseAddrPort("192.0.2.1:2000"), 1}, packet.NewPacket(nil))
	require.Equal(t, "192.0.2.1:2000", (<-inbox).Header().Addr.String())
}
