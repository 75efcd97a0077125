package flow

import "time"

const (
	// A tick counts with at most maxTimerDelaySample, however long a pause lasts.
	maxTimerDelaySample = 100 * time.Millisecond
	// meanTimerDelayTicks span 2 s. timerPeakTimeConstant spans the gaps between the bursts in which a host withholds CPU time.
	meanTimerDelayTicks, timerPeakTimeConstant = 20, 15 * time.Second
	// toleratedTimerDelay is what one pause adds to the mean.
	toleratedTimerDelay = maxTimerDelaySample / meanTimerDelayTicks
)

// timerDelay measures how long the node's events wait for a CPU. peak is the highest mean, as of peakAt.
type timerDelay struct{ mean, peak, peakAt time.Duration }

func (d *timerDelay) addSample(now, delay time.Duration) {
	d.mean = min(d.mean, d.getPeak(now)) // An idle node has no ticks.
	d.mean += (min(delay, maxTimerDelaySample) - d.mean) / meanTimerDelayTicks
	if d.mean > d.getPeak(now) {
		d.peak, d.peakAt = d.mean, now
	}
}

func (d *timerDelay) getPeak(now time.Duration) time.Duration {
	return time.Duration(smooth(float64(d.peak), 0, now-d.peakAt, timerPeakTimeConstant))
}

// GetPeakTimerDelay returns by how much the mean delay of this node's ticks has exceeded toleratedTimerDelay at its recent
// worst. It shows a host that withholds CPU time before the node is late, and between the bursts too.
func (c *Controller) GetPeakTimerDelay() time.Duration {
	return max(0, c.timerDelay.getPeak(c.env.Now())-toleratedTimerDelay)
}
