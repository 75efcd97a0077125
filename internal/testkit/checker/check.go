package checker

import (
	"fmt"
	"slices"

	"github.com/covey-live/baton/internal/testkit/workload"
	"github.com/covey-live/baton/protocol"
)

// Kind names a way to break a promise. docs/workloads.md defines each.
type Kind string

// The kinds of violation.
const (
	AckedLoss        Kind = "acked_loss"
	OffsetRegression Kind = "offset_regression"
	SequenceError    Kind = "sequence_error"
	StaleWrite       Kind = "stale_write"
	UncommittedRead  Kind = "uncommitted_read"
	AckWithoutQuorum Kind = "ack_without_quorum"
	ReadStall        Kind = "read_stall"
)

// Kinds lists every kind of violation.
var Kinds = []Kind{AckedLoss, OffsetRegression, SequenceError, StaleWrite, UncommittedRead, AckWithoutQuorum, ReadStall}

// Violation is one counted instance of a broken promise.
type Violation struct {
	Kind     Kind
	Evidence string
}

type violations []Violation

func (v *violations) add(kind Kind, format string, arguments ...any) {
	*v = append(*v, Violation{kind, fmt.Sprintf(format, arguments...)})
}

// Check returns the violations of a stream. audit is a read of the whole stream after every client
// stopped. isolations has, by site, the times at which it was partitioned from all other sites.
func (h *History) Check(audit *ReadLog, isolations map[string]workload.Intervals) []Violation {
	found := violations(h.CheckDurability(audit))
	audited := make(map[protocol.Offset]ReadChunk, len(audit.Chunks))
	for _, chunk := range audit.Chunks {
		audited[chunk.Offset] = chunk
		h.checkWriter(chunk, &found)
	}
	for _, reader := range h.Readers {
		reader.checkSequence("a reader", &found)
		reader.checkCommitted(audited, audit, &found)
	}
	ackedCount := len(h.AckTimes)
	for _, connection := range slices.Backward(h.Connections) {
		h.checkResumeOffset(connection, &found)
		h.checkQuorum(connection, ackedCount, isolations[connection.Site], &found)
		ackedCount = connection.priorAckedCount
	}
	return found
}

// CheckDurability returns the violations that audit shows by itself: sequence errors, loss and a stall.
func (h *History) CheckDurability(audit *ReadLog) []Violation {
	var found violations
	audit.checkSequence("the audit", &found)
	next := audit.FirstSequence
	for _, chunk := range audit.Chunks {
		if audit.isChunk(chunk, next) {
			next++
		}
	}
	if end := h.Encoder.GetOffset(next); end < h.AckedOffset && !audit.hasStalledBefore(end) {
		found.add(AckedLoss, "acked_offset=%d, but the audit lacks offset %d", h.AckedOffset, end)
	}
	if audit.IsIncomplete {
		found.add(ReadStall, "%v; offsets from %d to acked_offset=%d are unchecked", audit.StallError, audit.getEndOffset(), h.AckedOffset)
	} else if audit.StallError != nil {
		found.add(ReadStall, "%v; the second read did not stall", audit.StallError)
	}
	return found
}

// isChunk reports whether chunk has the payload and the offset of the given sequence number.
func (l *ReadLog) isChunk(chunk ReadChunk, sequence int) bool {
	return chunk.Sequence == sequence && chunk.Offset == l.Encoder.GetOffset(sequence)
}

func (l *ReadLog) checkSequence(receiver string, found *violations) {
	for range l.RejectedCount {
		found.add(SequenceError, "the client library of %s rejected a gap, repeat or bad checksum", receiver)
	}
	expected := l.FirstSequence
	for _, chunk := range l.Chunks {
		if chunk.Sequence == corruptSequence {
			found.add(SequenceError, "%s received a corrupt payload at offset %d", receiver, chunk.Offset)
		} else if !l.isChunk(chunk, expected) {
			found.add(SequenceError, "%s received sequence %d at offset %d, expected sequence %d at offset %d",
				receiver, chunk.Sequence, chunk.Offset, expected, l.Encoder.GetOffset(expected))
			expected = chunk.Sequence
		}
		expected++
	}
}

// checkCommitted skips the chunks that audit did not reach, and those below its start offset, which
// is above 0 only under a retention limit.
func (l *ReadLog) checkCommitted(audited map[protocol.Offset]ReadChunk, audit *ReadLog, found *violations) {
	for _, chunk := range l.Chunks {
		committed, isAudited := audited[chunk.Offset]
		switch {
		case chunk.Offset < audit.GetStartOffset() || audit.hasStalledBefore(chunk.Offset):
		case !isAudited:
			found.add(UncommittedRead, "a reader received %+v, which the audit lacks", chunk.ChunkHeader)
		case chunk.ChunkHeader != committed.ChunkHeader || chunk.Sequence != committed.Sequence:
			found.add(UncommittedRead, "a reader received %+v, but the audit has %+v", chunk, committed)
		}
	}
}

func (h *History) checkWriter(chunk ReadChunk, found *violations) {
	for _, connection := range h.Connections {
		if chunk.Offset >= connection.ResumeOffset && chunk.Attempt < connection.Number {
			found.add(StaleWrite, "offset %d is from connection %d and epoch %d, but connection %d resumed in site %s at offset %d and time %v",
				chunk.Offset, chunk.Attempt, chunk.Epoch, connection.Number, connection.Site, connection.ResumeOffset, connection.ResumeTime)
			return
		}
	}
}

func (h *History) checkResumeOffset(connection Connection, found *violations) {
	observed := connection.priorAckedOffset
	for _, reader := range h.Readers {
		for _, chunk := range reader.Chunks {
			// A chunk sent on this connection is committed after the node chose the resume offset.
			// Its read is not an earlier one, even if it precedes the arrival of Resume.
			if chunk.ReceiveTime < connection.ResumeTime && chunk.Attempt != connection.Number {
				observed = max(observed, chunk.End())
			}
		}
	}
	if connection.ResumeOffset < observed {
		found.add(OffsetRegression, "connection %d resumed at offset %d after offset %d was acked or read", connection.Number, connection.ResumeOffset, observed)
	}
}

// checkQuorum checks the chunks that connection acked, which end at sequence number ackedCount.
func (h *History) checkQuorum(connection Connection, ackedCount int, isolations workload.Intervals, found *violations) {
	for sequence := connection.priorAckedCount; sequence < ackedCount; sequence++ {
		sendTime, ackTime := h.FirstSendTimes[sequence], h.AckTimes[sequence]
		if isolation := isolations.FindNext(sendTime); isolation.Contains(sendTime) && isolation.Contains(ackTime) {
			found.add(AckWithoutQuorum, "sequence %d was first sent at %v and acked at %v by site %s, which was isolated since %v",
				sequence, sendTime, ackTime, connection.Site, isolation.Start)
		}
	}
}
