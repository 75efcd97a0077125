package checker

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/synthetic"
	"github.com/covey-live/baton/internal/testkit/workload"
	"github.com/covey-live/baton/protocol"
)

// testEncoder generates chunks of 100 bytes.
var testEncoder = synthetic.Encoder{Profile: synthetic.Profile{BitsPerSecond: 8000, ChunkInterval: 100 * time.Millisecond, KeyframeRatio: 1}, StreamID: 1}

// scenario is a stream of four chunks. Connection 1, to site a, sends three at time 10 and gets an
// ack for two at 20. Connection 2, to site b, resumes at 30 and gets an ack for the rest at 50.
type scenario struct {
	resumeOffset  protocol.Offset
	read, audited []protocol.Chunk
	readTime      time.Duration
	rejectedCount int
	stallCount    int
	isolations    map[string]workload.Intervals
}

func createChunks(attempts ...uint32) (chunks []protocol.Chunk) {
	for sequence, attempt := range attempts {
		chunks = append(chunks, protocol.NewChunk(testEncoder.GetOffset(sequence), testEncoder.GeneratePayload(sequence)))
		chunks[sequence].Attempt = attempt
	}
	return chunks
}

func createReadLog(chunks []protocol.Chunk, at time.Duration) *ReadLog {
	log := &ReadLog{Encoder: testEncoder}
	for _, chunk := range chunks {
		log.RecordChunk(chunk, at)
	}
	return log
}

func (s scenario) countViolations() map[Kind]int {
	history := History{Encoder: testEncoder, Readers: []*ReadLog{createReadLog(s.read, s.readTime)}}
	history.Readers[0].RejectedCount = s.rejectedCount
	history.RecordResume(Connection{Number: 1, Site: "a", ResumeTime: 5})
	history.RecordSend(300, 10)
	history.RecordAck(200, 20)
	history.RecordResume(Connection{Number: 2, Site: "b", ResumeTime: 30, ResumeOffset: s.resumeOffset})
	history.RecordSend(400, 40)
	history.RecordAck(400, 50)
	counts := map[Kind]int{}
	audit := createReadLog(s.audited, 100)
	if s.stallCount > 0 {
		audit.StallError, audit.IsIncomplete = os.ErrDeadlineExceeded, s.stallCount > 1
	}
	for _, violation := range history.Check(audit, s.isolations) {
		counts[violation.Kind]++
	}
	return counts
}

func isolateSite(site string, start, end time.Duration) func(*scenario) {
	return func(s *scenario) { s.isolations = map[string]workload.Intervals{site: {{Start: start, End: end}}} }
}

func TestViolations(t *testing.T) {
	type counts = map[Kind]int
	for name, test := range map[string]struct {
		change   func(*scenario)
		expected counts
	}{
		"correct history":           {func(*scenario) {}, counts{}},
		"truncated audit":           {func(s *scenario) { s.audited, s.read = s.audited[:3], nil }, counts{AckedLoss: 1}},
		"failed audit":              {func(s *scenario) { s.audited = nil }, counts{AckedLoss: 1, UncommittedRead: 4}},
		"one stall":                 {func(s *scenario) { s.stallCount = 1 }, counts{ReadStall: 1}},
		"two stalls":                {func(s *scenario) { s.stallCount, s.audited = 2, s.audited[:1] }, counts{ReadStall: 1}},
		"loss after a stall":        {func(s *scenario) { s.stallCount, s.audited = 1, s.audited[:3] }, counts{ReadStall: 1, AckedLoss: 1, UncommittedRead: 1}},
		"gap before two stalls":     {func(s *scenario) { s.stallCount, s.audited, s.read = 2, s.audited[1:2], nil }, counts{ReadStall: 1, AckedLoss: 1, SequenceError: 1}},
		"gap in the audit":          {func(s *scenario) { s.audited, s.read = slices.Delete(s.audited, 1, 2), nil }, counts{AckedLoss: 1, SequenceError: 1}},
		"corrupt audit":             {func(s *scenario) { s.audited[1].Payload[50]++ }, counts{AckedLoss: 1, SequenceError: 1, UncommittedRead: 1}},
		"wrong offset in the audit": {func(s *scenario) { s.audited[3].Offset, s.read = 301, nil }, counts{AckedLoss: 1, SequenceError: 1}},
		"ack of unsent bytes":       {func(s *scenario) { s.resumeOffset = 1 << 60 }, counts{AckedLoss: 1}},
		"gap at a reader":           {func(s *scenario) { s.read = s.read[1:] }, counts{SequenceError: 1}},
		"repeat at a reader":        {func(s *scenario) { s.read = slices.Insert(s.read, 1, s.read[0]) }, counts{SequenceError: 1}},
		"rejection by the library":  {func(s *scenario) { s.rejectedCount = 2 }, counts{SequenceError: 2}},
		"resume below an ack":       {func(s *scenario) { s.resumeOffset, s.audited, s.read = 100, createChunks(1, 2, 2, 2), nil }, counts{OffsetRegression: 1}},
		"resume below a read":       {func(s *scenario) { s.read, s.readTime = createChunks(1, 1, 1), 25 }, counts{OffsetRegression: 1, UncommittedRead: 1}},
		"early data read first":     {func(s *scenario) { s.read, s.readTime = s.read[:3], 25 }, counts{}},
		"write of an old owner":     {func(s *scenario) { s.audited, s.read = createChunks(1, 1, 1, 2), nil }, counts{StaleWrite: 1}},
		"recovered tail":            {func(s *scenario) { s.resumeOffset, s.audited, s.read = 300, createChunks(1, 1, 1, 2), nil }, counts{}},
		"read of a replaced copy":   {func(s *scenario) { s.read[2].Attempt = 1 }, counts{UncommittedRead: 1}},
		"ack by an isolated site":   {isolateSite("a", 8, 60), counts{AckWithoutQuorum: 2}},
		"send before the isolation": {isolateSite("a", 15, 60), counts{}},
		"ack after the isolation":   {isolateSite("a", 8, 20), counts{}},
		"resend to isolated site":   {isolateSite("b", 35, 60), counts{AckWithoutQuorum: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			s := scenario{resumeOffset: 200, read: createChunks(1, 1, 2, 2), audited: createChunks(1, 1, 2, 2), readTime: 60}
			test.change(&s)
			require.Equal(t, test.expected, s.countViolations())
		})
	}
}
