package flow

import "time"

// Feedback is what a receiver reports with a completion.
type Feedback struct {
	// HoldTime is the part of the latency that was not spent on the network, and DiskDelay the queue within it.
	HoldTime, DiskDelay time.Duration
	// ReceiverDelay is the receiver's own lateness. Optional traffic yields to it as to a queue.
	ReceiverDelay time.Duration
	// DeviceDelay may be a queue in the receiver's device, or a new latency. Only optional traffic yields to it.
	DeviceDelay time.Duration
	// SchedulingDelay is how long a transfer may have waited for the receiver's CPU before HoldTime began.
	SchedulingDelay time.Duration
}

// linkEstimates is what a Link has measured.
type linkEstimates struct {
	// excessLatencies holds the least time of a transfer beyond the round trip and protocolDelay, and
	// queueDelays the part of it that sending less would remove. A tick without a completion repeats the last.
	excessLatencies, queueDelays                         history
	protocolDelay, receiverDelay, diskDelay, deviceDelay time.Duration
	receiverSchedulingDelay, pathQueueDelay              time.Duration
	// silence counts the ticks for which bytes have been in flight without any completion.
	silence time.Duration
	// completedAt is the running time of the latest completion.
	completedAt              time.Duration
	load                     rate
	requiredLag, optionalLag lagEstimate

	tickLatency, tickQueueTime minimum
}

func (l *Link) recordCompletion(transfer Transfer, feedback Feedback) {
	latency := l.controller.env.Now() - transfer.startedAt
	l.tickLatency.addSample(latency)
	l.tickQueueTime.addSample(latency - feedback.HoldTime + feedback.DiskDelay)
	l.diskDelay, l.deviceDelay, l.receiverSchedulingDelay = feedback.DiskDelay, feedback.DeviceDelay, feedback.SchedulingDelay
	l.receiverDelay, l.silence, l.load.addedBytes = feedback.ReceiverDelay, 0, l.load.addedBytes+transfer.byteCount
}

func (l *Link) updateEstimates(elapsed time.Duration) {
	excessLatency, queueDelay := l.excessLatencies[0], l.queueDelays[0]
	if l.tickLatency.count == 0 && l.countInFlightBytes() == 0 { // No ack would report that the queue has drained.
		l.deviceDelay /= 2
	}
	l.load.update(elapsed)
	switch {
	case l.tickLatency.count > 0:
		if getDelay := l.controller.options.GetProtocolDelay; getDelay != nil {
			l.protocolDelay = getDelay(l.node, l.getLane())
		}
		if getDelay := l.controller.options.GetPathQueueDelay; getDelay != nil && l.isOutbound() {
			l.pathQueueDelay = getDelay(l.node)
		}
		unloadedLatency := l.getRoundTrip() + l.protocolDelay
		excessLatency, queueDelay = max(0, l.tickLatency.value-unloadedLatency), max(0, l.tickQueueTime.value-unloadedLatency)
		l.tickLatency, l.tickQueueTime, l.completedAt = minimum{}, minimum{}, l.controller.env.GetRunningTime()
	case l.countInFlightBytes() > 0:
		l.silence += TickInterval
	default:
		excessLatency, queueDelay, l.receiverDelay, l.silence = max(0, excessLatency-queueDelay), 0, 0, 0
	}
	l.excessLatencies.add(excessLatency)
	l.queueDelays.add(queueDelay)
}

// GetSilence returns the time for which bytes have been in flight without any completion.
func (l *Link) GetSilence() time.Duration { return l.silence }

// IsSilent reports that a completion is overdue.
func (l *Link) IsSilent() bool { return l.silence > 0 && l.silence > l.getBaseLatency()+TickInterval/2 }

// GetCompletionTime returns the running time of the latest completion, which shows that both directions worked.
func (l *Link) GetCompletionTime() time.Duration { return l.completedAt }

// GetLatency returns how long a transfer that starts now is expected to take.
func (l *Link) GetLatency() time.Duration {
	return max(l.getRoundTrip()+l.protocolDelay+l.excessLatencies[0], l.silence)
}

// GetLoad returns the bytes per second that the link has recently carried, or was promised by AddLoad.
func (l *Link) GetLoad() int64 { return int64(l.load.bytesPerSecond) }

// AddLoad anticipates a new segment, so that a burst of them spreads out.
func (l *Link) AddLoad(bytesPerSecond int64) {
	l.activate()
	l.load.bytesPerSecond += float64(bytesPerSecond)
}

func (l *Link) getRoundTrip() time.Duration { return l.controller.GetRoundTrip(l.node) }

// getBaseLatency returns the time of a transfer without any queue. It may wait for a sync in progress before its own.
func (l *Link) getBaseLatency() time.Duration {
	return l.getRoundTrip() + l.protocolDelay + 2*max(0, l.excessLatencies[0]-l.queueDelays[0])
}

// getLateness returns the standing lateness of the required copies.
func (l *Link) getLateness() time.Duration {
	return l.requiredLag.ages.getStanding() - l.getBaseLatency()
}

// getLastingQueueDelay ignores a queue that only one tick has seen.
func (l *Link) getLastingQueueDelay() time.Duration { return min(l.queueDelays[0], l.queueDelays[1]) }

// countUnqueuedBytes returns what the link would have in flight at its recent rate without a queue.
func (l *Link) countUnqueuedBytes() float64 {
	return l.load.bytesPerSecond * (l.getBaseLatency() + l.getForeignDelay() + minQueueDelay/2).Seconds()
}

// isSaturated reports a link that makes progress behind a standing queue.
func (l *Link) isSaturated() bool {
	return l.silence == 0 && l.queueDelays.getStanding() > minQueueDelay
}

func (l *Link) hasSegments() bool { return l.requiredLag.isMeasured || l.optionalLag.isMeasured }
