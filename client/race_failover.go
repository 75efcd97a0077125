package client

import (
	"slices"
	"time"
)

// The failover node is in another region than the node that was lost. Its TCP handshake runs beside
// the attempts on the listed nodes, so leaving a failing region costs no further round trip.

func (r *race) hasFailover() bool { return r.failover != nil && r.failover.state != stateFailed }

// expireFailoverDial gives up on a dial that was lost, so that the race probes other nodes again.
func (r *race) expireFailoverDial(now time.Time) {
	if r.failover != nil && r.failover.state == stateDialing && r.isDue(r.startedAt.Add(r.waveStagger+preferenceMargin), now) {
		r.failover.abandon()
	}
}

// isFailoverDue reports whether the failover node is connected and every attempt has failed or stalled.
func (r *race) isFailoverDue(now time.Time) bool {
	if r.failover == nil || r.failover.state != stateConnected {
		return false
	}
	return !slices.ContainsFunc(r.candidates, func(other *candidate) bool {
		switch other.state {
		case stateDialing:
			return !r.isDialDeadlineDue(r.failover.enteredAt.Add(preferenceMargin), now)
		case stateHandshaking:
			return !r.isDue(r.getHandshakeDeadline(other), now)
		default: // A connected candidate waits for one of the above.
			return false
		}
	})
}

// switchToFailover abandons every other candidate, so that the failover node's handshake is
// exclusive. If that node does not answer either, the waves continue.
func (r *race) switchToFailover(now time.Time) {
	for _, other := range r.candidates {
		other.abandon()
	}
	r.addCandidate(r.failover)
	r.failover, r.queued, r.nextWaveAt = nil, nil, now.Add(r.waveStagger)
}
