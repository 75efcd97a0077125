package flow

import "time"

const (
	// After a queue, optional traffic resumes at resumeRatio of its recent rate, which includes its pause, and at
	// least at half of its rate before the queue.
	resumeRatio = 1.15
	// The rate then doubles within ceilingDoublingTime. Each second it also grows by minRateGrowth bytes per second, or
	// for each trailing copy by up to maxCopyRateGrowth, which is 17% of 6 Mbps.
	minRateGrowth, maxCopyRateGrowth = 32 << 10, 128 << 10
	// repairRateGrowth is that of a node whose repair waits, so that it uses the seconds between the queues of other programs.
	repairRateGrowth = 8 * maxCopyRateGrowth
	// pacingDuration after its last queue, a device has no limit.
	pacingDuration = 4 * ceilingDoublingTime
	// maxPacerPause lets optional traffic make progress through a queue that never ends.
	maxPacerPause = 4 * time.Second
)

// diskPacer stops optional traffic while a device has a queue, and then limits its rate. A window cannot: its least size
// is one chunk, which carries a whole stream, and hundreds of links may end at one device.
type diskPacer struct {
	usage rate
	// The rates are in bytes per second.
	resumeRate, minResumeRate, creditBytes float64
	// queueAge is the time since the last tick with a queue, and pause that since the last transfer.
	queueAge, pause time.Duration
	rateGrowth      int
	isPacing        bool
}

func (p *diskPacer) hasCapacity() bool {
	return !p.isPacing || p.creditBytes > 0 || p.pause >= maxPacerPause
}

func (p *diskPacer) recordBytes(byteCount int) {
	if p.pause >= maxPacerPause { // The debts of such transfers would otherwise add up.
		p.creditBytes = max(0, p.creditBytes)
	}
	p.usage.addedBytes += byteCount
	p.creditBytes, p.pause = p.creditBytes-float64(byteCount), 0
}

// RecordOptionalCopy must be called every TickInterval for each open segment, with the bytes that its optional copy lacks.
func (l *Link) RecordOptionalCopy(byteCount int) {
	l.pacer.rateGrowth += min(byteCount, maxCopyRateGrowth)
	l.controller.disk.pacer.rateGrowth += min(byteCount, maxCopyRateGrowth)
}

func (p *diskPacer) update(isQueued bool, elapsed time.Duration) {
	p.usage.update(elapsed)
	if isQueued && (p.queueAge > 0 || !p.isPacing) {
		p.minResumeRate = p.usage.bytesPerSecond / 2
	}
	p.queueAge, p.pause = p.queueAge+elapsed, p.pause+elapsed
	switch {
	case isQueued:
		p.resumeRate, p.creditBytes = max(p.minResumeRate, resumeRatio*p.usage.bytesPerSecond), min(0, p.creditBytes)
		p.queueAge, p.isPacing = 0, true
	case p.isPacing && p.queueAge < pacingDuration:
		bytesPerSecond := p.resumeRate + float64(max(minRateGrowth, p.rateGrowth))*p.queueAge.Seconds()
		tickBytes := bytesPerSecond * getRecoveryFactor(p.queueAge, ceilingDoublingTime) * elapsed.Seconds()
		p.creditBytes = min(p.creditBytes, tickBytes) + tickBytes
	default:
		p.creditBytes, p.isPacing = 0, false
	}
	p.rateGrowth = 0
}
