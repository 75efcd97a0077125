package peers

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// Moves are paced, so that the advertised figures follow before all segments have left a node.
const (
	moveInterval       = 100 * time.Millisecond
	urgentMoveInterval = 25 * time.Millisecond
)

// maxTolerableDelay of its commits leaves a segment where it is: a roll delays it too.
const maxTolerableDelay = 400 * time.Millisecond

var segmentMoves = env.Metric{Name: "baton_segment_moves_total", Help: "Rolls that took a copy off a node without spare capacity."}

// ReserveMove reports whether a segment of bytesPerSecond should leave replicas, because one of them
// has too many copies and ChooseReplicas would return fewer nodes without spare capacity. For a late
// segment, nodes with a much lower deficit suffice.
func (m *Monitor) ReserveMove(replicas []record.Replica, bytesPerSecond int64, uncommittedAge, copyLag time.Duration) bool {
	now, isLate := m.env.Now(), uncommittedAge > maxTolerableDelay
	isOverloaded := func(replica record.Replica) bool {
		status := m.GetStatus(replica.Node)
		return status.SpareCapacity < 0 && (status.IsDiskSlow || isLate || copyLag > flow.MaxCopyLag/2)
	}
	nextMoveAt, interval := &m.nextMoveAt, moveInterval
	if isLate {
		nextMoveAt, interval = &m.nextUrgentMoveAt, urgentMoveInterval
	}
	if now < *nextMoveAt || !slices.ContainsFunc(replicas, isOverloaded) || m.flow.IsUplinkFull() {
		return false
	}
	var current, selected deficitSum
	for _, replica := range replicas {
		current.addNode(m.GetStatus(replica.Node))
	}
	for _, known := range m.selectNodes() {
		selected.addNode(known.status)
	}
	if selected.nodeCount >= current.nodeCount && (!isLate || 2*selected.bytesPerSecond >= current.bytesPerSecond) {
		return false
	}
	for _, replica := range replicas {
		if isOverloaded(replica) {
			m.byID[replica.Node].status.SpareCapacity += bytesPerSecond // until its next heartbeat
		}
	}
	m.env.Metrics.Add(&segmentMoves, 1)
	*nextMoveAt = max(*nextMoveAt, now-flow.TickInterval) + interval
	return true
}

type deficitSum struct{ nodeCount, bytesPerSecond int64 }

func (d *deficitSum) addNode(status Status) {
	deficit := status.getCapacityDeficit()
	d.nodeCount, d.bytesPerSecond = d.nodeCount+min(deficit, 1), d.bytesPerSecond+deficit
}

// getCapacityDeficit returns the bytes per second that the node lacks for one more segment, or 0.
func (s Status) getCapacityDeficit() int64 { return max(0, flow.AssumedBitrate-s.SpareCapacity) }
