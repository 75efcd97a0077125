package lease

import (
	"cmp"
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
	if voter != nil && !voter.isRetired && s.isHandoverProgressing(voter.shardIndex) {
		s.reportDiskWait(proposer, header)
	}
	isRefused := voter == nil || !voter.canVote() || s.rejectLostSender(proposer) || s.table.pendingWriteCount >= maxPendingWrites
	if isRefused {
		return nil
	}
	return &roundReply{RoundID: header.RoundID, Generation: voter.Generation, Incarnations: voter.Incarnations}
}

// deferUntilCached reports whether a request would wait for the disk. It then loads the keys, and calls
// retry. After a read error the proposer retransmits.
func deferUntilCached[R any](s *Service, from env.Sender, request R, header roundHeader, isWrite bool, retry func(*Service, env.Sender, R)) bool {
	shardIndex, id := header.Group.ShardIndex, header.Register
	keys := s.table.appendUncachedKeys(nil, shardIndex, id, isWrite)
	if isWrite && id.isDescriptor() { // The observers of OnAccept read the record.
		keys = s.table.appendUncachedKeys(keys, shardIndex, id.withPosition(recordPosition), false)
	}
	if len(keys) == 0 {
		return false
	}
	canReply := s.newRoundReply(from.Node, header) != nil
	if canReply {
		s.reportDiskWait(from.Node, header)
		s.table.loadKeys(keys, func(err error) {
			if err == nil {
				retry(s, from, request)
			}
		})
	}
	return true
}

// beginVote loads the register of a request. It reports false if the request needs no further handling.
func (s *Service) beginVote(from env.Sender, header roundHeader) (pendingVote, bool) {
	vote := pendingVote{header: header, proposer: from.Node, reply: s.newRoundReply(from.Node, header)}
	if vote.reply == nil {
		return vote, false
	}
	change, isTrimmed, err := s.table.loadRegister(header.Group.ShardIndex, header.Register)
	vote.registerChange = change
	if isTrimmed {
		vote.reply.TrimOffset = header.Register.Position
		s.finishVote(vote)
	}
	return vote, err == nil && !isTrimmed
}

// finishVote stores vote.next, and replies once all the state that the reply reveals is synced.
// After a read error it does neither, and the proposer retransmits.
func (s *Service) finishVote(vote pendingVote) (isStored bool) {
	isNewValue := vote.next.Revision != vote.stored.Revision
	err := s.table.writeRegisters([]registerChange{vote.registerChange}, func() {
		s.env.Router.Send(vote.proposer, vote.reply)
		if isNewValue {
			s.notifyLocalObservers(vote.header.Register, vote.next)
		}
	})
	if err != nil {
		return false
	}
	s.reportPendingSync(vote.proposer, vote.header)
	if isNewValue {
		s.notifySubscribers(vote.header.Register, vote.next)
	}
	return true
}

func (s *Service) reportPendingSync(proposer topology.NodeID, header roundHeader) {
	if s.table.pendingWriteCount > 0 {
		s.reportDiskWait(proposer, header)
	}
}

func (s *Service) reportDiskWait(proposer topology.NodeID, header roundHeader) {
	if header.IsRetransmission && s.table.err == nil {
		s.env.Router.Send(proposer, &syncNotice{RoundID: header.RoundID})
	}
}

func (s *Service) handlePrepare(from env.Sender, request *prepareRequest) {
	isDeferred := deferUntilCached(s, from, request, request.roundHeader, true, (*Service).handlePrepare)
	if isDeferred {
		return
	}
	vote, isAdmitted := s.beginVote(from, request.roundHeader)
	if !isAdmitted {
		return
	}
	vote.next = vote.stored.merge(request.Known)
	switch current := vote.next; {
	case request.Claim != (Claim{}) && request.Claim.IsRefusedBy(s.decodeRecord(current.Value)): // L4: refuse without promising.
		s.env.Metrics.Add(refusalsMetric, 1)
	case request.Register.isDescriptor() && len(current.Value) == 0:
		// A descriptor register never exists without a value, so a range read can count registers.
	case s.yieldsToPrecedence(request, current): // L7: decline a reconnect.
	case request.Register.Position == recordPosition && request.Epoch < s.local.MinEpoch: // L1: no epoch of a lost record.
		if current.Promised < s.local.MinEpoch {
			vote.next.Promised, vote.next.PromisedTo = s.local.MinEpoch, 0
		}
	case request.Epoch > current.Promised: // L1: only an epoch above the promise.
		vote.next.Promised, vote.next.PromisedTo = request.Epoch, request.RoundID
		vote.reply.IsGranted = true
	case request.Epoch == current.Promised && request.RoundID == current.PromisedTo:
		vote.reply.IsGranted = true // A retransmission repeats the same promise.
	}
	s.renewPrecedence(request, vote.next)
	vote.reply.State = vote.next
	s.finishVote(vote)
}

func (s *Service) handleAccept(from env.Sender, request *acceptRequest) {
	isDeferred := deferUntilCached(s, from, request, request.roundHeader, true, (*Service).handleAccept)
	if isDeferred {
		return
	}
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
	open := s.decodeRecord(request.Value).Open
	return open != nil && open.ID == request.Revision &&
		slices.ContainsFunc(open.Replicas, func(replica record.Replica) bool { return s.leavingNodes[replica.Node] })
}

func (s *Service) handleMerge(from env.Sender, request *mergeRequest) {
	isDeferred := deferUntilCached(s, from, request, request.roundHeader, true, (*Service).handleMerge)
	if isDeferred {
		return
	}
	vote, isAdmitted := s.beginVote(from, request.roundHeader)
	if !isAdmitted {
		return
	}
	if revision := (record.Revision{Version: request.Version}); revision.IsAfter(vote.stored.Revision) {
		vote.next.Revision, vote.next.Value = revision, request.Value
	}
	isStored := s.finishVote(vote)
	if isStored && request.Register.Position == trimPosition {
		s.deleteTrimmedDescriptors(request.Group.ShardIndex, request.Register, vote.next)
	}
}

func (s *Service) deleteTrimmedDescriptors(shardIndex int, id registerID, trim register) {
	first, last := id.withPosition(0), id.withPosition(trim.Revision.Version)
	s.table.deleteRegisters(first.formatKey(shardIndex), last.formatKey(shardIndex)+"\x00", func() bool { return true })
}

func (s *Service) handleRead(from env.Sender, request *readRequest) {
	if request.Subscribe {
		s.addSubscription(from.Node, request.roundHeader)
	}
	isDeferred := deferUntilCached(s, from, request, request.roundHeader, false, (*Service).handleRead)
	if isDeferred {
		return
	}
	vote, isAdmitted := s.beginVote(from, request.roundHeader)
	if isAdmitted {
		vote.reply.State = vote.stored
		s.finishVote(vote)
	}
}

func (s *Service) handleList(from env.Sender, request *listRequest) {
	isRefused := s.newRoundReply(from.Node, request.roundHeader) == nil
	if isRefused {
		return
	}
	s.reportDiskWait(from.Node, request.roundHeader)
	if s.pendingListings[request.RoundID] { // That reply serves the retransmission too.
		return
	}
	s.pendingListings[request.RoundID] = true
	var trimOffset uint64
	var entries []env.KeyValue
	s.table.queryRange(request.formatKey(0), request.formatKey(trimPosition)+"\x00", func(reader env.RegisterReader) (err error) {
		trimOffset, entries, err = request.readEntries(reader)
		return err
	}, func(err error) {
		delete(s.pendingListings, request.RoundID)
		reply := s.newRoundReply(from.Node, request.roundHeader)
		if err != nil || reply == nil {
			return
		}
		reply.TrimOffset, reply.Listed = trimOffset, map[uint64]register{}
		for _, entry := range entries {
			_, id, _ := parseRegisterKey(entry.Key)
			reply.Listed[id.Position] = s.table.decodeStored(entry.Value)
		}
		s.table.write(nil, func() { s.env.Router.Send(from.Node, reply) })
	})
}

func (r *listRequest) formatKey(position uint64) string {
	return r.Register.withPosition(position).formatKey(r.Group.ShardIndex)
}

func (r *listRequest) readEntries(reader env.RegisterReader) (trimOffset uint64, entries []env.KeyValue, err error) {
	data, err := reader.Get(r.formatKey(trimPosition))
	trim, decodeErr := decodeRegister(data)
	err = cmp.Or(err, decodeErr)
	if err != nil {
		return 0, nil, err
	}
	trimOffset = trim.Revision.Version
	pivotKey := r.formatKey(max(r.Register.Position, trimOffset) + 1)
	above, err := reader.Scan(pivotKey, r.formatKey(valuePosition), min(r.AboveCount, maxListCount))
	var below []env.KeyValue
	if err == nil && r.BelowCount > 0 {
		below, err = reader.ScanReverse(r.formatKey(trimOffset+1), pivotKey, min(r.BelowCount, maxListCount))
	}
	return trimOffset, append(above, below...), err
}
