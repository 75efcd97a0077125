package agent

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// linkSampleInterval is no multiple of a usual frame interval, so the samples cover every phase of it.
	linkSampleInterval = 47 * time.Millisecond
	// A link that is idle in fewer than minIdleSampleCount of linkSampleCount samples carries a backlog.
	linkSampleCount, minIdleSampleCount = 20, 4
)

// monitorLink stores in isSaturated whether the encoder's link was saturated in the latest period, until ctx ends.
func monitorLink(ctx context.Context, isLinkIdle func() bool, isSaturated *atomic.Bool) {
	for ticks := time.Tick(linkSampleInterval); ; {
		idleCount := 0
		for range linkSampleCount {
			<-ticks
			if ctx.Err() != nil {
				return
			}
			if isLinkIdle() {
				idleCount++
			}
		}
		isSaturated.Store(idleCount < minIdleSampleCount)
	}
}
