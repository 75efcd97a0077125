package broadcast

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/localindex"
	"github.com/covey-live/baton/protocol"
)

const (
	searchTimeout = 2 * callTimeout
	// searchRetryDelay lets a map spread, or a handover finish.
	searchRetryDelay = 200 * time.Millisecond
	// maxSearchCount limits the searches that fill one page.
	maxSearchCount = 8
	// minSearchEntries leaves room for an acceptor that has more than its share of a page.
	minSearchEntries = 16
)

// Query selects the first MaxCount broadcasts above the position After that overlap a period.
type Query struct {
	// Stream is "" for all streams. Either way, a stream must match Patterns, as in protocol.MatchStream.
	Stream   string   `cbor:"1,keyasint,omitempty"`
	Patterns []string `cbor:"2,keyasint"`
	// The period is [From, To) in Unix milliseconds. Neither is negative.
	From     int64               `cbor:"3,keyasint,omitempty"`
	To       int64               `cbor:"4,keyasint"`
	After    localindex.Position `cbor:"5,keyasint,omitzero"`
	MaxCount int                 `cbor:"6,keyasint"`
	// Search is a part of the stream's name, as in protocol.MatchSearch.
	Search string `cbor:"7,keyasint,omitempty"`
}

func (q Query) matchesStream(stream string) bool {
	return protocol.MatchStream(q.Patterns, stream) && protocol.MatchSearch(q.Search, stream)
}

func (q Query) overlaps(startedAt, endedAt int64) bool {
	return startedAt < q.To && (endedAt == 0 || endedAt >= q.From)
}

// Page is the result of a Query, ascending by position. It may be short or empty before the last one.
type Page struct {
	Broadcasts []Listed
	// Next is the After of the next page, or the zero value on the last one.
	Next localindex.Position
}

// ListBroadcasts finds candidates in the indexes of a majority of each shard's acceptors, and confirms
// each with its stream's chosen record. Its cost depends on the page, and not on what is stored.
func (s *Service) ListBroadcasts(query Query, done func(Page, error)) {
	s.fillPage(query, nil, maxSearchCount, done)
}

func (s *Service) fillPage(query Query, listed []Listed, remainingSearches int, done func(Page, error)) {
	s.findCandidates(query, s.env.Now()+2*searchTimeout, func(found candidates, err error) {
		if err != nil {
			done(Page{}, err)
			return
		}
		s.confirmCandidates(query, found.Entries, func(confirmed []Listed, err error) {
			listed, query.After = append(listed, confirmed...), found.Through
			query.MaxCount -= len(confirmed)
			switch {
			case err != nil:
				done(Page{}, err)
			case found.Through == endPosition:
				done(Page{Broadcasts: listed}, nil)
			case query.MaxCount == 0 || remainingSearches == 1:
				done(Page{Broadcasts: listed, Next: found.Through}, nil)
			default:
				s.fillPage(query, listed, remainingSearches-1, done)
			}
		})
	})
}

// findCandidates waits for no node beyond the first majority of each shard. Until retryUntil, it repeats
// a search that failed while the map was changing.
func (s *Service) findCandidates(query Query, retryUntil time.Duration, done func(candidates, error)) {
	clusterMap, found := s.env.Topology.Map(), candidates{Through: endPosition}
	// missingVotes has, by shard, the replies that its majority lacks.
	missingVotes, shardCounts := map[int]int{}, map[topology.NodeID]int{}
	for shardIndex, shard := range clusterMap.Shards {
		if query.Stream == "" || shardIndex == clusterMap.GetShardIndex(query.Stream) {
			missingVotes[shardIndex] = shard.Group.CountMajority() // B4: a majority of each shard.
			for _, node := range shard.Group.Members {
				shardCounts[node]++
			}
		}
	}
	pendingCount, totalShardCount := len(shardCounts), len(missingVotes)
	isMapChanging := clusterMap.IsMoving()
	handleReply := func(_ env.Sender, reply *searchReply, err error) {
		pendingCount--
		if len(missingVotes) == 0 {
			return
		}
		if err == nil && reply.MapVersion == clusterMap.Version {
			found.merge(reply.candidates, query.MaxCount)
			for _, shardIndex := range reply.VotingShards {
				missingVotes[shardIndex]--
				if missingVotes[shardIndex] <= 0 {
					delete(missingVotes, shardIndex)
				}
			}
		}
		isMapChanging = isMapChanging || err == nil && reply.MapVersion != clusterMap.Version
		switch {
		case len(missingVotes) == 0:
			done(found, nil)
		case pendingCount > 0:
		case (isMapChanging || clusterMap != s.env.Topology.Map()) && s.env.Now() < retryUntil:
			s.env.AfterFunc(searchRetryDelay, func() { s.findCandidates(query, retryUntil, done) })
		default:
			done(candidates{}, protocol.Errorf(protocol.CodeNoQuorum, "in %d of %d shards, no majority of the acceptors searched its index of broadcasts", len(missingVotes), totalShardCount))
		}
	}
	for _, node := range slices.Sorted(maps.Keys(shardCounts)) {
		request := searchRequest(query)
		request.MaxCount = min(query.MaxCount, 2*query.MaxCount*shardCounts[node]/totalShardCount+minSearchEntries)
		env.Call(s.env.Router, node, &request, searchTimeout, handleReply)
	}
}

// confirmCandidates drops each entry that is not the position of a retained broadcast within the period.
func (s *Service) confirmCandidates(query Query, entries []localindex.BroadcastEntry, done func([]Listed, error)) {
	var startsByStream env.OrderedMap[string, []protocol.Offset]
	isCandidate := map[localindex.Position]bool{}
	for _, entry := range entries {
		starts, _ := startsByStream.Get(entry.Stream)
		startsByStream.Set(entry.Stream, append(starts, entry.Start))
		isCandidate[entry.Position] = true
	}
	var confirmed []Listed
	var firstErr error
	pendingCount := startsByStream.Len() + 1
	completeOne := func(found []Listed, err error) {
		for _, listed := range found {
			if isCandidate[listed.getPosition()] && query.overlaps(listed.StartedAt, listed.EndedAt) {
				confirmed = append(confirmed, listed)
				delete(isCandidate, listed.getPosition()) // After a loss of records, a history may repeat a position.
			}
		}
		firstErr = cmp.Or(firstErr, err)
		pendingCount--
		if pendingCount == 0 {
			slices.SortFunc(confirmed, func(a, b Listed) int { return a.getPosition().Compare(b.getPosition()) })
			done(confirmed, firstErr)
		}
	}
	for stream, starts := range startsByStream.All() {
		s.FindBroadcasts(stream, starts, completeOne)
	}
	completeOne(nil, nil)
}
