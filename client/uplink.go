package client

import (
	"cmp"
	"time"
)

const (
	// initialBytesPerSecond, 1 Mbps, is assumed until the first ack.
	initialBytesPerSecond = 125_000
	// rateDecay per sample keeps the rate that one keyframe showed until the next.
	rateDecay = 0.98
	// maxQueueDelay caps the estimate. Further bytes in flight are mostly in this host's socket
	// buffer, where they delay no TCP acknowledgement.
	maxQueueDelay = 4 * time.Second
)

// uplinkEstimator estimates the uplink's delivery rate. One chunk at a time is the sample: the
// bytes in flight when it was sent, divided by the time until its ack.
type uplinkEstimator struct {
	bytesPerSecond         float64
	sampleStart, sampleEnd position
	sampleSentAt           time.Time
}

func (e *uplinkEstimator) recordSend(acked, sent position) {
	if e.sampleEnd == 0 {
		e.sampleStart, e.sampleEnd, e.sampleSentAt = acked, sent, time.Now()
	}
}

func (e *uplinkEstimator) recordAck(acked position) {
	if e.sampleEnd != 0 && acked >= e.sampleEnd {
		elapsed := max(time.Since(e.sampleSentAt), time.Millisecond)
		e.bytesPerSecond = max(rateDecay*e.bytesPerSecond, float64(e.sampleEnd-e.sampleStart)/elapsed.Seconds())
		e.discardSample()
	}
}

func (e *uplinkEstimator) discardSample() { e.sampleEnd = 0 }

func (e *uplinkEstimator) estimateQueueDelay(acked, sent position) time.Duration {
	seconds := float64(max(sent, acked)-acked) / cmp.Or(e.bytesPerSecond, initialBytesPerSecond)
	return time.Duration(min(seconds, maxQueueDelay.Seconds()) * float64(time.Second))
}
