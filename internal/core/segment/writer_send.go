package segment

import (
	"math"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// The copies that commits wait for are sent at once. The third is sent at once too if its link has
// room, and then masks the failure of another. Otherwise it trails, and is fed later from memory or
// from the writer's own copy. See journal/flow.md.
const (
	// maxTrailingBytes, 1.4 s at 6 Mbps, stay in memory for a trailing copy.
	maxTrailingBytes = 1 << 20
	// maxClosedFeedDuration is how long a closed writer feeds a trailing copy. Repair waits for it, but has other sources.
	maxClosedFeedDuration = time.Minute
	// loadBytes is the size of one read of the writer's own copy.
	loadBytes = 256 << 10
)

// assignPriorities lets the replica that would acknowledge a new chunk last trail, if the writer has
// a copy to feed it from. A congested replica thus changes roles with a third that keeps up. One that
// does not keep up may share that congestion, so it substitutes only for a silent replica.
func (w *Writer) assignPriorities() {
	if w.omitted != nil {
		return
	}
	hasThrottledReplica := slices.ContainsFunc(w.replicas, (*replicaProgress).isThrottled)
	var slowest *replicaProgress
	var highestDelay time.Duration
	for _, replica := range w.replicas {
		delay := replica.link.GetLatency()
		switch {
		case replica.isFailed:
			delay = math.MaxInt64
		case replica.isThrottled():
			delay += w.GetCopyLag()
		case hasThrottledReplica:
			delay = replica.link.GetSilence()
		case replica == w.own: // If it trails no copy may, which would add to the load of a full cluster.
			delay -= rollDuration
		}
		if delay >= highestDelay {
			slowest, highestDelay = replica, delay
		}
	}
	for _, replica := range w.replicas {
		replica.priority = flow.PriorityLive
		if replica == slowest && w.own != nil && replica != w.own && len(w.replicas) > record.WriteQuorum {
			replica.priority = flow.PriorityRedundancy
		}
	}
}

// feedReplica sends as many chunks as the replica's window and link allow.
func (w *Writer) feedReplica(replica *replicaProgress) {
	for !replica.isFailed && !replica.isLoading && replica.sent < min(w.getFeedEnd(replica), replica.synced+replicaWindowBytes) {
		switch {
		case !replica.link.HasRoom(replica.getSendPriority()):
			replica.link.Wait(replica.getSendPriority(), &replica.waiter)
			return
		case len(replica.unsent) > 0 && replica.unsent[0].Offset == replica.sent:
			var chunks []protocol.Chunk
			chunks, replica.unsent = splitChunks(replica.unsent, replica.unsent[0].End())
			w.sendToReplica(replica, chunks)
		default:
			w.loadChunks(replica)
		}
	}
	replica.waiter.Cancel()
	if replica.release != nil && (replica.isFailed || replica == w.omitted || replica.sent >= w.committed || w.hasStoppedFeeding()) {
		w.pool.env.Router.Send(replica.Node, replica.release)
		replica.release = nil
	}
}

// hasStoppedFeeding reports that a closed writer leaves to repair what it has not sent in time, as over a full uplink.
func (w *Writer) hasStoppedFeeding() bool {
	return w.isClosed && w.pool.env.Now()-w.closedAt >= maxClosedFeedDuration
}

// getFeedEnd is 0 from Close until the seal is chosen: appends would keep the lease from expiring.
func (w *Writer) getFeedEnd(replica *replicaProgress) protocol.Offset {
	switch {
	case replica == w.omitted || w.hasStoppedFeeding():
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
	reservation := replica.link.Start(replica.priority, loadBytes)
	replica.isLoading = true
	w.pool.replica.chunks.Read(w.key, replica.sent, min(w.own.synced, w.getFeedEnd(replica)), loadBytes, func(chunks []protocol.Chunk, err error) {
		replica.isLoading = false
		replica.link.Cancel(reservation)
		if err != nil {
			w.pool.env.Logger.Warn("cannot read chunks for a trailing copy", "segment", w.key, "offset", replica.sent, "error", err)
			replica.markFailed()
		}
		if replica.sent < w.getFeedEnd(replica) {
			w.sendToReplica(replica, chunks)
			_, replica.unsent = splitChunks(replica.unsent, replica.sent)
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
	case w.committed > replica.sent+maxTrailingBytes:
		_, replica.unsent = splitChunks(replica.unsent, min(w.own.synced, w.committed))
	}
}

// sendToReplica sends the watermark, and chunks, which may be empty.
func (w *Writer) sendToReplica(replica *replicaProgress, chunks []protocol.Chunk) {
	if replica.isFailed {
		return
	}
	for _, chunk := range chunks {
		replica.recordSend(chunk)
	}
	replica.lastSentAt = w.pool.env.Now()
	w.pool.env.Router.Send(replica.Node, &Append{Key: w.key, Start: w.start, Boot: replica.GetFenceScope(), Watermark: w.committed, Chunks: chunks, MaxSyncDelay: replica.syncDelay})
}

// IsWindowFull reports whether chunks wait to be sent to a responsive replica.
func (w *Writer) IsWindowFull() bool {
	return slices.ContainsFunc(w.replicas, func(replica *replicaProgress) bool { return len(replica.unsent) > 0 && !replica.isStalled })
}

// FindFullLink returns a link that commits wait for and that has no room for priority, or nil. One
// full link to another node does not hold up a new session, whose third copy can commit instead.
func (w *Writer) FindFullLink(priority flow.Priority) *flow.Link {
	hasSubstitute := priority == flow.PriorityNew && slices.ContainsFunc(w.replicas, func(replica *replicaProgress) bool {
		return replica.priority != flow.PriorityLive && !replica.isFailed && !replica.isStalled && replica.sent == w.written && replica.link.HasRoom(priority)
	})
	for _, replica := range w.replicas {
		if replica.priority == flow.PriorityLive && !replica.isFailed && !replica.isStalled && !replica.link.HasRoom(priority) && (replica == w.own || !hasSubstitute) {
			return replica.link
		}
	}
	return nil
}
