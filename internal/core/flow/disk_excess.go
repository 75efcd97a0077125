package flow

import "time"

const (
	// A latency that doubles between two ticks, and rises by minStep too, has made a step.
	minStep = 30 * time.Millisecond
	// A period is steady if its lowest latency is within steadyRatio of that of the step.
	steadyPeriod, steadyRatio = time.Second, 1.25
	// A queue can stay level for seconds while the required copies nearly fill the disk. A new latency must therefore
	// begin with a step, and repeat within repeatRatio.
	repeatRatio = 1.03
)

// diskExcess is the latency of appends beyond that of the unloaded disk. A node cannot count the bytes that other nodes or
// reads have queued in the device, so it takes any rise for a queue, which stops optional traffic. A queue then drains, or keeps
// growing. Only a latency that repeats after a step, or that diskBaseline has measured, belongs to the disk. See journal/disk-priority.md.
type diskExcess struct {
	// baseLatency is that of the unloaded disk. latencies excludes the time for which syncs may be deferred.
	baseLatency time.Duration
	latencies   history
	// measuredLatency is that of the latest tick with a completion. stepLatency is that after the first step, until the excess ends.
	measuredLatency, stepLatency time.Duration
	// tickLatency includes the deferral, and period covers the half period up to periodEnd.
	tickLatency, period                   minimum
	periodEnd, periodPeak, previousLowest time.Duration
	baseline                              diskBaseline
}

// update ends a tick, in which the appends had at least the latency undeferred, or no completion for silence.
func (e *diskExcess) update(now time.Duration, undeferred minimum, silence time.Duration) {
	if undeferred.count == 0 {
		if silence > 0 {
			silence = max(silence, e.latencies[0])
		}
		e.latencies.add(silence)
		return
	}
	e.latencies.add(undeferred.value)
	latency := e.tickLatency.value
	e.baseLatency -= max(0, e.baseLatency-latency) / 10
	if e.baseLatency > minStep && e.getDelay() > minQueueDelay { // The base may itself include a queue, which must now drain too.
		e.baseLatency, e.stepLatency = 0, max(e.stepLatency, e.baseLatency)
	}
	switch {
	case e.stepLatency == 0 && latency > 2*e.measuredLatency+minStep:
		e.stepLatency, e.previousLowest = latency, latency
		e.startPeriod(now)
	case latency <= 2*e.baseLatency+minQueueDelay/2:
		e.stepLatency = 0
	}
	e.measuredLatency, e.tickLatency, e.periodPeak = latency, minimum{}, max(e.periodPeak, latency)
	if now > e.periodEnd-steadyPeriod/2 { // A growing queue is lowest at the start of a period.
		e.period.addSample(latency)
	}
	if now >= e.periodEnd {
		e.completePeriod(e.period.value)
		e.startPeriod(now)
	}
}

func (e *diskExcess) startPeriod(now time.Duration) {
	e.period, e.periodPeak, e.periodEnd = minimum{}, 0, now+steadyPeriod
}

// completePeriod allows for a sync in progress in periodPeak.
func (e *diskExcess) completePeriod(lowest time.Duration) {
	isRepeated := isWithinRatio(lowest, e.previousLowest, repeatRatio) && float64(lowest) <= steadyRatio*float64(e.stepLatency)
	e.previousLowest = lowest
	if isRepeated && float64(e.periodPeak) <= 2*steadyRatio*float64(lowest) {
		e.baseLatency = lowest
	}
}

func isWithinRatio(a, b time.Duration, ratio float64) bool {
	return float64(max(a, b)) <= ratio*float64(min(a, b))
}

// getLatency ignores a stall that only one tick has seen.
func (e *diskExcess) getLatency() time.Duration { return min(e.latencies[0], e.latencies[1]) }

// getOwnLatency allows for a sync in progress, for which an append may wait before its own.
func (e *diskExcess) getOwnLatency() time.Duration {
	return max(2*e.baseLatency, e.baseline.toleratedLatency)
}

func (e *diskExcess) getDelay() time.Duration { return max(0, e.getLatency()-e.getOwnLatency()) }
