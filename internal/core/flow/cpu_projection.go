package flow

import (
	"math"
	"time"
)

const (
	// utilizationLag is the time constant of Options.GetCPUUtilization.
	utilizationLag = time.Second
	// baseSessionCount stands for a node's work as a replica, so that its first sessions project no overload.
	baseSessionCount = 32
)

// cpuProjection adds the sessions that the CPU utilization does not show yet. A burst would otherwise be
// admitted whole before it rises.
type cpuProjection struct {
	// measuredCount follows the session count with utilizationLag, as of measuredAt.
	measuredCount float64
	measuredAt    time.Duration
}

func (p *cpuProjection) projectUtilization(now time.Duration, utilization float64, sessionCount int) float64 {
	gain := 1 - math.Exp(-float64(now-p.measuredAt)/float64(utilizationLag))
	p.measuredCount, p.measuredAt = smoothRate(p.measuredCount, float64(sessionCount), gain), now
	if utilization < targetUtilization/2 { // Fixed costs dominate.
		return utilization
	}
	return utilization * max(1, (baseSessionCount+float64(sessionCount))/(baseSessionCount+p.measuredCount))
}
