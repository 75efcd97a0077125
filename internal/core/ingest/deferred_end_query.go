package ingest

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/protocol"
)

// deferredEndQuery asks about a connection whose node counts as lost only because this one could not reach it.
type deferredEndQuery struct {
	stream string
	lost   record.Connection
	// defaultReason applies if that node had a quorum, and knows no other reason.
	defaultReason protocol.Code
	expiresAt     time.Duration
	onCorrection  func(record.Connection)
}

// deferEndQuery keeps query until its node is reachable, for endRetention at most. An outage thus adds no message.
func (s *Service) deferEndQuery(query deferredEndQuery) {
	query.expiresAt = cmp.Or(query.expiresAt, s.env.Now()+endRetention)
	s.deferredEndQueries[query.lost.Node] = append(s.deferredEndQueries[query.lost.Node], query)
}

func (s *Service) sendDeferredEndQueries() {
	for _, node := range slices.Sorted(maps.Keys(s.deferredEndQueries)) {
		status, queries := s.peers.GetStatus(node), s.deferredEndQueries[node]
		for ; len(queries) > 0 && (status.IsReachable || s.env.Now() >= queries[0].expiresAt); queries = queries[1:] {
			if query := queries[0]; status.Boot == query.lost.Boot && s.env.Now() < query.expiresAt {
				s.descriptorPacer.RunJob([]topology.NodeID{node}, func() { s.sendDeferredEndQuery(query) })
			}
		}
		s.deferredEndQueries[node] = queries
		if len(queries) == 0 {
			delete(s.deferredEndQueries, node)
		}
	}
}

func (s *Service) sendDeferredEndQuery(query deferredEndQuery) {
	corrected := query.lost
	env.Call(s.env.Router, corrected.Node, &endRequest{query.stream, corrected.Epoch}, endReasonQueryTimeout, func(_ env.Sender, reply *endReply, err error) {
		switch {
		case err != nil:
			s.deferEndQuery(query)
		case reply.HadQuorum && reply.Reason != protocol.ReasonNodeLost:
			corrected.EndReason = cmp.Or(reply.Reason, query.defaultReason)
			query.onCorrection(corrected)
		}
	})
}

// detectIsolation runs in each tick of an Owner.
func (o *Owner) detectIsolation() {
	if s := o.service; s.env.HasOutage && max(o.silentFor, o.stalledFor) > segment.SweepInterval && s.checkLeaseQuorum(o.hello.Stream) != nil {
		o.connection.isolatedAt = s.getUnixMilliseconds()
	}
}

// hasKeptQuorum reports whether this node has had a quorum ever since it last heard the encoder.
func (o *Owner) hasKeptQuorum() bool {
	return o.connection.isolatedAt < o.connection.inputAt && o.service.checkLeaseQuorum(o.hello.Stream) == nil
}
