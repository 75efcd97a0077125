package read

import (
	"io"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// LivePosition follows the last chunk of a live read. The offset alone is ambiguous: the live log of a session
// may pass the offset at which the next session starts.
type LivePosition struct {
	Offset protocol.Offset
	// Epoch is that of the last chunk, or Position.LiveEpoch before the first.
	Epoch protocol.Epoch
}

// FollowLive is FollowBroadcast for the newest committed chunks of the stream and of its session's live log (V5).
// If the first chunk does not continue from, it has protocol.FlagDiscontinuity. It is then a later keyframe of the
// same session, or the start of the next session. maxBytes is as for ReadBatch.
func (s *Service) FollowLive(name string, from LivePosition, broadcastOffset protocol.Offset, maxBytes int, done func([]protocol.Chunk, error)) (cancel func()) {
	r := &liveRead{from: from, broadcastOffset: broadcastOffset, maxBytes: maxBytes, pollDeadline: s.env.Now() + PollTimeout, cancelRead: func() {}}
	runRequest(s, name, done, func(st *stream, done func([]protocol.Chunk, error)) {
		r.stream, r.done = st, done
		r.advance()
	})
	return func() { r.cancelRead() }
}

// liveRead is one call of Service.FollowLive.
type liveRead struct {
	stream          *stream
	from            LivePosition
	broadcastOffset protocol.Offset
	maxBytes        int
	pollDeadline    time.Duration
	done            func([]protocol.Chunk, error)
	cancelRead      func()

	hasResolvedRecord bool
	// hasLogFailed leaves the rest of the call to the stream's own log.
	hasLogFailed bool
}

func (r *liveRead) advance() {
	st := r.stream
	isFinal := st.record.IsTimedOut && r.from.Offset > st.record.SealedEnd
	if !r.hasResolvedRecord && (isFinal || st.env.Now() >= st.recordExpiresAt || st.record.Revision.Epoch < r.from.Epoch) {
		r.hasResolvedRecord = true
		st.recordQueries.requestResult(func(_ record.Record, err error) { r.advanceUnlessFailed(err) })
		return
	}
	previous, mayBeAhead := st.record.FindLiveLog(r.from.Epoch)
	if mayBeAhead && previous.IsClosed { // V5: the next session starts at End
		r.from.Offset = min(r.from.Offset, previous.End)
	}
	switch log, isOpen := st.record.GetOpenLiveLog(); {
	case st.record.Deleted || !isOpen && !mayBeAhead:
		r.readStream(NoEnd)
	case previous.EndsBroadcast && previous.End == r.broadcastOffset: // The next broadcast starts at the same offset.
		r.finishEmptyBroadcast(previous)
	case r.broadcastOffset < st.record.GetBroadcastStart():
		st.findEarlierBroadcast(st.record, r.broadcastOffset, r.finishBroadcast)
	case st.record.IsTimedOut && r.from.Offset > st.record.SealedEnd: // V5: the session may resume below the reader
		r.done(nil, NewTimedOutError(st.name, st.record.SealedEnd))
	case !isOpen || st.record.IsTimedOut: // V5: only the current session is on air
		r.readStream(NoEnd)
	default:
		r.readNewest(st.service.useStream(protocol.FormatLiveLogName(st.name, log.Epoch)))
	}
}

func (r *liveRead) advanceUnlessFailed(err error) {
	if err != nil {
		r.done(nil, err)
		return
	}
	r.advance()
}

// finishBroadcast reads the rest of a broadcast that has timed out, whose end the live log may have passed.
func (r *liveRead) finishBroadcast(followed record.Broadcast, err error) {
	if err != nil {
		r.done(nil, err)
		return
	}
	r.readStream(followed.End)
}

// finishEmptyBroadcast ends the read of a broadcast whose only bytes are in log.
func (r *liveRead) finishEmptyBroadcast(log record.LiveLog) {
	if log.IsTimedOut {
		r.done(nil, NewTimedOutError(r.stream.name, log.End))
		return
	}
	r.done(nil, io.EOF)
}

func (r *liveRead) readStream(maxOffset protocol.Offset) {
	r.cancelRead = r.stream.service.ReadBatch(r.stream.name, min(r.from.Offset, maxOffset), NoEnd, r.broadcastOffset, r.maxBytes, r.done)
}

func (r *liveRead) readNewest(log *stream) {
	st, from := r.stream, r.from.Offset
	st.refreshRecord()
	st.startFollowing(st.watermark)
	log.startFollowing(log.watermark)
	var newest record.RetainedRange
	if ranges := log.record.ListRetainedRanges(log.watermark); len(ranges) > 0 && !r.hasLogFailed {
		newest = ranges[len(ranges)-1]
	}
	// Only the start of a range is known to be a keyframe.
	canJoin := from >= newest.Start || newest.Start == newest.Mapping.Start
	switch {
	case newest.End > max(from, st.watermark) && canJoin:
		r.cancelRead = log.readLiveRange(newest, from, r.maxBytes, r.handleLiveChunks)
	case from < st.watermark:
		r.readStream(NoEnd)
	case st.env.Now() >= r.pollDeadline:
		r.done(nil, nil)
	default:
		r.awaitCommit(st.follower, log.follower)
	}
}

func (r *liveRead) handleLiveChunks(chunks []protocol.Chunk, err error) {
	if err == nil {
		r.done(chunks, nil)
		return
	}
	r.hasLogFailed = true
	r.advance()
}

// awaitCommit advances once either log has news. Only a failure of the stream's own log fails the read.
func (r *liveRead) awaitCommit(streamFollower, logFollower *follower) {
	onStream, onLog := &read{pollDeadline: r.pollDeadline}, &read{pollDeadline: r.pollDeadline}
	isWaiting := true
	finishWait := func(err error) {
		if isWaiting {
			isWaiting = false
			streamFollower.removeWaitingRead(onStream)
			logFollower.removeWaitingRead(onLog)
			r.advanceUnlessFailed(err)
		}
	}
	onStream.wake = func() { finishWait(nil) }
	onStream.done = func(_ []protocol.Chunk, err error) { finishWait(err) }
	onLog.wake, onLog.done = onStream.wake, func([]protocol.Chunk, error) { finishWait(nil) }
	streamFollower.waitingReads = append(streamFollower.waitingReads, onStream)
	logFollower.waitingReads = append(logFollower.waitingReads, onLog)
}

func (f *follower) removeWaitingRead(removed *read) {
	f.waitingReads = slices.DeleteFunc(f.waitingReads, func(waiting *read) bool { return waiting == removed })
}
