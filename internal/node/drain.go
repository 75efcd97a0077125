package node

import (
	"context"
	"time"
)

// minDrainDuration lets health checks and owners notice the drain of a node that has no streams.
const minDrainDuration = time.Second

// drainStreams fails /readyz, and waits until publishers have moved to other nodes and owners have
// rolled their segments away. It is an optimization: stopping without it loses nothing.
func (n *node) drainStreams() {
	n.logger.Info("drain started", "timeout", n.settings.DrainTimeout.String())
	ctx, cancel := context.WithTimeout(context.Background(), n.settings.DrainTimeout)
	defer cancel()
	startTime := time.Now()
	n.loop.Run(n.engine.Peers.StartDraining)
	n.publisher.Drain(ctx)
	n.logger.Info("drain has no publisher left")
	n.waitUntil(ctx, func() bool {
		return n.engine.Replica.CountOpenSegments() == 0 && time.Since(startTime) >= minDrainDuration
	})
	n.logger.Info("drain finished", "timed_out", ctx.Err() != nil)
}
