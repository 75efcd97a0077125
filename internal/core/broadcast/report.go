package broadcast

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/localindex"
	"github.com/covey-live/baton/internal/core/lease/record"
)

const (
	callTimeout = lease.RoundTimeout
	// sweepInterval, doubled at most by jitter, is the delay of an event whose proposer died.
	sweepInterval = time.Second
	// A sweep reads 1,280 entries per second. Among 600 nodes, each has at most 333 of 40,000 streams.
	sweepPageSize  = 128
	sweepPageDelay = 100 * time.Millisecond
)

// eventNotice holds the events of a record that is known to be chosen.
type eventNotice struct {
	Stream       string               `cbor:"1,keyasint"`
	Revision     record.Revision      `cbor:"2,keyasint"`
	Events       []record.Event       `cbor:"3,keyasint,omitempty"`
	MovedThrough record.EventPosition `cbor:"4,keyasint,omitempty"`
	// Final is that of record.Record.GetFinalEventPosition.
	Final record.EventPosition `cbor:"5,keyasint"`
}

// pendingReport lists events that an acceptor does not know to be delivered.
type pendingReport struct {
	Events []localindex.PendingEvent `cbor:"1,keyasint"`
}

// deliveryReply says that the node has a receiver, and so takes on the delivery.
type deliveryReply struct{}

func (*eventNotice) Route() env.Route   { return env.Route{Kind: 210} }
func (*pendingReport) Route() env.Route { return env.Route{Kind: 211} }
func (*deliveryReply) Route() env.Route { return env.Route{Kind: 212} }

func newEventNotice(stream string, chosen record.Record) *eventNotice {
	history := chosen.GetHistory()
	return &eventNotice{Stream: stream, Revision: chosen.Revision, Events: history.Events, MovedThrough: history.MovedThrough, Final: chosen.GetFinalEventPosition()}
}

// sendNotice hands new events to the coordinator, which knows what it has sent already. If that does
// not answer, this node delivers them.
func (s *Service) sendNotice(notice *eventNotice) {
	if coordinator := s.node.FindCoordinator(notice.Stream); s.node.Peers.GetStatus(coordinator).IsReachable {
		s.delegateDelivery(coordinator, notice, func() { s.handleNotice(notice) })
	} else {
		s.handleNotice(notice)
	}
}

func (s *Service) delegateDelivery(node topology.NodeID, request env.Message, onTimeout func()) {
	env.Call(s.env.Router, node, request, callTimeout, func(_ env.Sender, _ *deliveryReply, err error) {
		if err != nil {
			onTimeout()
		}
	})
}

func (s *Service) serveNotice(_ env.Sender, notice *eventNotice, respond func(*deliveryReply)) {
	if s.node.Receiver != nil {
		s.handleNotice(notice)
		respond(&deliveryReply{})
	}
}

func (s *Service) serveReport(_ env.Sender, report *pendingReport, respond func(*deliveryReply)) {
	if s.node.Receiver != nil {
		s.handleReport(report)
		respond(&deliveryReply{})
	}
}

func (s *Service) scheduleSweep() {
	s.env.AfterFunc(s.env.AddJitter(sweepInterval), func() { s.sweepPage(localindex.FirstEventKey) })
}

// sweepPage reports the undelivered events of this node's registers. The index of those is the
// durable queue: a coordinator can forget any delivery, or refuse one.
func (s *Service) sweepPage(from string) {
	s.node.Lease.ScanLocalKeys(from, localindex.EventKeyEnd, sweepPageSize, func(entries []env.KeyValue, _ error) {
		if len(entries) < sweepPageSize {
			s.scheduleSweep()
		} else {
			s.env.AfterFunc(sweepPageDelay, func() { s.sweepPage(entries[len(entries)-1].Key + "\x00") })
		}
		var undelivered []localindex.PendingEvent
		remainingCount := len(entries)
		for _, entry := range entries {
			pending := localindex.DecodePendingEvent(entry)
			lease.EventLog.ReadLocalTrim(s.node.Lease, pending.Stream, func(delivered uint64) {
				if uint64(pending.Position) <= delivered { // B3: an acceptor reports until it sees the trim.
					s.node.Lease.DeletePendingEvent(pending)
				} else {
					undelivered = append(undelivered, pending)
				}
				remainingCount--
				if remainingCount == 0 {
					s.sendReports(undelivered)
				}
			})
		}
	})
}

// sendReports skips an unreachable coordinator, which has a successor within seconds.
func (s *Service) sendReports(undelivered []localindex.PendingEvent) {
	var batches env.OrderedMap[topology.NodeID, []localindex.PendingEvent]
	for _, pending := range undelivered {
		if coordinator := s.node.FindCoordinator(pending.Stream); s.node.Peers.GetStatus(coordinator).IsReachable {
			batch, _ := batches.Get(coordinator)
			batches.Set(coordinator, append(batch, pending))
		}
	}
	for coordinator, batch := range batches.All() {
		report := &pendingReport{batch}
		s.delegateDelivery(coordinator, report, func() {
			if s.node.Peers.GetStatus(coordinator).IsReachable {
				s.handleReport(report)
			}
		})
	}
}
