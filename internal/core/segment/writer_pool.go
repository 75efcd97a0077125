package segment

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// SweepInterval is how often writers check their replicas. One timer serves all streams.
const SweepInterval = flow.TickInterval

// WriterPool routes acks to the writers of a node and runs their timeouts.
type WriterPool struct {
	// OmitsThirdCopy is ingest.Options.OmitsThirdCopy.
	OmitsThirdCopy bool

	env     *env.Env
	peers   *peers.Monitor
	replica *Replica
	// writers includes the closed ones that still have chunks to send or acks to await.
	writers          env.OrderedMap[record.SegmentKey, *Writer]
	isSweepScheduled bool
	// commitLatency is the highest recent one. Replica timeouts are at least twice as long, because
	// on a saturated link every timeout would add a roll's resent chunks to the queue.
	commitLatency time.Duration
	// retainedBytes is the sum of Writer.countRetainedBytes at the last sweep. retainedBytesLimit is its limit.
	retainedBytes, retainedBytesLimit protocol.Offset
}

// NewWriterPool returns a pool whose commits reach the observers of replica.
func NewWriterPool(environment *env.Env, monitor *peers.Monitor, replica *Replica) *WriterPool {
	p := &WriterPool{env: environment, peers: monitor, replica: replica, retainedBytesLimit: maxNodeTrailingBytes}
	env.Handle(environment.Router, func(from env.Sender, ack *AppendAck) {
		if writer, found := p.writers.Get(ack.Key); found {
			writer.handleAck(from.Node, ack)
		}
	})
	for _, counter := range []*env.Metric{&rebuiltTails, &committedBytes, &underReplicatedByteSeconds, &unsentCopyBytes} {
		environment.Metrics.Add(counter, 0)
	}
	environment.Metrics.RegisterHistogram(&commitLatency)
	environment.Metrics.RegisterHistogram(&copyLag)
	environment.Metrics.Set(&uncommittedBytes, 0)
	environment.Metrics.Set(&trailingBytes, 0)
	return p
}

// OpenWriter starts to write an open segment. It tells the replicas at once, so that the
// segment's lease expires even if it stays empty.
func (p *WriterPool) OpenWriter(stream string, open record.Descriptor, observer WriterObserver) *Writer {
	w := &Writer{
		pool: p, observer: observer, key: record.SegmentKey{Stream: stream, ID: open.ID},
		start: open.Start, committed: open.Start, durable: open.Start, written: open.Start,
	}
	for _, listed := range open.Replicas {
		replica := &replicaProgress{Replica: listed, link: p.replica.flow.GetLink(listed.Node), synced: open.Start, sent: open.Start, hasReaders: true}
		replica.waiter.Wake = func() { w.feedReplica(replica) }
		w.replicas = append(w.replicas, replica)
		if listed.Node == p.env.Self {
			w.own = replica
		}
		w.sendToReplica(replica, nil)
	}
	if w.own != nil && len(w.replicas) > record.WriteQuorum {
		w.optional = slices.MaxFunc(w.replicas, func(a, b *replicaProgress) int { return cmp.Compare(a.link.GetLatency(), b.link.GetLatency()) })
		w.assignPriorities()
	}
	p.replica.localWriters.Set(w.key, w)
	p.writers.Set(w.key, w)
	p.scheduleSweep()
	return w
}

// ReleaseSegment tells the replicas of closed, if not nil, that a chosen record sealed it at
// sealedEnd. A trailing replica is first sent the rest of its chunks.
func (p *WriterPool) ReleaseSegment(stream string, closed *record.Descriptor, sealedEnd protocol.Offset) {
	if closed == nil {
		return
	}
	release := &Release{Key: record.SegmentKey{Stream: stream, ID: closed.ID}, SealedEnd: sealedEnd}
	writer, hasWriter := p.writers.Get(release.Key)
	for _, listed := range closed.Replicas {
		if !hasWriter {
			p.env.Router.Send(listed.Node, release)
		} else if replica := writer.findReplica(listed.Node); replica != nil {
			replica.release = release
			writer.feedReplica(replica)
		}
	}
}

// getTrailingShare returns the committed bytes that each writer may keep in memory for a trailing copy.
func (p *WriterPool) getTrailingShare() protocol.Offset {
	return min(maxTrailingBytes, p.retainedBytesLimit/protocol.Offset(max(1, p.writers.Len())))
}

func (p *WriterPool) scheduleSweep() {
	if !p.isSweepScheduled {
		p.isSweepScheduled = true
		p.env.AfterElapsed(SweepInterval, p.runSweep)
	}
}

// runSweep runs once more after the last writer, whose samples would otherwise remain the node's lateness.
func (p *WriterPool) runSweep() {
	hadWriters := p.writers.Len() > 0
	p.commitLatency -= p.commitLatency / 10
	var uncommittedTotal, trailingTotal, retainedTotal protocol.Offset
	for key, writer := range p.writers.All() {
		writer.runSweep()
		missingBytes := writer.committed - writer.getReplicatedEnd()
		if writer.isFinished() {
			p.writers.Delete(key)
			p.env.Metrics.Add(&unsentCopyBytes, int(missingBytes))
			continue
		}
		for _, replica := range writer.replicas {
			retainedTotal += writer.countRetainedBytes(replica)
		}
		trailingTotal += missingBytes
		if !writer.isClosed {
			uncommittedTotal += writer.written - writer.committed
		}
	}
	p.retainedBytes = retainedTotal
	p.replica.flow.CompleteSamples()
	p.env.Metrics.Set(&uncommittedBytes, float64(uncommittedTotal))
	p.env.Metrics.Set(&trailingBytes, float64(trailingTotal))
	p.env.Metrics.Add(&underReplicatedByteSeconds, int(float64(trailingTotal)*SweepInterval.Seconds()))
	p.isSweepScheduled = false
	if hadWriters {
		p.scheduleSweep()
	}
}
