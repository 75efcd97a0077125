package env

// Limits that the real and the simulated network and stores share.
const (
	// MaxMessageBytes limits the encoding of one message. It is twice the size of the largest chunk.
	MaxMessageBytes = 8 << 20
	// QueueOverheadBytes is charged to a queue for each message or write, apart from its payload,
	// so that empty ones are bounded too.
	QueueOverheadBytes = 256
	// AppendQueueBytes of pending appends make a ChunkStore refuse more: 200 streams of 6 Mbps for 1.3 s.
	AppendQueueBytes = 192 << 20
	// RegisterQueueBytes is the same for a RegisterStore: a 1 KB record for each of 40,000 streams,
	// with slack.
	RegisterQueueBytes = 64 << 20
	// MaxReadChunks ends a read of tiny chunks at the count that one reply to another node carries.
	MaxReadChunks = 1 << 14
)

var maxQueuedBytes = [LaneCount]int{
	LaneControl: 16 << 20, // 8 messages for each of 8,000 simultaneous takeovers
	LaneMedia:   96 << 20, // 1 s at 800 Mbit/s, which covers a dial and TCP slow start
	LaneRead:    64 << 20, // 1.3 s of the 67 streams that a node owns
	LaneBulk:    64 << 20, // 8 messages of the maximum size
}

// GetMaxQueuedBytes returns the bound of the lane's queue to one peer.
func (l Lane) GetMaxQueuedBytes() int { return maxQueuedBytes[l] }

// CountQueuedBytes returns the size that a send queue charges for message.
func CountQueuedBytes(message Message) int {
	if withPayload, hasPayload := message.(PayloadMessage); hasPayload {
		return QueueOverheadBytes + withPayload.CountPayloadBytes()
	}
	return QueueOverheadBytes
}
