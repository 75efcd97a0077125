package lease

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

// tally holds the replies of a round that count under L6, by member index.
type tally struct {
	group
	replies       [topology.MaxGroupSize]*roundReply
	transmissions [topology.MaxGroupSize]transmission
	// known merges the crash vectors of all replies, discarded ones included.
	known incarnations
	// syncingUntil is when each member's latest syncNotice expires.
	syncingUntil [topology.MaxGroupSize]time.Duration
}

func (t *tally) isAwaited(memberIndex int) bool { return t.replies[memberIndex] == nil }

func (t *tally) countReplies(matches func(*roundReply) bool) (count int) {
	for _, reply := range t.replies {
		if reply != nil && matches(reply) {
			count++
		}
	}
	return count
}

func (t *tally) countAwaited() int {
	return len(t.Members) - t.countReplies(func(*roundReply) bool { return true })
}

func (t *tally) countGrants() int {
	return t.countReplies(func(reply *roundReply) bool { return reply.IsGranted })
}

func (t *tally) hasMajority() bool { return len(t.Members)-t.countAwaited() >= t.CountMajority() }

// isUndecided reports whether count is below a majority, and the awaited members can change that.
func (t *tally) isUndecided(count int) bool {
	return count < t.CountMajority() && count+t.countAwaited() >= t.CountMajority()
}

func (t *tally) getTrimOffset() (offset uint64) {
	for _, reply := range t.replies {
		if reply != nil {
			offset = max(offset, reply.TrimOffset)
		}
	}
	return offset
}

// summary is what the replies of a round say about one register.
type summary struct {
	highest  register
	promised protocol.Epoch
	// confirmationCount is the number of replies that count toward L3 for highest.
	confirmationCount int
	isChosen          bool
}

func (t *tally) summarize() summary {
	return t.summarizeStates(func(reply *roundReply) register { return reply.State })
}

func (t *tally) summarizeStates(getState func(*roundReply) register) (result summary) {
	for _, reply := range t.replies {
		if reply == nil {
			continue
		}
		state := getState(reply)
		result.promised = max(result.promised, state.Promised)
		if state.Revision.IsAfter(result.highest.Revision) { // L1: the highest revision among the replies.
			result.highest = state
		}
	}
	revision := result.highest.Revision
	result.confirmationCount = t.countReplies(func(reply *roundReply) bool {
		state := getState(reply)
		// Epoch 0 is an absent register or its only possible initial value, which no promise affects.
		hasHigherPromise := revision.Epoch != 0 && state.Promised > revision.Epoch
		return state.Revision == revision && !hasHigherPromise // L3: that revision with no higher promise.
	})
	result.isChosen = result.confirmationCount >= t.CountMajority() // L3: a majority reports it.
	return result
}
