package protocol

import "time"

// OwnerHeartbeatInterval is how often an owner checks that it has sent a frame to each encoder with
// SubprotocolV2. The gap between two frames is thus at most twice that.
const OwnerHeartbeatInterval = 100 * time.Millisecond

const (
	// SparseHeartbeatDelay extends every silence timeout while Advice.IsSparse is set.
	SparseHeartbeatDelay = NodeHeartbeatInterval - 2*OwnerHeartbeatInterval
	// AdviceHeader, with the value "true" in a request to follow chunks, asks for Advice frames among them.
	AdviceHeader = "Baton-Advice"
	// MaxWatchDuration is how long a standby holds a reader's request for a Notice.
	MaxWatchDuration = 8 * time.Second
	// MaxWatchPaddingBytes limits the padding with which a reader opens its standby's congestion window.
	MaxWatchPaddingBytes = 512 << 10
)

// These frames need SubprotocolV2.
const (
	typeAdvice frameType = iota + 16
	typeWatch
	typeNotice
)

// Advice tells an encoder where to go if it must leave its owner. Each replaces the previous one.
type Advice struct {
	// Node is the sender.
	Node string `json:"node"`
	// Standby is the base URL of the node that takes the session if the owner fails.
	Standby string `json:"standby,omitempty"`
	// IsStalled asks the encoder to move to its standby, because the owner cannot commit.
	IsStalled bool `json:"stalled,omitempty"`
	// MoveTo is the base URL of a nearer or less loaded node. The encoder stays if it cannot reach it.
	MoveTo string `json:"move_to,omitempty"`
	// IsSparse says that the gaps between the owner's frames may be SparseHeartbeatDelay longer.
	IsSparse bool `json:"sparse,omitempty"`
	// ReaderID, if not 0, identifies a reader to its standby.
	ReaderID uint32 `json:"reader_id,omitempty"`
}

// GetHeartbeatDelay returns what to add to every silence timeout.
func (a Advice) GetHeartbeatDelay() time.Duration {
	if a.IsSparse {
		return SparseHeartbeatDelay
	}
	return 0
}

// Watch asks a standby for a Notice now, and for one whenever it loses or regains the owner.
type Watch struct {
	// Node is the owner, as Advice names it.
	Node     string `json:"node"`
	Sequence uint32 `json:"sequence,omitempty"`
}

// Notice is a standby's view of an owner.
type Notice struct {
	Owner OwnerState `json:"owner"`
	// Sequence is that of the latest Watch.
	Sequence uint32 `json:"sequence,omitempty"`
	// MoveTo repeats Advice.MoveTo for a reader, whose own connection may deliver that late.
	MoveTo string `json:"move_to,omitempty"`
}

// OwnerState says whether a standby receives an owner's heartbeats.
type OwnerState string

// Values of OwnerState. A standby that was recently stalled itself reports OwnerUnknown.
const (
	OwnerAlive   OwnerState = "alive"
	OwnerSilent  OwnerState = "silent"
	OwnerUnknown OwnerState = "unknown"
)

func (*Advice) getType() frameType { return typeAdvice }
func (*Watch) getType() frameType  { return typeWatch }
func (*Notice) getType() frameType { return typeNotice }
