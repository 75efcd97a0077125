package peers

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/flow"
)

// Heartbeats use the control lane, so a node also probes its media lanes to its gateways, and each pong reports when
// bytes last arrived on one. Any byte counts, so a slow lane never stalls. See journal/bugs/k1640-half-alive-lanes.md.

const (
	// laneProbeInterval applies to the idle lane to a replica candidate.
	laneProbeInterval = time.Second
	// laneTimeout exceeds two retransmissions on the longest route. A dial adds warmUpTime and dialRoundTrips.
	laneTimeout    = 700 * time.Millisecond
	dialRoundTrips = 3
)

type laneState uint8

const (
	// laneUnverified is the state of a lane that is not probed, or has not delivered since it is.
	laneUnverified laneState = iota
	laneVerified
	// laneStalled lasts until bytes arrive, or the node becomes unreachable.
	laneStalled
)

// mediaLane is the lane to one node.
type mediaLane struct {
	state laneState
	// isAwaited is set from awaitedSince, the first probe after verifiedAt.
	isAwaited                          bool
	awaitedSince, probedAt, verifiedAt time.Duration
}

// probeMediaLanes needs no probe for a lane that acknowledges appends. While one lane is overdue and no other
// delivers, this node may be the cause, so it tests all at once.
func (m *Monitor) probeMediaLanes() {
	now, isOverdue, isDelivering := m.env.Now(), false, false
	for _, known := range m.gateways {
		lane, link := &known.mediaLane, m.flow.GetLink(known.ID)
		if age := m.env.GetRunningTime() - link.GetCompletionTime(); age < heartbeatTick && link.GetCompletionTime() > 0 && now-age > max(lane.probedAt, lane.verifiedAt) {
			m.verifyLane(known, now-age)
		}
		isOverdue = isOverdue || m.isLaneOverdue(known)
		isDelivering = isDelivering || now < lane.verifiedAt+heartbeatTick && !link.IsSilent() && !m.canFailWithSelf(known)
	}
	isUrgent := isOverdue && !isDelivering && !m.IsShortageConfirmed()
	for _, known := range m.gateways {
		lane := &known.mediaLane
		isOpen := lane.state != laneUnverified || lane.isAwaited || m.flow.GetLink(known.ID).IsSilent()
		switch idleTime := now - max(lane.probedAt, lane.verifiedAt); {
		case isOpen && isUrgent && idleTime >= heartbeatTick/2:
			m.sendLaneProbe(known)
			m.ProbeNode(known.ID)
		case isOpen && known.isReplicaCandidate && idleTime >= laneProbeInterval:
			m.sendLaneProbe(known)
		}
	}
	for _, known := range m.stalledPeers { // A probe also makes the transport dial the lane again.
		if now >= known.mediaLane.probedAt+m.getRecoveryPingInterval() {
			m.sendLaneProbe(known)
			m.ProbeNode(known.ID)
		}
	}
}

// isLaneOverdue allows a replica candidate the time until its next routine pong. Other nodes get too few pings.
func (m *Monitor) isLaneOverdue(known *peer) bool {
	lane, link := known.mediaLane, m.flow.GetLink(known.ID)
	return link.IsSilent() && link.GetSilence() >= flow.LateThreshold ||
		known.isReplicaCandidate && lane.isAwaited && m.env.Now() >= lane.awaitedSince+laneTimeout+known.status.RoundTrip
}

func (m *Monitor) sendLaneProbe(known *peer) {
	lane := &known.mediaLane
	lane.probedAt = m.env.Now()
	if !lane.isAwaited {
		lane.isAwaited, lane.awaitedSince = true, max(lane.verifiedAt+1, lane.probedAt-m.flow.GetLink(known.ID).GetSilence())
	}
	m.env.Router.Send(known.ID, &openMediaLane{})
}

func (m *Monitor) handleLaneProbe(from env.Sender, _ *openMediaLane) {
	if known, found := m.byID[from.Node]; found {
		known.laneProbeReceivedAt = m.env.Now()
	}
}

// getMediaSilence is 0 just after a pause, since a ping may then overtake the media that has waited as long.
// It is also 0 for a sender that the map lacks, whose probes are not recorded.
func (m *Monitor) getMediaSilence(sender topology.NodeID) time.Duration {
	known, found := m.byID[sender]
	if !found || m.env.IsRecovering(laneTimeout) {
		return 0
	}
	return min(m.env.Router.GetMediaSilence(sender), m.env.Now()-known.laneProbeReceivedAt)
}

// judgeLane takes the MediaSilence of a pong whose ping was sent pingAge ago. The timeout ends at that ping, and
// grows with the delay of the pongs, so a pause or a starved host at either end fails no lane.
func (m *Monitor) judgeLane(known *peer, silence, pingAge time.Duration) {
	lane, now := &known.mediaLane, m.env.Now()
	timeout := laneTimeout + known.getPongMargin()
	if lane.state == laneUnverified {
		timeout += warmUpTime + dialRoundTrips*known.status.RoundTrip
	}
	switch {
	case !lane.isAwaited:
	case silence <= now-lane.awaitedSince:
		m.verifyLane(known, now-silence)
	case now-pingAge >= lane.awaitedSince+timeout && !m.IsShortageConfirmed():
		m.setLaneState(known, laneStalled)
	}
}

// getPongMargin is the part of a lane's delay that a queue or a lack of CPU time at either end explains.
func (p *peer) getPongMargin() time.Duration {
	return env.ComputeReplyMargin(max(p.pongDelay, p.meanPongDelay))
}

func (m *Monitor) verifyLane(known *peer, deliveredAt time.Duration) {
	known.mediaLane.isAwaited, known.mediaLane.verifiedAt = false, deliveredAt
	m.setLaneState(known, laneVerified)
}

func (m *Monitor) resetLane(known *peer) {
	m.setLaneState(known, laneUnverified)
	known.mediaLane = mediaLane{probedAt: m.env.Now()}
}

func (m *Monitor) setLaneState(known *peer, state laneState) {
	wasStalled := known.mediaLane.state == laneStalled
	known.mediaLane.state = state
	switch {
	case wasStalled == (state == laneStalled):
		return
	case wasStalled:
		m.stalledPeers = slices.DeleteFunc(m.stalledPeers, func(other *peer) bool { return other == known })
	default:
		m.stalledPeers = append(m.stalledPeers, known)
		m.env.Logger.Warn("a peer answers heartbeats, but receives no media: check that this node can dial its peer port", "peer", known.ID)
	}
	m.invalidateReplicaCandidates()
}

// LacksMediaLanes reports that a media lane has stalled, and that none to another site is verified. The lanes to
// further nodes then count for no quorum, since each would take a timeout to fail. No fault elsewhere stalls the lanes to
// several regions, so then one to another region must have delivered since. Otherwise none could read the chunks.
func (m *Monitor) LacksMediaLanes() bool {
	if len(m.stalledPeers) == 0 {
		return false
	}
	latest := m.stalledPeers[len(m.stalledPeers)-1]
	hasSeveralRegions := slices.ContainsFunc(m.stalledPeers, func(known *peer) bool { return known.Region != latest.Region })
	return !slices.ContainsFunc(m.peers, func(known *peer) bool {
		if hasSeveralRegions {
			return known.Region != m.self.Region && known.mediaLane.state == laneVerified && known.mediaLane.verifiedAt > latest.mediaLane.awaitedSince+known.status.RoundTrip
		}
		return known.Site != m.self.Site && known.mediaLane.state == laneVerified
	})
}
