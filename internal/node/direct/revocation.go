package direct

import (
	"context"
	"time"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

// No lease tells a replaced session of a key reset or a deletion, so it checks for both after each
// revocationCheckInterval and each maxUncheckedBytes, until its connection closes.
const (
	revocationCheckInterval = 500 * time.Millisecond
	maxUncheckedBytes       = 1 << 20
)

// revoke disconnects the encoder after the input that the node has received. It may run on any goroutine.
func (d *disconnectSignals) revoke(cause error) {
	d.revocation.CompareAndSwap(nil, &cause)
	if d.request.LimitInput != nil {
		d.request.LimitInput()
	}
	d.request.Disconnect(media.GracefulError{Cause: cause})
}

// startRevocationChecks sets checkRevocation, and also calls it periodically.
func (s *session) startRevocationChecks() {
	stream, keyGeneration := s.hello.Stream, s.hello.Attributes.KeyGeneration
	s.checkRevocation = func() {
		ctx, cancel := context.WithTimeout(context.Background(), resumeTimeout)
		defer cancel()
		for s.revocation.Load() == nil && !s.isClosing.Load() {
			err := s.handler.Publisher.CheckFencedSession(ctx, stream, s.epoch, keyGeneration)
			switch code := protocol.GetCode(err); {
			case err == nil:
				return
			case code == protocol.CodeTokenRevoked, code == protocol.CodeNotFound:
				s.revoke(err)
			case ctx.Err() != nil:
				s.revoke(protocol.Errorf(protocol.CodeNoQuorum, "the key and the record of stream %q could not be read for %v", stream, resumeTimeout))
			default:
				time.Sleep(resumeRetryInterval)
			}
		}
	}
	go func() {
		for ; s.revocation.Load() == nil && !s.isClosing.Load(); time.Sleep(revocationCheckInterval) {
			s.checkRevocation()
		}
	}()
}
