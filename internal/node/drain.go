package node

import (
	"context"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// minDrainDuration lets health checks and owners notice the drain of a node that has no streams.
const minDrainDuration = time.Second

// announcementDelay covers the heartbeat which tells the peers that this node has no direct input left.
const announcementDelay = 500 * time.Millisecond

// drainStreams fails /readyz, and waits until publishers have moved to other nodes and owners have
// rolled their segments away. Stopping without it loses only the direct input that is neither committed nor spooled.
func (n *node) drainStreams() {
	n.logger.Info("drain started", "timeout", n.settings.DrainTimeout.String())
	ctx, cancel := context.WithTimeout(context.Background(), n.settings.DrainTimeout)
	defer cancel()
	startTime := time.Now()
	n.loop.Run(n.engine.Peers.StartDraining)
	n.publisher.Drain(ctx)
	n.waitUntil(ctx, n.engine.Ingest.DirectInputs.IsDrained)
	n.publisher.CloseConnections()
	inputEndTime := time.Now()
	n.logger.Info("drain has no publisher left")
	n.waitUntil(ctx, func() bool {
		return n.engine.Replica.CountOpenSegments() == 0 && time.Since(startTime) >= minDrainDuration && time.Since(inputEndTime) >= announcementDelay
	})
	n.logger.Info("drain finished", "timed_out", ctx.Err() != nil)
}

// followMemberState sends publishers away while the cluster map has this node as draining, removed or lost.
func (n *node) followMemberState(ctx context.Context) {
	self := n.engine.Env.Self
	isLeaving := func() bool {
		member, isMember := n.engine.Env.Topology.Map().FindNode(self)
		return isMember && member.State != topology.NodeActive
	}
	for n.waitUntil(ctx, isLeaving); ctx.Err() == nil; n.waitUntil(ctx, isLeaving) {
		drainContext, cancel := context.WithTimeout(ctx, n.settings.DrainTimeout)
		n.publisher.Drain(drainContext)
		cancel()
		n.waitUntil(ctx, func() bool {
			isActive := !isLeaving() && !n.engine.Peers.GetStatus(self).IsDraining
			if isActive { // In the event, so that it precedes the drain of a shutdown.
				n.publisher.CancelDrain()
			}
			return isActive
		})
	}
}
