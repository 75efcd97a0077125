package record

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

// MaxConnectionCount bounds the connections of a record, at about 60 bytes each.
const MaxConnectionCount = 6

// Connection describes an encoder's connection. Only FindInputNode and the timeouts of broadcasts depend on it.
type Connection struct {
	Epoch    protocol.Epoch  `cbor:"1,keyasint"`
	Node     topology.NodeID `cbor:"2,keyasint"`
	Protocol string          `cbor:"3,keyasint,omitempty"`
	// Address is an IP address of 4 or 16 bytes.
	Address []byte `cbor:"4,keyasint,omitempty"`
	// StartedAt is in Unix milliseconds.
	StartedAt int64 `cbor:"5,keyasint"`
	// EndReason is empty while the connection is open.
	EndReason            protocol.Code `cbor:"6,keyasint,omitempty"`
	DurationMilliseconds int64         `cbor:"7,keyasint,omitempty"`
	// Boot is that of Node. It is 0 for an earlier release, which cannot be asked why a connection ended.
	Boot topology.BootID `cbor:"8,keyasint,omitempty"`
	// RenewalCount rises while an idle direct encoder stays connected. Each change restarts the broadcast's timeout.
	RenewalCount uint64 `cbor:"9,keyasint,omitempty"`
	// IsSessionOver is set by the node of a direct encoder once it holds no input. Release 3 drops it.
	IsSessionOver bool `cbor:"10,keyasint,omitempty"`
}

// FindInputNode returns the node that may hold uncommitted input of a direct encoder, or "".
func (r Record) FindInputNode() topology.NodeID {
	last := r.GetLastConnection()
	if r.Attributes.ReconnectWindow == 0 || r.Ended || r.Open == nil && (last.IsSessionOver || last.EndReason == protocol.ReasonClosed) {
		return ""
	}
	return r.Owner
}

// GetLastConnection returns the zero value if the record lists none.
func (r Record) GetLastConnection() Connection {
	if len(r.Connections) == 0 {
		return Connection{}
	}
	return r.Connections[len(r.Connections)-1]
}

// AddConnection drops the oldest connection at MaxConnectionCount.
func (r *Record) AddConnection(added Connection) {
	r.Connections = append(slices.Clip(r.Connections[max(0, len(r.Connections)+1-MaxConnectionCount):]), added)
}

// EndConnection ends the last connection, unless it has ended. now is in Unix milliseconds.
func (r *Record) EndConnection(reason protocol.Code, now int64) {
	if index := len(r.Connections) - 1; index >= 0 && r.Connections[index].EndReason == "" {
		r.Connections = slices.Clone(r.Connections)
		last := &r.Connections[index]
		last.EndReason, last.DurationMilliseconds = reason, max(now-last.StartedAt, 0)
	}
}

// CorrectConnection replaces the connection that has the epoch of corrected, if the record still lists it.
func (r *Record) CorrectConnection(corrected Connection) {
	if index := slices.IndexFunc(r.Connections, func(listed Connection) bool { return listed.Epoch == corrected.Epoch }); index >= 0 {
		r.Connections = slices.Clone(r.Connections)
		r.Connections[index] = corrected
	}
}
