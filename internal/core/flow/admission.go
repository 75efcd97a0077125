package flow

import (
	"slices"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// DefaultMaxStreams bounds memory and file descriptors. At usual bitrates a lack of capacity
	// refuses new sessions long before it.
	DefaultMaxStreams = 5000
	// MaxCopyLag is how far a third copy may trail before its redundancy counts as lost.
	MaxCopyLag = 5 * time.Second
	// maxStarvedTicks is how much of its share a new session may lose to a full link. It exceeds what
	// coinciding keyframes cause. Once one has lost half as much, further ones are refused at once.
	maxStarvedTicks = 4
)

var errSaturated = protocol.Errorf(protocol.CodeOverloaded, "the node is short of bandwidth, and serves earlier sessions first")

var errRedundancyLost = protocol.Errorf(protocol.CodeOverloaded, "the node is short of bandwidth, and most of its third copies trail by over %v", MaxCopyLag)

type admission struct {
	cpuProjection
	sessionCount, lastOrder int
	// newSessions is in the order of admission, which is also the order in which links serve them.
	// Those that fit thus get their whole bitrate, and the others nothing.
	newSessions      []*Session
	starvedTicks     float64
	isRedundancyLost bool
}

// RecordTrailingCopies takes the number of this node's open segments that trail by over MaxCopyLag. If
// one link alone has a queue, the fault is that of its receiver, and must not stop new sessions.
func (c *Controller) RecordTrailingCopies(count int) {
	c.isRedundancyLost = 2*count > c.sessionCount && c.affectsSeveralLinks((*Link).hadRecentQueue)
}

// CheckAdmission returns an error with protocol.CodeOverloaded if the node takes no further session.
// Load never refuses a resuming one: the cluster has admitted it, and a storm would refuse itself.
func (c *Controller) CheckAdmission(isResuming bool) error {
	switch utilization := c.getCPUUtilization(); {
	case isResuming && c.sessionCount < 2*c.options.MaxStreams:
		return nil
	case c.sessionCount >= c.options.MaxStreams:
		return protocol.Errorf(protocol.CodeOverloaded, "the node has %d streams, and max_streams=%d", c.sessionCount, c.options.MaxStreams)
	case c.projectUtilization(c.env.Now(), utilization, c.sessionCount) > targetUtilization:
		return protocol.Errorf(protocol.CodeOverloaded, "the node uses %.0f%% of its CPU time, and serves earlier sessions first", 100*utilization)
	case c.isRedundancyLost:
		return errRedundancyLost
	case 2*c.starvedTicks > maxStarvedTicks:
		return errSaturated
	default:
		return nil
	}
}

// updateAdmission refuses the latest of the new sessions that wait. A link that is silent, that
// recovers from a stall, or whose window is still growing, says nothing about load.
func (c *Controller) updateAdmission() {
	c.newSessions = slices.DeleteFunc(c.newSessions, func(s *Session) bool { return s.isClosed || !s.isNew() })
	c.starvedTicks = 0
	for _, s := range c.newSessions {
		if s.link == nil {
			continue
		}
		if c.starvedTicks = max(c.starvedTicks, s.starvedTicks); s.starvedTicks >= maxStarvedTicks {
			c.env.Metrics.Add(&shedSessionsMetric, 1)
			s.observer.HandleRefusal(errSaturated)
		}
	}
}
