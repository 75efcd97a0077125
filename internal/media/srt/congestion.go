package srt

import (
	"cmp"
	"math"
	"time"
)

const (
	// initialWindowPackets cross a link of 400 kbit/s within the default latency.
	initialWindowPackets, minWindowPackets = 4, 2
	// minQueueDelay exceeds the jitter of the acknowledgements of libsrt, which are 10 ms apart.
	minQueueDelay = 40 * time.Millisecond
	// lossReportDelay is what the report of a lost retransmission adds to its round trips.
	lossReportDelay = 30 * time.Millisecond
	// maxDropRate is the share of the packets that may stay lost after all the retransmissions that fit the latency.
	maxDropRate = 1e-3
	// A queue that overflows loses more than minOverflowRate of a round. No usable path loses maxPathLossRate by itself.
	minOverflowRate, maxPathLossRate = 0.02, 0.3
	// After a reduction, a round probes for more capacity by minGrowth of the window, and each further one by more, up to maxGrowth.
	minGrowth, maxGrowth = 1.0 / 32, 1.5
	growthLimitFactor    = 1.5
	// lateRepairGrowth replaces minGrowth if the last probe has nearly damaged a picture, and postpones the next by 7 rounds.
	lateRepairGrowth = minGrowth / 16
	// safeQueueShare of the queue limit leaves a margin for the error of the peak rate.
	safeQueueShare = 0.6
)

// congestionWindow limits the unacknowledged packets to those that the path delivers within the latency. A receiver gives up
// a later packet and acknowledges it, so acknowledgements alone never slow the sender. It reads no clock.
//
// The window shrinks if its own queue takes much of the latency, or overflows more than retransmissions repair in time. The
// path's own jitter and loss, as on a radio link, leave it alone. See journal/srt-congestion.md.
type congestionWindow struct {
	// latency is the time for which the receiver holds a packet.
	latency              time.Duration
	packets, growthLimit float64
	path                 pathEstimate
	round                deliveryRound
}

// deliveryRound describes the packets that are acknowledged until one that was sent after startTime is.
type deliveryRound struct {
	startTime time.Time
	// peakCount is the highest flightCount.
	ackedCount, lostCount, peakCount int
	// These are the highest results of measureDelay.
	queueShare, repairShare float64
	// minDelay is the least time from a packet to its acknowledgement.
	minDelay time.Duration
}

func newCongestionWindow(latency time.Duration) congestionWindow {
	return congestionWindow{latency: latency, packets: initialWindowPackets, growthLimit: maxGrowth}
}

// measureDelay returns the shares that sent has taken of two limits. Queues may take a third of the latency, which leaves
// time for a retransmission through them. With its retransmissions, a packet may take four fifths.
func (w *congestionWindow) measureDelay(sent *sentPacket, now time.Time) (queueShare, repairShare float64) {
	delay := now.Sub(sent.firstTime) - w.path.baseDelay - w.path.jitter
	queueDelay := delay - time.Duration(sent.repeatCount)*w.getRepairDuration()
	return float64(queueDelay) / float64(w.getQueueLimit()), float64(delay) / float64(max(w.latency*4/5, minQueueDelay))
}

func (w *congestionWindow) getQueueLimit() time.Duration { return max(w.latency/3, minQueueDelay) }

// getRepairDuration returns the time for one retransmission without a queue.
func (w *congestionWindow) getRepairDuration() time.Duration {
	return w.path.baseDelay*3/2 + lossReportDelay
}

// isOverdue reports whether new data would compete with sent for its remaining time.
func (w *congestionWindow) isOverdue(sent *sentPacket, now time.Time) bool {
	queueShare, repairShare := w.measureDelay(sent, now)
	return w.path.baseDelay > 0 && max(queueShare, repairShare) > 1
}

// addAck takes the packets that an acknowledgement releases, which must not be none.
func (w *congestionWindow) addAck(acked []sentPacket, now time.Time) {
	first, last, round := &acked[0], &acked[len(acked)-1], &w.round
	oldJitter, delay := w.path.jitter, now.Sub(last.firstTime)
	w.path.addAck(acked, now, w.getQueueLimit())
	if w.path.jitter-oldJitter > w.getQueueLimit()/2 { // The last reduction may have mistaken jitter for a queue.
		w.growthLimit = maxGrowth
	}
	w.path.jitter, round.minDelay = min(w.path.jitter, w.latency), min(cmp.Or(round.minDelay, delay), delay)
	for _, sent := range acked {
		round.ackedCount, round.lostCount, round.peakCount = round.ackedCount+1, round.lostCount+min(sent.repeatCount, 1), max(round.peakCount, sent.flightCount)
	}
	// The others may have waited for the first.
	queueShare, repairShare := w.measureDelay(first, now)
	round.queueShare, round.repairShare = max(round.queueShare, queueShare), max(round.repairShare, repairShare)
	if last.firstTime.After(round.startTime) {
		w.resizeWindow(w.round)
		w.round = deliveryRound{startTime: now}
	}
}

func (w *congestionWindow) resizeWindow(round deliveryRound) {
	peak, lossRate := float64(round.peakCount), float64(round.lostCount)/float64(round.ackedCount)
	isRepairLate := round.repairShare > 1 && lossRate > minOverflowRate
	isOverflow := w.path.addRound(round) && (isRepairLate || float64(round.lostCount-1) > w.getRepairableLossRate()*float64(round.ackedCount))
	if isOverflow {
		w.path.peakRates = [2]float64{} // The capacity may have dropped.
	}
	// safePackets cannot fill the queue at a rate that the path has delivered, whatever their delay is.
	safePackets := w.path.getPeakRate() * (w.path.getIdleDelay().Seconds() + safeQueueShare*w.getQueueLimit().Seconds())
	switch {
	case isOverflow || (round.queueShare > 1 && peak > safePackets):
		share := max(min(1/max(round.queueShare, round.repairShare), 1-lossRate), 0.5) * (1 - 2*minGrowth)
		w.packets, w.growthLimit = max(min(w.packets, max(peak*share, safePackets)), minWindowPackets), minGrowth
		if isOverflow && isRepairLate {
			w.growthLimit = lateRepairGrowth
		}
	case 2*peak > w.packets: // The window grows only as far as it was used, and the less the fuller the queue is.
		freeShare := 1 - w.estimateQueueShare(round)
		growth := min(max(maxGrowth*freeShare*freeShare, minGrowth), w.growthLimit)
		_, fraction := math.Modf(w.packets)
		w.packets, w.growthLimit = max(w.packets, (peak+fraction)*(1+growth)), min(growthLimitFactor*w.growthLimit, maxGrowth)
	}
}

// estimateQueueShare returns 0 to 1. With jitter, the highest delay overstates the queue, and the peak rate bounds it.
func (w *congestionWindow) estimateQueueShare(round deliveryRound) float64 {
	share := min(round.queueShare, 1)
	if w.path.jitter > 0 {
		queueSeconds := float64(round.peakCount)/w.path.getPeakRate() - w.path.getIdleDelay().Seconds()
		share = min(share, queueSeconds/(safeQueueShare*w.getQueueLimit().Seconds()))
	}
	return max(share, 0)
}

func (w *congestionWindow) getRepairableLossRate() float64 {
	attemptCount := 1 + float64(w.latency)/float64(w.getRepairDuration())
	return min(max(math.Pow(maxDropRate, 1/attemptCount), minOverflowRate), maxPathLossRate)
}

// getBurstPackets returns how many packets may leave at once, so that a short queue holds them.
func (w *congestionWindow) getBurstPackets() int { return min(max(int(w.packets)/8, 2), burstPackets) }

// getSendDuration spreads a window over a round trip.
func (w *congestionWindow) getSendDuration(packetCount int) time.Duration {
	return max(time.Duration(float64(w.path.baseDelay)*float64(packetCount)/w.packets), burstInterval*time.Duration(packetCount)/burstPackets)
}
