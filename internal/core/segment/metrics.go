package segment

import "github.com/covey-live/baton/internal/core/env"

var (
	// FencedWrites also counts record versions, because a stale owner may send a seal and no append.
	FencedWrites = env.Metric{
		Name: "baton_fenced_writes_total",
		Help: "Appends of a stale owner that this replica rejected, and record versions of this node that a later epoch rejected.",
	}
	nonAuthoritativeReplies = env.Metric{
		Name: "baton_non_authoritative_fence_replies_total",
		Help: "Fences answered for a segment of an earlier boot.",
	}
	committedBytes = env.Metric{
		Name: "baton_committed_bytes_total",
		Help: "Payload bytes committed by the segment writers of this node.",
	}
	droppedReplicas = env.Metric{
		Name: "baton_dropped_replicas_total",
		Help: "Third copies that this node stopped writing, to leave the bandwidth to commits.",
	}
	uncommittedBytes = env.Metric{
		Name: "baton_uncommitted_bytes",
		Help: "Payload bytes that this node has sent to replicas and not yet committed.",
	}
	commitLatency = env.Metric{
		Name: "baton_ack_latency_seconds",
		Help: "Time from sending a chunk to its replicas until it is committed.",
	}
)
