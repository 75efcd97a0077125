package sim

import (
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// checkPreemption leaves each stream with the promises of a takeover that never proposes, and some with its fence too.
// It requires isStrict, so no connection may fail (L8).
func (s *simulation) checkPreemption() {
	for _, stream := range s.streams {
		s.startFailingTakeover(s.drawClientNode(), stream.Stream, s.DrawBool(0.5))
	}
	s.RunFor(pollInterval)
	s.awaitNewChunks()
}

func (c *Cluster) startFailingTakeover(node *world.Node, stream *oracle.Stream, sendsFence bool) {
	chosen := stream.GetRecord()
	if chosen.Open == nil {
		return
	}
	c.Tracef("fault: failing takeover of stream %s on %s, sends_fence=%v", stream.Name, node.ID, sendsFence)
	c.runOnEngine(node, func(e *engine.Engine) {
		e.Lease.Prepare(stream.Name, chosen.Revision.Epoch+1, lease.Claim{}, func(lease.Vote) {})
		if sendsFence {
			segment.StartRecovery(node.Env, stream.Name, *chosen.Open, segment.FenceSender{}).Stop()
		}
	})
}

// describeNewPreemptions lets a script notice a disturbed owner, which its encoder does not (L8).
func (s *scriptState) describeNewPreemptions() string {
	previousCount := s.preemptionCount
	s.preemptionCount = s.ListCounters()["baton_preempted_owner_takeovers_total"]
	if s.preemptionCount == previousCount {
		return ""
	}
	return " preempted"
}
