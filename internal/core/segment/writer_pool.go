package segment

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// SweepInterval is how often writers check their replicas. One timer serves all streams.
const SweepInterval = 100 * time.Millisecond

// WriterPool routes acks to the writers of a node and runs their timeouts.
type WriterPool struct {
	env              *env.Env
	peers            *peers.Monitor
	feed             *commitFeed
	isSweepScheduled bool
	// sweepTime advances only with sweeps, so a pause of this process is not blamed on replicas.
	sweepTime time.Duration
	// traffic has an entry for each node that has been a replica.
	traffic map[topology.NodeID]*nodeTraffic
	// commitLatency is the highest recent one. Replica timeouts are at least twice as long, because
	// on a saturated link every timeout would add a roll's resent chunks to the queue.
	commitLatency time.Duration
	// The credits pace the reactions to congestion. Each sweep adds reliefsPerSweep.
	rollCredit, dropCredit int
}

// NewWriterPool returns a pool whose commits reach the observers of replica.
func NewWriterPool(environment *env.Env, monitor *peers.Monitor, replica *Replica) *WriterPool {
	p := &WriterPool{env: environment, peers: monitor, feed: &replica.commitFeed, traffic: map[topology.NodeID]*nodeTraffic{}}
	env.Handle(environment.Router, func(from env.Sender, ack *AppendAck) {
		if ack.Status == AppendSynced {
			p.getTraffic(from.Node).recordAck(p.sweepTime)
		}
		if writer, found := p.feed.localWriters.Get(ack.Key); found {
			writer.handleAck(from.Node, ack)
		}
	})
	environment.Metrics.Add(&committedBytes, 0)
	environment.Metrics.Add(&droppedReplicas, 0)
	environment.Metrics.Set(&uncommittedBytes, 0)
	return p
}

// OpenWriter starts to write an open segment. It tells the replicas at once, so that the
// segment's lease expires even if it stays empty.
func (p *WriterPool) OpenWriter(stream string, open record.Descriptor, observer WriterObserver) *Writer {
	w := &Writer{
		pool: p, observer: observer, key: record.SegmentKey{Stream: stream, ID: open.ID},
		start: open.Start, committed: open.Start, durable: open.Start, written: open.Start,
	}
	for _, replica := range open.Replicas {
		w.replicas = append(w.replicas, replicaProgress{Replica: replica, traffic: p.getTraffic(replica.Node), synced: open.Start, sent: open.Start, hasReaders: true})
	}
	p.feed.localWriters.Set(w.key, w)
	for index := range w.replicas {
		w.sendToReplica(&w.replicas[index], nil, p.env.Now())
	}
	p.scheduleSweep()
	return w
}

// ReleaseSegment tells the replicas of closed, if not nil, that a chosen record sealed it at sealedEnd.
func (p *WriterPool) ReleaseSegment(stream string, closed *record.Descriptor, sealedEnd protocol.Offset) {
	if closed == nil {
		return
	}
	release := &Release{Key: record.SegmentKey{Stream: stream, ID: closed.ID}, SealedEnd: sealedEnd}
	for _, replica := range closed.Replicas {
		p.env.Router.Send(replica.Node, release)
	}
}

func (p *WriterPool) getTraffic(node topology.NodeID) *nodeTraffic {
	traffic := p.traffic[node]
	if traffic == nil {
		traffic = &nodeTraffic{}
		p.traffic[node] = traffic
	}
	return traffic
}

func (p *WriterPool) scheduleSweep() {
	if !p.isSweepScheduled && p.feed.localWriters.Len() > 0 {
		p.isSweepScheduled = true
		p.env.AfterFunc(SweepInterval, p.runSweep)
	}
}

func (p *WriterPool) runSweep() {
	p.sweepTime += SweepInterval
	p.commitLatency -= p.commitLatency / 10
	p.rollCredit, p.dropCredit = min(p.rollCredit, 0)+reliefsPerSweep, reliefsPerSweep
	now, uncommittedTotal := p.env.Now(), protocol.Offset(0)
	for _, writer := range p.feed.localWriters.All() {
		uncommittedTotal += writer.written - writer.committed
		writer.runSweep(now)
	}
	for _, traffic := range p.traffic {
		traffic.decayCounts()
	}
	p.env.Metrics.Set(&uncommittedBytes, float64(uncommittedTotal))
	p.isSweepScheduled = false
	p.scheduleSweep()
}
