package segment

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// stallTimeout without an ack for any segment makes placement avoid a node. It still receives
	// appends. Silence on one segment is not enough: on a congested link that is only queueing,
	// and a roll would add its resent chunks to the congestion.
	stallTimeout = 800 * time.Millisecond
	// rollDuration is what a roll adds to an ack. A third copy that lags by more cannot substitute
	// for a silent replica, so rollDuration then replaces stallTimeout.
	rollDuration = 300 * time.Millisecond
	// ackTimeout without progress fails a replica (S5).
	ackTimeout = 3 * time.Second
	// replicaWindowBytes bounds the unacknowledged chunks of one segment at one replica, which one
	// chunk may exceed. It allows 560 Mbit/s at a round trip of 120 ms.
	replicaWindowBytes = 8 << 20
)

// replicaProgress is what a writer knows about one of its replicas.
type replicaProgress struct {
	record.Replica
	link *flow.Link
	// priority is flow.PriorityRedundancy for the copy that may trail, and otherwise flow.PriorityLive.
	priority flow.Priority
	waiter   flow.Waiter

	synced, sent protocol.Offset
	inFlight     []sentChunk
	// unsent holds the latest chunks from sent on. Earlier ones are on the writer's own disk.
	unsent    []protocol.Chunk
	isLoading bool
	// unsentSweepCount counts the consecutive sweeps that found chunks waiting.
	unsentSweepCount int

	lastSentAt time.Duration
	// idleDuration is the time, counted in sweeps, for which chunks in flight have had no ack.
	idleDuration time.Duration
	syncDelay    time.Duration
	hasReaders   bool
	isStalled    bool
	// isFailed is final: the replica gets no more chunks. Its earlier acks still count.
	isFailed bool
	// release, if not nil, is sent behind the last chunk of a sealed segment.
	release *Release
}

type sentChunk struct {
	end      protocol.Offset
	transfer flow.Transfer
}

// isThrottled reports that chunks have waited for longer than a keyframe makes them.
func (p *replicaProgress) isThrottled() bool { return p.unsentSweepCount > 1 && !p.isFailed }

func (p *replicaProgress) getSendPriority() flow.Priority {
	if p.priority == flow.PriorityRedundancy && p.isThrottled() {
		return flow.PriorityTrailing
	}
	return p.priority
}

func (p *replicaProgress) markFailed() {
	p.waiter.Cancel()
	for _, chunk := range p.inFlight {
		p.link.Cancel(chunk.transfer)
	}
	p.isFailed, p.unsent, p.inFlight = true, nil, nil
}

func (p *replicaProgress) recordSend(chunk protocol.Chunk) {
	p.sent = chunk.End()
	p.inFlight = append(p.inFlight, sentChunk{p.sent, p.link.Start(p.priority, int(chunk.Length))})
}

func (p *replicaProgress) recordAck(ack *AppendAck) {
	p.hasReaders = ack.HasReaders
	if ack.Synced <= p.synced {
		return
	}
	p.synced, p.idleDuration, p.isStalled = ack.Synced, 0, false
	count := 0
	for ; count < len(p.inFlight) && p.inFlight[count].end <= p.synced; count++ {
		p.link.Complete(p.inFlight[count].transfer, ack.Feedback)
	}
	p.inFlight = slices.Delete(p.inFlight, 0, count)
}

// hasRestarted reports whether the heartbeats of the replica's node are from another boot.
func (p *replicaProgress) hasRestarted(pool *WriterPool) bool {
	return pool.peers.GetStatus(p.Node).Boot != p.Boot
}

// checkHealth fails a replica that makes no progress. A slow one stays: its replacement would have
// to be sent the same chunks again.
func (p *replicaProgress) checkHealth(pool *WriterPool, end protocol.Offset, silenceTimeout time.Duration) {
	if p.isFailed || p.synced >= max(p.sent, end) {
		return
	}
	monitor, minTimeout := pool.peers, 2*pool.commitLatency
	if p.idleDuration += SweepInterval; len(p.inFlight) == 0 { // It only waits for room on its link.
		p.idleDuration = min(p.idleDuration, p.link.GetSilence())
	}
	if p.idleDuration >= max(ackTimeout, minTimeout) {
		p.markFailed()
		monitor.ReportStall(p.Node)
	} else if !p.isStalled && (min(p.idleDuration, p.link.GetSilence()) >= max(silenceTimeout, minTimeout) || !monitor.GetStatus(p.Node).IsReachable) {
		p.isStalled = true
		monitor.ReportStall(p.Node)
	}
}
