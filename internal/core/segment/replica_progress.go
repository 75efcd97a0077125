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
	// ackTimeout without progress fails a replica (S5).
	ackTimeout = 3 * time.Second
	// shortageAckTimeout replaces both for a reachable node during a general shortage. It leaves one lease round
	// before the owner closes the session.
	shortageAckTimeout = 7 * time.Second
	// replicaWindowBytes bounds the unacknowledged chunks of one segment at one replica, which one
	// chunk may exceed. It allows 560 Mbit/s at a round trip of 120 ms.
	replicaWindowBytes = 8 << 20
	// onTimeWindowBytes is what a stream of 6 Mbps has in flight at a latency of 250 ms.
	onTimeWindowBytes = 192 << 10
)

// replicaProgress is what a writer knows about one of its replicas.
type replicaProgress struct {
	record.Replica
	link     *flow.Link
	priority flow.Priority
	waiter   flow.Waiter

	synced, sent protocol.Offset
	inFlight     []sentAppend
	// unsent holds the latest chunks from sent on. Earlier ones are on the writer's own disk.
	unsent    []protocol.Chunk
	isLoading bool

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

type sentAppend struct {
	end      protocol.Offset
	transfer flow.Transfer
}

func (p *replicaProgress) markFailed() {
	p.waiter.Cancel()
	for _, sent := range p.inFlight {
		p.link.Cancel(sent.transfer)
	}
	p.isFailed, p.unsent, p.inFlight = true, nil, nil
}

// getSendPriority lowers that of a backlog's further bytes. Fair queueing shares only one link, and this makes
// backlogs yield to the on-time streams of other nodes too. A late stream keeps what an on-time one has in flight.
func (p *replicaProgress) getSendPriority() flow.Priority {
	if p.sent-p.synced >= onTimeWindowBytes {
		return max(p.priority, flow.PriorityNew)
	}
	return p.priority
}

func (p *replicaProgress) recordSend(end protocol.Offset) {
	p.inFlight, p.sent = append(p.inFlight, sentAppend{end, p.link.Start(p.getSendPriority(), int(end-p.sent))}), end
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
	boot := pool.peers.GetStatus(p.Node).Boot
	return boot != 0 && boot != p.Boot
}

// checkHealth fails a replica that has restarted or makes no progress. A slow one stays: its replacement would have
// to be sent the same chunks again.
func (p *replicaProgress) checkHealth(pool *WriterPool, end protocol.Offset, silenceTimeout time.Duration) {
	if p.isFailed || p.synced >= max(p.sent, end) {
		return
	}
	monitor, minTimeout := pool.peers, 2*pool.commitLatency
	if p.hasRestarted(pool) { // Its lost appends would fill the link's window.
		p.markFailed()
		return
	}
	p.idleDuration += SweepInterval
	if len(p.inFlight) == 0 { // It only waits for room on its link.
		p.idleDuration = min(p.idleDuration, p.link.GetSilence())
	}
	if monitor.IsShortageGeneral() && monitor.GetStatus(p.Node).IsReachable {
		minTimeout = max(minTimeout, shortageAckTimeout)
	}
	if p.idleDuration >= max(ackTimeout, minTimeout) {
		p.markFailed()
		monitor.ReportStall(p.Node)
	} else if !p.isStalled && (min(p.idleDuration, p.link.GetSilence()) >= max(silenceTimeout, minTimeout) || !monitor.GetStatus(p.Node).IsReachable) {
		p.isStalled = true
		monitor.ReportStall(p.Node)
	}
}
