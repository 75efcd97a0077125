package read

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// The service times allow for a disk read and for queueing on a busy node.
const (
	urgentServiceTime = 40 * time.Millisecond
	bulkServiceTime   = 150 * time.Millisecond
)

var (
	// errObsoleteRange ends a hedge at once, because no attempt can succeed.
	errObsoleteRange = errors.New("the range has left the segment")
	// errNoSource is the failure of an attempt that found nothing to ask. A hedge omits it from its error.
	errNoSource = errors.New("no source is known")
)

// attempt is one way to get a result.
type attempt[T any] struct {
	// name precedes the attempt's failure in the error of the hedge.
	name string
	// hedgeDelay is how long the attempt runs before the next one starts beside it.
	hedgeDelay time.Duration
	// start calls done once, in a later event, unless the attempt is canceled. It may return nil.
	start func(done func(T, error)) runningAttempt
}

type runningAttempt interface {
	// cancel may be called after the attempt has failed.
	cancel()
	// isQueued reports that the reply waits behind others that are arriving. A hedge would add to them.
	isQueued() bool
}

// cancelFunc is a runningAttempt that is never queued.
type cancelFunc func()

func (f cancelFunc) cancel()      { f() }
func (cancelFunc) isQueued() bool { return false }

// hedge starts attempts in order, each as soon as an earlier one fails or the last one is slow.
type hedge[T any] struct {
	env      *env.Env
	attempts []attempt[T]
	// started[i] belongs to attempts[i], and is nil once that has ended.
	started      []runningAttempt
	runningCount int
	failures     []string
	timer        env.Timer
	// done is nil once the hedge has ended.
	done func(T, error)
}

// runHedged calls done with the first success, and cancels the other attempts. If all fail, the
// error lists their failures.
func runHedged[T any](env *env.Env, attempts []attempt[T], done func(T, error)) runningAttempt {
	h := &hedge[T]{env: env, attempts: attempts, done: done}
	if len(attempts) == 0 {
		var zero T
		h.timer = env.AfterFunc(0, func() { h.complete(zero, errNoSource) })
	} else {
		h.startAttempt()
	}
	return h
}

func (h *hedge[T]) hasNextAttempt() bool { return len(h.started) < len(h.attempts) }

func (h *hedge[T]) startAttempt() {
	index := len(h.started)
	h.runningCount++
	h.timer = h.env.AfterFunc(h.attempts[index].hedgeDelay, h.handleDelay)
	h.started = append(h.started, h.attempts[index].start(func(result T, err error) { h.handleResult(index, result, err) }))
}

func (h *hedge[T]) handleDelay() {
	switch {
	case !h.hasNextAttempt():
	case h.isQueued():
		h.timer = h.env.AfterFunc(bulkServiceTime, h.handleDelay)
	default:
		h.env.Metrics.Add(hedgesCounter, 1)
		h.startAttempt()
	}
}

func (h *hedge[T]) handleResult(index int, result T, err error) {
	if h.done == nil {
		return
	}
	h.runningCount--
	h.started[index] = nil
	if err == nil || errors.Is(err, errObsoleteRange) || errors.Is(err, failureReadAheadRefused) {
		h.complete(result, err)
		return
	}
	if !errors.Is(err, errNoSource) {
		h.failures = append(h.failures, fmt.Sprintf("%s: %v", h.attempts[index].name, err))
	}
	switch {
	case h.hasNextAttempt():
		h.timer.Stop()
		h.startAttempt()
	case h.runningCount > 0:
	case len(h.failures) == 0:
		h.complete(result, errNoSource)
	default:
		h.complete(result, errors.New(strings.Join(h.failures, "; ")))
	}
}

func (h *hedge[T]) complete(result T, err error) {
	done := h.done
	h.cancel()
	done(result, err)
}

func (h *hedge[T]) cancel() {
	h.timer.Stop()
	for _, running := range h.started {
		if running != nil {
			running.cancel()
		}
	}
	h.started, h.done = nil, nil
}

func (h *hedge[T]) isQueued() bool {
	return slices.ContainsFunc(h.started, func(running runningAttempt) bool { return running != nil && running.isQueued() })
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
		return bulkServiceTime + 3*status.RoundTrip
	}
}
