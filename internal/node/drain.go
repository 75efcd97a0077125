package node

import "context"

// drainStreams fails /readyz, and waits until publishers have moved to other nodes and owners have
// rolled their segments away. It is an optimization: stopping without it loses nothing.
func (n *node) drainStreams() {
	n.logger.Info("drain started", "timeout", n.settings.DrainTimeout.String())
	ctx, cancel := context.WithTimeout(context.Background(), n.settings.DrainTimeout)
	defer cancel()
	n.loop.Run(n.engine.Peers.StartDraining)
	n.publisher.Drain(ctx)
	n.logger.Info("drain has no publisher left")
	n.waitUntil(ctx, func() bool { return n.engine.Replica.CountOpenSegments() == 0 })
	n.logger.Info("drain finished", "timed_out", ctx.Err() != nil)
}
