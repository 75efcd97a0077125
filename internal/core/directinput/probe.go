package directinput

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Probe asks a node for the state of one of its sessions.
type Probe struct {
	Session record.SessionID `cbor:"1,keyasint"`
	// CanWait is set if no encoder loses video while the session commits its input.
	CanWait bool `cbor:"2,keyasint,omitempty"`
	// DisconnectReason, unless empty, makes the session disconnect its encoder and commit all that its node has received.
	DisconnectReason protocol.Code `cbor:"3,keyasint,omitempty"`
}

// Reply is empty if the node has no input of the session, and will get none.
type Reply struct {
	HasSession bool `cbor:"1,keyasint,omitempty"`
	// InputWait is the total time for which the connection has waited for its encoder.
	InputWait time.Duration `cbor:"2,keyasint,omitempty"`
	// Received is the end of the chunks read from the encoder, and 0 during the first takeover.
	Received protocol.Offset `cbor:"3,keyasint,omitempty"`
	// MediaTime is the duration of those chunks. Backlog estimates how much more the encoder has produced.
	MediaTime time.Duration `cbor:"4,keyasint,omitempty"`
	Backlog   time.Duration `cbor:"5,keyasint,omitempty"`
	// IsBetweenMessages is set if the connection is known to wait with no part of a message.
	IsBetweenMessages bool `cbor:"6,keyasint,omitempty"`
	// Host is the IP address of the encoder.
	Host []byte `cbor:"7,keyasint,omitempty"`
	// HasEncoderClosed is set if the node has all the input of the connection.
	HasEncoderClosed bool `cbor:"8,keyasint,omitempty"`
	// CanDisconnect accompanies HasSession. Without it, an end on a node of release 4 fences stalled input. Key 9 is retired.
	CanDisconnect bool            `cbor:"10,keyasint,omitempty"`
	Committed     protocol.Offset `cbor:"11,keyasint,omitempty"`
	// IsComplete is set once the session has committed all its input, and will get no more.
	IsComplete bool `cbor:"12,keyasint,omitempty"`
}

// Route implements env.Message.
func (*Probe) Route() env.Route { return env.Route{Kind: 84, Lane: env.LaneControl} }

// Route implements env.Message.
func (*Reply) Route() env.Route { return env.Route{Kind: 85, Lane: env.LaneControl} }
