package sim

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// resetKey revokes the given generation. For 0 it first gets the current one, as a client does.
func (c *Cluster) resetKey(node *world.Node, stream *oracle.Stream, revoked uint64, done func(uint64, error)) {
	confirm := stream.ObserveKeyReset()
	c.Tracef("%s operator: stream %s reset key", node.ID, stream.Name)
	complete := func(generation uint64, err error) {
		c.Tracef("%s operator: stream %s reset key generation=%d error=%v", node.ID, stream.Name, generation, err)
		if err == nil {
			confirm(generation)
		}
		done(generation, err)
	}
	c.runOnEngine(node, func(e *engine.Engine) {
		if revoked != 0 {
			e.Ingest.ResetKey(stream.Name, revoked, complete)
			return
		}
		e.Ingest.IssueKey(stream.Name, func(current uint64, err error) {
			if err != nil {
				complete(0, err)
				return
			}
			e.Ingest.ResetKey(stream.Name, current, complete)
		})
	})
}

// requestKeyReset also makes the later publishers of the stream use its key.
func (f *injector) requestKeyReset(node *world.Node) {
	done := f.trackRequest(node)
	f.resetKey(node, f.drawStream().Stream, 0, func(_ uint64, err error) { done(err) })
}

// takeKeyGeneration resolves the option key=N, which names the stream's Nth key, or one that it does not have yet.
func (s *scriptStep) takeKeyGeneration() uint64 {
	generations := append([]uint64{0}, s.stream.ListKeyGenerations()...)
	number := must(strconv.Atoi(s.takeOption("key", "0")))
	index := min(number, len(generations)-1)
	return generations[index] + uint64(number-index)
}

func (s *scriptStep) requestKey() string {
	return s.awaitKey(func(done func(uint64, error)) {
		s.runOnEngine(s.getFirstNode(), func(e *engine.Engine) { e.Ingest.IssueKey(s.stream.Name, done) })
	})
}

func (s *scriptStep) requestKeyReset() string {
	return s.awaitKey(func(done func(uint64, error)) { s.resetKey(s.getFirstNode(), s.stream, s.takeKeyGeneration(), done) })
}

// raiseKeyGeneration revokes the key in its register alone, as a reset does before it changes the record.
func (s *scriptStep) raiseKeyGeneration() string {
	s.stream.ObserveKeyReset()
	return s.awaitKey(func(done func(uint64, error)) {
		s.runOnEngine(s.getFirstNode(), func(e *engine.Engine) {
			e.Lease.RaiseKeyGeneration(s.stream.Name, 1, 1, func(current uint64, err error) {
				if err != nil {
					done(0, err)
					return
				}
				e.Lease.RaiseKeyGeneration(s.stream.Name, current+1, current+1, done)
			})
		})
	})
}

func (s *scriptStep) awaitKey(start func(done func(uint64, error))) string {
	return s.awaitResult(func(done func(string)) {
		start(func(generation uint64, err error) {
			done(formatResult(fmt.Sprintf("key=%d", slices.Index(s.stream.ListKeyGenerations(), generation)+1), err))
		})
	})
}
