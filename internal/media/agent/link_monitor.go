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

// monitorLink passes to addInputDelay each period in which the encoder's link was saturated, until ctx ends.
// isSaturated gets the result of the latest period.
func monitorLink(ctx context.Context, isLinkIdle func() bool, addInputDelay func(time.Duration), isSaturated *atomic.Bool) {
	for ticks := time.Tick(linkSampleInterval); ; {
		idleCount := 0
		for range linkSampleCount {
			if <-ticks; ctx.Err() != nil {
				return
			}
			if isLinkIdle() {
				idleCount++
			}
		}
		if isSaturated.Store(idleCount < minIdleSampleCount); isSaturated.Load() {
			addInputDelay(linkSampleCount * linkSampleInterval)
		}
	}
}
