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
func (a *acceptor) updateFallbackTimeout(stream string, accepted record.Record) {
	current := identifyDisconnection(accepted)
	if previous, found := a.fallbackTimeouts[stream]; found {
		if isAwaitingReconnect(accepted) && previous.disconnection == current {
			return
		}
		previous.timer.Stop()
		delete(a.fallbackTimeouts, stream)
	}
	if isAwaitingReconnect(accepted) {
		a.fallbackTimeouts[stream] = &fallbackTimeout{disconnection: current}
		a.scheduleFallbackEnd(stream, a.getReconnectWindow(accepted))
	}
}

// scheduleFallbackEnd waits one audit delay beyond window, and longer by the acceptor's index, so that they do not compete.
func (a *acceptor) scheduleFallbackEnd(stream string, window time.Duration) {
	timeout, index := a.fallbackTimeouts[stream], slices.Index(a.node.Lease.GetAcceptors(stream), a.env.Self)
	timeout.timer = a.env.AfterElapsed(window+a.options.AuditDelay+time.Duration(index)*a.getShortDelay(), func() {
		a.fallbackEnds.addJob(timeout, 0, func(release func()) {
			a.node.Lease.PrefetchStream(stream, 0, 1, func() { a.runFallbackEnd(stream, timeout, release) })
		})
	})
}

func (a *acceptor) runFallbackEnd(stream string, timeout *fallbackTimeout, release func()) {
	handleResult := func(err error) {
		a.env.Post(release)
		switch {
		case a.fallbackTimeouts[stream] != timeout:
		case err != nil && protocol.GetCode(err).IsRetryable():
			a.scheduleFallbackEnd(stream, 0)
		default:
			delete(a.fallbackTimeouts, stream)
		}
	}
	if latest := a.node.Lease.GetLocalRecord(stream); isAwaitingReconnect(latest) && identifyDisconnection(latest) == timeout.disconnection {
		a.endDisconnectedStream(stream, latest, handleResult)
	} else {
		handleResult(nil)
	}
}
