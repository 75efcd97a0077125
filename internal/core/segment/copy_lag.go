package segment

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// commitMark says when the chunks up to end were committed, to within SweepInterval.
type commitMark struct {
	end         protocol.Offset
	committedAt time.Duration
}

// GetCopyLag returns the age of the oldest commit that some replica lacks, or 0.
func (w *Writer) GetCopyLag() time.Duration {
	if len(w.commitMarks) == 0 {
		return 0
	}
	return w.pool.env.Now() - w.commitMarks[0].committedAt
}

func (w *Writer) addCommitMark(now time.Duration) {
	if last := len(w.commitMarks) - 1; last >= 0 && now-w.commitMarks[last].committedAt < SweepInterval/2 {
		w.commitMarks[last].end = w.committed
	} else if len(w.replicas) == record.ReplicaCount {
		w.commitMarks = append(w.commitMarks, commitMark{w.committed, now})
	}
}

func (w *Writer) removeCommitMarks() {
	count := 0
	for end := w.getReplicatedEnd(); count < len(w.commitMarks) && w.commitMarks[count].end <= end; count++ {
		w.pool.env.Metrics.Observe(&copyLag, w.pool.env.Now()-w.commitMarks[count].committedAt)
	}
	w.commitMarks = slices.Delete(w.commitMarks, 0, count)
}

// getReplicatedEnd returns the end of the committed chunks that have all their intended copies.
func (w *Writer) getReplicatedEnd() protocol.Offset {
	if len(w.replicas) < record.ReplicaCount {
		return w.start
	}
	end := w.committed
	for _, replica := range w.replicas {
		if replica != w.omitted {
			end = min(end, replica.synced)
		}
	}
	return end
}
