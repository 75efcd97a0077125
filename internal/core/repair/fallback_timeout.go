package repair

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// maxConcurrentFallbackEnds allows about 10 per second, at four round trips of 100 ms each.
const maxConcurrentFallbackEnds = 4

// fallbackTimeout lets an acceptor end a disconnected stream that its coordinator has not ended in time. That node may have
// restarted or missed the record, or its link may carry heartbeats but be too slow for a takeover.
type fallbackTimeout struct {
	disconnection disconnection
	timer         env.Timer
}

// updateFallbackTimeout follows each record that this node accepts.
func (s *Service) updateFallbackTimeout(stream string, accepted record.Record) {
	current := identifyDisconnection(accepted)
	if previous, found := s.fallbackTimeouts[stream]; found {
		if isAwaitingReconnect(accepted) && previous.disconnection == current {
			return
		}
		previous.timer.Stop()
		delete(s.fallbackTimeouts, stream)
	}
	if isAwaitingReconnect(accepted) {
		s.fallbackTimeouts[stream] = &fallbackTimeout{disconnection: current}
		s.scheduleFallbackEnd(stream, s.getReconnectWindow(accepted))
	}
}

// scheduleFallbackEnd waits one audit delay beyond window, and longer by the acceptor's index, so that they do not compete.
func (s *Service) scheduleFallbackEnd(stream string, window time.Duration) {
	timeout, index := s.fallbackTimeouts[stream], slices.Index(s.node.Lease.GetAcceptors(stream), s.env.Self)
	timeout.timer = s.env.AfterElapsed(window+s.options.AuditDelay+time.Duration(index)*s.getShortDelay(), func() {
		s.fallbackEnds.addJob(timeout, 0, func(release func()) {
			s.node.Lease.PrefetchStream(stream, 0, 1, func() { s.runFallbackEnd(stream, timeout, release) })
		})
	})
}

func (s *Service) runFallbackEnd(stream string, timeout *fallbackTimeout, release func()) {
	handleResult := func(err error) {
		s.env.Post(release)
		switch {
		case s.fallbackTimeouts[stream] != timeout:
		case err != nil && protocol.GetCode(err).IsRetryable():
			s.scheduleFallbackEnd(stream, 0)
		default:
			delete(s.fallbackTimeouts, stream)
		}
	}
	if latest := s.node.Lease.GetLocalRecord(stream); isAwaitingReconnect(latest) && identifyDisconnection(latest) == timeout.disconnection {
		s.endDisconnectedStream(stream, latest, handleResult)
	} else {
		handleResult(nil)
	}
}
