package flow

import "time"

// maxSchedulingBytes bounds what ignoring a scheduling delay adds to a real queue. A link of 1 Gbit/s drains it in 8 ms.
// It covers 200 ms of 67 streams of 600 kbps, and 20 ms at 6 Mbps, where the link may well be full.
const maxSchedulingBytes = 1 << 20

// updateSchedulingDelay records how long a transfer may wait on this node for a CPU, and for a batch interval that a busy
// host has stretched. See journal/scheduling-delay.md.
func (c *Controller) updateSchedulingDelay(elapsed time.Duration) {
	sample := elapsed - TickInterval + max(0, c.pacer.batchInterval-minBatchDuration)
	c.schedulingDelay = max(min(sample, LateThreshold), time.Duration(smooth(float64(c.schedulingDelay), 0, elapsed, lateMemory)))
}

// getSchedulingDelay returns the delay that the two ends of the link may cause. Sending fewer bytes would not shorten it.
func (l *Link) getSchedulingDelay() time.Duration {
	if !l.isOutbound() {
		return 0
	}
	c := l.controller
	return min(c.schedulingDelay+l.receiverSchedulingDelay, LateThreshold, time.Second*maxSchedulingBytes/time.Duration(max(1, c.publishedRate)))
}

// getReceiverDelay returns the lateness of the receiver to which optional traffic yields. That of a late one counts in full.
func (l *Link) getReceiverDelay() time.Duration {
	if l.receiverDelay >= LateThreshold {
		return l.receiverDelay
	}
	return max(0, l.receiverDelay-l.getSchedulingDelay())
}
