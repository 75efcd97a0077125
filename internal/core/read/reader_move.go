package read

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// movedReaderLag is how far behind this node a reader usually is when it is advised to move.
const movedReaderLag = time.Second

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

// AnnounceReader makes target follow a stream whose reader this node has advised to move there. The
// chunks then cross a new read lane while the reader dials.
func (s *Service) AnnounceReader(name string, target topology.NodeID) {
	if st := s.streamsByName[name]; st != nil && st.record.Open != nil && s.env.HasMinRelease(topology.Release4) {
		from := min(st.watermark, s.pushedChunks.findRecentStart(st.cacheKey, s.env.Now()-movedReaderLag))
		s.env.Router.Send(target, &subscribe{Stream: name, Record: st.record, From: from, IsAnnouncement: true})
	}
}
