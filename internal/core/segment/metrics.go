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
	rebuiltTails = env.Metric{
		Name: "baton_rebuilt_tails_total",
		Help: "Tails whose payloads a takeover took from its encoder's early data, and not from another node.",
	}
	committedBytes = env.Metric{
		Name: "baton_committed_bytes_total",
		Help: "Payload bytes committed by the segment writers of this node.",
	}
	trailingBytes = env.Metric{
		Name: "baton_trailing_bytes",
		Help: "Committed bytes that lack their third copy, in the segments that this node writes.",
	}
	underReplicatedByteSeconds = env.Metric{
		Name: "baton_trailing_byte_seconds_total",
		Help: "Integral of baton_trailing_bytes over time.",
	}
	unsentCopyBytes = env.Metric{
		Name: "baton_unsent_copy_bytes_total",
		Help: "Committed bytes whose third copy this node left to repair.",
	}
	copyLag = env.Metric{
		Name: "baton_third_copy_lag_seconds",
		Help: "Time from a commit until its third copy is acknowledged.",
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
