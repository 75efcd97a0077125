package ingest

import (
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// firstByteTimeout limits the wait for a firstByteReply, and the owner's wait for the fence that follows it.
const firstByteTimeout = probeTimeout

// firstByteRequest asks an owner whether it has committed a byte that refuses Claim. If it has received
// none, it writes none for firstByteTimeout, so that the request takes effect.
type firstByteRequest struct {
	Key   record.SegmentKey `cbor:"1,keyasint"`
	Claim lease.Claim       `cbor:"2,keyasint"`
}

type firstByteReply struct {
	IsCommitted bool `cbor:"1,keyasint,omitempty"`
	// IsPending means that the first byte, or the owner's first record, is in flight.
	IsPending bool `cbor:"2,keyasint,omitempty"`
}

func (*firstByteRequest) Route() env.Route { return env.Route{Kind: 90, Lane: env.LaneControl} }
func (*firstByteReply) Route() env.Route   { return env.Route{Kind: 91, Lane: env.LaneControl} }

// checkFirstByte calls onRefused if the owner has committed a byte that refuses claim and that latest does not
// show (L4), and otherwise onAllowed. The recovery would also find that byte, but only by fencing its publisher.
func (s *Service) checkFirstByte(stream string, latest record.Record, claim lease.Claim, onRefused func(error), onAllowed func()) {
	if !claim.RequiresEmptySession || latest.Open == nil || claim.IsRefusedBy(latest) || !s.peers.GetStatus(latest.Owner).IsReachable {
		onAllowed()
		return
	}
	request := &firstByteRequest{Key: record.SegmentKey{Stream: stream, ID: latest.Open.ID}, Claim: claim}
	deadline := s.env.Now() + resolveTimeout
	var sendRequest func()
	sendRequest = func() {
		env.Call(s.env.Router, latest.Owner, request, firstByteTimeout, func(_ env.Sender, reply *firstByteReply, err error) {
			switch {
			case err == nil && reply.IsCommitted:
				onRefused(newLaterBroadcastError(stream, latest))
			case err == nil && reply.IsPending && s.env.Now() < deadline:
				s.env.AfterFunc(rereadDelay, sendRequest)
			default:
				onAllowed()
			}
		})
	}
	sendRequest()
}

func (s *Service) handleFirstByte(_ env.Sender, request *firstByteRequest, respond func(*firstByteReply)) {
	switch owner, found := s.owners[request.Key.Stream]; {
	case !found || owner.epoch < request.Key.ID.Epoch:
		respond(&firstByteReply{IsPending: s.replica.HasWriter(request.Key)})
	case request.Claim.MissesFirstByte(owner.chosen, owner.acked):
		respond(&firstByteReply{IsCommitted: true})
	case owner.writer == nil || request.Claim.IsRefusedBy(owner.chosen):
		respond(&firstByteReply{})
	case owner.getReceivedEnd() > owner.acked:
		respond(&firstByteReply{IsPending: true})
	default:
		owner.writesPausedUntil = s.env.Now() + firstByteTimeout
		respond(&firstByteReply{})
	}
}
