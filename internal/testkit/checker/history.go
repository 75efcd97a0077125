// Package checker checks the service's promises against what clients sent and received.
// It has no access to the state of a node. All times count from the start of the run, on one
// monotonic clock per stream.
package checker

import (
	"time"

	"github.com/covey-live/baton/internal/testkit/synthetic"
	"github.com/covey-live/baton/protocol"
)

// History is everything that the clients of one stream observed.
type History struct {
	Encoder synthetic.Encoder
	// FirstSendTimes and AckTimes are indexed by sequence number.
	FirstSendTimes, AckTimes []time.Duration
	// AckedOffset is the highest offset of any ack or resume.
	AckedOffset protocol.Offset
	Connections []Connection
	Readers     []*ReadLog
}

// Connection is a connection of the broadcaster on which a node sent Resume.
type Connection struct {
	// Number is the attempt number that the chunks sent on this connection carry.
	Number       uint32
	Site         string
	ResumeTime   time.Duration
	ResumeOffset protocol.Offset
	// priorAckedOffset and priorAckedCount describe what was acked before the Resume.
	priorAckedOffset protocol.Offset
	priorAckedCount  int
}

// RecordSend records that every chunk below end has been sent at least once.
func (h *History) RecordSend(end protocol.Offset, at time.Duration) {
	h.FirstSendTimes = h.extendTimes(h.FirstSendTimes, end, at)
}

// RecordAck records an ack on the latest connection.
func (h *History) RecordAck(offset protocol.Offset, at time.Duration) {
	h.AckedOffset = max(h.AckedOffset, offset)
	h.AckTimes = h.extendTimes(h.AckTimes, min(offset, h.Encoder.GetOffset(len(h.FirstSendTimes))), at)
}

// RecordResume records a new connection. Its resume offset counts as an ack.
func (h *History) RecordResume(connection Connection) {
	connection.priorAckedOffset, connection.priorAckedCount = h.AckedOffset, len(h.AckTimes)
	h.Connections = append(h.Connections, connection)
	h.RecordAck(connection.ResumeOffset, connection.ResumeTime)
}

func (h *History) extendTimes(times []time.Duration, end protocol.Offset, at time.Duration) []time.Duration {
	for h.Encoder.GetOffset(len(times)+1) <= end {
		times = append(times, at)
	}
	return times
}

// ReadLog is what one reader or one audit received.
type ReadLog struct {
	Encoder synthetic.Encoder
	// FirstSequence is the chunk that the reader asked for first.
	FirstSequence int
	Chunks        []ReadChunk
	// RejectedCount counts the gaps, repeats and bad checksums that the client library reported
	// instead of delivering a chunk.
	RejectedCount int
	// StallError is not nil if an audit timed out while it waited for a chunk.
	StallError error
	// IsIncomplete reports that the audit ended with a stall. The offsets after Chunks are then unknown.
	IsIncomplete bool
}

// corruptSequence stands for the sequence number of a payload that failed verification.
const corruptSequence = -1

// ReadChunk is a received chunk without its payload.
type ReadChunk struct {
	protocol.ChunkHeader
	// Sequence comes from the verified payload.
	Sequence    int
	ReceiveTime time.Duration
}

// RecordChunk verifies the payload of chunk and records the rest.
func (l *ReadLog) RecordChunk(chunk protocol.Chunk, at time.Duration) {
	sequence, err := l.Encoder.VerifyPayload(chunk.Payload)
	if err != nil {
		sequence = corruptSequence
	}
	l.Chunks = append(l.Chunks, ReadChunk{chunk.ChunkHeader, sequence, at})
}

// GetStartOffset returns the offset that the reader asked for first.
func (l *ReadLog) GetStartOffset() protocol.Offset { return l.Encoder.GetOffset(l.FirstSequence) }

func (l *ReadLog) getEndOffset() protocol.Offset {
	if len(l.Chunks) == 0 {
		return l.GetStartOffset()
	}
	return l.Chunks[len(l.Chunks)-1].End()
}

func (l *ReadLog) hasStalledBefore(offset protocol.Offset) bool {
	return l.IsIncomplete && offset >= l.getEndOffset()
}
