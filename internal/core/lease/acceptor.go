package lease

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// maxListCount keeps a reply to a listRequest near 128 KiB, at about 128 bytes per descriptor.
const maxListCount = 1024

// pendingVote is an admitted request, with the state of its register and the reply so far.
type pendingVote struct {
	registerChange
	header   roundHeader
	proposer topology.NodeID
	reply    *roundReply
}

// newRoundReply returns an empty reply, or nil if this node cannot vote in the request's group.
func (s *Service) newRoundReply(proposer topology.NodeID, header roundHeader) *roundReply {
	voter := s.findMember(header.Group)
	if voter == nil || voter.isRetired {
		s.ExchangeMaps(proposer)
	}
	if voter == nil || !voter.canVote() || s.rejectLostSender(proposer) || s.table.pendingWriteCount >= maxPendingWrites {
		return nil
	}
	return &roundReply{RoundID: header.RoundID, Generation: voter.Generation, Incarnations: voter.Incarnations}
}

// beginVote loads the register of a request. It reports false if the request needs no further handling.
func (s *Service) beginVote(from env.Sender, header roundHeader) (pendingVote, bool) {
	vote := pendingVote{header: header, proposer: from.Node, reply: s.newRoundReply(from.Node, header)}
	if vote.reply == nil {
		return vote, false
	}
	if s.table.isTrimmed(header.Group.ShardIndex, header.Register) {
		vote.reply.TrimOffset = header.Register.Position
		s.finishVote(vote)
		return vote, false
	}
	vote.key = header.Register.formatKey(header.Group.ShardIndex)
	vote.stored = s.table.getRegister(vote.key)
	vote.next = vote.stored
	return vote, true
}

// finishVote stores vote.next, and replies once all the state that the reply reveals is synced.
func (s *Service) finishVote(vote pendingVote) {
	isNewValue := vote.next.Revision != vote.stored.Revision
	s.table.writeRegisters([]registerChange{vote.registerChange}, func() {
		s.env.Router.Send(vote.proposer, vote.reply)
		if isNewValue {
			s.notifyLocalObservers(vote.header.Register, vote.next)
		}
	})
	s.reportPendingSync(vote.proposer, vote.header)
	if isNewValue {
		s.notifySubscribers(vote.header.Register, vote.next)
	}
}

func (s *Service) reportPendingSync(proposer topology.NodeID, header roundHeader) {
	if header.IsRetransmission && s.table.pendingWriteCount > 0 {
		s.env.Router.Send(proposer, &syncNotice{RoundID: header.RoundID})
	}
}

func (s *Service) handlePrepare(from env.Sender, request *prepareRequest) {
	vote, isAdmitted := s.beginVote(from, request.roundHeader)
	if !isAdmitted {
		return
	}
	vote.next = vote.stored.merge(request.Known)
	switch current := vote.next; {
	case request.Claim != (Claim{}) && request.Claim.IsRefusedBy(decodeValue[record.Record](current.Value)): // L4: refuse without promising.
		s.env.Metrics.Add(refusalsMetric, 1)
	case request.Register.isDescriptor() && len(current.Value) == 0:
		// A descriptor register never exists without a value, so a range read can count registers.
	case request.Epoch > current.Promised: // L1: only an epoch above the promise.
		vote.next.Promised, vote.next.PromisedTo = request.Epoch, request.RoundID
		vote.reply.IsGranted = true
	case request.Epoch == current.Promised && request.RoundID == current.PromisedTo:
		vote.reply.IsGranted = true // A retransmission repeats the same promise.
	}
	vote.reply.State = vote.next
	s.finishVote(vote)
}

func (s *Service) handleAccept(from env.Sender, request *acceptRequest) {
	vote, isAdmitted := s.beginVote(from, request.roundHeader)
	if !isAdmitted {
		return
	}
	vote.reply.IsGranted = request.Revision.Epoch >= vote.stored.Promised && // L2: not below the promise.
		!vote.stored.Revision.IsAfter(request.Revision) // L2: not below the stored revision.
	if s.opensSegmentOnLeavingNode(request) {
		vote.reply.IsGranted = false
	}
	if vote.reply.IsGranted {
		vote.next = register{Revision: request.Revision, Value: request.Value}
		vote.next.Promised = request.Revision.Epoch // L2: it raises the promise.
	}
	vote.reply.State.Promised = vote.next.Promised
	s.finishVote(vote)
}

// opensSegmentOnLeavingNode detects an owner with an outdated map, which could otherwise commit
// data on a node between the check that no segment lists it and its removal.
func (s *Service) opensSegmentOnLeavingNode(request *acceptRequest) bool {
	if len(s.leavingNodes) == 0 || request.Register.Position != recordPosition {
		return false
	}
	open := decodeValue[record.Record](request.Value).Open
	return open != nil && open.ID == request.Revision &&
		slices.ContainsFunc(open.Replicas, func(replica record.Replica) bool { return s.leavingNodes[replica.Node] })
}

func (s *Service) handleMerge(from env.Sender, request *mergeRequest) {
	vote, isAdmitted := s.beginVote(from, request.roundHeader)
	if !isAdmitted {
		return
	}
	if revision := (record.Revision{Version: request.Version}); revision.IsAfter(vote.stored.Revision) {
		vote.next.Revision, vote.next.Value = revision, request.Value
	}
	s.finishVote(vote)
	if request.Register.Position == trimPosition {
		s.deleteTrimmedDescriptors(request.Group.ShardIndex, request.Register)
	}
}

func (s *Service) deleteTrimmedDescriptors(shardIndex int, id registerID) {
	first, last := id.withPosition(0), id.withPosition(s.table.getTrimOffset(shardIndex, id))
	s.table.deleteRegisters(first.formatKey(shardIndex), last.formatKey(shardIndex)+"\x00", func() bool { return true })
}

func (s *Service) handleRead(from env.Sender, request *readRequest) {
	if request.Subscribe {
		s.addSubscription(from.Node, request.roundHeader)
	}
	if vote, isAdmitted := s.beginVote(from, request.roundHeader); isAdmitted {
		vote.reply.State = vote.stored
		s.finishVote(vote)
	}
}

func (s *Service) handleList(from env.Sender, request *listRequest) {
	reply := s.newRoundReply(from.Node, request.roundHeader)
	if reply == nil {
		return
	}
	shardIndex, id := request.Group.ShardIndex, request.Register
	reply.TrimOffset, reply.Listed = s.table.getTrimOffset(shardIndex, id), map[uint64]register{}
	pivotKey := id.withPosition(max(id.Position, reply.TrimOffset) + 1).formatKey(shardIndex)
	entries := s.table.scan(pivotKey, id.withPosition(valuePosition).formatKey(shardIndex), min(request.AboveCount, maxListCount))
	if request.BelowCount > 0 {
		firstKey := id.withPosition(reply.TrimOffset + 1).formatKey(shardIndex)
		entries = append(entries, s.table.scanReverse(firstKey, pivotKey, min(request.BelowCount, maxListCount))...)
	}
	for _, entry := range entries {
		_, listedID, _ := parseRegisterKey(entry.Key)
		reply.Listed[listedID.Position] = s.table.decodeStored(entry.Value)
	}
	s.table.write(nil, func() { s.env.Router.Send(from.Node, reply) })
	s.reportPendingSync(from.Node, request.roundHeader)
}
