package peers

import (
	"math"

	"github.com/covey-live/baton/internal/machine"
	"github.com/covey-live/baton/internal/record"
	"github.com/covey-live/baton/internal/topology"
)

// A node cannot see the queues on the way to it, so owners report them. It then advertises a limit
// just below its open segment count, and every owner prefers nodes that are under their limits.
// See journal/overload.md.
const (
	limitDecreaseFactor = 0.9
	// limitIncreaseFactor per heartbeatTick doubles the limit in 35 s, so a link that has recovered
	// is used again.
	limitIncreaseFactor = 1.005
)

// ReportCongestion tells a node that its replica acknowledges only after a standing queue. This
// node's own copy uses no link, and diskMonitor judges its disk.
func (m *Monitor) ReportCongestion(node topology.NodeID) {
	if known, found := m.byID[node]; found && known != m.self && m.env.Now() >= known.nextReportAt {
		known.nextReportAt = m.env.Now() + heartbeatTick
		m.env.Router.Send(node, &congestionReport{})
		m.sendPing(known) // The pong has the new limit.
	}
}

func (m *Monitor) handleCongestionReport(machine.Sender, *congestionReport) {
	m.segmentLimit = min(m.segmentLimit, max(1, limitDecreaseFactor*float64(m.countOpenSegments())))
}

// CanAvoidCongestion reports whether ChooseReplicas would return fewer nodes at their segment
// limits than replicas has.
func (m *Monitor) CanAvoidCongestion(replicas []record.Replica) bool {
	avoidedCount := 0
	for _, replica := range replicas {
		if m.GetStatus(replica.Node).getExcessLoad() > 0 {
			avoidedCount++
		}
	}
	for _, known := range m.selectNodes() {
		if known.status.getExcessLoad() > 0 {
			avoidedCount--
		}
	}
	return avoidedCount > 0
}

// getExcessLoad returns the fraction by which one more segment would exceed the node's limit, or 0.
func (s Status) getExcessLoad() float64 {
	if s.SegmentLimit == 0 {
		return 0
	}
	return max(0, float64(s.OpenSegmentCount+1)/float64(s.SegmentLimit)-1)
}

func (m *Monitor) getAdvertisedLimit() int {
	if m.segmentLimit > math.MaxInt32 {
		return 0
	}
	return int(m.segmentLimit)
}
