package srt

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

const (
	// handshakeSilenceTimeout is six intervals at which libsrt repeats its handshake while it waits.
	handshakeSilenceTimeout = 1500 * time.Millisecond
	// minRepeatCount tells a caller that repeats its handshake from a network that duplicates it.
	minRepeatCount = 2
)

var errHandshakeAbandoned = protocol.Errorf(protocol.CodeTimeout, "the SRT caller's connect timeout expired before the takeover was complete")

// attemptKey is equal for the successive connection attempts of one encoder.
type attemptKey struct {
	host     netip.Addr
	streamID string
}

// attemptTable holds the latest attempt of each encoder, while that waits for its sink.
type attemptTable struct{ connectionsByKey sync.Map }

// openSink cancels the takeover if the caller has stopped waiting, so that it cannot evict a later
// attempt. Silence shows that only for a caller that repeats its handshake. gosrt and RootEncoder
// send it once, and are known to have stopped only when they try again.
func (t *attemptTable) openSink(ctx context.Context, c *connection, handler media.Handler, request media.Request) (sink media.Sink, err error) {
	key := attemptKey{c.address.Addr(), c.request.StreamId}
	t.connectionsByKey.Store(key, c)
	defer t.connectionsByKey.CompareAndDelete(key, c)
	opened := make(chan struct{})
	go func() {
		defer close(opened)
		sink, err = handler.OpenSink(ctx, request)
	}()
	var silence time.Duration // It is counted in ticks, which excludes a stall of this process.
	for ticks, repeatCount := time.Tick(tickInterval), 0; ; {
		select {
		case <-c.inbox:
			silence, repeatCount = 0, repeatCount+1
		case <-ticks:
			latest, _ := t.connectionsByKey.Load(key)
			silence += tickInterval
			if silence >= handshakeSilenceTimeout && (repeatCount >= minRepeatCount || latest != c) {
				request.Disconnect(errHandshakeAbandoned)
			}
		case <-opened:
			return sink, err
		}
	}
}
