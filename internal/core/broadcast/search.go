package broadcast

import (
	"math"
	"slices"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/localindex"
)

const (
	// scanPageSize entries take about 0.1 ms of the event loop.
	scanPageSize = 256
	// maxScannedEntries, per class, bounds the work of a search whose filter rejects most entries.
	maxScannedEntries = 32 * scanPageSize
)

// endPosition is above that of every broadcast.
var endPosition = localindex.Position{StartedAt: math.MaxInt64}

// searchRequest asks an acceptor for the first MaxCount entries of its index that match.
type searchRequest Query

type searchReply struct {
	MapVersion uint64 `cbor:"1,keyasint"`
	// VotingShards are those whose registers the node has in full.
	VotingShards []int `cbor:"2,keyasint,omitempty"`
	candidates
}

func (*searchRequest) Route() env.Route { return env.Route{Kind: 213} }
func (*searchReply) Route() env.Route   { return env.Route{Kind: 214, Lane: env.LaneRead} }

// candidates holds, ascending, all index entries that match a query up to the position Through.
type candidates struct {
	Entries []localindex.BroadcastEntry `cbor:"3,keyasint,omitempty"`
	Through localindex.Position         `cbor:"4,keyasint"`
}

// merge adds other, and keeps at most maxCount entries.
func (c *candidates) merge(other candidates, maxCount int) {
	if other.Through.Compare(c.Through) < 0 {
		c.Through = other.Through
	}
	c.Entries = slices.DeleteFunc(append(c.Entries, other.Entries...), func(entry localindex.BroadcastEntry) bool { return entry.Position.Compare(c.Through) > 0 })
	slices.SortFunc(c.Entries, func(a, b localindex.BroadcastEntry) int { return a.Position.Compare(b.Position) })
	c.Entries = slices.CompactFunc(c.Entries, func(a, b localindex.BroadcastEntry) bool { return a.Position == b.Position })
	if len(c.Entries) > maxCount {
		c.Entries, c.Through = c.Entries[:maxCount], c.Entries[maxCount-1].Position
	}
}

// search reads one node's index, class by class and one page per event.
type search struct {
	*Service
	query   Query
	reply   *searchReply
	respond func(*searchReply)
}

func (s *Service) serveSearch(_ env.Sender, request *searchRequest, respond func(*searchReply)) {
	reply := &searchReply{MapVersion: s.env.Topology.Map().Version, candidates: candidates{Through: endPosition}}
	if !s.node.Lease.IsIndexed() {
		respond(reply)
		return
	}
	reply.VotingShards = s.node.Lease.ListLocalShards()
	(&search{Service: s, query: Query(*request), reply: reply, respond: respond}).scanClass(0)
}

func (s *search) scanClass(class int) {
	if class == localindex.ClassCount {
		if s.env.Topology.Map().Version == s.reply.MapVersion { // A later map may have deleted a shard.
			s.node.Lease.WaitUntilSynced(func() { s.respond(s.reply) })
		}
		return
	}
	earliest := localindex.Position{StartedAt: max(s.query.From-localindex.GetMaxDuration(class), 0)}
	s.scanPage(class, max(s.formatKey(class, earliest), s.formatKey(class, s.query.After)+"\x00"), maxScannedEntries)
}

func (s *search) formatKey(class int, position localindex.Position) string {
	return localindex.FormatBroadcastKey(s.query.Stream, class, position)
}

func (s *search) scanPage(class int, from string, remainingCount int) {
	end := min(s.formatKey(class, localindex.Position{StartedAt: s.query.To}), s.formatKey(class, s.reply.Through)+"\x00")
	if from >= end {
		s.scanClass(class + 1)
		return
	}
	s.node.Lease.ScanLocalKeys(from, end, scanPageSize, func(entries []env.KeyValue, err error) {
		if err != nil {
			return // Other acceptors answer.
		}
		s.env.Metrics.Add(scannedCounter, len(entries))
		found, hasMore := candidates{Through: endPosition}, len(entries) == scanPageSize
		for _, stored := range entries {
			entry := localindex.DecodeBroadcastEntry(stored)
			if s.query.overlaps(entry.Position.StartedAt, entry.EndedAt) && s.query.matchesStream(entry.Stream) {
				found.Entries = append(found.Entries, entry)
			}
			if hasMore && remainingCount == scanPageSize {
				found.Through = entry.Position
			}
		}
		s.reply.merge(found, s.query.MaxCount)
		if hasMore {
			s.env.AfterFunc(0, func() { s.scanPage(class, entries[len(entries)-1].Key+"\x00", remainingCount-scanPageSize) })
		} else {
			s.scanClass(class + 1)
		}
	})
}
