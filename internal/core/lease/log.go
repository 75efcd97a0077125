package lease

import (
	"strings"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// suffixSeparator is in no stream name.
const suffixSeparator = "#"

// Log is a sequence of immutable values of each stream, in the stream's shard. Its registers are
// merged, listed and trimmed as descriptor registers are, under the stream's name with a suffix.
// Only the content of a chosen record enters a log, so any copy of an entry is true.
type Log[T any] struct{ suffix string }

var (
	// BroadcastLog holds the broadcasts that precede those of the record, by end offset.
	BroadcastLog = Log[record.Broadcast]{suffixSeparator + "broadcasts"}
	// EventLog holds the undelivered events that precede those of the record, by position. It is
	// trimmed up to the last delivered event, whether or not that was in the log.
	EventLog = Log[record.Event]{suffixSeparator + "events"}
)

// logValue has no key of record.Descriptor, as which a node without logs decodes it.
type logValue[T any] struct {
	Value T `cbor:"64,keyasint"`
}

// LogEntry is one value of a log.
type LogEntry[T any] struct {
	Value T
	// IsDurable is set if a majority reported the entry.
	IsDurable bool
}

// LogPage is the result of Log.List.
type LogPage[T any] struct {
	Entries []LogEntry[T]
	// TrimPosition is below all Entries.
	TrimPosition uint64
	// Next is the position after which the listing continues, or 0 at the end of the log.
	Next uint64
}

// getStream returns the name that selects the register's shard.
func (id registerID) getStream() string {
	stream, _, _ := strings.Cut(id.Name, suffixSeparator)
	return stream
}

func (l Log[T]) newID(stream string, position uint64) registerID {
	return registerID{Name: stream + l.suffix, Position: position}
}

// Append stores value on a majority, unless position is trimmed. All callers must pass the same value.
func (l Log[T]) Append(s *Service, stream string, position uint64, value T, done func(error)) {
	s.startMerge(l.newID(stream, position), 1, encodeValue(logValue[T]{value}), done)
}

// Trim permanently deletes the entries at or below position, later appends included.
func (l Log[T]) Trim(s *Service, stream string, position uint64, done func(error)) {
	s.startMerge(l.newID(stream, trimPosition), position, nil, done)
}

// List returns, ascending, at most maxCount entries above the position after. It omits none that is
// untrimmed and whose Append succeeded before the call.
func (l Log[T]) List(s *Service, stream string, after uint64, maxCount int, done func(LogPage[T], error)) {
	maxCount = min(max(maxCount, 1), maxListCount)
	s.startRound(&round{
		register:   l.newID(stream, after),
		newRequest: func(header roundHeader) env.Message { return &listRequest{roundHeader: header, AboveCount: maxCount} },
		done:       func(replies *tally) { done(l.buildPage(replies, maxCount), replies.checkMajority()) },
	})
}

func (Log[T]) buildPage(replies *tally, maxCount int) LogPage[T] {
	page, positions := LogPage[T]{TrimPosition: replies.getTrimOffset()}, replies.listPositions()
	if len(positions) >= maxCount {
		positions, page.Next = positions[:maxCount], positions[maxCount-1]
	}
	for _, position := range positions {
		if position > page.TrimPosition {
			result := replies.summarizeStates(func(reply *roundReply) register { return reply.Listed[position] })
			page.Entries = append(page.Entries, LogEntry[T]{decodeValue[logValue[T]](result.highest.Value).Value, result.isChosen})
		}
	}
	return page
}

// ReadLocalTrim passes a lower bound of the log's trim position to done: this node's, or 0.
func (l Log[T]) ReadLocalTrim(s *Service, stream string, done func(position uint64)) {
	id := l.newID(stream, trimPosition)
	s.table.loadKeys(s.table.appendUncachedKeys(nil, s.chosenMap.GetShardIndex(stream), id, false), func(error) {
		position := s.getLocalRegister(id).Revision.Version
		s.env.Post(func() { done(position) })
	})
}
