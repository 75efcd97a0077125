package uplink

import "time"

// The pacer exceeds the measured rate by pacingExcessPercent for each pacingRoundTrip of the path's round
// trip, and at least once. That rate rises only once per round trip, so a longer one needs a larger step.
const (
	pacingExcessPercent = 10
	pacingRoundTrip     = 40 * time.Millisecond
)

// pacer spaces the pieces of a path. One Receipt opens the windows of many connections, whose
// simultaneous pieces would overflow a shallow queue.
type pacer struct {
	isEnabled  bool
	nextSendAt time.Duration
	// isWaiting is set if the pacer has delayed a piece since the last update.
	isWaiting bool
}

// updateState keeps the credit of a delayed piece, so that a late timer does not reduce the rate.
func (p *pacer) updateState(now time.Duration, isEnabled bool) {
	if !p.isWaiting {
		p.nextSendAt = max(p.nextSendAt, now)
	}
	p.isEnabled, p.isWaiting = isEnabled, false
}

// delayPiece reports whether a piece that is ready must wait.
func (p *pacer) delayPiece(now time.Duration) bool {
	p.isWaiting = p.isEnabled && now < p.nextSendAt
	return p.isWaiting
}

// recordSend takes the duration of a piece at the measured rate.
func (p *pacer) recordSend(transferTime, roundTrip time.Duration) {
	if p.isEnabled {
		p.nextSendAt += transferTime * 100 / (100 + pacingExcessPercent*max(roundTrip, pacingRoundTrip)/pacingRoundTrip)
	}
}

// shouldPace requires a lasting backlog, because only then is the measured rate that of the link. It also
// requires loss: a link without any has no shallow queue, and its rate should double in each round trip.
func (s *Scheduler) shouldPace(now time.Duration, p *path) bool {
	return now < p.lossyUntil && p.targetCount > burstConnections && len(s.unsent) > 0 && now-max(s.unsent[0].addedAt, s.throttledAt, p.silentAt) > p.getExpectedAge()
}
