package oracle

import (
	"reflect"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// proposal is a value that at least one acceptor has synced.
type proposal[T any] struct {
	ballot record.Revision
	value  T
	// storedAt is the true time of the first sync.
	storedAt time.Duration
	voters   []topology.NodeID
	// holders have synced the proposal, as a vote or a copy, and have not lost their registers since.
	holders []topology.NodeID
	// isChosen is set once a majority has voted. It counts votes that a disk has lost since, so it
	// holds for every chosen proposal and for a few that L6 rejects. No check assumes the converse.
	isChosen bool
	// isCertain is set once a majority of the current group are both voters and holders, which L6
	// cannot reject.
	isCertain bool
	// isInherited is set if it was certain before any higher proposal, so that all of those build on it.
	// A shard move can make the voters of a superseded proposal a majority.
	isInherited bool
	// hasForgottenPromise is set if a voter had promised a higher epoch before it lost its registers. Its
	// write may be a step of its catch-up, and a proposer may still count on that promise.
	hasForgottenPromise bool
}

// registerHistory is every proposal of one Paxos register.
type registerHistory[T any] struct {
	// proposals is sorted by ballot.
	proposals []*proposal[T]
	// latestChosen is nil until a proposal is chosen.
	latestChosen *proposal[T]
	// maxPromises includes the promises that an acceptor has lost.
	maxPromises map[topology.NodeID]protocol.Epoch
}

// recordState adds the synced state of one acceptor, and reports whether its proposal is new.
func (h *registerHistory[T]) recordState(s *Stream, acceptor topology.NodeID, stored lease.StoredRegister, value T) (isNew bool) {
	index, found := h.findProposal(stored.Accepted)
	if !found {
		h.proposals = slices.Insert(h.proposals, index, &proposal[T]{ballot: stored.Accepted, value: value, storedAt: s.oracle.world.Now()})
	}
	voted := h.proposals[index]
	if found && !reflect.DeepEqual(voted.value, value) {
		s.failf(Fencing, "ballot %v has two values: %+v and %+v", stored.Accepted, voted.value, value)
	}
	// A value below the promise was copied from a peer or accepted earlier; this write is no vote.
	isVote := stored.Promised == stored.Accepted.Epoch || stored.Accepted.Epoch == 0
	if h.maxPromises == nil {
		h.maxPromises = map[topology.NodeID]protocol.Epoch{}
	}
	h.maxPromises[acceptor] = max(h.maxPromises[acceptor], stored.Promised)
	if !voted.isCertain {
		voted.holders = append(voted.holders, acceptor)
		if isVote {
			voted.voters = append(voted.voters, acceptor)
			voted.hasForgottenPromise = voted.hasForgottenPromise || stored.Promised < h.maxPromises[acceptor]
		}
		h.countVotes(s)
	}
	return !found
}

func (h *registerHistory[T]) countVotes(s *Stream) {
	for _, voted := range h.proposals {
		if !voted.isChosen && s.oracle.hasMajority(s.Name, voted.voters) {
			voted.isChosen = true
			s.oracle.world.Tracef("oracle: stream %s has chosen %T at ballot %v", s.Name, voted.value, voted.ballot)
		}
		if voted.isChosen {
			h.latestChosen = voted
			voted.isCertain = voted.isCertain || isMajority(voted.selectHolders(voted.voters), s.oracle.GetLatestMap().GetAcceptors(s.Name))
			voted.isInherited = voted.isInherited || voted.isCertain && !voted.hasForgottenPromise && voted == h.proposals[len(h.proposals)-1]
		}
	}
}

func (p *proposal[T]) selectHolders(nodes []topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node topology.NodeID) bool { return !slices.Contains(p.holders, node) })
}

func (h *registerHistory[T]) removeHolder(acceptor topology.NodeID) {
	for _, held := range h.proposals {
		held.holders = slices.DeleteFunc(held.holders, func(node topology.NodeID) bool { return node == acceptor })
	}
}

// isUncertain reports that a later round might build on a proposal below latestChosen.
func (h *registerHistory[T]) isUncertain() bool {
	return h.latestChosen != nil && !h.latestChosen.isCertain
}

func (h *registerHistory[T]) findProposal(ballot record.Revision) (int, bool) {
	return slices.BinarySearchFunc(h.proposals, ballot, func(known *proposal[T], ballot record.Revision) int { return known.ballot.Compare(ballot) })
}

// listCandidates returns the proposals on which a later round could build.
func (h *registerHistory[T]) listCandidates() []*proposal[T] {
	if h.latestChosen == nil {
		return h.proposals
	}
	index, _ := h.findProposal(h.latestChosen.ballot)
	return h.proposals[index:]
}
