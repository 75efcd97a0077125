package ingest

import (
	"cmp"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// A takeover waits for no old owner, so it cannot know why the previous connection ended. Its node
// asks afterwards, and corrects the record.
const (
	endReasonQueryTimeout = 2 * time.Second
	// maxEndReasonQueryCount bounds the requests to a node that answers only heartbeats.
	maxEndReasonQueryCount = 3
	// endReasonQueryWindow is the age up to which a takeover repeats the query of a predecessor, which may not have finished it.
	endReasonQueryWindow = 2 * endReasonQueryTimeout
	// endRetention is how long a node remembers a connection whose end it could not record.
	endRetention = 10 * time.Minute
	// minTimeCorrection is the error of an end time that is worth a record version.
	minTimeCorrection = time.Second
)

type endRequest struct {
	Stream string         `cbor:"1,keyasint"`
	Epoch  protocol.Epoch `cbor:"2,keyasint"`
}

// endReply is empty if the node knows nothing about the connection.
type endReply struct {
	Reason protocol.Code `cbor:"1,keyasint,omitempty"`
	// InputAt is as in connectionState.
	InputAt int64 `cbor:"2,keyasint,omitempty"`
	// WasFenced is set if another takeover has preempted the epoch.
	WasFenced bool `cbor:"3,keyasint,omitempty"`
	// HadQuorum is Owner.hasKeptQuorum. Release 4 omits it.
	HadQuorum bool `cbor:"4,keyasint,omitempty"`
}

func (*endRequest) Route() env.Route { return env.Route{Kind: 202, Lane: env.LaneControl} }
func (*endReply) Route() env.Route   { return env.Route{Kind: 203, Lane: env.LaneControl} }

func (s *Service) handleEndRequest(_ env.Sender, request *endRequest, respond func(*endReply)) {
	reply := s.unrecordedEnds[*request]
	if o, found := s.owners[request.Stream]; found && o.epoch == request.Epoch {
		reply = endReply{Reason: o.findEndReason(), InputAt: o.connection.inputAt, HadQuorum: o.hasKeptQuorum()}
	}
	respond(&reply)
}

// rememberEnd keeps the answer to an endRequest, if the epoch ends with code before its owner has sealed.
func (o *Owner) rememberEnd(code protocol.Code) {
	if o.chosen.Open == nil {
		return
	}
	s, key, reason := o.service, endRequest{o.hello.Stream, o.epoch}, o.findEndReason()
	if code == protocol.CodeNoQuorum {
		reason = cmp.Or(reason, protocol.CodeNoQuorum)
	}
	atPreemption := s.unrecordedEnds[key]
	s.unrecordedEnds[key] = endReply{cmp.Or(atPreemption.Reason, reason), o.connection.inputAt, atPreemption.WasFenced || code == protocol.CodeLeaseLost, o.hasKeptQuorum()}
	s.env.AfterFunc(endRetention, func() { delete(s.unrecordedEnds, key) })
}

// queryEndReasons follows a takeover.
func (o *Owner) queryEndReasons() {
	connections, oldest := o.chosen.Connections, o.service.GetTime().Add(-endReasonQueryWindow).UnixMilli()
	for index := len(connections) - 2; index >= 0 && connections[index+1].StartedAt > oldest; index-- {
		if ended := connections[index]; ended.Boot != 0 && o.needsEndReasonQuery(ended) {
			o.service.sendEndReasonQuery(o.hello.Stream, ended, maxEndReasonQueryCount, o.addCorrection)
		}
	}
	if query := o.connection.unreachablePredecessor; query.lost.Boot != 0 {
		query.onCorrection, o.connection.unreachablePredecessor = o.addCorrection, deferredEndQuery{}
		o.service.deferEndQuery(query)
	}
}

func (o *Owner) addCorrection(corrected record.Connection) {
	o.connection.corrections = append(o.connection.corrections, corrected)
	o.submitCorrections()
}

// needsEndReasonQuery reports whether the node of ended may know another reason. A seal records protocol.ReasonNodeLost
// without evidence, and this takeover may have preempted its correction.
func (o *Owner) needsEndReasonQuery(ended record.Connection) bool {
	if ended.EndReason == protocol.ReasonNodeLost {
		return o.service.peers.GetStatus(ended.Node).Boot == ended.Boot && !o.isNodeLost(ended)
	}
	return ended.EndReason == protocol.ReasonReconnected || ended.EndReason == protocol.CodeSessionReplaced
}

// queryEndReasonAfterExpiry follows a seal that found the last connection of chosen open. An owner that had lost its
// quorum still knows when its input stopped.
func (s *Service) queryEndReasonAfterExpiry(stream string, chosen record.Record) {
	if ended := chosen.GetLastConnection(); ended.Boot != 0 {
		s.sendEndReasonQuery(stream, ended, maxEndReasonQueryCount, func(corrected record.Connection) {
			s.correctSealedRecord(stream, chosen, func(next *record.Record) { next.CorrectConnection(corrected) })
		})
	}
}

func (s *Service) sendEndReasonQuery(stream string, ended record.Connection, remainingCount int, onCorrection func(record.Connection)) {
	env.Call(s.env.Router, ended.Node, &endRequest{stream, ended.Epoch}, endReasonQueryTimeout, func(from env.Sender, reply *endReply, err error) {
		corrected := ended
		switch status := s.peers.GetStatus(ended.Node); {
		case err != nil && (status.IsReachable && status.Boot == ended.Boot || s.peers.WasRecentlyPaused()):
			if remainingCount > 1 {
				s.sendEndReasonQuery(stream, ended, remainingCount-1, onCorrection)
			}
		case err != nil || from.Boot != ended.Boot:
			corrected.EndReason = s.explainSilence(ended.Node)
			if corrected.EndReason == protocol.ReasonNodeLost && ended.EndReason != protocol.ReasonNodeLost {
				s.deferEndQuery(deferredEndQuery{stream: stream, lost: corrected, defaultReason: ended.EndReason, onCorrection: onCorrection})
			}
		case reply.InputAt != 0:
			if reply.WasFenced && ended.EndReason == protocol.ReasonNodeLost { // A takeover that failed can fence a healthy owner.
				corrected.EndReason = protocol.CodeLeaseLost
			}
			corrected.EndReason = cmp.Or(reply.Reason, corrected.EndReason)
			corrected.DurationMilliseconds = min(ended.DurationMilliseconds, max(reply.InputAt-ended.StartedAt, 0))
		}
		if corrected.EndReason != ended.EndReason || ended.DurationMilliseconds-corrected.DurationMilliseconds > minTimeCorrection.Milliseconds() {
			onCorrection(corrected)
		}
	})
}

// correctSealedRecord takes an epoch, unless the stream has a later record.
func (s *Service) correctSealedRecord(stream string, sealed record.Record, apply func(*record.Record)) {
	if sealed.Open == nil {
		s.changeStream(stream, lease.NewConditionalClaim(sealed.Revision), recordChange{apply: apply}, func(error) {})
	}
}

func (o *Owner) submitCorrections() {
	if o.state != ownerClosed {
		o.proposeNextVersion()
	} else if len(o.connection.corrections) > 0 {
		latest := o.chosen
		if o.checkedRevision.IsAfter(latest.Revision) { // A renewal or a trim has followed the suspension.
			latest.Revision = o.checkedRevision
		}
		o.service.correctSealedRecord(o.hello.Stream, latest, o.applyCorrections)
	}
}

func (o *Owner) applyCorrections(next *record.Record) {
	for _, corrected := range o.connection.corrections {
		next.CorrectConnection(corrected)
	}
}
