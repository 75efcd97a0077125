package peers

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/flow"
)

const (
	// An ejection lasts twice as long as the previous one, unless that ended over maxEjection ago.
	minEjection, maxEjection = 10 * time.Second, 160 * time.Second
	// maxOutlierRatio of a node's neighbors can be outliers. The others must take their load.
	maxOutlierRatio = 0.25
	// absorptionTime is how long the rolls and takeovers after a failure can make healthy nodes late.
	absorptionTime = 3 * time.Second
	// starvationMargin is half the Status.PeakTimerDelay of an idle host that loses half its CPU time in stalls of up to 100 ms.
	starvationMargin = 5 * time.Millisecond
)

var ejections = env.Metric{Name: "baton_ejections_total", Help: "Times that this node found itself or a replica candidate to be an outlier."}

// ejection is the time for which a node that was an outlier gets no new work.
type ejection struct{ endsAt, duration time.Duration }

func (m *Monitor) eject(e *ejection) {
	now := m.env.Now()
	switch {
	case now < e.endsAt:
		return
	case e.duration > 0 && now < e.endsAt+maxEjection:
		e.duration = min(2*e.duration, maxEjection)
	default:
		e.duration = minEjection
	}
	e.endsAt = now + e.duration
	m.env.Metrics.Add(&ejections, 1)
}

// isSimilarlyLate reports that known is delayed, unless this node is far later. On shared hosts,
// most nodes are slightly delayed. The lateness of known may have grown by the age of its report.
func (m *Monitor) isSimilarlyLate(known *peer) bool {
	maxSimilarLateness := 2*known.lateness + max(m.env.Now()-known.latenessAt, flow.LateThreshold)
	return known.status.IsDelayed && (known.status.IsLate || m.flow.GetOwnLateness() <= maxSimilarLateness)
}

// isStatusOutdated reports that known has not answered since this node became delayed. It may have been paused
// together with this one, or have failed unnoticed.
func (m *Monitor) isStatusOutdated(known *peer) bool {
	return !m.flow.IsOnTime() && known.pongReceivedAt <= m.delayedAt+known.status.RoundTrip/2
}

// neighborhood counts the neighbors that answer.
type neighborhood struct{ count, delayedCount, lateCount, trailingCount, slowDiskCount, outlierCount, senderCount, lateVoteCount, nearbyOutlierCount int }

func (m *Monitor) countNeighbors() (n neighborhood) {
	for _, known := range m.neighbors {
		if known.status.IsReachable && !known.isSilent() {
			n.count++
			n.delayedCount += countIf(m.isSimilarlyLate(known) || m.isStatusOutdated(known))
			n.trailingCount += countIf(known.status.IsTrailing)
			n.slowDiskCount += countIf(known.status.IsDiskSlow || known.status.IsDelayed)
			n.lateCount += countIf(known.status.IsLate)
			n.outlierCount += countIf(m.isOutlier(known))
			n.nearbyOutlierCount += countIf(m.isOutlier(known) && m.canFailWithSelf(known))
			n.senderCount += countIf(known.receivedVerdict != flow.VerdictNone)
			n.lateVoteCount += countIf(m.isLateVoteValid(known))
		}
	}
	return n
}

// canFailWithSelf reports that known is in this node's region, or in its site if the replica candidates span few regions.
func (m *Monitor) canFailWithSelf(known *peer) bool {
	return known.Site == m.self.Site || known.Region == m.self.Region && !m.needsOwnRegion
}

// isLateVoteValid needs a queue at this node's disk if sender is late itself, since it then finds all its receivers late.
func (m *Monitor) isLateVoteValid(sender *peer) bool {
	return sender.receivedVerdict >= flow.VerdictLate && (!sender.status.IsLate || m.flow.HasDiskQueue())
}

func (m *Monitor) isOutlier(known *peer) bool {
	return known.status.IsOutlier || m.env.Now() < known.ejection.endsAt
}

// updateOutliers judges the links of this node, and then the node itself. It is late if its commits are, or if
// most senders say so, and an outlier if most of its neighbors are on time meanwhile.
func (m *Monitor) updateOutliers() {
	m.removeFormerNeighbors()
	m.probeMediaLanes()
	if !m.self.status.IsDelayed {
		m.delayedAt = m.env.Now()
	}
	n, now := m.countNeighbors(), m.env.Now()
	m.isMostlyLate = 2*(n.lateCount+countIf(m.flow.WasLate())) > n.count+1
	isMostlyOnTime, isLateReceiver := 2*n.delayedCount < n.count && !m.isMostlyLate, 2*n.lateVoteCount > n.senderCount
	m.isMostlyOnTime = isMostlyOnTime
	isAbsorbingFailure := m.isAbsorbingFailure()
	mayEject := func() bool { return float64(n.outlierCount) < maxOutlierRatio*float64(n.count) && !isAbsorbingFailure }
	// Without its own copy, a writer needs three on other disks, and none can trail.
	if mayEject() && isMostlyOnTime && 2*n.trailingCount < n.count && m.flow.JudgeLink(m.env.Self) == flow.VerdictOutlier {
		m.eject(&m.self.ejection)
	}
	starvation := m.flow.GetStarvation()
	for _, known := range m.neighbors {
		if starvation > flow.LateThreshold && !m.IsOutlier() { // The comparison needs recent reports.
			m.ProbeNode(known.ID)
		}
		m.detectSilence(known)
		wasOutlier := m.isOutlier(known)
		m.updateVerdict(known, mayEject(), isMostlyOnTime)
		n.outlierCount += countIf(m.isOutlier(known) && !wasOutlier)
	}
	// The limits of mayEject guard against lateness that other nodes cause. One fault makes all nodes of a site late.
	n.outlierCount -= n.nearbyOutlierCount
	if (mayEject() || starvation > flow.LateSessionThreshold) && isMostlyOnTime && (isLateReceiver || m.flow.IsLate()) {
		m.eject(&m.ownEjection)
	}
	lacksMediaLanes := m.LacksMediaLanes()
	load, isOutlier := &m.self.status.Load, (now < m.ownEjection.endsAt || lacksMediaLanes) && isMostlyOnTime
	load.WasOutlier = now < m.ownEjection.endsAt+2*m.ownEjection.duration || lacksMediaLanes
	m.flow.SetVerdicts(isLateReceiver, n.lateVoteCount > 0)
	if load.IsDelayed == m.flow.IsOnTime() || load.IsLate != m.flow.WasLate() || load.IsOutlier != isOutlier {
		load.IsDelayed, load.IsLate, load.IsOutlier = !m.flow.IsOnTime(), m.flow.WasLate(), isOutlier
		for _, known := range m.neighbors {
			m.sendPing(known)
		}
	}
	if isOutlier {
		m.OnOutlier()
	}
}

func (m *Monitor) canTakeCopies(known *peer) bool {
	return known.Region != m.self.Region && m.getHealth(known) == healthy && !known.status.IsDelayed
}

// updateVerdict ejects a node only with evidence that this one is not the cause: this one is on time, or the other
// agrees. A region may also lack the capacity for its neighbors' copies, so that most nodes around it are delayed.
func (m *Monitor) updateVerdict(known *peer, mayEject, isMostlyOnTime bool) {
	link, verdict, previous := m.flow.GetLink(known.ID), m.flow.JudgeLink(known.ID), known.sentVerdict
	switch {
	case verdict == flow.VerdictOutlier && mayEject && isMostlyOnTime && m.flow.IsOnTime(),
		verdict >= flow.VerdictLate && known.status.IsOutlier,
		link.IsOverloaded() && mayEject && slices.ContainsFunc(m.replicaCandidates, m.canTakeCopies):
		m.eject(&known.ejection)
	}
	known.sentVerdict = verdict
	if (verdict >= flow.VerdictLate) != (previous >= flow.VerdictLate) {
		m.sendPing(known)
	}
}

// detectSilence needs an unanswered ping too, because a lost packet or slow start stops only the lane of the appends.
func (m *Monitor) detectSilence(known *peer) {
	link := m.flow.GetLink(known.ID)
	if link.GetSilence() == 0 {
		return
	}
	isAlone := link.GetSilence() > known.status.RoundTrip && m.isSilentAlone(known)
	isSilent := (isAlone || !m.IsShortageGeneral()) && min(link.GetSilence(), m.ProbeNode(known.ID)) > known.status.RoundTrip+flow.LateThreshold
	if isSilent && (isAlone || link.IsMuchSlower()) {
		m.eject(&known.ejection)
		m.ReportSilence(known.ID)
	}
}

// ReportSilence makes placement avoid the nodes that can fail together with node, until each has answered again.
func (m *Monitor) ReportSilence(node topology.NodeID) {
	silent, found := m.byID[node]
	if !found || silent.isSilent() {
		return
	}
	m.recordPresenceChange(silent)
	silent.silentAt, m.silentPeers = m.env.Now(), append(m.silentPeers, silent)
	for _, known := range m.peers {
		if known.Region == silent.Region {
			known.clearedAt = m.env.Now() + known.status.RoundTrip/2 + time.Millisecond // An earlier pong may be on its way.
			known.warmAt = max(known.warmAt, known.clearedAt)
			m.ProbeNode(known.ID)
		}
	}
}

func (p *peer) isSilent() bool { return p.silentAt > p.pongReceivedAt }

// IsShortageGeneral reports that most nearby nodes are late, or that this one was paused and does not know yet.
// A short silence is then no sign of a failure, and a roll or a move would only add to the load.
func (m *Monitor) IsShortageGeneral() bool {
	return m.isMostlyLate || m.env.IsRecovering(absorptionTime)
}

// isAbsorbingFailure reports recent silence in one region. Silence in several is caused by this node's own link.
func (m *Monitor) isAbsorbingFailure() bool {
	m.silentPeers = slices.DeleteFunc(m.silentPeers, func(known *peer) bool { return !known.isSilent() || m.env.Now() > known.silentAt+absorptionTime })
	return len(m.silentPeers) > 0 && !slices.ContainsFunc(m.silentPeers, func(known *peer) bool { return known.Region != m.silentPeers[0].Region })
}

// removeFormerNeighbors keeps the replica candidates, and the nodes that append to this one or to which it appends.
func (m *Monitor) removeFormerNeighbors() {
	m.neighbors = slices.DeleteFunc(m.neighbors, func(known *peer) bool {
		known.isNeighbor = m.byID[known.ID] == known && (known.isReplicaCandidate || known.sentVerdict != flow.VerdictNone || known.receivedVerdict != flow.VerdictNone)
		return !known.isNeighbor
	})
}

func (m *Monitor) addNeighbor(known *peer) {
	if !known.isNeighbor {
		known.isNeighbor, m.neighbors = true, append(m.neighbors, known)
	}
}

// isDiskSlow ignores a disk that is no slower than most. The nodes of one full device report it one after another.
func (m *Monitor) isDiskSlow(known *peer) bool {
	if !known.status.IsDiskSlow {
		return false
	}
	n := m.countNeighbors()
	return 2*n.slowDiskCount <= n.count
}

// IsOutlier reports whether what is late should leave this node.
func (m *Monitor) IsOutlier() bool { return m.self.status.IsOutlier }

// isStarved reports that the events of known have recently waited far longer for a CPU than those of most replica candidates.
func (m *Monitor) isStarved(known *peer) bool {
	if known.status.PeakTimerDelay <= starvationMargin {
		return false
	}
	fasterCount := 0
	for _, other := range m.replicaCandidates {
		fasterCount += countIf(known.status.PeakTimerDelay > 2*other.status.PeakTimerDelay+starvationMargin)
	}
	return 2*fasterCount > len(m.replicaCandidates)
}

// IsStarved reports whether node has recently lacked CPU time, unlike most replica candidates.
func (m *Monitor) IsStarved(node topology.NodeID) bool {
	known, found := m.byID[node]
	return found && m.isStarved(known)
}

// IsHealthy reports whether node takes new work.
func (m *Monitor) IsHealthy(node topology.NodeID) bool {
	known, found := m.byID[node]
	return found && m.getHealth(known) == healthy && !known.status.IsOutlier
}

// GetStableTime returns for how long node has been reachable and healthy, without a pause.
func (m *Monitor) GetStableTime(node topology.NodeID) time.Duration {
	known, found := m.byID[node]
	if !found || !known.status.isStable() || m.getHealth(known) != healthy {
		return 0
	}
	return m.env.Now() - known.unstableAt
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
