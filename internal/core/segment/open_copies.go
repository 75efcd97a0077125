package segment

import (
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// OpenCopy is the synced part [Start, End) of a segment that is open on this node.
type OpenCopy struct {
	Key        record.SegmentKey
	Start, End protocol.Offset
}

// ListOpenCopies returns the segments that have not been released.
func (r *Replica) ListOpenCopies() (copies []OpenCopy) {
	for key, segment := range r.segments.All() {
		copies = append(copies, OpenCopy{key, segment.start, segment.synced})
	}
	return copies
}

// FailSegment makes the writer of an open segment roll, so that repair can restore this node's damaged copy.
func (r *Replica) FailSegment(key record.SegmentKey) {
	if segment, found := r.segments.Get(key); found && !segment.isFenced {
		r.env.Router.Send(segment.writer, &AppendAck{Key: key, Status: AppendFailed})
	}
}
