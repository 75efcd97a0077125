package protocol

// StreamState says whether a stream has a publisher.
type StreamState string

const (
	// StreamLive means that a segment is open, and that its publisher is not idle.
	StreamLive StreamState = "live"
	// StreamDisconnected means that the stream is neither live nor ended.
	StreamDisconnected StreamState = "disconnected"
	// StreamEnded means that the stream was ended deliberately. A new session may append to it.
	StreamEnded StreamState = "ended"
)

// StreamStatus is the reply to GET /v1/streams/NAME.
type StreamStatus struct {
	Name  string      `json:"name"`
	State StreamState `json:"state"`
	Epoch Epoch       `json:"epoch"`
	// Owner is the node that serves, or last served, a publisher.
	Owner           string `json:"owner"`
	StartOffset     Offset `json:"start_offset"`
	CommittedOffset Offset `json:"committed_offset"`
	// SessionStartOffset is the offset at which the latest session began.
	SessionStartOffset Offset `json:"session_start_offset"`
	// BroadcastStartOffset is the offset at which the latest broadcast began.
	BroadcastStartOffset Offset `json:"broadcast_start_offset"`
	// Publisher is nil unless a publisher is connected and its node has answered.
	Publisher *PublisherHealth `json:"publisher,omitempty"`
	// Connections lists the latest ones, ascending.
	Connections []ConnectionStatus `json:"connections"`
	// LiveLogs lists those of live-first sessions, ascending.
	LiveLogs []LiveLogStatus `json:"live_logs,omitempty"`
	// Segments is one page of the retained segments, ascending.
	Segments []SegmentStatus `json:"segments"`
	// NextBefore, if not 0, is the "before" parameter that returns the preceding page.
	NextBefore Offset `json:"next_before,omitempty"`
}

// SegmentStatus describes one segment of a stream's log.
type SegmentStatus struct {
	Epoch       Epoch  `json:"epoch"`
	StartOffset Offset `json:"start_offset"`
	// EndOffset is the committed offset while the segment is open.
	EndOffset Offset `json:"end_offset"`
	// Owner is the node that served the publisher of the segment.
	Owner      string   `json:"owner"`
	Replicas   []string `json:"replicas"`
	IsOpen     bool     `json:"open,omitempty"`
	IsArchived bool     `json:"archived,omitempty"`
}

// StreamEpoch is the reply to GET /v1/streams/NAME/epoch.
type StreamEpoch struct {
	Epoch Epoch `json:"epoch"`
}

// StreamList is the reply to GET /v1/streams: one page of the live streams, sorted by name.
type StreamList struct {
	Streams []LiveStream `json:"streams"`
	// NextAfter, if not empty, is the "after" parameter that returns the next page.
	NextAfter string `json:"next_after,omitempty"`
	// UnreachableNodes did not answer, so the streams that they own are missing.
	UnreachableNodes []string `json:"unreachable_nodes,omitempty"`
	// UnknownStreams may be live: each is between two owners, and its record was not read in time.
	UnknownStreams []string `json:"unknown_streams,omitempty"`
}

// LiveStream is a stream as its owner reports it.
type LiveStream struct {
	Name            string `json:"name" cbor:"1,keyasint"`
	Epoch           Epoch  `json:"epoch" cbor:"2,keyasint"`
	Owner           string `json:"owner" cbor:"3,keyasint"`
	CommittedOffset Offset `json:"committed_offset" cbor:"4,keyasint"`
	// BacklogMilliseconds is that of PublisherHealth.Uplink. It is 0 for a publisher that sends no Report.
	BacklogMilliseconds uint64 `json:"backlog_ms" cbor:"5,keyasint,omitempty"`
}

// ClusterStatus is the reply to GET /v1/cluster: the cluster as the answering node observes it.
type ClusterStatus struct {
	// Node is the answering node.
	Node       string `json:"node"`
	MapVersion uint64 `json:"map_version"`
	// MinRelease is the release that every node has reached. The cluster refuses a node of an earlier one.
	MinRelease int `json:"min_release,omitempty"`
	// IsReady reports that the answering node is caught up and can reach a quorum.
	IsReady bool `json:"ready"`
	// NotReadyReason is the error of GET /readyz.
	NotReadyReason *Error `json:"not_ready_reason,omitempty"`
	// AwaitedNodes must answer, or be declared lost, before the answering node can make progress.
	AwaitedNodes []string     `json:"awaited_nodes,omitempty"`
	Nodes        []NodeStatus `json:"nodes"`
	// UnderReplicatedSegments and UnarchivedSegments are lower bounds unless HasCompleteCounts is
	// set. They are then UnknownCount in place of 0.
	UnderReplicatedSegments int64 `json:"under_replicated_segments"`
	UnarchivedSegments      int64 `json:"unarchived_segments"`
	HasCompleteCounts       bool  `json:"counts_complete"`
	// LaggingSegments are those of UnderReplicatedSegments whose third copy only lagged at a recent seal, which is no
	// fault. It is UnknownCount unless HasCompleteCounts is set.
	LaggingSegments int64 `json:"lagging_segments"`
	// Settings groups the nodes that reported theirs, largest group first. There should be one group.
	Settings []SettingsGroup `json:"settings,omitempty"`
}

// SettingsGroup is the nodes that have the same retention and archive settings.
type SettingsGroup struct {
	Nodes []string `json:"nodes"`
	// Values maps keys of baton.yaml, such as "retention.max_age", to YAML scalars.
	Values map[string]string `json:"values"`
}

// UnknownCount is a count that has found nothing so far, but is not complete.
const UnknownCount = -1

// NodeStatus describes one member of the cluster.
type NodeStatus struct {
	Name   string `json:"name"`
	Site   string `json:"site"`
	Region string `json:"region"`
	URL    string `json:"url"`
	// State is "active", "draining", "lost" or "removed".
	State       string `json:"state"`
	IsReachable bool   `json:"reachable"`
	// RoundTripMilliseconds is measured from the answering node.
	RoundTripMilliseconds float64 `json:"round_trip_ms"`
	// AcceptsSegments is false while the node cannot store new segments.
	AcceptsSegments  bool `json:"accepts_segments"`
	OpenSegmentCount int  `json:"open_segment_count"`
	// Release is that of the node's last heartbeat, or 0 if that is unknown.
	Release int `json:"release,omitempty"`
	// IsRefused says that the node ran a release below ClusterStatus.MinRelease when it was last heard.
	IsRefused bool `json:"refused,omitempty"`
}
