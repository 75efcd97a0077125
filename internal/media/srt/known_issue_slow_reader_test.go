package srt

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueReaderThatAcceptsNothingIsDisconnected(t *testing.T) {
	const message = "the sender still waits for the reader"
	knownissue.ExpectFailure(t, "K1646", message)
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	require.NoError(t, conn.Close()) // The sender ignores the errors of its writes.
	synctest.Test(t, func(t *testing.T) {
		output := &sender{connection: new(connection), payloadBytes: maxPayloadBytes, firstNumber: circular.New(0, packet.MAX_SEQUENCENUMBER)}
		output.conn, output.inbox = conn, make(chan datagram, 1)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		results := make(chan error, 2)
		go func() { results <- output.handleReplies(ctx) }()
		go func() { results <- output.sendData(ctx, make([]byte, 2*maxPayloadBytes)) }()
		for end := time.Now().Add(2 * peerTimeout); len(results) == 0; time.Sleep(keepaliveInterval) {
			require.True(t, time.Now().Before(end), message)
			keepalive := packet.NewPacket(nil)
			keepalive.Header().IsControlPacket, keepalive.Header().ControlType = true, packet.CTRLTYPE_KEEPALIVE
			output.inbox <- datagram{Packet: keepalive}
		}
	})
}
