package standby

import (
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

// heartbeat goes from an owner to a standby that it has sent nothing else in a tick. Key 1 is retired.
type heartbeat struct{}

func (*heartbeat) Route() env.Route { return env.Route{Kind: 230, Lane: env.LaneControl} }

// watchedOwner is a node that a client asks about.
type watchedOwner struct {
	// silentTicks counts the ticks since any message.
	silentTicks int
	state       protocol.OwnerState
	// isSuspected is watchedRegion.isSuspected.
	isSuspected   bool
	deliveryCount uint64
	watches       env.OrderedMap[*Watch, struct{}]
}

// Watch is one client's subscription to the state of its owner.
type Watch struct {
	service  *Service
	owner    *watchedOwner
	onChange func(protocol.OwnerState)
	// reportedState is the latest argument of onChange, or else the initial state unless that depends on the kind of client.
	reportedState protocol.OwnerState
	// readerID and onMove are those of WatchReaderNode.
	readerID uint32
	onMove   func(topology.NodeID)
}

// WatchOwner calls onChange whenever the heartbeats of node stop or return. The caller must call Close.
func (s *Service) WatchOwner(node topology.NodeID, onChange func(protocol.OwnerState)) (*Watch, error) {
	if s.getNode(node).ID == "" || node == s.env.Self {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "node=%.40q is not another node of this cluster", node)
	}
	w := &Watch{service: s, owner: s.getOwner(node), onChange: onChange}
	if !w.owner.isSuspected {
		w.reportedState = w.owner.state
	}
	w.owner.watches.Set(w, struct{}{})
	return w, nil
}

// GetState returns the owner's current state.
func (w *Watch) GetState() protocol.OwnerState {
	if w.owner.state == protocol.OwnerAlive && w.service.Peers.IsShortageGeneral() { // No tick may have run since a pause.
		return protocol.OwnerUnknown
	}
	return w.classifyOwner()
}

// classifyOwner reports a suspected owner as silent only to a publisher, because a reader's notice cannot be withdrawn.
func (w *Watch) classifyOwner() protocol.OwnerState {
	if w.owner.state == protocol.OwnerAlive && w.owner.isSuspected && w.onMove == nil {
		return protocol.OwnerSilent
	}
	return w.owner.state
}

// Close ends the subscription.
func (w *Watch) Close() { w.owner.watches.Delete(w) }

func (s *Service) getOwner(node topology.NodeID) *watchedOwner {
	owner, found := s.owners.Get(node)
	if !found {
		owner = &watchedOwner{state: protocol.OwnerAlive}
		s.owners.Set(node, owner)
		s.scheduleTick()
	}
	return owner
}

// checkOwners takes any message for a sign of life, since loss may stall the lane of the heartbeats alone.
func (s *Service) checkOwners() {
	for node, owner := range s.owners.All() {
		if count := s.env.Router.CountDeliveries(node); count != owner.deliveryCount {
			owner.deliveryCount, owner.silentTicks = count, 0
		}
		if !s.Peers.IsShortageGeneral() {
			owner.silentTicks++
		}
		if owner.watches.Len() == 0 {
			s.owners.Delete(node)
		}
	}
	s.checkRegions()
	for node, owner := range s.owners.All() {
		owner.isSuspected = s.regions[s.getNode(node).Region].isSuspected()
		if state := s.classifyOwner(node, owner); state != owner.state {
			s.env.Logger.Debug("owner state changed", "owner", node, "state", state, "reply_margin_ms", s.env.ReplyMargin.Milliseconds())
			owner.state = state
			if state == protocol.OwnerSilent {
				s.env.Metrics.Add(&silentOwners, 1)
				s.Peers.ReportSilence(node)
			}
		}
		for w := range owner.watches.All() {
			if state := w.classifyOwner(); state != w.reportedState {
				w.reportedState = state
				w.onChange(state)
			}
		}
	}
}

// classifyOwner does not report an owner as silent while most others, which cannot fail with it, are silent too, or while
// this node would serve its clients no better.
func (s *Service) classifyOwner(node topology.NodeID, owner *watchedOwner) protocol.OwnerState {
	if s.hasStalledSession || s.Peers.IsShortageGeneral() {
		return protocol.OwnerUnknown
	}
	minSilentTicks := silenceTicks
	if !owner.isSuspected {
		minSilentTicks += int(s.env.ReplyMargin / tickInterval)
	}
	if owner.silentTicks < minSilentTicks {
		return protocol.OwnerAlive
	}
	balance := 0
	for otherNode, other := range s.owners.All() {
		switch {
		case s.getFailureDomain(otherNode) == s.getFailureDomain(node):
		case other.silentTicks >= minSilentTicks-1:
			balance++
		default:
			balance--
		}
	}
	if balance > 0 {
		return protocol.OwnerUnknown
	}
	return protocol.OwnerSilent
}

// getFailureDomain returns the region of node, or its site if this node is in that region too.
func (s *Service) getFailureDomain(id topology.NodeID) string {
	node := s.getNode(id)
	if node.Region == s.getNode(s.env.Self).Region {
		return node.Site
	}
	return node.Region
}
