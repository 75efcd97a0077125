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
// It sends to each replica within a window of replicaWindowBytes, and never retransmits. A replica
// that misses an append fails, and the owner rolls (S5), so the writer retains only chunks that are
// uncommitted or unsent. committed <= durable <= written.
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

	syncDelaysExpireAt time.Duration
}

// Write sends chunk, which must start at GetWritten, to each replica once its window has room.
func (w *Writer) Write(chunk protocol.Chunk) {
	if chunk.Offset != w.written {
		panic(fmt.Sprintf("write to segment %v at offset=%d, expected offset=%d", w.key, chunk.Offset, w.written))
	}
	now := w.pool.env.Now()
	w.written = chunk.End()
	w.uncommitted, w.writeTimes = append(w.uncommitted, chunk), append(w.writeTimes, now)
	w.updateSyncDelays(now)
	chunks := []protocol.Chunk{chunk}
	for index := range w.replicas {
		switch replica := &w.replicas[index]; {
		case !replica.isActive():
			w.sendToReplica(replica, nil, now) // A dropped replica still needs the watermark.
		case len(replica.unsent) == 0 && replica.hasWindowRoom():
			w.sendToReplica(replica, chunks, now)
		default:
			replica.unsent = append(replica.unsent, chunk)
		}
	}
}

// IsWindowFull reports whether chunks wait for the window of a responsive replica.
func (w *Writer) IsWindowFull() bool {
	return slices.ContainsFunc(w.replicas, func(replica replicaProgress) bool { return len(replica.unsent) > 0 && !replica.isStalled })
}

// ReleaseDurableChunks frees the chunks below GetDurable before MarkChosen, so that a large tail
// needs bounded memory. Commit observers do not get them.
func (w *Writer) ReleaseDurableChunks() {
	chunks := w.takeDurableChunks()
	w.writeTimes = w.writeTimes[len(chunks):]
}

func (w *Writer) takeDurableChunks() (chunks []protocol.Chunk) {
	chunks, w.uncommitted = splitChunks(w.uncommitted, w.durable)
	w.committedFlags = w.committedFlags.Add(record.CountFlags(chunks))
	return chunks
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

// GetWritten returns the end of the chunks passed to Write.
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

// GetCommittedFlags counts the segment's chunks below GetCommitted. It requires MarkChosen.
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

func (w *Writer) fillWindow(replica *replicaProgress) {
	for len(replica.unsent) > 0 && replica.hasWindowRoom() {
		var chunks []protocol.Chunk
		chunks, replica.unsent = splitChunks(replica.unsent, replica.unsent[0].End())
		w.sendToReplica(replica, chunks, w.pool.env.Now())
	}
}

// sendToReplica sends the watermark, and chunks, which may be empty.
func (w *Writer) sendToReplica(replica *replicaProgress, chunks []protocol.Chunk, now time.Duration) {
	if replica.isFailed {
		return
	}
	for _, chunk := range chunks {
		replica.recordSend(chunk, w.pool.sweepTime)
	}
	replica.lastSentAt = now
	w.pool.env.Router.Send(replica.Node, &Append{Key: w.key, Start: w.start, Boot: replica.GetFenceScope(), Watermark: w.committed, Chunks: chunks, MaxSyncDelay: replica.syncDelay})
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
		w.replicas[index].markFailed()
	case AppendSynced:
		w.replicas[index].hasReaders = ack.HasReaders
		w.replicas[index].recordAck(w.pool.peers, ack.Synced, w.pool.sweepTime)
		w.fillWindow(&w.replicas[index])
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
	chunks, now := w.takeDurableChunks(), env.Now()
	for _, writeTime := range w.writeTimes[:len(chunks)] {
		env.Metrics.Observe(&commitLatency, now-writeTime)
		w.pool.commitLatency = max(w.pool.commitLatency, now-writeTime)
	}
	w.writeTimes = w.writeTimes[len(chunks):]
	w.pool.feed.publishCommit(w.key, chunks)
	for index := range w.replicas {
		if replica := &w.replicas[index]; replica.hasReaders && replica.Node != env.Self {
			w.sendToReplica(replica, nil, now)
		}
	}
}

func (w *Writer) runSweep(now time.Duration) {
	for index := range w.replicas {
		replica := &w.replicas[index]
		replica.checkHealth(w.pool, w.durable)
		replica.checkCongestion(w.pool.peers, w.written, w.pool.sweepTime)
		if now-replica.lastSentAt >= RenewalInterval {
			w.sendToReplica(replica, nil, now)
		}
	}
	w.observer.HandleTick()
}
