package srt

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// ackInterval is that of libsrt. A delay varies by up to delayNoise from it and from the transmission of a packet.
	ackInterval, delayNoise = 10 * time.Millisecond, 20 * time.Millisecond
	// estimatePeriod is long enough to contain a moment of low jitter.
	estimatePeriod = 4 * time.Second
	// The loss rate describes about the last lossHistoryPackets, and assumes minLossSamplePackets before it has seen them.
	lossHistoryPackets, minLossSamplePackets = 1000, 100
)

// pathEstimate describes the delay and the loss that a path has by itself, which a smaller window would not reduce.
type pathEstimate struct {
	// baseDelay is the least time from a packet to its acknowledgement, or 0. The path adds up to jitter, which halves in each period.
	baseDelay, jitter time.Duration
	// peakRates has the highest delivery rates of the current and the previous period, in packets per second.
	peakRates  [2]float64
	periodTime time.Time
	// slowestDelay and slowestFlightCount describe the slowest packet since periodTime and repairTime.
	slowestDelay       time.Duration
	slowestFlightCount int
	// repairTime is when a retransmitted packet was last acknowledged. Earlier packets may have waited for it.
	repairTime time.Time
	// ackedCount and lostCount are decaying sums over the rounds without a queue.
	ackedCount, lostCount float64
	// lastDelay is that of the last packet since repairTime, or 0. hasLossAfterDelay is true if it was high before a loss of this round.
	lastDelay         time.Duration
	hasLossAfterDelay bool
}

// addAck takes the packets that an acknowledgement releases. An idle path that exceeds baseDelay by routeChangeDelay has become longer.
func (p *pathEstimate) addAck(acked []sentPacket, now time.Time, routeChangeDelay time.Duration) {
	if now.Sub(p.periodTime) > estimatePeriod {
		p.peakRates, p.jitter, p.slowestDelay, p.periodTime = [2]float64{0, p.peakRates[0]}, p.jitter/2, 0, now
	}
	first, last := &acked[0], &acked[len(acked)-1]
	delay := max(now.Sub(last.firstTime), time.Microsecond)
	p.baseDelay = min(cmp.Or(p.baseDelay, delay), delay)
	p.peakRates[0] = max(p.peakRates[0], float64(last.flightCount)/(max(delay, last.flightDuration)+ackInterval).Seconds())
	if first.flightCount == 1 && first.repeatCount == 0 { // It has waited for no other packet.
		excess := now.Sub(first.firstTime) - p.baseDelay - delayNoise
		p.jitter = max(p.jitter, excess)
		if excess > routeChangeDelay {
			p.baseDelay += excess
		}
	}
	if slices.ContainsFunc(acked, func(sent sentPacket) bool { return sent.repeatCount > 0 }) {
		p.hasLossAfterDelay = p.hasLossAfterDelay || p.lastDelay > p.baseDelay+delayNoise
		p.repairTime = now
	}
	if !last.firstTime.After(p.repairTime) {
		p.lastDelay, p.slowestDelay = 0, 0
		return
	}
	p.lastDelay = delay
	switch {
	case delay > p.slowestDelay:
		p.slowestDelay, p.slowestFlightCount = delay, last.flightCount
	case last.flightCount >= p.slowestFlightCount: // The sender's own queue is no faster with more packets.
		p.jitter = max(p.jitter, p.slowestDelay-delay-delayNoise)
	}
}

// getPeakRate returns a lower bound of the capacity, or 0.
func (p *pathEstimate) getPeakRate() float64 { return max(p.peakRates[0], p.peakRates[1]) }

// getIdleDelay returns the longest time to an acknowledgement without a queue.
func (p *pathEstimate) getIdleDelay() time.Duration { return p.baseDelay + p.jitter + ackInterval }

// addRound reports whether round has lost more than the path's own loss explains.
func (p *pathEstimate) addRound(round deliveryRound) (hasExcessLoss bool) {
	ackedCount, lostCount := float64(round.ackedCount), float64(round.lostCount)
	expectedCount := ackedCount * p.lostCount / max(p.ackedCount, minLossSamplePackets)
	// A short queue drains while the sender waits for the repair of its overflow, so minDelay misses it.
	hasQueue := round.minDelay > p.baseDelay+p.jitter+delayNoise || (p.hasLossAfterDelay && p.jitter == 0)
	p.hasLossAfterDelay = false
	if hasQueue {
		return lostCount > expectedCount
	}
	decay := math.Exp(-ackedCount / lossHistoryPackets)
	p.ackedCount, p.lostCount = p.ackedCount*decay+ackedCount, p.lostCount*decay+lostCount
	return lostCount > expectedCount+2*math.Sqrt(expectedCount)+2 // Two standard deviations, and two packets for small counts.
}
