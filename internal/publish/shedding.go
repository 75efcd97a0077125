package publish

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/protocol"
)

// A queue takes a second or two to show, and sessions are admitted meanwhile. Without shedding
// them, every stream of the node would fall behind for good. See journal/overload.md.
const (
	// minShedBytes tells a lack of bandwidth from a slow disk or a brief outage of a few streams.
	minShedBytes = 24 << 20
	// Only sessions created less than probationPeriod before the overload began are ever shed.
	probationPeriod = 4 * time.Second
	// shedDivisor sheds half of a node's streams in about 1.5 s.
	shedDivisor = 20
	// After quietPeriod without a delayed stream, one such session is admitted per
	// readmissionInterval. After recoveryPeriod without a refusal, all are.
	quietPeriod         = time.Second
	readmissionInterval = 250 * time.Millisecond
	recoveryPeriod      = 10 * time.Second
)

var errShed = protocol.Errorf(protocol.CodeOverloaded, "the node is short of bandwidth, and serves earlier sessions first")

// shedder holds the state of one overload. The zero value has none.
type shedder struct {
	// cutoff is the creation time, in Unix milliseconds, after which sessions may be shed.
	cutoff            int64
	readmitAt, endsAt time.Time
}

func (s *shedder) admitSession(createdAt int64) bool {
	now := time.Now()
	switch {
	case now.After(s.endsAt) || createdAt <= s.cutoff:
		return true
	case now.Before(s.readmitAt):
		s.endsAt = now.Add(recoveryPeriod)
		return false
	default:
		s.readmitAt = now.Add(readmissionInterval)
		return true
	}
}

// shedSessions closes the latest sessions of an overloaded node. It requires the mutex.
func (s *Service) shedSessions(sample delaySample) {
	now := time.Now()
	if sample.delayedCount > 0 {
		s.shedder.readmitAt = now.Add(quietPeriod)
	}
	if s.admission.delayedSampleCount < overloadTicks || s.admission.unackedBytes < minShedBytes {
		return
	}
	if now.After(s.shedder.endsAt) {
		s.shedder.cutoff = now.Add(-probationPeriod).UnixMilli()
	}
	s.shedder.endsAt = now.Add(recoveryPeriod)
	var candidates []*Connection
	for c := range s.connections {
		// An encoder without an observer speaks RTMP or SRT, and could not resend.
		if c.observe != nil && !c.status.IsClosed && c.sessionCreatedAt > s.shedder.cutoff {
			candidates = append(candidates, c)
		}
	}
	slices.SortFunc(candidates, func(a, b *Connection) int { return cmp.Compare(b.sessionCreatedAt, a.sessionCreatedAt) })
	for _, c := range candidates[:min(len(candidates), s.admission.streamCount/shedDivisor+1)] {
		s.workers.Go(func() { c.Close(errShed) })
	}
}
