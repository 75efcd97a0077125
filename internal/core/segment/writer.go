package segment

import (
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// RenewalInterval is the longest time between two appends. On a live stream the chunks renew the
// lease and carry the watermark, so only an idle stream sends appends for that alone.
const RenewalInterval = 800 * time.Millisecond

// WriterObserver receives the events of a Writer. Any of its methods may close the writer.
type WriterObserver interface {
	// HandleProgress reports that the durable offset, and perhaps the committed one, has risen.
	HandleProgress()
	// HandleFence reports that another node has started a takeover.
	HandleFence()
	// HandleTick runs every SweepInterval.
	HandleTick()
}

// Writer sends the chunks of one segment to its replicas and commits them (S2).
//
// It never retransmits. A replica that misses an append fails, and the owner rolls (S5), so the
// writer retains only uncommitted chunks. committed <= durable <= written.
type Writer struct {
	pool     *WriterPool
	observer WriterObserver
	key      record.SegmentKey
	start    protocol.Offset
	replicas []replicaProgress

	committed, durable, written protocol.Offset
	committedFlags              record.FlagCounts
	// uncommitted and writeTimes are parallel.
	uncommitted []protocol.Chunk
	writeTimes  []time.Duration
	isChosen    bool

	lastSentAt, syncDelaysExpireAt time.Duration
}

// Write sends chunk, which must start at GetWritten.
func (w *Writer) Write(chunk protocol.Chunk) {
	if chunk.Offset != w.written {
		panic(fmt.Sprintf("write to segment %v at offset=%d, expected offset=%d", w.key, chunk.Offset, w.written))
	}
	now := w.pool.env.Now()
	for index := range w.replicas {
		w.replicas[index].recordWrite(chunk, w.pool.sweepTime)
	}
	w.written = chunk.End()
	w.uncommitted, w.writeTimes = append(w.uncommitted, chunk), append(w.writeTimes, now)
	w.updateSyncDelays(now)
	w.sendAppend([]protocol.Chunk{chunk}, now)
}

// MarkChosen allows commits, since the record that names the segment is chosen. Later events go
// to observer, which this call does not notify.
func (w *Writer) MarkChosen(observer WriterObserver) {
	w.isChosen, w.observer = true, observer
	w.commitDurableChunks()
}

// Close stops all commits (S5). It returns the chunks above GetCommitted.
func (w *Writer) Close() (uncommitted []protocol.Chunk) {
	w.pool.feed.localWriters.Delete(w.key)
	w.pool.feed.publishClose(w.key)
	return w.uncommitted
}

// GetWritten returns the end of the chunks sent.
func (w *Writer) GetWritten() protocol.Offset { return w.written }

// GetDurable returns the end of the chunks that a write quorum has synced.
func (w *Writer) GetDurable() protocol.Offset { return w.durable }

// GetCommitted returns the end of the chunks that may be acked and read.
func (w *Writer) GetCommitted() protocol.Offset { return w.committed }

// GetUncommittedAge returns the time since the oldest uncommitted chunk was written, or 0.
func (w *Writer) GetUncommittedAge() time.Duration {
	if len(w.writeTimes) == 0 {
		return 0
	}
	return w.pool.env.Now() - w.writeTimes[0]
}

// GetCommittedFlags counts the segment's chunks below GetCommitted.
func (w *Writer) GetCommittedFlags() record.FlagCounts { return w.committedFlags }

// CountReplicas returns how many replicas acknowledge in time, and how many have failed.
func (w *Writer) CountReplicas() (responsiveCount, failedCount int) {
	for _, replica := range w.replicas {
		if replica.isFailed {
			failedCount++
		} else if !replica.isStalled && !replica.isDropped {
			responsiveCount++
		}
	}
	return responsiveCount, failedCount
}

func (w *Writer) sendAppend(chunks []protocol.Chunk, now time.Duration) {
	w.lastSentAt = now
	for index := range w.replicas {
		w.sendToReplica(&w.replicas[index], chunks)
	}
}

func (w *Writer) sendToReplica(replica *replicaProgress, chunks []protocol.Chunk) {
	if replica.isDropped {
		chunks = nil // It would otherwise take the lease for expired.
	}
	if !replica.isFailed {
		replica.traffic.sentCount += float64(len(chunks))
		w.pool.env.Router.Send(replica.Node, &Append{Key: w.key, Start: w.start, Boot: replica.Boot, Watermark: w.committed, Chunks: chunks, MaxSyncDelay: replica.syncDelay})
	}
}

func (w *Writer) handleAck(node topology.NodeID, ack *AppendAck) {
	index := slices.IndexFunc(w.replicas, func(replica replicaProgress) bool { return replica.Node == node })
	if index < 0 {
		return
	}
	switch ack.Status {
	case AppendFenced:
		w.observer.HandleFence()
	case AppendFailed:
		w.replicas[index].isFailed = true
	case AppendSynced:
		w.replicas[index].hasReaders = ack.HasReaders
		w.replicas[index].recordAck(w.pool.peers, ack.Synced, w.written, w.pool.sweepTime)
		if durable := w.findQuorumOffset(); durable > w.durable {
			w.durable = durable
			w.commitDurableChunks()
			w.observer.HandleProgress()
		}
	}
}

func (w *Writer) findQuorumOffset() protocol.Offset {
	synced := make([]protocol.Offset, 0, record.ReplicaCount)
	for _, replica := range w.replicas {
		synced = append(synced, replica.synced)
	}
	slices.Sort(synced)
	return synced[len(synced)-record.WriteQuorum] // S2: W replicas
}

func (w *Writer) commitDurableChunks() {
	if !w.isChosen || w.durable == w.committed { // S2: the record is chosen
		return
	}
	env := w.pool.env
	env.Metrics.Add(&committedBytes, int(w.durable-w.committed))
	w.committed = w.durable
	var chunks []protocol.Chunk
	chunks, w.uncommitted = splitChunks(w.uncommitted, w.committed)
	now := env.Now()
	for index, chunk := range chunks {
		w.committedFlags.Include(chunk.Flags)
		env.Metrics.Observe(&commitLatency, now-w.writeTimes[index])
	}
	w.pool.commitLatency = max(w.pool.commitLatency, now-w.writeTimes[0])
	w.writeTimes = w.writeTimes[len(chunks):]
	w.pool.feed.publishCommit(w.key, chunks)
	for index := range w.replicas {
		if replica := &w.replicas[index]; replica.hasReaders && replica.Node != env.Self {
			w.sendToReplica(replica, nil)
		}
	}
}

func (w *Writer) runSweep(now time.Duration) {
	for index := range w.replicas {
		replica := &w.replicas[index]
		replica.checkHealth(w.pool, w.written)
		replica.checkCongestion(w.pool.peers, w.written, w.pool.sweepTime)
	}
	if now-w.lastSentAt >= RenewalInterval {
		w.sendAppend(nil, now)
	}
	w.observer.HandleTick()
}
