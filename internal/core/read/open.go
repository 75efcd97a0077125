package read

import (
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// sealedPrefixDelay is how long a read waits for the committed offset before it starts on the
// sealed segments, which do not depend on the open one.
const sealedPrefixDelay = time.Second

// openWatchDelay exceeds a usual quorum read.
const openWatchDelay = 150 * time.Millisecond

// Extent says how far a read goes.
type Extent struct {
	// End is the end to pass to Read.
	End protocol.Offset
	// IsPrefix reports that End covers only sealed segments, because the committed offset
	// is not yet known. The read is incomplete until ResolveEnd has returned its true end.
	IsPrefix bool
	// IsEnded reports that the session is over, so that no backlog can follow End.
	IsEnded bool
	// BroadcastOffset is the one to pass to FollowBroadcast, if End is NoEnd.
	BroadcastOffset protocol.Offset
}

// OpenRead checks that a read can start at from. The extent ends at NoEnd with follow, and otherwise,
// unless it is a prefix, at a committed offset that includes everything acked before the call.
func (s *Service) OpenRead(name string, from protocol.Offset, follow bool, done func(Extent, error)) {
	runRequest(s, name, done, func(st *stream, done func(Extent, error)) {
		if follow {
			st.openFollowingRead(from, LatestBroadcast, done)
		} else {
			st.openFiniteRead(from, done)
		}
	})
}

// OpenBroadcastRead is OpenRead with follow, for the broadcast that holds broadcastOffset.
func (s *Service) OpenBroadcastRead(name string, from, broadcastOffset protocol.Offset, done func(Extent, error)) {
	runRequest(s, name, done, func(st *stream, done func(Extent, error)) {
		st.openFollowingRead(from, broadcastOffset, func(extent Extent, err error) {
			if err != nil || extent.BroadcastOffset >= st.record.GetBroadcastStart() {
				done(extent, err)
				return
			}
			st.findEarlierBroadcast(st.record, extent.BroadcastOffset, func(followed record.Broadcast, err error) {
				if err == nil && from == followed.End && st.isIncomplete(followed) {
					err = NewTimedOutError(name, from)
				}
				done(extent, err)
			})
		})
	})
}

func (st *stream) openFiniteRead(from protocol.Offset, done func(Extent, error)) {
	isDone := false
	complete := func(extent Extent, err error) {
		if !isDone {
			isDone = true
			done(extent, err)
		}
	}
	prefixTimer := st.env.AfterFunc(sealedPrefixDelay, func() {
		st.recordQueries.requestResult(func(chosen record.Record, err error) {
			if err == nil && checkOffset(st.name, chosen, from) == nil {
				complete(Extent{End: max(from, chosen.SealedEnd), IsPrefix: true}, nil)
			}
		})
	})
	st.resolveEnd(from, func(snapshot Snapshot, err error) {
		prefixTimer.Stop()
		complete(Extent{End: snapshot.CommittedOffset, IsEnded: snapshot.Record.Ended}, err)
	})
}

// ResolveEnd returns the end of a read without follow that has reached from.
func (s *Service) ResolveEnd(name string, from protocol.Offset, done func(protocol.Offset, error)) {
	runRequest(s, name, done, func(st *stream, done func(protocol.Offset, error)) {
		st.resolveEnd(from, func(snapshot Snapshot, err error) { done(snapshot.CommittedOffset, err) })
	})
}

func (st *stream) resolveEnd(from protocol.Offset, done func(Snapshot, error)) {
	st.snapshotQueries.requestResult(func(snapshot Snapshot, err error) {
		if err == nil {
			err = checkOffset(st.name, snapshot.Record, from)
		}
		if err == nil && from > snapshot.CommittedOffset {
			err = newBadOffsetError(st.name, from, snapshot.CommittedOffset)
		}
		done(snapshot, err)
	})
}

// openFollowingRead needs a new record for LatestBroadcast: the node may not have seen that one begin.
func (st *stream) openFollowingRead(from, broadcastOffset protocol.Offset, done func(Extent, error)) {
	if broadcastOffset != LatestBroadcast && st.isReceiving() && checkFollowedOffset(st.name, st.record, from, broadcastOffset) == nil {
		done(Extent{End: NoEnd, BroadcastOffset: broadcastOffset}, nil)
		return
	}
	st.subscribeEarly(from)
	isDone, cancelWatch := false, func() {}
	complete := func(err error) {
		if !isDone {
			isDone = true
			st.env.Post(cancelWatch)
			if broadcastOffset == LatestBroadcast {
				broadcastOffset = findLatestBroadcastOffset(st.record)
			}
			done(Extent{End: NoEnd, BroadcastOffset: broadcastOffset}, err)
		}
	}
	// During a handoff the query may wait for the failed owner, while the next one's record is chosen.
	watchTimer := st.env.AfterFunc(openWatchDelay, func() {
		err := st.checkQuorum()
		if err != nil { // The query would fail only after its round's timeout.
			complete(err)
			return
		}
		cancelWatch = st.service.dependencies.Lease.Watch(st.name, func(chosen record.Record) {
			latest, _ := st.handleResolvedRecord(chosen, nil)
			if checkFollowedOffset(st.name, latest, from, broadcastOffset) == nil {
				complete(nil)
			}
		})
	})
	st.recordQueries.requestResult(func(chosen record.Record, err error) {
		watchTimer.Stop()
		if err == nil {
			err = checkFollowedOffset(st.name, chosen, from, broadcastOffset)
		}
		complete(err)
	})
}
