package flow

import "time"

const (
	// maxSchedulingBytes bounds what ignoring a scheduling delay adds to a real queue. A link of 1 Gbit/s drains it in 8 ms.
	// It covers 200 ms of 67 streams of 600 kbps, and 20 ms at 6 Mbps, where the link may well be full.
	maxSchedulingBytes = 1 << 20
	// Between the stalls of a host, some ticks are within maxPunctualDelay, and its sessions catch up. After saturationTime
	// without such a tick, the node's own work fills its CPU. That is a queue, which third copies would otherwise keep.
	maxPunctualDelay, saturationTime = 3 * time.Millisecond, time.Second
)

// updateSchedulingDelay records how long a transfer may wait on this node for a CPU, and for a batch interval that a busy
// host has stretched. See journal/scheduling-delay.md.
func (c *Controller) updateSchedulingDelay(elapsed time.Duration) {
	tickDelay, stretch := elapsed-TickInterval, max(0, c.pacer.batchInterval-minBatchDuration)
	if tickDelay <= maxPunctualDelay && c.sessions.ages[0] < LateThreshold {
		c.punctualAt = c.env.Now()
	}
	includeSample := func(peak time.Duration) time.Duration {
		return max(min(tickDelay+stretch, LateThreshold), time.Duration(smooth(float64(peak), 0, elapsed, lateMemory)))
	}
	c.schedulingDelay, c.requiredSchedulingDelay = includeSample(c.schedulingDelay), includeSample(c.requiredSchedulingDelay)
	if c.env.Now() > c.punctualAt+saturationTime {
		c.schedulingDelay = stretch
	}
}

// getSchedulingDelay returns the delay that the two ends of the link may cause. Sending fewer bytes would not shorten it.
func (l *Link) getSchedulingDelay() time.Duration {
	return l.addReceiverSchedulingDelay(l.controller.schedulingDelay)
}

// getRequiredSchedulingDelay includes the delay of this node's saturated CPU. A smaller window would not spare it any work.
func (l *Link) getRequiredSchedulingDelay() time.Duration {
	return l.addReceiverSchedulingDelay(l.controller.requiredSchedulingDelay)
}

func (l *Link) addReceiverSchedulingDelay(ownDelay time.Duration) time.Duration {
	if !l.isOutbound() {
		return 0
	}
	c := l.controller
	return min(ownDelay+l.receiverSchedulingDelay, LateThreshold, time.Second*maxSchedulingBytes/time.Duration(max(1, c.publishedRate)))
}

// getOptionalSchedulingDelay is 0 while the network itself has a queue. Third copies would lengthen that for lease messages too.
func (l *Link) getOptionalSchedulingDelay() time.Duration {
	if l.pathQueueDelay > l.windows[PriorityOptional].targetDelay {
		return 0
	}
	return l.getSchedulingDelay()
}

// getReceiverDelay returns the lateness of the receiver to which optional traffic yields. That of a late one counts in full.
func (l *Link) getReceiverDelay() time.Duration {
	if l.receiverDelay >= LateThreshold {
		return l.receiverDelay
	}
	return max(0, l.receiverDelay-l.getOptionalSchedulingDelay())
}
