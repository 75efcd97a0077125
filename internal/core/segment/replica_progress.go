package segment

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// stallTimeout without an ack for any segment makes placement avoid a node. It still receives
	// appends. Silence on one segment is not enough: on a congested link that is only queueing,
	// and a roll would add its resent chunks to the congestion.
	stallTimeout = 800 * time.Millisecond
	// maxReplicaLag fails a replica, which bounds what is queued for it: 2.25 MB at 6 Mbps (S5).
	maxReplicaLag = 3 * time.Second
	// replicaWindowBytes bounds the unacknowledged chunks of one segment at one replica, which one
	// chunk may exceed. It allows 560 Mbit/s at a round trip of 120 ms.
	replicaWindowBytes = 8 << 20
)

// replicaProgress is what a writer knows about one of its replicas.
type replicaProgress struct {
	record.Replica
	traffic      *nodeTraffic
	synced, sent protocol.Offset
	// unsent holds the chunks from sent on, which wait for the window. It is empty unless isActive.
	unsent     []protocol.Chunk
	lastSentAt time.Duration
	// lastAckAt is the time of the last ack, or of the first write after the replica caught up.
	lastAckAt time.Duration
	// The replica has been asked for lagProbeOffset since lagProbeAt. One probe at a time
	// measures its lag without a timestamp per chunk.
	lagProbeOffset protocol.Offset
	lagProbeAt     time.Duration
	// timelyAt is when the replica was last caught up, or answered a probe without a standing queue.
	timelyAt time.Duration

	syncDelay   time.Duration
	hasReaders  bool
	isCongested bool
	isStalled   bool
	// Both are final: the replica gets no more chunks. Its earlier acks still count. Only a
	// failure calls for a roll at once.
	isFailed, isDropped bool
}

func (p *replicaProgress) isActive() bool { return !p.isFailed && !p.isDropped }

func (p *replicaProgress) hasWindowRoom() bool { return p.sent < p.synced+replicaWindowBytes }

func (p *replicaProgress) markFailed() { p.isFailed, p.unsent = true, nil }

func (p *replicaProgress) recordSend(chunk protocol.Chunk, now time.Duration) {
	p.sent = chunk.End()
	p.traffic.sentCount++
	if p.synced == chunk.Offset {
		p.lastAckAt, p.lagProbeOffset, p.lagProbeAt, p.timelyAt = now, chunk.End(), now, now
	}
}

func (p *replicaProgress) recordAck(monitor *peers.Monitor, synced protocol.Offset, now time.Duration) {
	if synced <= p.synced {
		return
	}
	p.synced, p.lastAckAt, p.isStalled = synced, now, false
	if synced < p.lagProbeOffset {
		return
	}
	if now-p.lagProbeAt < monitor.GetStatus(p.Node).RoundTrip+congestedQueueDelay {
		p.timelyAt = now
	}
	p.lagProbeOffset, p.lagProbeAt = p.sent, now
}

// checkHealth fails a replica that makes no progress, or that lags behind the write quorum. A slow
// member of that quorum stays: its replacement would have to be sent the same chunks again.
func (p *replicaProgress) checkHealth(pool *WriterPool, durable protocol.Offset) {
	if !p.isActive() || p.synced == p.sent {
		return
	}
	monitor, now, minTimeout := pool.peers, pool.sweepTime, 2*pool.commitLatency
	waitingSince := p.lastAckAt
	if p.synced < durable {
		waitingSince = p.lagProbeAt
	}
	if now-waitingSince >= max(maxReplicaLag, minTimeout) {
		p.markFailed()
		monitor.ReportStall(p.Node)
	} else if !p.isStalled && (now-max(p.lastAckAt, p.traffic.lastAckAt) >= max(stallTimeout, minTimeout) || !monitor.GetStatus(p.Node).IsReachable) {
		p.isStalled = true
		monitor.ReportStall(p.Node)
	}
}
