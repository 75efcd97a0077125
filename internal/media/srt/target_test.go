package srt

import (
	"context"
	"encoding/binary"
	"net"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/protocol"
)

func dialTestTarget(t *testing.T, server net.Addr, query string, onFailure func(error)) (*Target, error) {
	address, err := url.Parse("srt://" + server.String() + "?conntimeo=60000&peeridletimeo=60000&" + query)
	require.NoError(t, err)
	return DialTarget(t.Context(), address, onFailure)
}

func TestTargetDeliversEveryFrameAlthoughPacketsAreLost(t *testing.T) {
	t.Parallel()
	const passphrase = "a long passphrase"
	address, recorder := startListener(t, passphrase)
	var datagramCount atomic.Int32
	relay := startRelay(t, address, func(datagram []byte) (time.Duration, bool) {
		if isReply := binary.BigEndian.Uint32(datagram[12:]) != 0; isReply && binary.BigEndian.Uint32(datagram) == 1<<31 {
			datagram[headerBytes+5] = 0 // The handshake of libsrt has no key length by default.
		}
		messageNumber, isRetransmitted := parseDataHeader(datagram)
		return 0, datagramCount.Add(1) == 1 || (messageNumber%7 == 3 && !isRetransmitted) // The first is a handshake.
	})
	target, err := dialTestTarget(t, relay, "streamid=news&pbkeylen=32&mss=1300&latency=60000&passphrase="+url.QueryEscape(passphrase), func(error) {})
	require.NoError(t, err)
	frames := mediatest.Demultiplex(t, mediatest.SplitLog(t, mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 30, 25)))...)
	for index := range frames {
		require.NoError(t, target.WriteFrames([]*demux.Frame{&frames[index]}))
	}
	require.NoError(t, target.output.waitUntil(t.Context(), func() bool { return len(target.output.unacked) == 0 }))
	target.Close()
	require.NoError(t, <-recorder.Closed)
	var stored []byte
	for _, chunk := range recorder.Chunks {
		stored = append(stored, chunk.Payload...)
	}
	received := mediatest.Demultiplex(t, protocol.NewChunk(0, stored))
	require.Len(t, received, len(frames))
	require.Equal(t, frames[len(frames)-1].Units, received[len(frames)-1].Units)
}

func TestTargetReportsARefusalAndAClose(t *testing.T) {
	t.Parallel()
	listener, err := gosrt.Listen("srt", "127.0.0.1:0", gosrt.DefaultConfig())
	require.NoError(t, err)
	defer listener.Close()
	accepted := make(chan gosrt.Conn, 1)
	go func() {
		for request, err := listener.Accept2(); err == nil; request, err = listener.Accept2() {
			if request.StreamId() != "#!::r=news" {
				request.Reject(gosrt.REJX_FORBIDDEN)
				continue
			}
			conn, _ := request.Accept() // The caller gets the error.
			accepted <- conn
		}
	}()
	_, err = dialTestTarget(t, listener.Addr(), "streamid=other", nil)
	require.Equal(t, &gosrt.RejectionError{Reason: gosrt.REJX_FORBIDDEN}, err)

	ctx, fail := context.WithCancelCause(t.Context())
	target, err := dialTestTarget(t, listener.Addr(), "streamid=#!::r=news", fail)
	require.NoError(t, err)
	defer target.Close()
	require.NoError(t, (<-accepted).Close())
	<-ctx.Done()
	require.ErrorIs(t, context.Cause(ctx), errReaderClosed)
}
