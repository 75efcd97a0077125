package srt

import (
	"net"
	"testing"
	"time"

	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
)

func TestStallOfTheReceiverIsNoSilenceOfTheCaller(t *testing.T) {
	for expectedError, timeout := range map[error]time.Duration{errPeerTimeout: peerTimeout, media.ErrIdle: media.IdleTimeout} {
		data, keepalive := packet.NewPacket(nil), packet.NewPacket(nil)
		keepalive.Header().IsControlPacket, keepalive.Header().ControlType = true, packet.CTRLTYPE_KEEPALIVE
		request := packet.CIFHandshake{SRTHS: &packet.CIFHandshakeExtension{}, InitialPacketSequenceNumber: getSequence(data)}
		c := newConnection(handshake{caller: caller{conn: &net.UDPConn{}}, request: request}, "")
		deliveries := c.acceptCaller()

		// The first tick after the stall precedes the listener's read of the socket. The second finds a packet from before the stall.
		beforeStall := time.Now()
		now := beforeStall.Add(time.Hour)
		require.NoError(t, c.handleTick(t.Context(), now))
		c.inbox <- datagram{data, beforeStall}
		now = now.Add(tickInterval)
		require.NoError(t, c.handleTick(t.Context(), now))
		require.Len(t, deliveries, 1)
		<-deliveries

		for range timeout / tickInterval {
			now = now.Add(tickInterval)
			if timeout == media.IdleTimeout {
				c.inbox <- datagram{keepalive, now}
			}
			require.NoError(t, c.handleTick(t.Context(), now))
		}
		require.ErrorIs(t, c.handleTick(t.Context(), now.Add(tickInterval)), expectedError)
	}
}
