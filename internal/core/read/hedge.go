package read

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// The service times allow for a disk read and for queueing on a busy node.
const (
	urgentServiceTime = 40 * time.Millisecond
	bulkServiceTime   = 150 * time.Millisecond
	// maxQueueingTime is how long a reply may wait behind those of other fetches when all slots are
	// in use. Hedging then would only add load.
	maxQueueingTime = 2 * targetFetchTime
)

// attempt is one way to get a result.
type attempt[T any] struct {
	// hedgeDelay is how long the attempt runs before the next one starts beside it.
	hedgeDelay time.Duration
	// start calls done exactly once, in a later event. A result that is not final is a failure.
	start func(done func(result T, isFinal bool))
}

// hedge starts attempts in order, each as soon as an earlier one fails or the last one is slow.
type hedge[T any] struct {
	env          *env.Env
	remaining    []attempt[T]
	runningCount int
	timer        env.Timer
	// done is nil once it has been called.
	done func(result T, isFinal bool)
}

// runHedged calls done with the first final result, or once all attempts have failed.
func runHedged[T any](env *env.Env, attempts []attempt[T], done func(result T, isFinal bool)) {
	if len(attempts) == 0 {
		var zero T
		env.Post(func() { done(zero, false) })
		return
	}
	(&hedge[T]{env: env, remaining: attempts, done: done}).startAttempt()
}

func (h *hedge[T]) startAttempt() {
	next := h.remaining[0]
	h.remaining = h.remaining[1:]
	h.runningCount++
	h.timer = h.env.AfterFunc(next.hedgeDelay, h.handleDelay)
	next.start(h.handleResult)
}

func (h *hedge[T]) handleDelay() {
	if len(h.remaining) > 0 {
		h.env.Metrics.Add(hedgesCounter, 1)
		h.startAttempt()
	}
}

func (h *hedge[T]) handleResult(result T, isFinal bool) {
	h.runningCount--
	switch done := h.done; {
	case done == nil:
	case !isFinal && len(h.remaining) > 0:
		h.timer.Stop()
		h.startAttempt()
	case isFinal || h.runningCount == 0:
		h.timer.Stop()
		h.done = nil
		done(result, isFinal)
	}
}

// getHedgeDelay returns the time within which a healthy node replies. A bulk reply on an idle
// connection takes several round trips. An urgent reply is small, and so is the cost of a duplicate.
func (s *Service) getHedgeDelay(node topology.NodeID, isUrgent bool) time.Duration {
	switch status := s.dependencies.Peers.GetStatus(node); {
	case !status.IsReachable:
		return 0
	case isUrgent:
		return urgentServiceTime + status.RoundTrip
	default:
		return bulkServiceTime + 3*status.RoundTrip + maxQueueingTime*time.Duration(s.bulkFetches.runningCount)/time.Duration(max(s.bulkFetches.slotCount, s.bulkFetches.runningCount))
	}
}
