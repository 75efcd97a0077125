package segment

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/protocol"
)

// The copies that commits wait for are sent at once. The third is sent at once too if its link has
// room, and then masks the failure of another. Otherwise it trails, and is fed later from memory or
// from the writer's own copy. See journal/flow.md.
const (
	// maxTrailingBytes, 1.4 s at 6 Mbps, stay in memory for a trailing copy.
	maxTrailingBytes = 1 << 20
	// maxNodeTrailingBytes bounds that for all writers together, in equal shares.
	maxNodeTrailingBytes = 512 << 20
	// One read of the writer's own copy occupies the link for loadDuration, which its window does not take for a queue.
	loadDuration, maxLoadBytes = 10 * time.Millisecond, 256 << 10
	// closedFeedTimeout is how long a closed writer feeds a trailing copy. Repair waits for it, but has other sources.
	closedFeedTimeout = time.Minute
	// turnBytes is the size at which an append of chunks that have waited takes no further one.
	turnBytes = 32 << 10
	// latencyTolerance is what batching alone makes two links differ by.
	latencyTolerance = 15 * time.Millisecond
)

// assignPriorities makes a replica optional once it is behind both others, if the writer has a copy to feed
// it from. A congested replica thus changes roles with a third that keeps up, and with no other.
func (w *Writer) assignPriorities() {
	for _, replica := range w.replicas {
		if w.optional != nil && w.omitted == nil && w.isBehindOptional(replica) {
			w.optional = replica
		}
	}
	for _, replica := range w.replicas {
		priority := w.priority
		if replica == w.optional && replica != w.own {
			priority = flow.PriorityOptional
		}
		if priority != replica.priority {
			replica.priority = priority
			w.feedReplica(replica)
		}
	}
}

// isBehindOptional favors the standby's copy among equally near ones. If it trails, its takeover must fetch a tail.
// See journal/inline-tails.md.
func (w *Writer) isBehindOptional(replica *replicaProgress) bool {
	rank, optionalRank := w.getRank(replica), w.getRank(w.optional)
	if replica != w.own && rank >= 0 && (replica.link.GetLatency()-w.optional.link.GetLatency()).Abs() < latencyTolerance {
		switch w.standby {
		case replica.Node:
			return false
		case w.optional.Node:
			return rank <= optionalRank
		}
	}
	return rank < optionalRank
}

// SetStandby names the node that would take the stream over.
func (w *Writer) SetStandby(node topology.NodeID) { w.standby = node }

// getRank orders the replicas by how soon they would acknowledge a new chunk, slowest first. A silent one
// is slowest unless the third copy is too far behind to substitute for it, or its own device has a queue.
func (w *Writer) getRank(replica *replicaProgress) int64 {
	if replica.isFailed || replica.link.IsSilent() && !w.optional.link.IsDeviceQueued() && w.committed <= w.optional.synced+maxTrailingBytes {
		return -1
	}
	return int64(replica.synced)
}

// SetPriority sets that of the copies that commits wait for.
func (w *Writer) SetPriority(priority flow.Priority) {
	if priority != w.priority {
		w.priority = priority
		w.assignPriorities()
	}
}

// findCommitLink returns that of the replica whose ack completes the quorum.
func (w *Writer) findCommitLink() *flow.Link {
	last := w.replicas[0]
	for _, replica := range w.replicas {
		if replica != w.optional && replica != w.omitted && (last == w.optional || replica.link.GetLatency() > last.link.GetLatency()) {
			last = replica
		}
	}
	return last.link
}

// feedReplica sends as many chunks as the replica's window and link allow.
func (w *Writer) feedReplica(replica *replicaProgress) {
	for !replica.isFailed && !replica.isLoading && replica.sent < min(w.getFeedEnd(replica), replica.synced+replicaWindowBytes) {
		switch {
		case !replica.link.HasCapacity(replica.getSendPriority()):
			replica.link.Wait(replica.getSendPriority(), &replica.waiter)
			return
		case len(replica.unsent) > 0 && replica.unsent[0].Offset == replica.sent:
			var chunks []protocol.Chunk
			chunks, replica.unsent = splitChunks(replica.unsent, max(replica.unsent[0].End(), min(replica.sent+turnBytes, w.getFeedEnd(replica))))
			w.sendToReplica(replica, chunks)
		case replica.priority == flow.PriorityOptional && !w.pool.replica.flow.CanReadCopy():
			replica.waiter.Cancel()
			return // The next sweep tries again.
		default:
			w.loadChunks(replica)
		}
	}
	replica.waiter.Cancel()
	if replica.release != nil && (replica.isFailed || replica == w.omitted || replica.sent >= w.committed) {
		w.pool.env.Router.Send(replica.Node, replica.release)
		replica.release = nil
	}
}

// getFeedEnd is 0 from Close until the seal is chosen: appends would keep the lease from expiring.
func (w *Writer) getFeedEnd(replica *replicaProgress) protocol.Offset {
	switch {
	case replica == w.omitted:
		return 0
	case !w.isClosed:
		return w.written
	case replica.release != nil:
		return w.committed
	default:
		return 0
	}
}

// loadChunks sends the next chunks from the writer's own copy. It holds their room on the link meanwhile.
func (w *Writer) loadChunks(replica *replicaProgress) {
	loadBytes := min(max(turnBytes, int(replica.link.GetBandwidth()*loadDuration.Seconds())), maxLoadBytes)
	reservation := replica.link.Start(replica.getSendPriority(), loadBytes)
	replica.isLoading = true
	w.pool.replica.flow.RecordCopyRead(loadBytes)
	w.pool.replica.chunks.Read(w.key, replica.sent, min(w.own.synced, w.getFeedEnd(replica)), loadBytes, func(chunks []protocol.Chunk, err error) {
		replica.isLoading = false
		replica.link.Refund(reservation)
		w.pool.replica.flow.RecordCopyRead(protocol.CountPayloadBytes(chunks) - loadBytes)
		if err != nil {
			w.pool.env.Logger.Warn("cannot read chunks for a trailing copy", "segment", w.key, "offset", replica.sent, "error", err)
			replica.markFailed()
		}
		if replica.sent < w.getFeedEnd(replica) {
			w.sendToReplica(replica, chunks)
			replica.unsent = dropChunks(replica.unsent, countChunksBelow(replica.unsent, replica.sent))
		}
		w.feedReplica(replica)
	})
}

// evictChunks frees the unsent chunks that the writer's own copy has synced, once the replica trails
// too far for them to be sent soon.
func (w *Writer) evictChunks(replica *replicaProgress) {
	switch {
	case w.own == nil:
	case w.isClosed && w.own.synced >= w.committed:
		replica.unsent = nil
	case w.committed > replica.sent+w.pool.getTrailingShare():
		replica.unsent = dropChunks(replica.unsent, countChunksBelow(replica.unsent, min(w.own.synced, w.committed)))
	}
}

// failReplicaAboveMemoryLimit fails a replica that exceeds its share after evictChunks, while the node exceeds its limit. No local
// copy has those chunks: the replica is the writer's own, or the writer has none. The owner then rolls, and repair copies them.
func (w *Writer) failReplicaAboveMemoryLimit(replica *replicaProgress) {
	retainedBytes := w.countRetainedBytes(replica)
	if w.pool.retainedBytes > w.pool.retainedBytesLimit && retainedBytes > w.pool.getTrailingShare() {
		w.pool.retainedBytes -= retainedBytes
		replica.markFailed()
	}
}

// countRetainedBytes returns the committed bytes that stay in memory until they are sent to replica.
func (w *Writer) countRetainedBytes(replica *replicaProgress) protocol.Offset {
	if len(replica.unsent) == 0 {
		return 0
	}
	return w.committed - min(w.committed, replica.unsent[0].Offset)
}

// sendToReplica sends the watermark, and chunks, which may be empty. It takes their references.
func (w *Writer) sendToReplica(replica *replicaProgress, chunks []protocol.Chunk) {
	if replica.isFailed {
		return
	}
	if len(chunks) > 0 {
		replica.recordSend(chunks[len(chunks)-1].End())
	}
	replica.lastSentAt = w.pool.env.Now()
	w.pool.env.Router.Send(replica.Node, &Append{Key: w.key, Start: w.start, Boot: replica.GetFenceScope(), Watermark: w.committed, Chunks: chunks, MaxSyncDelay: replica.syncDelay})
}

// IsWindowFull reports whether chunks wait to be sent to a responsive replica.
func (w *Writer) IsWindowFull() bool {
	return slices.ContainsFunc(w.replicas, func(replica *replicaProgress) bool { return len(replica.unsent) > 0 && !replica.isStalled })
}
