package lease

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

const (
	// RoundTimeout limits one round of requests to a group.
	RoundTimeout = time.Second
	// slowRoundTimeout replaces it while a majority is reachable and only their queues, disks or handover are slow. A new
	// round would wait for another sync, and so never finish either.
	slowRoundTimeout = 8 * time.Second
	// syncNoticeLifetime allows for one lost retransmission.
	syncNoticeLifetime = 2*retransmitInterval + 50*time.Millisecond
	// retransmitInterval exceeds the longest round trip (120 ms) plus a sync.
	retransmitInterval = 200 * time.Millisecond
	// stragglerTimeout limits the wait for further replies once a majority has left a round open.
	stragglerTimeout = 150 * time.Millisecond
)

// round sends one request to the members of a group and collects the replies. If the shard moves,
// it starts again in the new group.
type round struct {
	register   registerID
	newRequest func(roundHeader) env.Message
	// needsStragglers reports whether more replies than a majority could improve the result. If it
	// is nil, the first majority decides.
	needsStragglers func(*tally) bool
	// needsOneReply ends the round at the first reply, and asks the nearest member first.
	needsOneReply bool
	// renewsPrecedence keeps the retransmissions at retransmitInterval during RoundTimeout, whatever env.Env.ReplyMargin.
	renewsPrecedence bool
	// done receives the replies once. It is nil for a watch, which has observe instead.
	done    func(*tally)
	observe func(*tally)

	// All times are running times.
	id              uint64
	tally           tally
	deadline        time.Duration
	timer           env.Timer
	slowDeadline    time.Duration
	isRetransmitted bool
	startedAt       time.Duration
	// stragglerDeadline replaces a later deadline while the tally has a majority, and is 0 otherwise.
	stragglerDeadline time.Duration
}

func (r *round) getDeadline() time.Duration {
	return min(r.deadline, cmp.Or(r.stragglerDeadline, r.deadline))
}

func (s *Service) startRound(r *round) {
	r.startedAt = s.env.GetRunningTime()
	r.deadline, r.slowDeadline = s.env.GetRunningTime()+RoundTimeout, s.env.GetRunningTime()+slowRoundTimeout
	s.openRound(r)
	nearest, roundTrip := -1, time.Duration(0)
	if r.needsOneReply && s.GetRoundTrip != nil {
		nearest, roundTrip = s.findNearestMember(r.tally.group)
	}
	if nearest >= 0 {
		s.sendRequest(r, func(index int) bool { return index == nearest })
		s.scheduleHedge(r, roundTrip)
		return
	}
	s.sendRequest(r, r.tally.isAwaited)
	s.scheduleRetransmission(r)
}

func (s *Service) openRound(r *round) {
	r.id = s.env.Random.Uint64() | 1
	if r.tally.Members == nil { // A scan has a shard and no register.
		r.tally.group = s.getGroup(s.chosenMap.GetShardIndex(r.register.getStream()))
	}
	s.rounds[r.id] = r
}

func (s *Service) closeRound(r *round) {
	r.timer.Stop()
	delete(s.rounds, r.id)
	if s.prepareRounds[r.register] == r {
		delete(s.prepareRounds, r.register)
	}
}

func (s *Service) finishRound(r *round) {
	s.closeRound(r)
	if !r.hasEnoughReplies() {
		s.env.Metrics.Add(roundTimeoutsMetric, 1)
	}
	r.done(&r.tally)
}

func (s *Service) sendRequest(r *round, isRecipient func(memberIndex int) bool) {
	request := r.newRequest(roundHeader{RoundID: r.id, Group: r.tally.getID(), Register: r.register, IsRetransmission: r.isRetransmitted})
	for index, node := range r.tally.Members {
		if isRecipient(index) {
			r.tally.transmissions[index] = transmission{r.tally.transmissions[index].count + 1, s.env.GetRunningTime()}
			s.env.Router.Send(node, request)
		}
	}
}

func (s *Service) scheduleRetransmission(r *round) {
	r.timer = s.env.AfterFunc(min(retransmitInterval, r.getDeadline()-s.env.GetRunningTime()), func() {
		now := s.env.GetRunningTime()
		if now >= r.deadline && s.canReachMajority(r, r.startedAt+RoundTimeout) {
			r.deadline = now + retransmitInterval
		}
		if now >= r.getDeadline() {
			s.finishRound(r)
			return
		}
		s.retransmit(r)
		s.scheduleRetransmission(r)
	})
}

func (s *Service) handleRoundReply(from env.Sender, reply *roundReply) {
	r := s.rounds[reply.RoundID]
	if r == nil || reply.Generation != r.tally.Generation {
		return
	}
	index := slices.Index(r.tally.Members, from.Node)
	isIgnored := index < 0 || s.rejectLostSender(from.Node)
	if isIgnored {
		return
	}
	if answered := r.tally.transmissions[index]; answered.count == 1 && r.observe == nil { // Otherwise it may answer any copy.
		s.env.RecordReply(from.Node, answered.sentAt)
	}
	r.tally.replies[index] = reply
	r.tally.known.merge(reply.Incarnations)
	for index, counted := range r.tally.replies {
		isSuperseded := counted != nil && s.checkSuperseded(r.tally.group, index, counted.Incarnations, r.tally.known) // L6: votes and reads.
		if isSuperseded {
			r.tally.replies[index] = nil
		}
	}
	if r.hasEnoughReplies() {
		s.evaluateRound(r)
	} else {
		r.stragglerDeadline = 0
	}
}

func (r *round) hasEnoughReplies() bool {
	return r.tally.hasMajority() || r.needsOneReply && slices.ContainsFunc(r.tally.replies[:], func(reply *roundReply) bool { return reply != nil })
}

func (s *Service) handleSyncNotice(from env.Sender, notice *syncNotice) {
	if r := s.rounds[notice.RoundID]; r != nil {
		if index := slices.Index(r.tally.Members, from.Node); index >= 0 {
			r.tally.syncingUntil[index] = s.env.GetRunningTime() + syncNoticeLifetime
			s.env.RecordReply(from.Node, r.tally.transmissions[index].sentAt) // The other rounds may then ask for a notice.
		}
	}
}

// canReachMajority reports whether r lacks a majority only because of members whose replies, which were due at the
// running time dueAt, wait for a queue, a disk or a handover.
func (s *Service) canReachMajority(r *round, dueAt time.Duration) bool {
	count := 0
	for index, node := range r.tally.Members {
		if !r.tally.isAwaited(index) || !s.env.IsReplyOverdue(node, max(dueAt, r.tally.syncingUntil[index])) {
			count++
		}
	}
	return count >= r.tally.CountMajority() && !r.tally.hasMajority() && s.env.GetRunningTime() < r.slowDeadline
}

// CanCompletePrepare reports whether a Prepare on stream is open, and can still reach a majority although
// its replies were due at the running time dueAt.
func (s *Service) CanCompletePrepare(stream string, dueAt time.Duration) bool {
	r := s.prepareRounds[newRecordID(stream)]
	return r != nil && s.canReachMajority(r, dueAt)
}

func (s *Service) evaluateRound(r *round) {
	switch {
	case r.observe != nil:
		r.observe(&r.tally)
	case r.needsStragglers == nil || !r.needsStragglers(&r.tally) || s.GetRoundTrip != nil && !s.awaitsResponsiveMember(r):
		s.finishRound(r)
	case r.stragglerDeadline == 0:
		r.stragglerDeadline = s.env.GetRunningTime() + stragglerTimeout
		r.timer.Stop()
		s.scheduleRetransmission(r)
	}
}

// listRounds returns the open rounds in a deterministic order.
func (s *Service) listRounds() []*round {
	var rounds []*round
	for _, id := range slices.Sorted(maps.Keys(s.rounds)) {
		rounds = append(rounds, s.rounds[id])
	}
	return rounds
}

// redirectRounds restarts the rounds whose shard has moved.
func (s *Service) redirectRounds() {
	for _, r := range s.listRounds() {
		if current := s.getGroup(r.tally.shardIndex); current.Generation != r.tally.Generation {
			r.tally = tally{group: current}
			r.deadline, r.stragglerDeadline = max(r.deadline, s.env.GetRunningTime()+RoundTimeout), 0
			s.sendRequest(r, r.tally.isAwaited)
		}
	}
}

// retransmitTo resends to node the requests that it has not answered, and all subscriptions.
func (s *Service) retransmitTo(node topology.NodeID) {
	for _, r := range s.listRounds() {
		if nodeIndex := slices.Index(r.tally.Members, node); nodeIndex >= 0 && (r.observe != nil || r.tally.isAwaited(nodeIndex)) {
			s.sendRequest(r, func(index int) bool { return index == nodeIndex })
		}
	}
}

// checkMajority returns an error with protocol.CodeNoQuorum unless a majority has replied.
func (t *tally) checkMajority() error {
	if t.hasMajority() {
		return nil
	}
	var awaited []topology.NodeID
	for index, node := range t.Members {
		if t.isAwaited(index) {
			awaited = append(awaited, node)
		}
	}
	return protocol.Errorf(protocol.CodeNoQuorum, "no majority of the %d acceptors of shard %d replied: awaited_nodes=%v", len(t.Members), t.shardIndex, awaited)
}
