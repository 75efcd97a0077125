package read

import (
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// maxRecordAge is how long a running read may miss a trim or a deletion.
const maxRecordAge = 5 * time.Second

// stream is what one node knows about a stream that is being read.
type stream struct {
	service      *Service
	env          *env.Env
	name         string
	usedAt       time.Duration
	pendingCount int
	// minEpoch is Lease.GetMinEpoch at the creation of this state. If that rises, the log may have been
	// lost and written again, so later requests get a new state with another cacheKey.
	minEpoch protocol.Epoch
	cacheKey string

	// record is the highest chosen record that this node has seen.
	record record.Record
	// recordExpiresAt is maxRecordAge after the last query, or the last chunk that record.Open committed.
	recordExpiresAt time.Duration
	// watermark is committed within record.Open, or equals record.SealedEnd. It can decrease when a
	// takeover moves the tail of a segment to the next one.
	watermark protocol.Offset
	// earlyWatermark is the highest one of the segment earlySegment, which was pushed ahead of its record.
	earlySegment   record.SegmentID
	earlyWatermark protocol.Offset
	// descriptors holds, ascending, at most two pages of the descriptor registers that were listed last.
	descriptors              []record.Descriptor
	isPrefetchingDescriptors bool
	// loggedBroadcasts holds the broadcasts that reads have needed from the broadcast log.
	loggedBroadcasts []record.Broadcast
	// restoredRevision is that of the last record for which restoreHistory has read the broadcast log.
	restoredRevision record.Revision

	recordQueries   coalescer[record.Record]
	snapshotQueries coalescer[Snapshot]
	fetches         []*fetch
	markScans       []*markScan
	isReadingHint   bool
	// chunkBytes is the mean length of the chunks that were fetched last.
	chunkBytes int
	// windows holds the read-ahead of each reader, in bytes, by the offset of its next read.
	windows map[protocol.Offset]decayingSum

	// betterRelays holds the nodes of this site that outscore this one, best first, once hasRelayScores is set.
	betterRelays   []topology.NodeID
	hasRelayScores bool
	// follower is not nil while this node receives live chunks.
	follower    *follower
	subscribers []*subscriber
}

func newStream(service *Service, name string) *stream {
	st := &stream{service: service, env: service.env, name: name, chunkBytes: initialChunkBytes, windows: map[protocol.Offset]decayingSum{}}
	st.minEpoch = service.dependencies.Lease.GetMinEpoch()
	st.cacheKey = fmt.Sprintf("%s %d", name, st.minEpoch)
	st.recordQueries.query = st.queryRecord
	st.snapshotQueries.query = st.querySnapshot
	return st
}

// queryRecord returns the latest chosen record. If L3 confirms it, that takes one round trip and
// does not depend on the owner or on the replicas of the open segment.
func (st *stream) queryRecord(done func(record.Record, error)) {
	st.service.dependencies.Lease.Read(st.name, func(reported lease.Snapshot, err error) {
		chosen, isChosen := ingest.FindChosenRecord(reported)
		if err == nil && !isChosen { // L3
			st.resolveRecord(done)
			return
		}
		st.completeQuery(chosen, err, done)
	})
}

// refreshRecord reads the record again before it expires, so that a running read need not wait for it.
func (st *stream) refreshRecord() {
	if !st.recordQueries.isRunning && st.env.Now() >= st.recordExpiresAt-maxRecordAge/2 {
		st.recordQueries.requestResult(func(record.Record, error) {}) // A read repeats a failed query.
	}
}

// resolveRecord is like queryRecord, but also seals an open segment that has no live owner.
func (st *stream) resolveRecord(done func(record.Record, error)) {
	st.service.dependencies.ResolveRecord(st.name, func(chosen record.Record, err error) {
		st.completeQuery(chosen, err, done)
	})
}

func (st *stream) completeQuery(chosen record.Record, err error, done func(record.Record, error)) {
	latest, err := st.handleResolvedRecord(chosen, err)
	if err != nil {
		done(latest, err)
	} else {
		st.restoreHistory(done)
	}
}

func (st *stream) handleResolvedRecord(chosen record.Record, err error) (record.Record, error) {
	if err == nil {
		st.recordExpiresAt = st.env.Now() + maxRecordAge
		st.applyRecord(chosen)
	}
	return st.record, err
}

func (st *stream) applyRecord(chosen record.Record) {
	if !chosen.Revision.IsAfter(st.record.Revision) {
		return
	}
	hasSameSegment := chosen.Open != nil && st.isOpenSegment(chosen.Open.ID)
	st.record = chosen
	if !hasSameSegment {
		st.watermark = chosen.SealedEnd
		st.raiseWatermark(st.earlySegment, st.earlyWatermark)
	}
	if st.follower == nil {
		return
	}
	if !hasSameSegment {
		st.follower.upstream.handleSegmentChange()
	}
	st.follower.wakeReads()
}

func (st *stream) isOpenSegment(id record.SegmentID) bool {
	return st.record.Open != nil && st.record.Open.ID == id
}

func (st *stream) raiseWatermark(id record.SegmentID, watermark protocol.Offset) {
	if st.isOpenSegment(id) { // S6: a watermark is valid for its own segment only.
		st.watermark = max(st.watermark, watermark)
	}
}

// recordEarlyWatermark keeps the watermark of a segment that is newer than the record, until applyRecord can use it.
func (st *stream) recordEarlyWatermark(id record.SegmentID, watermark protocol.Offset) {
	if id.IsAfter(st.earlySegment) || id == st.earlySegment && watermark > st.earlyWatermark {
		st.earlySegment, st.earlyWatermark = id, watermark
	}
}

// mayBeLost reports that the record of a segment may have been lost, and its offsets written again.
func (st *stream) mayBeLost(id record.SegmentID) bool {
	return id.Epoch < st.minEpoch && !st.isOpenSegment(id)
}

// isReceiving reports that live chunks are arriving and that the record is being watched.
func (st *stream) isReceiving() bool {
	return st.follower != nil && st.env.Now() < st.follower.receivingUntil
}

// findRange returns the committed part of [from, end) within the segment that contains from.
// It requires from < st.watermark.
func (st *stream) findRange(from, end protocol.Offset) (SegmentRange, bool) {
	if from >= st.record.SealedEnd {
		return SegmentRange{st.name, *st.record.Open, from, min(end, st.watermark)}, true // S6: below the watermark.
	}
	// The registers come first, because they have the current replicas.
	for _, descriptors := range [][]record.Descriptor{st.descriptors, st.record.Sealed} {
		for _, sealed := range descriptors {
			if sealed.Start <= from && from < sealed.End {
				return SegmentRange{st.name, sealed, from, min(end, sealed.End)}, true // S6: below the sealed end.
			}
		}
	}
	return SegmentRange{}, false
}

// findCachedChunks returns contiguous chunks below end, starting with the one that contains from.
func (st *stream) findCachedChunks(from, end protocol.Offset) []protocol.Chunk {
	if chunks := st.service.pushedChunks.findChunks(st.cacheKey, from, end); len(chunks) > 0 {
		return chunks
	}
	return st.service.fetchedChunks.findChunks(st.cacheKey, from, end)
}
