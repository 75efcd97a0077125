package ingest

import (
	"cmp"
	"errors"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// rateSampleInterval holds two common keyframe intervals.
	rateSampleInterval = 4 * time.Second
	// healthTimeout is four times the longest wide-area round trip.
	healthTimeout = 500 * time.Millisecond
)

type rateSample struct {
	at        time.Duration
	committed protocol.Offset
}

// ownerHealth is what an Owner keeps for the status of its stream.
type ownerHealth struct {
	olderSample, newerSample rateSample
	uplink                   *protocol.Uplink
	reportedAt               time.Duration
	// endReason is that of the first DisconnectWithCause.
	endReason protocol.Code
}

type healthRequest struct {
	Stream string         `cbor:"1,keyasint"`
	Epoch  protocol.Epoch `cbor:"2,keyasint"`
}

type healthReply struct {
	Health *protocol.PublisherHealth `cbor:"1,keyasint,omitempty"`
}

func (*healthRequest) Route() env.Route { return env.Route{Kind: 200, Lane: env.LaneControl} }
func (*healthReply) Route() env.Route   { return env.Route{Kind: 201, Lane: env.LaneControl} }

// ReadHealth asks the owner in chosen about its publisher. The result is nil without an answer.
func (s *Service) ReadHealth(stream string, chosen record.Record, done func(*protocol.PublisherHealth)) {
	// A node of an earlier release lists no connection, and does not know the request.
	if chosen.Open == nil || len(chosen.Connections) == 0 || !s.peers.GetStatus(chosen.Owner).IsReachable {
		s.env.Post(func() { done(nil) })
		return
	}
	env.Call(s.env.Router, chosen.Owner, &healthRequest{stream, chosen.Revision.Epoch}, healthTimeout, func(_ env.Sender, reply *healthReply, err error) {
		if err != nil {
			reply = &healthReply{}
		}
		done(reply.Health)
	})
}

func (s *Service) handleHealth(_ env.Sender, request *healthRequest, respond func(*healthReply)) {
	o, found := s.owners[request.Stream]
	if !found || o.epoch != request.Epoch || o.encoder == nil {
		respond(&healthReply{})
		return
	}
	now, sample := s.env.Now(), o.health.olderSample
	health := &protocol.PublisherHealth{BitsPerSecond: uint64(8 * float64(o.acked-sample.committed) / max(now-sample.at, time.Second).Seconds()), Uplink: o.health.uplink}
	if health.Uplink != nil {
		health.ReportAgeMilliseconds = (now - o.health.reportedAt).Milliseconds()
	}
	respond(&healthReply{health})
}

func (h *ownerHealth) recordSample(sample rateSample) {
	if sample.at-h.newerSample.at >= rateSampleInterval {
		h.olderSample, h.newerSample = h.newerSample, sample
	}
}

// ApplyReport takes a valid report of the encoder.
func (o *Owner) ApplyReport(report *protocol.Report) {
	o.health.uplink, o.health.reportedAt = &report.Uplink, o.service.env.Now()
	o.anchors.setWriteTimes(report.AckedOffset, report.WriteTimes, o.service.getUnixMilliseconds())
}

// DisconnectWithCause is Disconnect, and records why the connection ended.
func (o *Owner) DisconnectWithCause(cause error) {
	if reported, found := errors.AsType[*protocol.Error](cause); found {
		o.health.endReason = cmp.Or(o.health.endReason, reported.Code)
	}
	o.Disconnect()
}

// recordConnection must precede the change of the session of next, whose log ends at end.
func (o *Owner) recordConnection(next *record.Record, end protocol.Offset) {
	now, reason := o.service.getUnixMilliseconds(), protocol.ReasonReconnected
	if next.Session != o.hello.State.Session {
		reason = protocol.CodeSessionReplaced
	}
	if next.EndConnection(reason, now); next.Open != nil {
		next.AddConnection(record.Connection{Epoch: next.Revision.Epoch, Node: next.Owner, Protocol: o.hello.Protocol, Address: o.hello.Address, StartedAt: now})
	}
	o.health.newerSample = rateSample{o.service.env.Now(), end}
	o.health.olderSample = o.health.newerSample
}

func (o *Owner) recordConnectionEnd(next *record.Record) {
	reason := cmp.Or(o.health.endReason, protocol.ReasonClosed)
	if o.isEndRequested {
		reason = protocol.ReasonFinished
	}
	next.EndConnection(reason, o.service.getUnixMilliseconds())
}

// recordSeal ends the connection of a record that a takeover without an encoder proposes.
func (s *Service) recordSeal(next *record.Record) {
	switch {
	case next.Deleted:
		next.Connections = nil
	case next.Ended:
		next.EndConnection(protocol.CodeStreamEnded, s.getUnixMilliseconds())
	default:
		next.EndConnection(protocol.ReasonNodeLost, s.getUnixMilliseconds())
	}
}

func (s *Service) getUnixMilliseconds() int64 { return s.GetTime().UnixMilli() }
