package standby

import (
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

// reservationTicks, 2 s, is how long a reservation outlives its heartbeats. By then the owner's
// sessions have arrived, and count as load.
const reservationTicks = 40

// heartbeat goes from an owner to each of its standbys in every tick.
type heartbeat struct {
	// BytesPerSecond is the sum over the sessions for which the receiver is the standby.
	BytesPerSecond int64 `cbor:"1,keyasint,omitempty"`
}

func (*heartbeat) Route() env.Route { return env.Route{Kind: 230, Lane: env.LaneControl} }

// watchedOwner is a node that has named this one as a standby, or that a client asks about.
type watchedOwner struct {
	bytesPerSecond int64
	// reservationAge counts the ticks since the last heartbeat, and silentTicks those since any message.
	reservationAge int
	silentTicks    int
	isSilent       bool
	deliveryCount  uint64
	watches        env.OrderedMap[*Watch, struct{}]
}

// Watch is one client's subscription to the state of its owner.
type Watch struct {
	service  *Service
	owner    *watchedOwner
	onChange func(protocol.OwnerState)
}

// WatchOwner calls onChange whenever the heartbeats of node stop or return. The caller must call Close.
func (s *Service) WatchOwner(node topology.NodeID, onChange func(protocol.OwnerState)) (*Watch, error) {
	if s.getNode(node).ID == "" || node == s.env.Self {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "node=%.40q is not another node of this cluster", node)
	}
	w := &Watch{service: s, owner: s.getOwner(node), onChange: onChange}
	w.owner.watches.Set(w, struct{}{})
	return w, nil
}

// GetState returns the owner's current state.
func (w *Watch) GetState() protocol.OwnerState {
	switch {
	case w.owner.isSilent:
		return protocol.OwnerSilent
	case w.service.hasRecentlyStalled():
		return protocol.OwnerUnknown
	default:
		return protocol.OwnerAlive
	}
}

// Close ends the subscription.
func (w *Watch) Close() { w.owner.watches.Delete(w) }

func (s *Service) getOwner(node topology.NodeID) *watchedOwner {
	owner, found := s.owners.Get(node)
	if !found {
		owner = &watchedOwner{}
		s.owners.Set(node, owner)
		s.scheduleTick()
	}
	return owner
}

func (s *Service) handleHeartbeat(from env.Sender, message *heartbeat) {
	owner := s.getOwner(from.Node)
	owner.bytesPerSecond, owner.reservationAge = message.BytesPerSecond, 0
}

// checkOwners takes any message for a sign of life, since loss may stall the lane of the heartbeats alone.
func (s *Service) checkOwners() {
	var maxReservation int64
	reservations := map[string]int64{}
	for node, owner := range s.owners.All() {
		if count := s.env.Router.CountDeliveries(node); count != owner.deliveryCount {
			if owner.isSilent {
				owner.notifyWatches(protocol.OwnerAlive)
			}
			owner.deliveryCount, owner.silentTicks, owner.isSilent = count, 0, false
		}
		domain := s.getFailureDomain(node)
		reservations[domain] += owner.bytesPerSecond
		if maxReservation = max(maxReservation, reservations[domain]); s.hasRecentlyStalled() {
			continue
		}
		if owner.silentTicks++; !owner.isSilent && owner.silentTicks >= silenceTicks+int(s.env.ReplyMargin/tickInterval) {
			if owner.isSilent = true; owner.watches.Len() > 0 {
				s.env.Metrics.Add(&silentOwners, 1)
			}
			owner.notifyWatches(protocol.OwnerSilent)
		}
		if owner.reservationAge++; owner.reservationAge >= reservationTicks {
			if owner.bytesPerSecond = 0; owner.watches.Len() == 0 {
				s.owners.Delete(node)
			}
		}
	}
	s.env.Metrics.Set(&reservedRate, float64(maxReservation))
}

func (o *watchedOwner) notifyWatches(state protocol.OwnerState) {
	for w := range o.watches.All() {
		w.onChange(state)
	}
}

// getReservation returns the bytes per second that arrive here if node fails, and all that can fail
// with it. Regions fail one at a time, so each may reserve all of this node's spare capacity.
func (s *Service) getReservation(node topology.NodeID) (bytesPerSecond int64) {
	domain := s.getFailureDomain(node)
	for other, owner := range s.owners.All() {
		if s.getFailureDomain(other) == domain {
			bytesPerSecond += owner.bytesPerSecond
		}
	}
	return bytesPerSecond
}

// getFailureDomain returns the region of node, or its site if this node is in that region too.
func (s *Service) getFailureDomain(id topology.NodeID) string {
	node := s.getNode(id)
	if node.Region == s.getNode(s.env.Self).Region {
		return node.Site
	}
	return node.Region
}
