package standby

import (
	"cmp"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

const (
	// moveInterval paces a node's voluntary moves, so that the targets' spare capacity keeps up.
	moveInterval = 250 * time.Millisecond
	// moveCooldown is how long a session stays on a node, and how long a target must have been healthy.
	moveCooldown = 15 * time.Second
	// overloadTime lets other owners move their copies away first, which no client notices.
	overloadTime = 5 * time.Second
	// A client that has not moved after moveTimeout cannot reach the target. It is asked again after
	// moveRetryInterval.
	moveTimeout       = 5 * time.Second
	moveRetryInterval = time.Minute
)

// moves is the state of the voluntary changes: of standbys, and of owners.
type moves struct {
	nextReassignAt, nextMoveAt time.Duration
	// overloadedTicks counts the consecutive ticks without spare capacity.
	overloadedTicks int
	// changedAt holds the time of each node's last change of health.
	changedAt map[topology.NodeID]time.Duration
}

func (s *Service) updateOverload() {
	if s.overloadedTicks++; s.GetSpareCapacity() >= 0 {
		s.overloadedTicks = 0
	}
}

// updateMove asks the client to return to its home region, or to leave this node if it is overloaded.
func (s *Session) updateMove() {
	service, now := s.service, s.service.env.Now()
	if now >= s.moveAdvisedAt+moveTimeout {
		s.advice.MoveTo = ""
	}
	home, isOverloaded := s.publisher.GetHome(), time.Duration(service.overloadedTicks)*tickInterval >= overloadTime
	if now < s.movableAt || now < service.nextMoveAt || home == "" && !isOverloaded {
		return
	}
	service.nextMoveAt, s.movableAt = now+moveInterval, now+moveTimeout
	target := service.chooseTarget(home, s.bytesPerSecond)
	if target == "" && isOverloaded {
		target = cmp.Or(service.chooseTarget(service.env.Self, s.bytesPerSecond), service.choosePartner(s.bytesPerSecond))
	}
	if target != "" {
		s.advice.MoveTo, s.moveAdvisedAt, s.movableAt = target, now, now+moveRetryInterval
		service.env.Metrics.Add(&advisedMoves, 1)
	}
}

// chooseTarget returns preferred, another node of its region, or "". Others substitute for it only
// while at least half of the region is healthy, so that the first node to return does not get all sessions.
func (s *Service) chooseTarget(preferred topology.NodeID, bytesPerSecond int64) topology.NodeID {
	var targets []topology.NodeID
	region, nodeCount, healthyCount := s.getNode(preferred).Region, 0, 0
	for _, node := range s.env.Topology.Map().Nodes {
		if node.Region != region || node.State != topology.NodeActive {
			continue
		}
		if nodeCount++; !s.canServeClients(node.ID) || s.env.Now() < s.changedAt[node.ID]+moveCooldown {
			continue
		}
		if healthyCount++; !s.hasRoom(node.ID, bytesPerSecond) {
			continue
		}
		if node.ID == preferred {
			return preferred
		}
		targets = append(targets, node.ID)
	}
	if len(targets) == 0 || 2*healthyCount < nodeCount {
		return ""
	}
	return targets[s.env.Random.IntN(len(targets))]
}

// choosePartner returns the nearest partner with room, or "". After a storm a whole region may have none.
func (s *Service) choosePartner(bytesPerSecond int64) topology.NodeID {
	for _, node := range s.Peers.ListPartners() {
		if s.canServeClients(node) && s.hasRoom(node, bytesPerSecond) {
			return node
		}
	}
	return ""
}

// hasRoom includes a margin, so that a move does not overload node in turn.
func (s *Service) hasRoom(node topology.NodeID, bytesPerSecond int64) bool {
	return s.Peers.GetStatus(node).SpareCapacity >= 4*bytesPerSecond
}
