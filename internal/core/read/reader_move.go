package read

import (
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// maxReaderLag is the time after its commit within which a reader must be sent a chunk. The advice to move and
// the start on the next node take about as long again, of the 3 s that readers are promised.
const maxReaderLag = 700 * time.Millisecond

// LagMeter finds a live reader that falls behind, whether its node receives or sends too slowly.
type LagMeter struct {
	service *Service
	name    string
	// The offset mark was known to be committed at markedAt, when the reader lacked markedBacklog bytes.
	mark, markedBacklog protocol.Offset
	markedAt            time.Duration
	minBacklog          protocol.Offset
}

// NewLagMeter returns the meter of one reader.
func (s *Service) NewLagMeter(name string) *LagMeter {
	return &LagMeter{service: s, name: name, minBacklog: NoEnd}
}

// Reset makes the next backlog the least one.
func (m *LagMeter) Reset() { m.minBacklog = NoEnd }

// IsFallingBehind takes the reader's next offset. Its backlog must be growing, and have doubled. That
// excludes a reader that catches up, or that keeps its own pace at a distance from the live end.
func (m *LagMeter) IsFallingBehind(offset protocol.Offset) bool {
	st := m.service.streamsByName[m.name]
	if st == nil || st.follower == nil {
		return false
	}
	now, committed := st.env.Now(), max(st.watermark, st.follower.upstream.lag.reportedWatermark)
	backlog := committed - min(offset, committed)
	m.minBacklog = min(m.minBacklog, backlog)
	if offset >= m.mark {
		m.mark, m.markedBacklog, m.markedAt = committed, backlog, now
	}
	return now-m.markedAt > maxReaderLag && backlog > m.markedBacklog && backlog/2 > m.minBacklog
}

// PrepareRead reads the record of a stream whose reader is about to move to this node, so that
// OpenRead can subscribe at once.
func (s *Service) PrepareRead(name string) {
	runRequest(s, name, func(record.Record, error) {}, func(st *stream, done func(record.Record, error)) {
		if st.follower == nil && !st.recordQueries.isRunning {
			st.recordQueries.requestResult(done)
		} else {
			done(st.record, nil)
		}
	})
}
