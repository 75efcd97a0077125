package ingest

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// preemptionDelay, doubled at most by jitter, lets the preempting takeover finish its two rounds. A slower one has
// precedence (L7), or has named its attempt in its fence, or has no client.
const preemptionDelay = 2 * minBackoff

// fencingAttemptRequest asks for segment.Replica.GetFencingAttempt.
type fencingAttemptRequest struct {
	Stream  string           `cbor:"1,keyasint"`
	Session record.SessionID `cbor:"2,keyasint"`
}

type fencingAttemptReply struct {
	Attempt uint32 `cbor:"1,keyasint,omitempty"`
}

func (*fencingAttemptRequest) Route() env.Route { return env.Route{Kind: 92, Lane: env.LaneControl} }
func (*fencingAttemptReply) Route() env.Route   { return env.Route{Kind: 93, Lane: env.LaneControl} }

// HandleFence implements segment.WriterObserver. It also follows a declined version. A fence or a higher promise
// shows only that another takeover has begun, so the Owner keeps its encoder until it has read the record (L8).
func (o *Owner) HandleFence() {
	s := o.service
	// The node of a direct encoder, and the session of a live log, start another Owner themselves.
	// A fence of release 4 names no attempt, so this Owner would compete with the reconnect of its own encoder.
	if o.encoder == nil || o.isDirect() || o.hello.liveStart != nil || !s.env.HasMinRelease(topology.Release5) || o.hasLaterAttempt() {
		o.closeWithLeaseLost()
		return
	}
	replicas := o.listChosenReplicas()
	o.queryFencingAttempts(replicas)
	o.rememberEnd(protocol.CodeLeaseLost)
	o.unregister()
	o.state, o.stalledFor = ownerPreempted, 0
	o.hello.State, o.hello.AckedOffset = o.getResumeState(), o.acked
	if o.writer != nil {
		env.AbandonChunks(o.queue)
		o.times.datedEnd = o.getReceivedEnd()
		o.earlyData = slices.Concat(o.writer.Close(), o.queue)
		o.writer, o.queue = nil, nil
	}
	s.env.AfterFunc(s.env.AddJitter(preemptionDelay), func() {
		if o.state == ownerPreempted {
			o.queryFencingAttempts(replicas) // A fence may follow its promises by a round.
			s.lease.Read(o.hello.Stream, o.continueAfterPreemption)
		}
	})
}

func (o *Owner) continueAfterPreemption(snapshot lease.Snapshot, err error) {
	claim := o.hello.buildClaim()
	isRefused := isFinalRefusal(claim, snapshot)
	switch {
	case o.state != ownerPreempted:
	case isRefused && claim.HasRevokedKey(snapshot.Record):
		o.close(explainRefusal(o.hello.Stream, claim, snapshot.Record))
	case isRefused || o.hasLaterAttempt(): // L8: only these end the lease
		o.closeWithLeaseLost()
	case err != nil:
		o.close(err)
	default:
		o.service.env.Metrics.Add(&regainedLeases, 1)
		o.helloAt = o.service.env.Now()
		o.startTakeover(ownerResuming, snapshot.Promised)
		o.takeover.followsPreemption = true
	}
}

// hasLaterAttempt reports a fence for a later Hello of the session, with which the encoder has abandoned this one.
func (o *Owner) hasLaterAttempt() bool {
	return o.service.replica.GetFencingAttempt(o.hello.Stream, o.hello.State.Session) > o.hello.Attempt
}

// queryFencingAttempts asks the other replicas, since the takeover's fence may not reach this node.
func (o *Owner) queryFencingAttempts(replicas []topology.NodeID) {
	request := &fencingAttemptRequest{Stream: o.hello.Stream, Session: o.hello.State.Session}
	for _, node := range replicas {
		env.Call(o.service.env.Router, node, request, maxCommitStall, func(_ env.Sender, reply *fencingAttemptReply, err error) {
			if err == nil && reply.Attempt > o.hello.Attempt && o.state.isSuspended() {
				o.closeWithLeaseLost()
			}
		})
	}
}

func (s *Service) handleFencingAttempt(_ env.Sender, request *fencingAttemptRequest, respond func(*fencingAttemptReply)) {
	respond(&fencingAttemptReply{Attempt: s.replica.GetFencingAttempt(request.Stream, request.Session)})
}

// isFinalRefusal reports whether snapshot shows that the claim of a session can never win another epoch (L4).
func isFinalRefusal(claim lease.Claim, snapshot lease.Snapshot) bool {
	return isRefusedByFirstVersion(claim, snapshot.Record) ||
		claim.IsRefusedBy(snapshot.Record) && (snapshot.IsChosen || !needsChosenRefusal(claim, snapshot.Record))
}

func (o *Owner) closeWithLeaseLost() {
	o.close(protocol.Errorf(protocol.CodeLeaseLost, "stream %q has an owner later than epoch=%d", o.hello.Stream, o.epoch))
}
