package broadcast

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/localindex"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const rereadDelay = 50 * time.Millisecond

// Listed is a broadcast that a chosen record confirms.
type Listed struct {
	Stream string
	record.Broadcast
	// RetainedStart is the first offset that retention has left of it.
	RetainedStart protocol.Offset
}

func (l Listed) getPosition() localindex.Position {
	return localindex.GetPosition(l.Stream, l.Broadcast)
}

// lookup is one call of Service.FindBroadcasts.
type lookup struct {
	*Service
	stream string
	// starts is ascending.
	starts []protocol.Offset
	chosen record.Record
	found  []Listed
	done   func([]Listed, error)
}

// FindBroadcasts returns the retained broadcasts of a stream that start at one of starts, in any order.
func (s *Service) FindBroadcasts(stream string, starts []protocol.Offset, done func([]Listed, error)) {
	l := &lookup{Service: s, stream: stream, starts: slices.Sorted(slices.Values(starts)), done: done}
	l.readRecord(s.env.Now() + searchTimeout)
}

// readRecord waits for a proposal that changes the broadcasts. It may be chosen, and its events sent,
// while the owner still reports its predecessor.
func (l *lookup) readRecord(deadline time.Duration) {
	l.node.Lease.Read(l.stream, func(snapshot lease.Snapshot, err error) {
		if err != nil || snapshot.IsChosen { // B1: only a chosen record is listed.
			l.handleRecord(snapshot.Record, err)
			return
		}
		l.node.ResolveRecord(l.stream, record.Revision{}, func(chosen record.Record, err error) {
			switch proposed := snapshot.Record; {
			case err != nil || !proposed.Revision.IsAfter(chosen.Revision) || slices.Equal(proposed.GetHistory().Broadcasts, chosen.GetHistory().Broadcasts):
				l.handleRecord(chosen, err)
			case l.env.Now() < deadline:
				l.env.AfterFunc(l.env.AddJitter(rereadDelay), func() { l.readRecord(deadline) })
			default:
				l.done(nil, protocol.Errorf(protocol.CodeUnavailable, "revision %v of stream %q changes its broadcasts, and is not yet known to be chosen", proposed.Revision, l.stream))
			}
		})
	})
}

func (l *lookup) handleRecord(chosen record.Record, err error) {
	recent := chosen.GetHistory().Broadcasts
	l.chosen = chosen
	if err != nil || len(recent) == 0 {
		l.done(nil, err)
		return
	}
	for _, candidate := range recent {
		l.addIfRequested(candidate)
	}
	l.readLog(0, recent[0].Start)
}

func (l *lookup) addIfRequested(candidate record.Broadcast) {
	if _, isRequested := slices.BinarySearch(l.starts, candidate.Start); isRequested && !candidate.EndsBy(l.chosen.StartOffset) {
		l.found = append(l.found, Listed{l.stream, candidate, max(candidate.Start, l.chosen.StartOffset)})
	}
}

// readLog finds the requested broadcasts that start in [from, end).
func (l *lookup) readLog(from, end protocol.Offset) {
	first, _ := slices.BinarySearch(l.starts, from)
	last, _ := slices.BinarySearch(l.starts, end)
	if first >= last {
		l.done(l.found, nil)
		return
	}
	lease.BroadcastLog.List(l.node.Lease, l.stream, uint64(l.starts[first]), last-first, func(page lease.LogPage[record.Broadcast], err error) {
		for _, entry := range page.Entries {
			if entry.Value.EndsBy(end) {
				l.addIfRequested(entry.Value)
			}
		}
		if err != nil || page.Next == 0 {
			l.done(l.found, err)
			return
		}
		l.readLog(protocol.Offset(page.Next), end)
	})
}
