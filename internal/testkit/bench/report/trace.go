package report

import (
	"encoding/json"
	"time"
)

// Milliseconds is a duration, or a time since the start of the run.
type Milliseconds time.Duration

// MarshalJSON rounds down to a whole millisecond.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	return json.Marshal(time.Duration(m).Milliseconds())
}

// Trace locates the worst ack delay of an established stream among its connections.
type Trace struct {
	Stream     string `json:"stream"`
	GroupIndex int    `json:"group_index"`
	// WorstDelay is that of the chunk with the time GeneratedAt.
	WorstDelay  Milliseconds      `json:"worst_delay_ms"`
	GeneratedAt Milliseconds      `json:"generated_at_ms"`
	Connections []ConnectionTrace `json:"connections"`
}

// ConnectionTrace has the phases of a connection that resumed.
type ConnectionTrace struct {
	Node string `json:"node"`
	// PreviousAckAt is the last ack of earlier connections, or 0.
	PreviousAckAt Milliseconds `json:"previous_ack_at_ms"`
	AttemptedAt   Milliseconds `json:"attempted_at_ms"`
	ResumedAt     Milliseconds `json:"resumed_at_ms"`
	// FirstAckAt is the first ack past the resume offset. It may be Missing.
	FirstAckAt Milliseconds `json:"first_ack_at_ms"`
}
