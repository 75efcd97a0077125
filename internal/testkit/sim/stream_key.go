package sim

import (
	"fmt"
	"strconv"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func (c *Cluster) resetKey(node *world.Node, stream *oracle.Stream, revoked uint64, done func(uint64, error)) {
	confirm := stream.ObserveKeyReset()
	c.Tracef("%s operator: stream %s reset key", node.ID, stream.Name)
	c.runOnEngine(node, func(e *engine.Engine) {
		e.Ingest.ResetKey(stream.Name, revoked, func(generation uint64, err error) {
			c.Tracef("%s operator: stream %s reset key generation=%d error=%v", node.ID, stream.Name, generation, err)
			if err == nil {
				confirm(generation)
			}
			done(generation, err)
		})
	})
}

// requestKeyReset also makes the later publishers of the stream use its key.
func (f *injector) requestKeyReset(node *world.Node) {
	done := f.trackRequest(node)
	f.resetKey(node, f.drawStream().Stream, 0, func(_ uint64, err error) { done(err) })
}

func (s *scriptStep) takeKeyGeneration() uint64 {
	return must(strconv.ParseUint(s.takeOption("key", "0"), 10, 64))
}

func (s *scriptStep) requestKey() string {
	return s.awaitKey(func(done func(uint64, error)) {
		s.runOnEngine(s.getFirstNode(), func(e *engine.Engine) { e.Ingest.IssueKey(s.stream.Name, done) })
	})
}

func (s *scriptStep) requestKeyReset() string {
	return s.awaitKey(func(done func(uint64, error)) { s.resetKey(s.getFirstNode(), s.stream, s.takeKeyGeneration(), done) })
}

// raiseKeyGeneration revokes keys in their register alone, as after a node of an earlier release has rewritten the record.
func (s *scriptStep) raiseKeyGeneration() string {
	s.stream.ObserveKeyReset()
	generation := s.takeKeyGeneration()
	return s.awaitKey(func(done func(uint64, error)) {
		s.runOnEngine(s.getFirstNode(), func(e *engine.Engine) { e.Lease.RaiseKeyGeneration(s.stream.Name, generation, done) })
	})
}

func (s *scriptStep) awaitKey(start func(done func(uint64, error))) string {
	return s.awaitResult(func(done func(string)) {
		start(func(generation uint64, err error) { done(formatResult(fmt.Sprintf("key=%d", generation), err)) })
	})
}
