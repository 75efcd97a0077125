package env

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

const (
	// replyLifetime is how long a reply shows that its sender works. After it, an isolated node has no margins.
	replyLifetime = time.Second
	// batchingDelay is what the control lane's batches add to a round trip. The fixed timeouts include it.
	batchingDelay = 40 * time.Millisecond
	// marginFactor covers a queue that has grown since the latest reply passed it.
	marginFactor   = 3
	maxReplyMargin = 4 * time.Second
)

// peerReplies is what one node's replies show about its queue. A node handles the requests of LaneControl in
// order, and only a reply proves that both directions work. All times are running times.
type peerReplies struct {
	// answeredThrough is when the latest answered request was sent.
	answeredThrough time.Duration
	roundTrip       time.Duration
	// peak outlasts a prompt reply that overtakes those which wait for the node's disk.
	latest, peak replySample
	// probedAt is the time of the last retransmission without evidence of a loss.
	probedAt time.Duration
	// isUnreachable is set from RecordUnreachable until the next reply.
	isUnreachable bool
}

type replySample struct{ repliedAt, margin time.Duration }

func (s replySample) getMargin(now time.Duration) time.Duration {
	if now >= s.repliedAt+replyLifetime {
		return 0
	}
	return s.margin
}

// ComputeReplyMargin returns the margin for replies that take queueDelay longer than the round trip.
func ComputeReplyMargin(queueDelay time.Duration) time.Duration {
	return min(max(0, marginFactor*(queueDelay-batchingDelay)), maxReplyMargin)
}

func (e *Env) getPeerReplies(node topology.NodeID) *peerReplies {
	if e.peerReplies == nil {
		e.peerReplies = map[topology.NodeID]*peerReplies{}
	}
	replies, found := e.peerReplies[node]
	if !found {
		replies = &peerReplies{latest: replySample{repliedAt: -replyLifetime}, probedAt: -replyLifetime}
		e.peerReplies[node] = replies
	}
	return replies
}

// SetRoundTrip sets the part of the delay of node's replies that is no queue.
func (e *Env) SetRoundTrip(node topology.NodeID, roundTrip time.Duration) {
	e.getPeerReplies(node).roundTrip = roundTrip
}

// RecordReply notes that node has answered a request of LaneControl that was sent at the running time sentAt.
func (e *Env) RecordReply(node topology.NodeID, sentAt time.Duration) {
	now, replies := e.GetRunningTime(), e.getPeerReplies(node)
	replies.answeredThrough, replies.isUnreachable = max(replies.answeredThrough, sentAt), false
	replies.latest = replySample{now, ComputeReplyMargin(now - sentAt - replies.roundTrip)}
	if replies.latest.margin >= replies.peak.getMargin(now) {
		replies.peak = replies.latest
	}
}

// RecordUnreachable ends the retransmissions to node and its margin until its next reply. The caller must keep pinging it.
func (e *Env) RecordUnreachable(node topology.NodeID) { e.getPeerReplies(node).isUnreachable = true }

// GetReplySilence returns the running time since the last reply of node.
func (e *Env) GetReplySilence(node topology.NodeID) time.Duration {
	return e.GetRunningTime() - e.getPeerReplies(node).latest.repliedAt
}

// IsReplyOverdue reports whether the running time dueAt has passed by more than the queues to and from node explain.
// It allows one margin for the request, and one for a retransmission. A node with a recent reply has a margin of its own,
// and an unreachable one has none, however late the others are.
func (e *Env) IsReplyOverdue(node topology.NodeID, dueAt time.Duration) bool {
	now, replies := e.GetRunningTime(), e.getPeerReplies(node)
	if replies.isUnreachable {
		return now >= dueAt
	}
	return now >= dueAt+2*max(e.ReplyMargin, replies.latest.getMargin(now), replies.peak.getMargin(now))
}

// AdmitRetransmission reports whether to repeat a request that was last sent to node at the running time sentAt, at least
// interval ago. Connections are reliable, so a copy helps only if node has answered a later request. A node that
// answers earlier ones or is unreachable gets no copy, and a silent one gets one per interval, however many requests wait for it.
func (e *Env) AdmitRetransmission(node topology.NodeID, sentAt, interval time.Duration) bool {
	now, replies := e.GetRunningTime(), e.getPeerReplies(node)
	if replies.answeredThrough > sentAt {
		return true
	}
	if replies.isUnreachable || now < max(replies.latest.repliedAt, replies.probedAt)+interval {
		return false
	}
	replies.probedAt = now
	return true
}
