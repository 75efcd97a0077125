package read

import (
	"io"
	"math"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// NoEnd is the end of a read that follows the stream until it is ended.
	NoEnd = protocol.Offset(math.MaxUint64)
	// PollTimeout is how long a Read waits for a new chunk, give or take one tick.
	PollTimeout = 800 * time.Millisecond
	// descriptorPageSize is the number of descriptors that a read lists at once.
	descriptorPageSize = 128
)

// Read returns contiguous committed chunks below end, starting with the one that contains from.
// The caller must not modify the slice. The error is io.EOF at end. With NoEnd, Read is
// FollowBroadcast for LatestBroadcast.
//
// Between calls a reader has only a read-ahead window, which expires. cancel drops the fetch that
// the read waits for; done is still called.
func (s *Service) Read(name string, from, end protocol.Offset, done func([]protocol.Chunk, error)) (cancel func()) {
	return s.ReadBatch(name, from, end, LatestBroadcast, 0, done)
}

// ReadBatch is FollowBroadcast if end is NoEnd, and otherwise Read. Unless maxBytes is 0, it returns
// only the chunks that start within that many bytes of from.
func (s *Service) ReadBatch(name string, from, end, broadcastOffset protocol.Offset, maxBytes int, done func([]protocol.Chunk, error)) (cancel func()) {
	r := &read{from: from, end: end, broadcastOffset: broadcastOffset, maxBytes: maxBytes, pollDeadline: s.env.Now() + PollTimeout}
	runRequest(s, name, done, func(st *stream, done func([]protocol.Chunk, error)) {
		if r.end == NoEnd && st.follower != nil {
			st.follower.neededAt = s.env.Now()
		}
		r.stream, r.done = st, done
		r.advance()
	})
	return r.wait.cancel
}

// read is one call of Service.Read.
type read struct {
	stream       *stream
	from, end    protocol.Offset
	pollDeadline time.Duration
	done         func([]protocol.Chunk, error)
	wait         fetchWait
	// broadcastOffset lies in the broadcast that a read with NoEnd follows.
	broadcastOffset protocol.Offset
	maxBytes        int

	// hasResolvedRecord reports that the stream's record was resolved after the call.
	hasResolvedRecord bool
	hasRetriedFetch   bool
	// wake, if not nil, replaces advance. Such a read only stands for a liveRead among the waitingReads of a follower.
	wake func()
}

// advance completes the read, or starts the step that it lacks, which calls advance again.
func (r *read) advance() {
	if r.wake != nil {
		r.wake()
		return
	}
	st := r.stream
	if r.from >= r.end {
		r.done(nil, io.EOF)
		return
	}
	if r.needsHistory() {
		r.resolveRecord()
		return
	}
	if r.followsEarlierBroadcast() && !st.record.Deleted {
		st.findEarlierBroadcast(st.record, r.broadcastOffset, r.applyBroadcastEnd)
		return
	}
	finalError := checkFollowedOffset(st.name, st.record, r.from, r.broadcastOffset)
	if finalError == nil && r.from == st.record.SealedEnd && hasFinalEnd(st.record, r.broadcastOffset) {
		finalError = io.EOF
	}
	isRecordRecent := st.env.Now() < st.recordExpiresAt
	switch {
	case !r.hasResolvedRecord && (finalError != nil || !isRecordRecent):
		r.resolveRecord()
	case finalError != nil:
		r.done(nil, finalError)
	default:
		st.refreshRecord()
		r.findChunks()
	}
}

func (r *read) needsHistory() bool { return r.end == NoEnd && r.stream.lacksHistory() }

func (r *read) findChunks() {
	st := r.stream
	switch chunks := st.findCachedChunks(r.from, r.getCoveredEnd()); {
	case len(chunks) > 0 && r.from < r.getCoveredEnd():
		r.returnChunks(chunks)
	case r.from < st.watermark:
		if r.end == NoEnd && st.record.Open != nil && st.watermark-r.from <= maxUrgentBytes {
			st.startFollowing(r.from) // The subscription overlaps the fetch.
		}
		r.locateSegment()
	case r.end != NoEnd:
		r.resolveWatermark()
	case st.env.Now() >= r.pollDeadline:
		r.done(nil, nil)
	default:
		st.startFollowing(r.from)
		st.follower.waitingReads = append(st.follower.waitingReads, r)
	}
}

// getCoveredEnd limits a following read to the watermark: a later chunk may belong to the next broadcast.
func (r *read) getCoveredEnd() protocol.Offset {
	if r.end == NoEnd {
		return r.stream.watermark
	}
	return r.end
}

func (r *read) advanceUnlessFailed(err error) {
	if err != nil {
		r.done(nil, err)
		return
	}
	r.advance()
}

func (r *read) resolveRecord() {
	r.stream.recordQueries.requestResult(func(_ record.Record, err error) {
		r.hasResolvedRecord = true
		r.advanceUnlessFailed(err)
	})
}

func (r *read) resolveWatermark() {
	r.stream.snapshotQueries.requestResult(func(snapshot Snapshot, err error) {
		if err == nil && r.from >= snapshot.CommittedOffset {
			err = newBadOffsetError(snapshot.Stream, r.end, snapshot.CommittedOffset)
		}
		r.advanceUnlessFailed(err)
	})
}

func (r *read) locateSegment() {
	st := r.stream
	// After a failure, a sealed segment is looked up again: repair may have moved its copies.
	if source, found := st.findRange(r.from, r.end); found && (!r.hasRetriedFetch || source.Segment.End == 0) {
		r.startFetch(source)
		return
	}
	st.service.dependencies.Lease.ListDescriptors(st.name, r.from, descriptorPageSize, func(page []record.Descriptor, err error) {
		if err != nil {
			r.done(nil, err)
			return
		}
		st.descriptors = page
		if source, found := st.findRange(r.from, r.end); found {
			r.startFetch(source)
			return
		}
		r.handleFetch(nil, protocol.Errorf(protocol.CodeUnavailable, "no segment of stream %q contains offset %d", st.name, r.from), true)
	})
}

func (r *read) startFetch(source SegmentRange) {
	st, startedAt := r.stream, r.stream.env.Now()
	if r.wait.isCanceled {
		r.done(nil, errCanceled)
		return
	}
	windowBytes := st.moveWindow(r.from, r.from, r.end)
	r.wait.loadChunks(st, source.shortenFetch(windowBytes), true, func(chunks []protocol.Chunk, err error) {
		// A fetch that has timed out has also looked for new copies, so a second one would only delay the error.
		r.handleFetch(chunks, err, st.env.Now()-startedAt < fetchTimeout || st.isObsolete(source))
	})
	st.readAhead(r.from, r.end, windowBytes)
}

func (r *read) handleFetch(chunks []protocol.Chunk, err error, mayRetry bool) {
	switch {
	case len(chunks) > 0 && r.from < r.getCoveredEnd() && !r.needsHistory() && !r.followsEarlierBroadcast():
		r.returnChunks(sliceChunks(chunks, r.from, r.getCoveredEnd()))
	case err == nil:
		r.advance()
	case r.hasRetriedFetch || r.wait.isCanceled || !mayRetry || protocol.GetCode(err) == protocol.CodeNoQuorum:
		r.done(nil, err)
	default: // The bytes may have been trimmed, or moved to another segment or other replicas.
		r.hasRetriedFetch = true
		r.resolveRecord()
	}
}

func (r *read) returnChunks(chunks []protocol.Chunk) {
	if r.maxBytes > 0 {
		chunks = sliceChunks(chunks, r.from, r.from+protocol.Offset(r.maxBytes))
	}
	st, next := r.stream, getEnd(chunks)
	st.service.fetchedChunks.markRead(st.cacheKey, chunks, st.env.Now())
	st.readAhead(next, r.end, st.moveWindow(r.from, next, r.end))
	r.done(chunks, nil)
}

func checkExists(name string, chosen record.Record) error {
	switch {
	case !chosen.Exists(), chosen.Deleted && chosen.Owner == "": // The latter only has a key.
		return protocol.Errorf(protocol.CodeNotFound, "stream %q does not exist", name)
	case chosen.Deleted:
		return protocol.Errorf(protocol.CodeNotFound, "stream %q was deleted", name)
	default:
		return nil
	}
}

// checkOffset returns an error if the record shows that no read can start at from.
func checkOffset(name string, chosen record.Record, from protocol.Offset) error {
	err := checkExists(name, chosen)
	switch {
	case err != nil:
		return err
	case from < chosen.StartOffset:
		return protocol.Errorf(protocol.CodeOffsetTrimmed, "offset %d of stream %q is no longer retained: start_offset=%d", from, name, chosen.StartOffset)
	case chosen.HasEnded() && from > chosen.SealedEnd:
		return newBadOffsetError(name, from, chosen.SealedEnd)
	default:
		return nil
	}
}

func newBadOffsetError(name string, offset, committed protocol.Offset) error {
	return protocol.Errorf(protocol.CodeBadOffset, "offset %d is past the end of stream %q: committed_offset=%d", offset, name, committed)
}
