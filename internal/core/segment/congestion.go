package segment

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// A replica is congested once no probe for congestionInterval took less than congestedQueueDelay
	// beyond its round trip. That is twice the queue that backlogs and new sessions may cause.
	congestedQueueDelay = 200 * time.Millisecond
	congestionInterval  = 400 * time.Millisecond
	// A replica is dropped at minDroppedLag, or on a slow disk at minSlowDiskLag, which exceeds two
	// syncs of 200 ms and a round trip: dropping a copy does not make a sync faster.
	minDroppedLag  = 300 * time.Millisecond
	minSlowDiskLag = 600 * time.Millisecond
	// reliefsPerSweep moves or drops at most 120 Mbit/s of 6 Mbps copies each second, so that a
	// queue drains before all streams have left it for the next node.
	reliefsPerSweep = 2
	// A node that acknowledges drainRatio times what it is sent needs no more relief. Its latency
	// shows that only later. With countDecay per sweep, the ratio covers about 400 ms.
	drainRatio = 1.2
	countDecay = 0.75
)

// nodeTraffic describes the appends of all segments to one node.
type nodeTraffic struct {
	// lastAckAt is a sweepTime.
	lastAckAt             time.Duration
	sentCount, ackedCount float64
}

func (t *nodeTraffic) recordAck(now time.Duration) { t.lastAckAt, t.ackedCount = now, t.ackedCount+1 }

func (t *nodeTraffic) decayCounts() {
	t.sentCount *= countDecay
	t.ackedCount *= countDecay
}

func (t *nodeTraffic) isQueueDraining() bool { return t.ackedCount > drainRatio*t.sentCount }

// checkCongestion leaves a node that acknowledges nothing at all to checkHealth.
func (p *replicaProgress) checkCongestion(monitor *peers.Monitor, written protocol.Offset, now time.Duration) {
	p.isCongested = p.isActive() && p.synced < written && now-p.timelyAt >= congestionInterval &&
		now-p.traffic.lastAckAt <= congestedQueueDelay && !p.traffic.isQueueDraining()
	if p.isCongested {
		monitor.ReportCongestion(p.Node)
	}
}

// CountReceivingSegments returns the node's load: the open segments whose writers have not dropped
// this replica, and so have sent it every chunk below the watermark.
func (r *Replica) CountReceivingSegments() (count int) {
	for _, segment := range r.segments.All() {
		if segment.watermark <= segment.written {
			count++
		}
	}
	return count
}

// HasCongestedReplica reports whether a replica acknowledges only after a standing queue.
func (w *Writer) HasCongestedReplica() bool {
	return slices.ContainsFunc(w.replicas, func(replica replicaProgress) bool { return replica.isCongested })
}

// ReserveRoll reports whether the node may roll this segment now to avoid congestion. A roll costs
// one sweep's credit for each 200 ms of chunks that it resends, so resends stay below two streams.
func (w *Writer) ReserveRoll() bool {
	if w.pool.rollCredit <= 0 {
		return false
	}
	w.pool.rollCredit -= max(1, int(w.GetUncommittedAge()/SweepInterval))
	return true
}

// DropSlowestReplica stops the appends to the slowest replica, if it is congested and the others
// are a responsive write quorum. Unlike a roll, that resends nothing. Repair completes the copy.
func (w *Writer) DropSlowestReplica() bool {
	slowest := &w.replicas[0]
	for index := range w.replicas {
		if w.replicas[index].synced <= slowest.synced {
			slowest = &w.replicas[index]
		}
	}
	lag, minLag := w.pool.sweepTime-slowest.lagProbeAt, minDroppedLag
	if w.pool.peers.GetStatus(slowest.Node).IsDiskSlow {
		minLag = minSlowDiskLag
	}
	responsiveCount, _ := w.CountReplicas()
	if responsiveCount <= record.WriteQuorum || !slowest.isCongested || lag < minLag || w.pool.dropCredit == 0 {
		return false
	}
	w.pool.dropCredit--
	slowest.isDropped, slowest.isCongested, slowest.unsent = true, false, nil
	w.pool.env.Metrics.Add(&droppedReplicas, 1)
	return true
}
