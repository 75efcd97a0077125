package segment

import (
	"slices"
	"sort"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// commitMark says when the chunks up to end were committed, to within SweepInterval.
type commitMark struct {
	end protocol.Offset
	// writtenAt is that of the first of these chunks.
	writtenAt, committedAt time.Duration
}

// GetLag returns the age of the oldest chunk that the replica on node lacks, or 0.
func (w *Writer) GetLag(node topology.NodeID) time.Duration {
	if replica := w.findReplica(node); replica != nil && replica != w.omitted {
		return w.getLag(replica)
	}
	return 0
}

func (w *Writer) getLag(replica *replicaProgress) time.Duration {
	if replica.synced < w.committed && len(w.commitMarks) > 0 {
		return w.pool.env.Now() - w.commitMarks[0].writtenAt
	}
	index := sort.Search(len(w.uncommitted), func(index int) bool { return w.uncommitted[index].End() > replica.synced })
	if index == len(w.uncommitted) {
		return 0
	}
	return w.pool.env.Now() - w.writeTimes[index]
}

// getCopyLag returns the age of the oldest commit that some replica lacks, or 0.
func (w *Writer) getCopyLag() time.Duration {
	if len(w.commitMarks) == 0 {
		return 0
	}
	return w.pool.env.Now() - w.commitMarks[0].committedAt
}

func (w *Writer) addCommitMark(now time.Duration) {
	if last := len(w.commitMarks) - 1; last >= 0 && now-w.commitMarks[last].committedAt < SweepInterval/2 {
		w.commitMarks[last].end = w.committed
	} else if len(w.replicas) == record.ReplicaCount {
		mark := commitMark{w.committed, now, now}
		if len(w.writeTimes) > 0 { // ReleaseDurableChunks may have taken all.
			mark.writtenAt = w.writeTimes[0]
		}
		w.commitMarks = append(w.commitMarks, mark)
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
