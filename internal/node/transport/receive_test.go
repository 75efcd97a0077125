package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
)

// startTruncatingProxy forwards the first byteCount bytes of each connection to target, and as many again once
// resume is closed. It returns its address.
func startTruncatingProxy(t *testing.T, target string, byteCount int64, resume <-chan struct{}) string {
	listener, ctx := listenOnLoopback(t), t.Context()
	forwardConnection := func(inbound net.Conn) {
		defer inbound.Close()
		outbound, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer outbound.Close()
		go func() { _, _ = io.Copy(inbound, outbound) }()
		_, _ = io.CopyN(outbound, inbound, byteCount)
		select {
		case <-resume:
			_, _ = io.CopyN(outbound, inbound, byteCount)
		case <-ctx.Done():
		}
		<-ctx.Done()
	}
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			go forwardConnection(inbound)
		}
	}()
	return listener.Addr().String()
}

func TestIncompleteMessageEndsTheMediaSilence(t *testing.T) {
	t.Parallel()
	sender, receiver := newPair(t)
	resume := make(chan struct{})
	receiver.entry.PeerAddress = startTruncatingProxy(t, receiver.entry.PeerAddress, 20<<10, resume)
	startWithOneDialer(sender, receiver)
	sender.sendMessage(receiver, env.LaneMedia, 0, nil)
	receiver.requireMessage(sender, 0)
	sender.sendMessage(receiver, env.LaneMedia, 1, make([]byte, 4<<20))
	getSilence := func() (silence time.Duration) {
		result := make(chan time.Duration, 1)
		receiver.loop.Run(func() { result <- receiver.router.GetMediaSilence(sender.entry.ID) })
		return <-result
	}
	require.Eventually(t, func() bool { return getSilence() > 2*mediaInputInterval }, testTimeout, time.Millisecond)
	resumedAt := time.Now()
	close(resume)
	require.Eventually(t, func() bool { return time.Since(resumedAt) > getSilence() }, testTimeout, time.Millisecond)
	require.Empty(t, receiver.messages)
}
