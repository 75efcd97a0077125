package protocol

import "time"

// Reasons for the end of a connection, besides the Code of an error.
const (
	// ReasonFinished means that the publisher ended the stream.
	ReasonFinished Code = "finished"
	// ReasonClosed means that the publisher or the network closed the connection.
	ReasonClosed Code = "closed"
	// ReasonStopped means that a direct RTMP encoder announced its stop. The broadcast stays open.
	ReasonStopped Code = "stopped"
	// ReasonReconnected means that the session resumed on another connection first.
	ReasonReconnected Code = "reconnected"
	// ReasonMoved means that the publisher left after the node had asked it to move.
	ReasonMoved Code = "moved"
	// ReasonIdle means that the publisher stayed connected, but its input stopped.
	ReasonIdle Code = "idle"
	// ReasonNodeLost means that the node stopped, paused or was cut off.
	ReasonNodeLost Code = "node_lost"
)

// PublisherHealth describes the connected publisher of a stream.
type PublisherHealth struct {
	// BitsPerSecond is the committed payload of the last 4 to 8 s.
	BitsPerSecond uint64 `json:"bits_per_second" cbor:"1,keyasint"`
	// Uplink is nil unless the publisher has sent a Report, which has the age ReportAgeMilliseconds.
	Uplink                *Uplink `json:"uplink,omitempty" cbor:"2,keyasint,omitempty"`
	ReportAgeMilliseconds int64   `json:"report_age_ms,omitempty" cbor:"3,keyasint,omitempty"`
	// IsIdle is set, between nodes, for a publisher without input.
	IsIdle bool `json:"-" cbor:"4,keyasint,omitempty"`
	// Address is that of the first connection, and is given only to an admin token.
	Address string `json:"address,omitempty" cbor:"-"`
}

// CutBacklogHeader is in the reply to an end that has cut off a publisher with a reported backlog of 1 s or more.
// Its value is the age of the oldest unacked byte, in milliseconds.
const CutBacklogHeader = "Baton-Cut-Backlog-Ms"

// ConnectionStatus describes one connection that became the publisher of a stream.
type ConnectionStatus struct {
	Epoch Epoch  `json:"epoch"`
	Node  string `json:"node"`
	// Protocol is "websocket", "quic", "rtmp", "rtmps" or "srt". It is that of the Hello, not of later joins.
	Protocol string `json:"protocol"`
	// Address is given only to an admin token.
	Address   string    `json:"address,omitempty"`
	StartedAt time.Time `json:"started_at"`
	// EndedAt and EndReason are absent while the connection is open.
	EndedAt   time.Time `json:"ended_at,omitzero"`
	EndReason Code      `json:"end_reason,omitempty"`
}
