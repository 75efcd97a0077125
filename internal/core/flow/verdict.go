package flow

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// outlierRatio times the excess latency of most links, plus outlierMargin, is much slower than they are.
const outlierRatio, outlierMargin = 3, 2 * minQueueDelay

// overloadThreshold is well above the lateness that a burst of rolls or takeovers causes.
const overloadThreshold = time.Second

// Verdict is what a node makes of one that it appends to. Its values are on the wire.
type Verdict uint8

const (
	// VerdictNone means that it appends nothing there.
	VerdictNone Verdict = iota
	// VerdictOnTime means neither of the following.
	VerdictOnTime
	// VerdictLate means that commits wait for the link. The cause may be at either end.
	VerdictLate
	// VerdictOutlier means that copies are late on the link, and that it is much slower than most others.
	VerdictOutlier
)

// JudgeLink returns the verdict on node, which may be this one.
func (c *Controller) JudgeLink(node topology.NodeID) Verdict {
	l, found := c.linksByKey[linkKey{node: node}]
	if !found || !l.hasSegments() {
		return VerdictNone
	}
	lag := l.requiredLag.ages.getStanding()
	isUplinkFull := c.IsTrailing() && c.uplink.isLimiting(c.env.Now())
	if !l.pacer.isPacing && !c.disk.pacer.isPacing && !isUplinkFull { // Otherwise the copies trail by this node's choice.
		lag = max(lag, l.optionalLag.ages.getStanding())
	}
	lag -= l.getRoundTrip() + l.protocolDelay
	switch {
	case lag > LateThreshold && l.IsMuchSlower():
		return VerdictOutlier
	case c.env.Now() < c.foreignQueue.drainedAt:
		return VerdictOnTime
	case l.getLateness() > LateThreshold && (node == c.env.Self || slices.ContainsFunc(c.links, (*Link).isAcknowledging)): // Otherwise this node may receive nothing.
		return VerdictLate
	default:
		return VerdictOnTime
	}
}

// IsOverloaded reports that commits have waited long for the link, and that its receiver is late for others too.
func (l *Link) IsOverloaded() bool {
	return l.getLateness() > overloadThreshold && l.IsReceiverLate() && l.isSaturated()
}

// IsReceiverLate reports that the receiver finds itself late, or has a queue at its disk.
func (l *Link) IsReceiverLate() bool {
	return l.receiverDelay >= LateThreshold || l.diskDelay > appendTargetDelays[PriorityNew]
}

// IsMuchSlower compares the link with the others that make progress. Without any, this node may be the cause.
func (l *Link) IsMuchSlower() bool {
	var others []time.Duration
	for _, other := range l.controller.links {
		if other != l && other.isAcknowledging() {
			others = append(others, slices.Max(other.excessLatencies[:]))
		}
	}
	return len(others) > 0 && max(l.excessLatencies.getStanding(), l.silence-l.getRoundTrip()) > outlierRatio*getLowerMedian(others)+outlierMargin
}

// isAcknowledging reports a link to another node that carries segments and is not silent.
func (l *Link) isAcknowledging() bool {
	return l.isOutbound() && l.hasSegments() && l.silence <= TickInterval
}
