package peers

import (
	"cmp"
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
)

const (
	// A node has room for sessions up to maxSessionImbalance times the mean of the partners, plus sessionMargin.
	maxSessionImbalance, sessionMargin = 1.1, 8 * flow.AssumedBitrate
	// A node that carries less than slowRatio of what another does is the slower machine, and not just as full.
	slowRatio = 0.7
)

// AcceptsSession reports whether a session may move to node by choice.
func (m *Monitor) AcceptsSession(node topology.NodeID) bool {
	known, found := m.byID[node]
	if !found || !m.isSessionTarget(known) {
		return false
	}
	isFasterOrIdle := !known.status.IsTrailing || float64(m.flow.GetServedRate()) < slowRatio*float64(known.status.PublishedRate)
	return isFasterOrIdle && hasSessionRoom(known.status.PublishedRate, m.listSessionTargets(func(*peer) bool { return true }))
}

func (m *Monitor) isSessionTarget(known *peer) bool {
	return m.getHealth(known) == healthy && !m.isSimilarlyLate(known) && !known.status.WasOutlier &&
		known.status.Release >= topology.Release4 // Earlier ones advertise no load.
}

func (m *Monitor) listSessionTargets(isSelected func(*peer) bool) []*peer {
	m.refreshPartners()
	return slices.DeleteFunc(slices.Clone(m.partners), func(known *peer) bool { return !isSelected(known) || !m.isSessionTarget(known) })
}

func hasSessionRoom(publishedRate int64, others []*peer) bool {
	var totalRate int64
	for _, known := range others {
		totalRate += known.status.PublishedRate
	}
	return float64(publishedRate) <= maxSessionImbalance*float64(totalRate)/float64(max(1, len(others)))+sessionMargin
}

// AddSession counts a session that was sent to node until its next heartbeat, so that a burst spreads out.
func (m *Monitor) AddSession(node topology.NodeID, bytesPerSecond int64) {
	if known, found := m.byID[node]; found {
		load := bytesPerSecond + flow.StreamOverhead
		known.status.PublishedRate += load
	}
}

// ChooseRedirect returns the partner in this region that a new session should use instead, or "".
func (m *Monitor) ChooseRedirect() topology.NodeID {
	targets := m.listSessionTargets(func(known *peer) bool { return known.Region == m.self.Region && known.ClientURL != "" })
	if len(targets) == 0 || !m.IsOutlier() && hasSessionRoom(m.flow.GetPublishedRate(), targets) {
		return ""
	}
	target := slices.MinFunc(targets, func(a, b *peer) int { return cmp.Compare(a.status.PublishedRate, b.status.PublishedRate) })
	m.AddSession(target.ID, cmp.Or(m.flow.GetMeanBitrate(), flow.AssumedBitrate))
	return target.ID
}
