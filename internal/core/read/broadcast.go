package read

import (
	"slices"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// LatestBroadcast is the broadcast offset of whichever broadcast is the latest.
const LatestBroadcast = NoEnd

// FollowBroadcast is Read up to the end of the broadcast that holds broadcastOffset. At that end the
// error is io.EOF, or has protocol.CodeIncomplete if the broadcast has timed out. If no chunk is
// committed within PollTimeout, it returns no chunks and no error.
func (s *Service) FollowBroadcast(name string, from, broadcastOffset protocol.Offset, done func([]protocol.Chunk, error)) (cancel func()) {
	return s.ReadBatch(name, from, NoEnd, broadcastOffset, 0, done)
}

// findLatestBroadcastOffset returns an offset in the latest broadcast. A record of the first release does not
// show the start of that, but the start of a session in it.
func findLatestBroadcastOffset(chosen record.Record) protocol.Offset {
	switch {
	case !chosen.HasIncompleteHistory():
		return chosen.GetBroadcastStart()
	case chosen.HasEnded():
		return chosen.SealedEnd - 1
	default:
		return chosen.GetDiscontinuityOffset()
	}
}

// lacksHistory reports that the record may hide an end which the broadcast log has.
func (st *stream) lacksHistory() bool {
	return st.record.History == nil && st.record.HasIncompleteHistory() && st.restoredRevision != st.record.Revision
}

// restoreHistory passes the stream's record to done, with the last logged end if release 1 stored it without a history (B5).
func (st *stream) restoreHistory(done func(record.Record, error)) {
	base := st.record
	if !st.lacksHistory() {
		done(base, nil)
		return
	}
	st.service.dependencies.Lease.FindLastLoggedBroadcast(st.name, base.StartOffset, base.SealedEnd, func(logged record.Broadcast, err error) {
		if err != nil {
			done(base, err)
			return
		}
		if st.lacksHistory() && st.record.Revision == base.Revision {
			st.restoredRevision = base.Revision
			if logged.HasEnded() {
				st.record.RestoreHistory(logged, 0)
				st.record.History.IsStartUnknown = true // The log may lack a later end, so findLatestBroadcastOffset must not rely on logged.
			}
		}
		st.restoreHistory(done)
	})
}

// followsEarlierBroadcast reports that the record has replaced the broadcast that the read follows.
func (r *read) followsEarlierBroadcast() bool {
	return r.end == NoEnd && r.broadcastOffset < r.stream.record.GetBroadcastStart()
}

// FindBroadcast returns the broadcast of snapshot that holds offset. Its times may be missing. The error has
// protocol.CodeOffsetTrimmed if that is no longer retained.
func (s *Service) FindBroadcast(snapshot Snapshot, offset protocol.Offset, done func(record.Broadcast, error)) {
	runRequest(s, snapshot.Stream, done, func(st *stream, done func(record.Broadcast, error)) {
		latest := record.Broadcast{Start: snapshot.Record.GetBroadcastStart()}
		if snapshot.Record.HasEnded() {
			latest.End = snapshot.Record.SealedEnd
		}
		if offset >= latest.Start {
			done(latest, nil)
		} else {
			st.findEarlierBroadcast(snapshot.Record, offset, done)
		}
	})
}

// findEarlierBroadcast requires offset to be below the latest broadcast of chosen. It may call done at once.
func (st *stream) findEarlierBroadcast(chosen record.Record, offset protocol.Offset, done func(record.Broadcast, error)) {
	holdsOffset := func(listed record.Broadcast) bool { return listed.Start <= offset && offset < listed.End }
	for _, known := range [][]record.Broadcast{chosen.GetHistory().Broadcasts, st.loggedBroadcasts} {
		if index := slices.IndexFunc(known, holdsOffset); index >= 0 {
			done(known[index], nil)
			return
		}
	}
	st.service.dependencies.Lease.FindLoggedBroadcast(st.name, offset, func(logged record.Broadcast, err error) {
		if err == nil && !holdsOffset(logged) {
			err = protocol.Errorf(protocol.CodeOffsetTrimmed, "the broadcast at offset %d of stream %q has ended, and is no longer retained", offset, st.name)
		}
		if err == nil && !slices.Contains(st.loggedBroadcasts, logged) {
			st.loggedBroadcasts = append(st.loggedBroadcasts, logged)
		}
		done(logged, err)
	})
}

func (st *stream) isIncomplete(earlier record.Broadcast) bool {
	return st.record.GetHistory().IsIncomplete(earlier)
}

// applyBroadcastEnd makes a read for which followsEarlierBroadcast holds a finite one.
func (r *read) applyBroadcastEnd(followed record.Broadcast, err error) {
	switch name := r.stream.name; {
	case err != nil:
		r.done(nil, err)
	case r.from > followed.End:
		r.done(nil, protocol.Errorf(protocol.CodeBadOffset, "offset %d is past the end of the followed broadcast of stream %q: end_offset=%d", r.from, name, followed.End))
	case r.from == followed.End && r.stream.isIncomplete(followed):
		r.done(nil, NewTimedOutError(name, r.from))
	default:
		r.end = followed.End
		r.advance()
	}
}

// hasFinalEnd reports that no backlog can extend the broadcast at broadcastOffset past chosen.SealedEnd.
// The timeout of a later session without bytes does not reopen it.
func hasFinalEnd(chosen record.Record, broadcastOffset protocol.Offset) bool {
	recent := chosen.GetHistory().Broadcasts
	if chosen.Ended || !chosen.IsTimedOut || len(recent) == 0 || chosen.SessionStart != chosen.SealedEnd {
		return chosen.Ended
	}
	return broadcastOffset != chosen.SealedEnd && !chosen.GetHistory().IsIncomplete(recent[len(recent)-1])
}

// checkFollowedOffset is checkOffset for a read that needs a byte at from.
func checkFollowedOffset(name string, chosen record.Record, from, broadcastOffset protocol.Offset) error {
	err := checkOffset(name, chosen, from)
	if err == nil && chosen.IsTimedOut && from == chosen.SealedEnd && !hasFinalEnd(chosen, broadcastOffset) {
		return NewTimedOutError(name, from)
	}
	return err
}

// NewTimedOutError says that a broadcast has ended at end, although its publisher may hold further bytes.
func NewTimedOutError(name string, end protocol.Offset) error {
	return protocol.Errorf(protocol.CodeIncomplete, "the broadcast of stream %q timed out at offset %d; its session may continue there, as the next broadcast", name, end)
}
