package peers

import (
	"math"
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// A node whose disk is slow, or to which owners report a queue, advertises a limit just below its
// open segment count. Owners move segments away only until it is met, so the load spreads in
// proportion to capacity and does not all move to the next node. See journal/overload.md.
const (
	noSegmentLimit = math.MaxInt32
	// Reports end once a queue drains, but a disk looks slow until it is empty, so it yields less.
	reportDecreaseFactor = 0.85
	diskDecreaseFactor   = 0.95
	// Each heartbeatTick raises the limit by a factor that doubles it in 17 s, and by a constant
	// that lifts it from 0, so a node that has recovered gets new segments again.
	limitIncreaseFactor = 1.01
	limitIncrement      = 0.05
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

// HasSlowDisk reports whether any of replicas is on a slow disk.
func (m *Monitor) HasSlowDisk(replicas []record.Replica) bool {
	return slices.ContainsFunc(replicas, func(replica record.Replica) bool { return m.GetStatus(replica.Node).IsDiskSlow })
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

func (m *Monitor) decreaseSegmentLimit(factor float64) {
	m.segmentLimit = min(m.segmentLimit, factor*float64(m.countOpenSegments()))
}

func (m *Monitor) updateSegmentLimit() {
	m.segmentLimit = min(noSegmentLimit, m.segmentLimit*limitIncreaseFactor+limitIncrement)
	if m.disk.isSlow && m.disk.contraryCount == 0 {
		m.decreaseSegmentLimit(diskDecreaseFactor)
	}
	if m.self.status.SegmentLimit = noSegmentLimit; m.disk.isSlow {
		m.self.status.SegmentLimit = int(m.segmentLimit)
	}
}

// getExcessLoad returns the fraction by which one more segment would exceed the node's limit, or 0.
func (s Status) getExcessLoad() float64 {
	return float64(max(0, s.OpenSegmentCount+1-s.SegmentLimit)) / float64(max(1, s.SegmentLimit))
}
