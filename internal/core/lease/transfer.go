package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// reportTimeout is how long a reply to a reportRequest still counts. The request is repeated every
// retransmitInterval, so about 20 calls per batch are pending for a dead peer.
const reportTimeout = 4 * time.Second

// transfer collects reports, and optionally registers, from the members of one group. Each phase
// of catch-up, the handover and the prefetch are transfers. All transfers share their messages.
type transfer struct {
	group
	// incarnation, if not 0, is registered with each peer before it reports.
	incarnation uint64
	// skipsRegisters makes the transfer collect reports only.
	skipsRegisters bool
	// skipsPromises makes the transfer merge values only.
	skipsPromises bool
	// needsReport reports whether to query a source.
	needsReport func(*source) bool
	// onReport handles a report that was requested while the transfer had the given version.
	onReport func(peer *source, received *report, boot topology.BootID, requestVersion int)
	// advance ends the transfer if its sources suffice.
	advance func()

	sources []*source
	// version counts the calls of restartConfirmation.
	version int
	isDone  bool
}

// source is the progress of a transfer with one member.
type source struct {
	transfer    *transfer
	node        topology.NodeID
	memberIndex int
	nextQueryAt time.Duration
	// reachableUntil is when the latest report to a handover stops showing that the peer runs.
	reachableUntil time.Duration
	// lacksMarker and hasAcceptedLoss describe the latest report to an inheritance. lacksMarker requires a caught-up peer.
	lacksMarker, hasAcceptedLoss bool

	report *report
	boot   topology.BootID
	// isMerged is set once this node has every register state that the peer had at report, which
	// isFetching precedes.
	isFetching, isMerged bool
	// isConfirmed is set once the same boot has replied again after the transfer's latest registration.
	isConfirmed bool
}

// setReport replaces the source's report, which may be nil, and discards the progress based on it.
func (p *source) setReport(received *report, boot topology.BootID) {
	p.report, p.boot = received, boot
	p.isFetching, p.isMerged, p.isConfirmed = false, false, false
}

func (p *source) hasReport() bool   { return p.report != nil }
func (p *source) lacksReport() bool { return p.report == nil }

// cancel ends the transfer, which may be nil.
func (t *transfer) cancel() {
	if t != nil {
		t.isDone = true
	}
}

func (t *transfer) countSources(matches func(*source) bool) (count int) {
	for _, peer := range t.sources {
		if matches(peer) {
			count++
		}
	}
	return count
}

// startTransfer returns a transfer that keeps the first report of each member. The caller
// completes its fields within the current event.
func (s *Service) startTransfer(from group, includesSelf bool) *transfer {
	started := &transfer{group: from, needsReport: (*source).lacksReport}
	started.onReport = func(peer *source, received *report, boot topology.BootID, _ int) {
		if peer.lacksReport() {
			peer.setReport(received, boot)
		}
	}
	for index, node := range from.Members {
		if includesSelf || node != s.env.Self {
			started.sources = append(started.sources, &source{transfer: started, node: node, memberIndex: index})
		}
	}
	s.transfers = append(s.transfers, started)
	s.scheduleTransfers()
	return started
}

// scheduleTransfers runs driveTransfers once after the current event, so that the work of that
// event is batched.
func (s *Service) scheduleTransfers() {
	if !s.isTransferScheduled {
		s.isTransferScheduled = true
		s.env.Post(s.driveTransfers)
	}
}

// driveTransfers advances every transfer, and sends each peer one batch of the requests that are due.
func (s *Service) driveTransfers() {
	s.forEachPeerBatch(func(peer *source) bool {
		return peer.hasReport() && !peer.isFetching && !peer.transfer.skipsRegisters
	}, s.startFetches)
	for index := 0; index < len(s.transfers) && s.table.err == nil; index++ { // advance may append a transfer.
		if !s.transfers[index].isDone {
			s.transfers[index].advance()
		}
	}
	s.transfers = slices.DeleteFunc(s.transfers, func(t *transfer) bool { return t.isDone || s.table.err != nil })
	now := s.env.Now()
	s.forEachPeerBatch(func(peer *source) bool { return peer.nextQueryAt <= now && peer.transfer.needsReport(peer) }, s.requestReports)
	s.isTransferScheduled = false
	if len(s.transfers) > 0 && s.transferTimer == nil {
		s.transferTimer = s.env.AfterFunc(retransmitInterval/2, func() {
			s.transferTimer = nil
			s.scheduleTransfers()
		})
	}
}

// groupSources returns the selected sources of all running transfers by node, except lost nodes.
func (s *Service) groupSources(isSelected func(*source) bool) map[topology.NodeID][]*source {
	batches := map[topology.NodeID][]*source{}
	for _, running := range s.transfers {
		for _, peer := range running.sources {
			if !running.isDone && isSelected(peer) && !s.isLost(peer.node) {
				batches[peer.node] = append(batches[peer.node], peer)
			}
		}
	}
	return batches
}

func (s *Service) forEachPeerBatch(isSelected func(*source) bool, handle func(topology.NodeID, []*source)) {
	batches := s.groupSources(isSelected)
	for _, node := range slices.Sorted(maps.Keys(batches)) {
		handle(node, batches[node])
	}
}

func (s *Service) requestReports(node topology.NodeID, batch []*source) {
	request := &reportRequest{MapVersion: s.chosenMap.Version}
	var versions []int
	for _, peer := range batch {
		peer.nextQueryAt = s.env.Now() + retransmitInterval
		request.Queries = append(request.Queries, reportQuery{Group: peer.transfer.getID(), Incarnation: peer.transfer.incarnation})
		versions = append(versions, peer.transfer.version)
	}
	if !slices.ContainsFunc(request.Queries, func(query reportQuery) bool { return query.Incarnation != 0 }) {
		s.sendReportRequest(node, request, batch, versions)
		return
	}
	// With localState.IsUnregistered still stored, the next boot would attribute this registration to another disk.
	s.table.write(nil, func() { s.sendReportRequest(node, request, batch, versions) })
}

func (s *Service) sendReportRequest(node topology.NodeID, request *reportRequest, batch []*source, versions []int) {
	// L5: only replies to this boot's requests count, which Call guarantees.
	env.Call(s.env.Router, node, request, reportTimeout, func(from env.Sender, reply *reportReply, err error) {
		isIgnored := err != nil || len(reply.Reports) != len(batch) || !s.checkMapVersion(node, reply.MapVersion)
		if isIgnored {
			return
		}
		for index, peer := range batch {
			if reply.Reports[index] != nil && !peer.transfer.isDone {
				peer.transfer.onReport(peer, reply.Reports[index], from.Boot, versions[index])
			}
		}
		s.scheduleTransfers()
	})
}

// handleReportRequest answers whether or not this node has caught up: a cold start depends on that.
func (s *Service) handleReportRequest(from env.Sender, request *reportRequest, respond func(*reportReply)) {
	isRejected := s.rejectLostSender(from.Node)
	if isRejected {
		return
	}
	s.checkMapVersion(from.Node, request.MapVersion)
	reply := &reportReply{MapVersion: s.chosenMap.Version, Reports: make([]*report, len(request.Queries))}
	var registrations []env.KeyValue
	for index, query := range request.Queries {
		self := s.findMember(query.Group)
		if self == nil {
			continue
		}
		if peerIndex := slices.Index(self.Members, from.Node); peerIndex >= 0 && query.Incarnation > self.Incarnations[peerIndex] {
			self.Incarnations[peerIndex] = query.Incarnation
			registrations = append(registrations, self.encodeEntry())
		}
		digest, err := s.table.getShardDigest(self.shardIndex)
		if err == nil {
			reply.Reports[index] = &report{
				memberState: self.memberState, IsCaughtUp: self.isCaughtUp, IsRetired: self.isRetired, Digest: digest, IsOlderThanGroup: s.isOlderThanGroup(self),
				HasAcceptedLoss: s.hasAcceptedLoss,
			}
		}
	}
	s.table.write(registrations, func() { respond(reply) }) // L5: each peer syncs the registration, then replies.
}
