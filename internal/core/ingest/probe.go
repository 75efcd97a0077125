package ingest

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/protocol"
)

const (
	// liveOwnerAge is the silence after which a reader may close a segment, although its lease has
	// not expired: the last acked chunk must be readable within 3 s.
	liveOwnerAge = 1400 * time.Millisecond
	// overdueRenewalAge is the silence after which a replica delays its reply until liveOwnerAge.
	overdueRenewalAge  = segment.RenewalInterval + segment.SweepInterval
	maxProbeReplyDelay = liveOwnerAge - overdueRenewalAge
	probeTimeout       = maxProbeReplyDelay + 300*time.Millisecond
	// forwardedProbeTimeout leaves the other half of probeTimeout for the round trip to the replica.
	forwardedProbeTimeout = probeTimeout / 2
)

// probe asks the owner and the replicas of an open segment whether it is still being written.
type probe struct {
	Key record.SegmentKey `cbor:"1,keyasint"`
	// Owner, if set, asks a replica to get probeReply.Chosen from that node, to which the sender may
	// have no route.
	Owner topology.NodeID `cbor:"2,keyasint,omitempty"`
	// Start and FenceScope are those of the fence that a takeover would send to the recipient.
	Start      protocol.Offset `cbor:"3,keyasint,omitempty"`
	FenceScope topology.BootID `cbor:"4,keyasint,omitempty"`
	// RefusedClaim, if set, says that the sender only needs a chosen record that refuses it.
	RefusedClaim *lease.Claim `cbor:"5,keyasint,omitempty"`
	// Writer is the owner, also where Owner is not set. Its renewals may be queued behind the bytes that it is sending.
	Writer topology.NodeID `cbor:"6,keyasint,omitempty"`
}

type probeReply struct {
	IsLive bool `cbor:"1,keyasint,omitempty"`
	// Chosen is the owner's latest chosen record (L3); other nodes only forward it. For probe.RefusedClaim it
	// may be a superseded one of any proposer.
	Chosen *record.Record `cbor:"2,keyasint,omitempty"`
	// IsUnknown means that the node has no such open segment. Its first append may still be queued.
	IsUnknown bool `cbor:"3,keyasint,omitempty"`
	// IsCopyingTail means that a takeover, and not the owner, keeps the segment live.
	IsCopyingTail bool `cbor:"4,keyasint,omitempty"`
	// IsWitnessed means that the node has restarted, and still answers a fence authoritatively (W2).
	IsWitnessed bool `cbor:"5,keyasint,omitempty"`
	// IsWriterClosed means that the node is probe.Owner, and will never write the segment again. It needs probe.RefusedClaim.
	IsWriterClosed bool `cbor:"6,keyasint,omitempty"`
	// IsRetrying replaces IsWriterClosed while the takeover that proposed the segment continues.
	IsRetrying bool `cbor:"7,keyasint,omitempty"`
	// IsSuperseded means that a chosen record has closed the segment.
	IsSuperseded bool `cbor:"8,keyasint,omitempty"`
}

func (*probe) Route() env.Route      { return env.Route{Kind: 80, Lane: env.LaneControl} }
func (*probeReply) Route() env.Route { return env.Route{Kind: 81, Lane: env.LaneControl} }

func (s *Service) handleProbe(from env.Sender, request *probe, respond func(*probeReply)) {
	if owner, found := s.owners[request.Key.Stream]; found && owner.epoch == request.Key.ID.Epoch {
		respond(&probeReply{IsLive: true, Chosen: new(owner.chosen)})
		return
	}
	if chosen, found := s.recentlyChosen[request.Key.Stream]; found && request.RefusedClaim != nil &&
		!request.Key.ID.IsAfter(chosen.Revision) && request.RefusedClaim.IsRefusedBy(*chosen) {
		respond(&probeReply{Chosen: chosen})
		return
	}
	isWriterClosed := request.RefusedClaim != nil && request.Owner == s.env.Self && !s.replica.HasWriter(request.Key)
	getSilence := func() time.Duration {
		if s.replica.IsWriterClosed(request.Key) {
			return s.replica.GetRenewalAge(request.Key)
		}
		return min(s.replica.GetRenewalAge(request.Key), s.env.Router.GetMediaSilence(request.Writer))
	}
	// ownerReply is nil unless the owner has answered a forwarded probe.
	reportLease := func(ownerReply *probeReply) {
		age := s.replica.GetRenewalAge(request.Key)
		reply := &probeReply{IsLive: getSilence() < liveOwnerAge, IsUnknown: age == math.MaxInt64, IsWriterClosed: isWriterClosed, IsSuperseded: s.replica.IsReleased(request.Key)}
		if ownerReply != nil {
			reply.Chosen, reply.IsLive = ownerReply.Chosen, age < liveOwnerAge || ownerReply.Chosen != nil
		}
		s.replica.CheckWitness(segment.Fence{Key: request.Key, Start: request.Start, Boot: request.FenceScope}, func(isWitnessed bool) {
			reply.IsWitnessed = isWitnessed
			respond(reply)
		})
	}
	_, isOpen := s.replica.GetWatermark(request.Key)
	switch silence := getSilence(); {
	case s.replica.IsTailReserved(request.Key, from.Node):
		respond(&probeReply{IsLive: true, IsCopyingTail: true})
	case request.RefusedClaim != nil && s.isRetryingProposal(request.Key):
		respond(&probeReply{IsLive: true, IsRetrying: true})
	case isWriterClosed || silence >= liveOwnerAge:
		reportLease(nil)
	case silence > overdueRenewalAge:
		s.awaitOverdueRenewal(request, liveOwnerAge-silence, reportLease)
	case request.Owner != "" && !isOpen && !s.peers.GetStatus(request.Owner).IsReachable: // Its takeover will finish first.
		reportLease(nil)
	case request.Owner != "" || s.replica.GetRenewalAge(request.Key) >= liveOwnerAge: // The bytes may be those of other streams.
		s.forwardProbe(cmp.Or(request.Owner, request.Writer), request.Key, reportLease)
	default:
		reportLease(nil)
	}
}

// awaitOverdueRenewal calls done with nil after delay, or earlier with the reply of the writer. That is asked if the
// segment is live only by other bytes from its node, more of which may arrive meanwhile.
func (s *Service) awaitOverdueRenewal(request *probe, delay time.Duration, done func(*probeReply)) {
	isDone := false
	finish := func(reply *probeReply) {
		if !isDone {
			isDone = true
			done(reply)
		}
	}
	s.env.AfterFunc(delay, func() { finish(nil) })
	if s.replica.GetRenewalAge(request.Key) >= liveOwnerAge {
		s.forwardProbe(request.Writer, request.Key, func(reply *probeReply) {
			if reply != nil {
				finish(reply)
			}
		})
	}
}

// forwardProbe calls done with the reply of owner, or with nil after forwardedProbeTimeout. A later denial is
// recorded for the next probe. Otherwise the other streams on a slow link would keep the segment live for ever.
func (s *Service) forwardProbe(owner topology.NodeID, key record.SegmentKey, done func(*probeReply)) {
	isOverdue := false
	timer := s.env.AfterFunc(forwardedProbeTimeout, func() {
		isOverdue = true
		done(nil)
	})
	env.Call(s.env.Router, owner, &probe{Key: key}, maxCommitStall, func(_ env.Sender, reply *probeReply, err error) {
		if !isOverdue {
			timer.Stop()
			done(reply)
		} else if err == nil && !reply.IsLive {
			s.replica.RecordClosedWriter(key, leaseDuration)
		}
	})
}

// isRetryingProposal reports whether the takeover that proposed the segment may still have a record chosen.
func (s *Service) isRetryingProposal(key record.SegmentKey) bool {
	for active := range s.activeTakeovers {
		if active.stream == key.Stream && active.state != stateConfirmRefusal && slices.Contains(active.proposedEpochs, key.ID.Epoch) {
			return true
		}
	}
	return false
}

// probeResult is what the probes found. With no field set, the owner is live, or an unconfirmed record has a successor.
type probeResult struct {
	chosen                     *record.Record
	isAbandoned, isCopyingTail bool
	// isBlocked means that no owner is live, but too few replicas answer for a takeover to succeed.
	isBlocked bool
	// isWriterClosed means that the owner has closed the segment, whose lease is still live.
	isWriterClosed bool
	isRetrying     bool
}

// probeRound collects the replies about the open segment of a record.
type probeRound struct {
	*Service
	stream string
	owner  topology.NodeID
	open   *record.Descriptor
	// needsOwner makes the round wait for the owner even if a replica reports it live.
	needsOwner bool
	done       func(probeResult)

	pendingCount, authoritativeCount         int
	awaited                                  []topology.NodeID
	isLive, isCopyingTail, hasUnknownReply   bool
	isWriterClosed, isRetrying, isSuperseded bool
	hasRemoteReply                           bool
	// awaitedOwner is empty once the owner has answered or is overdue. Its renewals may be queued behind a large chunk.
	awaitedOwner topology.NodeID
	// silentOwner is empty once the probe of the owner has ended.
	silentOwner topology.NodeID
}

func (s *Service) probeOwner(stream string, latest record.Record, needsOwner bool, refusedClaim *lease.Claim, done func(probeResult)) {
	round := &probeRound{Service: s, stream: stream, owner: latest.Owner, open: latest.Open, needsOwner: needsOwner, silentOwner: latest.Owner, done: done}
	for _, replica := range latest.Open.Replicas {
		if !s.env.Topology.Map().IsLost(replica.Node) {
			round.awaited = append(round.awaited, replica.Node)
		}
	}
	targets := slices.Clone(round.awaited)
	if !slices.Contains(targets, latest.Owner) {
		targets = append(targets, latest.Owner)
	}
	round.pendingCount = len(targets)
	if s.peers.GetStatus(latest.Owner).IsReachable {
		round.awaitedOwner = latest.Owner
		s.env.AfterFunc(forwardedProbeTimeout, func() {
			round.awaitedOwner = ""
			round.evaluateReplies(nil)
		})
	}
	for _, target := range targets {
		request := &probe{Key: record.SegmentKey{Stream: stream, ID: latest.Open.ID}, Start: latest.Open.Start, RefusedClaim: refusedClaim, Writer: latest.Owner}
		if needsOwner {
			request.Owner = latest.Owner
		}
		for _, replica := range latest.Open.Replicas {
			if replica.Node == target {
				request.FenceScope = replica.GetFenceScope()
			}
		}
		env.Call(s.env.Router, target, request, s.getProbeTimeout(target), round.handleReply)
	}
}

// getProbeTimeout follows the delay of queues. Late replies would otherwise make a live segment
// look blocked, and the write-back would preempt its owner.
func (s *Service) getProbeTimeout(target topology.NodeID) time.Duration {
	return max(probeTimeout, maxProbeReplyDelay+s.peers.GetStatus(target).RoundTrip) + s.env.ReplyMargin
}

func (p *probeRound) handleReply(from env.Sender, reply *probeReply, err error) {
	p.pendingCount--
	if from.Node == p.silentOwner {
		p.silentOwner = ""
	}
	if err != nil {
		reply = &probeReply{}
	} else {
		p.countReply(from, reply)
	}
	if err == nil && from.Node == p.awaitedOwner || p.pendingCount == 0 {
		p.awaitedOwner = ""
	}
	p.evaluateReplies(reply.Chosen)
}

func (p *probeRound) evaluateReplies(chosen *record.Record) {
	replicaCount := len(p.open.Replicas)
	isAbandoned := p.awaitedOwner == "" && !p.isLive && !p.isSuperseded && (!p.hasUnknownReply || p.pendingCount == 0) &&
		segment.HasRecoveryQuorum(replicaCount, replicaCount-len(p.awaited), p.authoritativeCount)
	// The replicas have then forwarded the probe in vain, and a takeover may have sealed the segment meanwhile.
	lacksOnlyUnreachableOwner := p.pendingCount == 1 && p.silentOwner != "" && !p.peers.GetStatus(p.silentOwner).IsReachable
	isDecided := isAbandoned || chosen != nil || p.isSuperseded || p.isLive && (!p.needsOwner || lacksOnlyUnreachableOwner || p.isWriterClosed || p.isRetrying) || p.pendingCount == 0
	if !isDecided || p.done == nil {
		return
	}
	// Without another node's reply, this node's own link may be the cause.
	hasEvidence := p.hasRemoteReply || !p.peers.GetStatus(p.owner).IsReachable && p.checkLeaseQuorum(p.stream) == nil
	isBlocked := !p.isLive && !p.isSuperseded && !isAbandoned && hasEvidence
	if isBlocked {
		p.recordAwaitedNodes(p.awaited)
	}
	done := p.done
	p.done = nil
	done(probeResult{
		chosen: chosen, isAbandoned: isAbandoned, isCopyingTail: p.isCopyingTail, isBlocked: isBlocked,
		isWriterClosed: p.isWriterClosed && p.isLive, isRetrying: p.isRetrying,
	})
}

func (p *probeRound) countReply(from env.Sender, reply *probeReply) {
	p.isLive = p.isLive || reply.IsLive || reply.Chosen != nil
	p.hasRemoteReply = p.hasRemoteReply || from.Node != p.env.Self
	p.isCopyingTail = p.isCopyingTail || reply.IsCopyingTail
	p.isWriterClosed = p.isWriterClosed || reply.IsWriterClosed
	p.isSuperseded = p.isSuperseded || reply.IsSuperseded && p.needsOwner
	p.isRetrying = p.isRetrying || reply.IsRetrying
	p.hasUnknownReply = p.hasUnknownReply || reply.IsUnknown
	p.awaited = slices.DeleteFunc(p.awaited, func(node topology.NodeID) bool { return node == from.Node })
	if reply.IsWitnessed || slices.ContainsFunc(p.open.Replicas, func(replica record.Replica) bool { return replica.Node == from.Node && replica.Boot == from.Boot }) {
		p.authoritativeCount++
	}
}
