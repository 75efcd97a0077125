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
	// RetryDelay is how long a refused encoder should wait.
	RetryDelay = time.Second
	// maxCopyLateness is the lateness of third copies from which a node keeps no new session.
	maxCopyLateness = 5 * time.Second
	// maxMoveLateness is the lateness by which a session has moved, unless its encoder ignores advice or cannot reach the target.
	maxMoveLateness = 2 * time.Second
	// minSessionLimit streams of 6 Mbps take a tenth of a core.
	minSessionLimit = 8
	// After a shortage the limit doubles within limitDoublingTime, slowly at first, and grows by minLimitGrowth a second.
	limitDoublingTime, minLimitGrowth = 20 * time.Second, 2
)

var errSaturated = protocol.Errorf(protocol.CodeOverloaded, "the node's copies are late, and it serves earlier sessions first")

// admission is an adaptive limit on the session count. A Hello does not tell a bitrate, so the node finds
// its capacity by exceeding it, and then refuses the sessions that came last.
type admission struct {
	sessionCount int
	// publishedRate is the sum of their bitrates.
	publishedRate int64
	// newSessions is in the order of admission.
	newSessions []*Session
	// shortageCount is the session count at shortageAt, the end of the latest shortage. It is 0 without a limit.
	shortageCount int
	shortageAt    time.Duration
	// lacksCopies lasts from maxCopyLateness until the third copies have caught up.
	lacksCopies bool
}

// GetPublishedRate sums Session.GetLoad over this node's sessions, whether or not they keep up. Without their
// StreamOverhead, a node that small streams saturate would count as idle.
func (c *Controller) GetPublishedRate() int64 {
	return c.publishedRate + int64(c.sessionCount)*StreamOverhead
}

// GetPublishedBitrate is GetPublishedRate without the StreamOverhead.
func (c *Controller) GetPublishedBitrate() int64 { return c.publishedRate }

// GetMeanBitrate returns the bytes per second to expect of a new session.
func (c *Controller) GetMeanBitrate() int64 { return c.publishedRate / int64(max(1, c.sessionCount)) }

// CheckAdmission returns an error with protocol.CodeOverloaded if the node takes no further session.
// Load never refuses a resuming one: the cluster has admitted it, and a storm would refuse itself.
func (c *Controller) CheckAdmission(isResuming bool) error {
	switch {
	case isResuming && c.sessionCount < 2*c.options.MaxStreams:
		return nil
	case c.sessionCount >= c.options.MaxStreams:
		return protocol.Errorf(protocol.CodeOverloaded, "the node has %d streams, and max_streams=%d", c.sessionCount, c.options.MaxStreams)
	case c.isBelowMinLimit():
		return nil
	case c.IsLate() && c.hasProgress(), c.lacksCopies, c.shortageCount > 0 && float64(c.sessionCount+1) > c.getSessionLimit():
		return errSaturated
	default:
		return nil
	}
}

// isBelowMinLimit reports that the sessions are too few or too small to cause lateness, so that a refusal would not help.
func (c *Controller) isBelowMinLimit() bool {
	return c.sessionCount <= minSessionLimit || c.GetPublishedRate() <= minSessionLimit*AssumedBitrate
}

func (c *Controller) getSessionLimit() float64 {
	age := c.env.Now() - c.shortageAt
	return float64(c.shortageCount)*getRecoveryFactor(age, limitDoublingTime) + minLimitGrowth*age.Seconds()
}

// updateAdmission sheds nothing during an outage, or while the windows still grow.
func (c *Controller) updateAdmission() {
	c.newSessions = slices.DeleteFunc(c.newSessions, func(s *Session) bool { return s.isClosed })
	c.lacksCopies = c.IsTrailing() && (c.lacksCopies || c.copies.ages.getStanding() > maxCopyLateness && c.hasProgress())
	keptCount := 0
	switch {
	case c.lacksCopies:
	case c.IsLate() && slices.ContainsFunc(c.links, (*Link).isSaturated) && c.servedCount < float64(c.sessionCount):
		keptCount = max(0, len(c.newSessions)-c.CountExcessSessions())
	case c.shortageCount > 0 && c.IsTrailing(): // The limit stops at the capacity for three copies.
		keptCount = len(c.newSessions)
	default:
		if c.getSessionLimit() > float64(c.options.MaxStreams) {
			c.shortageCount = 0
		}
		return
	}
	canMove := !c.HasSmallSessions() && c.CanMoveSessions() // A move keeps the session's admission.
	for _, s := range c.newSessions[keptCount:] {
		mayStillMove := (canMove || s.IsMoving) && s.lateness < maxMoveLateness
		if !mayStillMove && !c.isBelowMinLimit() {
			s.Shed()
		}
	}
	c.shortageCount, c.shortageAt = c.sessionCount, c.env.Now()
}

// IsPreempted reports that the session is new, and that its node still commits. Its chunks then wait for those of others.
func (s *Session) IsPreempted() bool { return s.isNew && !s.isClosed && s.controller.hasProgress() }

// Shed makes the observer close a new session, which must then be admitted again.
func (s *Session) Shed() {
	s.controller.env.Metrics.Add(&shedSessionsMetric, 1)
	s.observer.HandleRefusal(errSaturated)
}

// isAtCapacity reports that no further session may be established. While the node probes for its limit,
// some remain new, so that it has those to shed.
func (c *Controller) isAtCapacity() bool {
	return c.shortageCount > 0 && float64(len(c.newSessions)) <= slackRatio*float64(c.sessionCount)
}

// establishSession takes effect at once, since many may be due in one tick.
func (c *Controller) establishSession(s *Session) {
	if s.isNew {
		s.isNew, c.newSessions = false, slices.DeleteFunc(c.newSessions, func(other *Session) bool { return other == s })
	}
}

func (c *Controller) hasProgress() bool {
	for _, link := range c.links {
		if link.isOutbound() && link.requiredLag.isMeasured && link.silence == 0 {
			return true
		}
	}
	return false
}
