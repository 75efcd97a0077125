package load

import (
	"errors"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/bench/report"
	"github.com/covey-live/baton/internal/testkit/checker"
	"github.com/covey-live/baton/internal/testkit/workload"
	"github.com/covey-live/baton/protocol"
)

// stream records what the clients of one stream observe.
type stream struct {
	*workload.Stream
	name    string
	readers []*reader

	// mutex guards the remaining fields while the broadcaster runs.
	mutex          sync.Mutex
	history        checker.History
	generatedCount int
	// lastNode is nil until the first resume.
	lastNode *topology.Node
	// reconnects[i] follows history.Connections[i].
	reconnects      []reconnect
	lastAttemptTime time.Duration
	handoffTimes    []time.Duration
	// connectionTraces[i] describes history.Connections[i].
	connectionTraces []connectionTrace
	connectionErrors map[string]int
	unreported       []Resume
	isFinished       bool
	// err is nil if the broadcaster ended the stream.
	err error
}

// reconnect is the replacement of one lost or abandoned connection.
type reconnect struct {
	firstAttemptTime time.Duration
	// awaitedSequence is the first chunk past the resume offset, or past the acks until one is known.
	awaitedSequence int
}

// connectionTrace lacks FirstAckAt, which is the ack time of the chunk firstSequence.
type connectionTrace struct {
	report.ConnectionTrace
	firstSequence int
}

// reader belongs to its goroutine until the drain ends.
type reader struct {
	workload.Reader
	log       checker.ReadLog
	isStarted bool
	// err is nil if the reader reached the end of the stream.
	err error
}

func newStream(name string, planned *workload.Stream) *stream {
	s := &stream{Stream: planned, name: name, history: checker.History{Encoder: planned.Encoder}, connectionErrors: map[string]int{}}
	for _, plannedReader := range planned.Readers {
		r := &reader{Reader: plannedReader, log: checker.ReadLog{Encoder: planned.Encoder}}
		s.readers, s.history.Readers = append(s.readers, r), append(s.history.Readers, &r.log)
	}
	return s
}

// update calls change under the mutex.
func (s *stream) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *stream) finish(err error) { s.update(func() { s.isFinished, s.err = true, err }) }

func (s *stream) recordAttempt(at time.Duration) {
	s.lastAttemptTime = at
	if len(s.reconnects) < len(s.history.Connections) {
		s.reconnects = append(s.reconnects, reconnect{at, len(s.history.AckTimes)})
	}
}

// recordResume returns the time since the first attempt, without downtime.
func (s *stream) recordResume(node *topology.Node, number uint32, offset protocol.Offset, at time.Duration) time.Duration {
	// The previous Resume follows this connection's first attempt if its node was already draining.
	s.recordAttempt(s.lastAttemptTime)
	var previousAckTime time.Duration
	if count := len(s.history.AckTimes); count > 0 {
		previousAckTime = s.history.AckTimes[count-1]
	}
	s.history.RecordResume(checker.Connection{Number: number, Site: node.Site, ResumeTime: at, ResumeOffset: offset})
	firstAttemptTime := s.Start
	if len(s.reconnects) > 0 {
		latest := &s.reconnects[len(s.reconnects)-1]
		firstAttemptTime, latest.awaitedSequence = latest.firstAttemptTime, len(s.history.AckTimes)
		if node.ID != s.lastNode.ID {
			s.handoffTimes = append(s.handoffTimes, at)
		}
	}
	s.lastNode = node
	s.connectionTraces = append(s.connectionTraces, connectionTrace{report.ConnectionTrace{
		Node: string(node.ID), PreviousAckAt: report.Milliseconds(previousAckTime), AttemptedAt: report.Milliseconds(firstAttemptTime), ResumedAt: report.Milliseconds(at),
	}, len(s.history.AckTimes)})
	return s.getUptime(firstAttemptTime, at)
}

func (s *stream) recordConnectionError(err error) {
	code := "network"
	if protocolError, found := errors.AsType[*protocol.Error](err); found {
		code = string(protocolError.Code)
	}
	s.connectionErrors[code]++
}

// getUptime returns the time from start to end, minus the downtime between the two.
func (s *stream) getUptime(start, end time.Duration) time.Duration {
	return s.Drops.GetTimeOutside(end) - s.Drops.GetTimeOutside(start)
}

func (s *stream) addProgress(progress *Progress) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.generatedCount > 0 && !s.isFinished {
		progress.ActiveCount++
	}
	progress.ReconnectCount += len(s.reconnects)
	progress.GeneratedBytes += uint64(s.Encoder.GetOffset(s.generatedCount))
	progress.AckedBytes += uint64(s.history.AckedOffset)
	progress.Resumes, s.unreported = append(progress.Resumes, s.unreported...), nil
}
