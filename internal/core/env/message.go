package env

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

// Kind identifies a message type on the wire; never reuse a value. Each package has a range:
// peers 1-19, lease 20-59, segment 60-79, ingest 80-99, read 100-119, repair 120-149,
// membership 150-169, others from 170.
type Kind uint16

// Lane is a traffic class. A message never queues behind one of another lane.
type Lane uint8

const (
	// LaneControl carries small messages, without delay: lease traffic, fences and acks.
	LaneControl Lane = iota
	// LaneMedia carries appends from owners to replicas, batched across streams.
	LaneMedia
	// LaneRead carries live chunks to readers, and recovered tails.
	LaneRead
	// LaneBulk carries historical reads, repair copies and catch-up state.
	LaneBulk
	// LaneCount is the number of lanes.
	LaneCount
)

// Route is the wire identity and the traffic class of a message type.
type Route struct {
	Kind Kind
	Lane Lane
	// IsSalvage marks the only request that a node sends to a lost one, and the only reply that it takes from it.
	IsSalvage bool
}

// Message is a pointer to a struct with integer CBOR keys, or a BinaryMessage. It is immutable
// once sent: it is encoded later, and a local or simulated receiver gets the same pointer.
type Message interface {
	// Route returns a constant; it is also called on a nil pointer.
	Route() Route
}

// BinaryMessage is a message on the data path, which has its own encoding in place of CBOR.
type BinaryMessage interface {
	Message
	AppendEncoding(buffer []byte) []byte
	// Decode may retain data.
	Decode(data []byte) error
}

// PooledMessage is a BinaryMessage that holds the Buffer reference of each of its chunks. Router.Send and
// Router.Deliver take these references. A handler that keeps a payload retains one of its own.
type PooledMessage interface {
	BinaryMessage
	// GetChunks returns the message's own slice. After Decode, its payloads are the only parts of the data in use.
	GetChunks() []protocol.Chunk
	// AppendHead appends the encoding up to tail, which is the rest of it and aliases a payload.
	AppendHead(buffer []byte) (head, tail []byte)
}

// GetPooledChunks returns nil unless message is a PooledMessage.
func GetPooledChunks(message Message) []protocol.Chunk {
	if pooled, isPooled := message.(PooledMessage); isPooled {
		return pooled.GetChunks()
	}
	return nil
}

// RetainChunks adds a reference to the buffer of each chunk.
func RetainChunks(chunks []protocol.Chunk) {
	for index := range chunks {
		chunks[index].Buffer.Retain()
	}
}

// ReleaseChunks ends a reference to the buffer of each chunk.
func ReleaseChunks(chunks []protocol.Chunk) {
	for index := range chunks {
		chunks[index].Buffer.Release()
	}
}

// AbandonChunks clears the chunks' references, and leaves the payloads to the garbage collector. Code that
// counts no references may then keep them.
func AbandonChunks(chunks []protocol.Chunk) {
	for index := range chunks {
		chunks[index].Buffer.Abandon()
	}
}

// PayloadMessage is a message whose size matters to the bound of a send queue.
type PayloadMessage interface {
	Message
	CountPayloadBytes() int
}

// UrgentMessage is a message of LaneMedia or LaneControl that may be exempt from the batching of its lane.
type UrgentMessage interface {
	Message
	IsUrgent() bool
}

// Envelope is a message with its request correlation.
type Envelope struct {
	// RequestID is 0 for a message that expects no reply.
	RequestID uint64
	IsReply   bool
	Message   Message
	// SenderRelease is the release that the connection has negotiated.
	SenderRelease topology.Release
}

// Sender is the authenticated origin of a message.
type Sender struct {
	Node topology.NodeID
	Boot topology.BootID
}

// Network carries envelopes to other nodes, where it passes them to Router.Deliver.
// It may lose, delay, duplicate or reorder them; a healthy one keeps the order within a lane.
type Network interface {
	// Send never blocks. It drops the envelope if the lane's queue to that node is full, or if
	// its encoding exceeds MaxMessageBytes. It takes the references of a PooledMessage.
	Send(to topology.NodeID, envelope Envelope)
}

// AppendMessage appends the encoding of message, which Router.DecodeMessage reverses.
func AppendMessage(buffer []byte, message Message) ([]byte, error) {
	if binaryMessage, isBinary := message.(BinaryMessage); isBinary {
		return binaryMessage.AppendEncoding(buffer), nil
	}
	encoded, err := cbor.Marshal(message)
	if err != nil {
		return buffer, fmt.Errorf("encode %T: %w", message, err)
	}
	return append(buffer, encoded...), nil
}

func decodeMessage(data []byte, message Message) error {
	if binaryMessage, isBinary := message.(BinaryMessage); isBinary {
		return binaryMessage.Decode(data)
	}
	return cbor.Unmarshal(data, message)
}
