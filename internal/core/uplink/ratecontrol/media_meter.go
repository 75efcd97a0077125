package ratecontrol

import "time"

// mediaPeriod is a common keyframe interval.
const mediaPeriod = 2 * time.Second

// mediaMeter takes the delivery rate for the media rate, in periods that start and end without a backlog.
type mediaMeter struct {
	// bytesPerSecond is the higher of the last two periods' rates, since a period with the stream's start
	// or an outage has only a part of the media. lastBytesPerSecond is the later one.
	bytesPerSecond, lastBytesPerSecond float64
	// isMeasured stays false for a file. isDelivered says that the last period delivered the media rate.
	// It starts true, because a connection starts with the backlog that TCP has left.
	isMeasured, isDelivered bool

	periodStart time.Duration
	periodBytes int
	// wasBehind says that the sender was not idle in the previous period.
	wasBehind bool
}

// addBytes takes acked bytes, and the last time at which the sender had nothing to send.
func (m *mediaMeter) addBytes(now time.Duration, byteCount int, idleAt time.Duration) {
	if elapsed := now - m.periodStart; elapsed >= mediaPeriod {
		rate, isBehind := float64(m.periodBytes)/elapsed.Seconds(), idleAt < m.periodStart+elapsed/2
		switch {
		case elapsed > mediaPeriod*5/4 || m.periodBytes < minWindowBytes: // An outage, or an idle standby.
		case !isBehind && !m.wasBehind:
			m.bytesPerSecond, m.lastBytesPerSecond, m.isMeasured, m.isDelivered = max(rate, m.lastBytesPerSecond), rate, true, true
		default:
			m.isDelivered = rate > m.bytesPerSecond || !m.wasBehind
		}
		m.periodStart, m.periodBytes, m.wasBehind = now, 0, isBehind
	}
	m.periodBytes += byteCount
}
