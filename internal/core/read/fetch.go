package read

import (
	"errors"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxFetchBytes limits the range of one fetch. A replica holds each reply in memory until it is sent.
	maxFetchBytes = 1 << 20
	// maxReadBytes lets a store return that whole range even if its first chunk starts before it.
	maxReadBytes = maxFetchBytes + protocol.MaxPayloadBytes
	// maxBatchChunks keeps the headers of tiny chunks, at 640 KiB, from exceeding the size of a message.
	maxBatchChunks = 1 << 14
	// maxBulkFetches bounds the replies in flight to a node at 32 MiB. Further fetches queue.
	maxBulkFetches = 32
	// minBulkFetches take targetFetchTime at 17 Mbit/s, and maxBulkFetches at 270 Mbit/s.
	minBulkFetches  = 2
	targetFetchTime = fetchTimeout / 4
	// An urgent fetch fills a gap behind the live end of a stream, typically one or two chunks after
	// a handoff. It never queues behind historical reads.
	maxUrgentBytes   = 1 << 20
	maxUrgentFetches = 128
	// fetchTimeout only ends a fetch whose every source is silent; hedging covers a single one.
	fetchTimeout = 4 * time.Second
)

// SegmentRange is the offsets [From, End) of one segment. They must be committed in that segment.
type SegmentRange struct {
	Stream  string            `cbor:"1,keyasint"`
	Segment record.Descriptor `cbor:"2,keyasint"`
	From    protocol.Offset   `cbor:"3,keyasint"`
	End     protocol.Offset   `cbor:"4,keyasint"`
}

// GetKey returns the key of the segment.
func (r SegmentRange) GetKey() record.SegmentKey {
	return record.SegmentKey{Stream: r.Stream, ID: r.Segment.ID}
}

// limitLength returns the prefix of r that one fetch reads.
func (r SegmentRange) limitLength() SegmentRange {
	r.End = min(r.End, r.From+maxFetchBytes)
	return r
}

// OnDamagedCopy registers observer for each read that finds this node's copy of a segment corrupt,
// or shorter than its sealed end. The descriptor is the reader's, and may be open or obsolete.
func (s *Service) OnDamagedCopy(observer func(stream string, segment record.Descriptor)) {
	s.damageObservers = append(s.damageObservers, observer)
}

// FetchChunks returns a non-empty, verified prefix of source, starting with the chunk that contains
// source.From. It asks the replicas, nearest first, and then the archive, and bypasses caches and
// relays. The caller bounds its concurrent calls. The error has protocol.CodeUnavailable.
func (s *Service) FetchChunks(source SegmentRange, done func([]protocol.Chunk, error)) {
	runFetch(s, source, s.listFetchAttempts(source, false), done)
}

// loadChunks is FetchChunks for readers: concurrent calls share one fetch, whose result is cached.
// The result may extend past source.End.
func (st *stream) loadChunks(source SegmentRange, mayUseRelay bool, done func([]protocol.Chunk, error)) {
	s := st.service
	st.fetches[source.From] = append(st.fetches[source.From], done)
	if len(st.fetches[source.From]) > 1 {
		return
	}
	isUrgent := st.isUrgent(source)
	listAttempts := func(source SegmentRange) []fetchAttempt { return s.listFetchAttempts(source, isUrgent) }
	s.getLimiter(isUrgent).runTask(func(release func()) {
		startedAt, attempts := s.env.Now(), listAttempts(source)
		if mayUseRelay {
			attempts = st.prependRelayAttempt(attempts, source, isUrgent)
		}
		attempts = append(attempts, listRelocationAttempts(st, source, listAttempts)...)
		runFetch(s, source, attempts, func(chunks []protocol.Chunk, err error) {
			if !isUrgent && !s.hasNearbyReplica(source.Segment) {
				s.adjustBulkLimit(s.env.Now() - startedAt)
			}
			release()
			st.completeFetch(source.From, chunks, err)
		})
	})
}

func (st *stream) isUrgent(source SegmentRange) bool {
	return st.follower != nil && max(st.watermark, source.End)-source.From <= maxUrgentBytes
}

func (s *Service) getLimiter(isUrgent bool) *limiter {
	if isUrgent {
		return &s.urgentFetches
	}
	return &s.bulkFetches
}

// adjustBulkLimit keeps the median duration of wide-area fetches at targetFetchTime or below. Replies
// that queue for longer are hedged and then time out, and their duplicates keep the link saturated.
func (s *Service) adjustBulkLimit(fetchTime time.Duration) {
	if slots := &s.bulkFetches; fetchTime <= targetFetchTime {
		slots.slotCount = min(slots.slotCount+1, maxBulkFetches)
	} else if !slots.hasFreeSlot() {
		slots.slotCount = max(slots.slotCount-1, minBulkFetches)
	}
}

func (st *stream) completeFetch(from protocol.Offset, chunks []protocol.Chunk, err error) {
	if err == nil {
		st.service.fetchedChunks.insertChunks(st.name, chunks, st.env.Now())
	}
	callbacks := st.fetches[from]
	delete(st.fetches, from)
	for _, done := range callbacks {
		done(chunks, err)
	}
}

func runFetch[T any](s *Service, source SegmentRange, attempts []attempt[[]T], done func([]T, error)) {
	s.env.Metrics.Add(fetchesCounter, 1)
	runHedged(s.env, attempts, func(result []T, isFinal bool) {
		if isFinal && len(result) > 0 {
			done(result, nil)
			return
		}
		s.env.Metrics.Add(failedFetchesCounter, 1)
		done(nil, protocol.Errorf(protocol.CodeUnavailable, "no copy of offset %d of segment %s is readable: replicas=%v, archived=%t",
			source.From, source.GetKey(), s.sortReplicas(source.Segment), source.Segment.Archived))
	})
}

type fetchAttempt = attempt[[]protocol.Chunk]

func (s *Service) listFetchAttempts(source SegmentRange, isUrgent bool) []fetchAttempt {
	nodes := s.sortReplicas(source.Segment)
	// A gap in the live chunks often means that the writer has failed, which heartbeats show later.
	if isUrgent && len(nodes) > 1 && nodes[0] == source.Segment.Replicas[0].Node && !s.isNearby(nodes[0]) {
		nodes[0], nodes[1] = nodes[1], nodes[0]
	}
	var attempts []fetchAttempt
	for _, node := range nodes {
		attempts = append(attempts, s.newFetchAttempt(node, fetchRequest{Source: source}, isUrgent))
	}
	if archive := s.dependencies.Archive; archive != nil && source.Segment.Archived {
		attempts = append(attempts, fetchAttempt{fetchTimeout, func(done func([]protocol.Chunk, bool)) {
			archive.Read(source.limitLength(), maxReadBytes, func(chunks []protocol.Chunk, err error) { done(chunks, err == nil && len(chunks) > 0) })
		}})
	}
	return attempts
}

func (st *stream) prependRelayAttempt(direct []fetchAttempt, source SegmentRange, isUrgent bool) []fetchAttempt {
	s := st.service
	relay, found := st.findRelay()
	if !found || len(direct) == 0 || s.hasNearbyReplica(source.Segment) {
		return direct
	}
	relayed := s.newFetchAttempt(relay, fetchRequest{Source: source, IsForRelay: true}, isUrgent)
	relayed.hedgeDelay += direct[0].hedgeDelay
	return append([]fetchAttempt{relayed}, direct...)
}

func (s *Service) newFetchAttempt(node topology.NodeID, request fetchRequest, isUrgent bool) fetchAttempt {
	var message env.Message = &request
	if isUrgent {
		message = (*urgentFetchRequest)(&request)
	}
	return fetchAttempt{s.getHedgeDelay(node, isUrgent), func(done func([]protocol.Chunk, bool)) {
		env.Call(s.env.Router, node, message, fetchTimeout, func(_ env.Sender, reply chunkReply, err error) {
			if err != nil {
				done(nil, false)
				return
			}
			done(reply.getChunks(), len(reply.getChunks()) > 0)
		})
	}}
}

func (s *Service) serveUrgentFetch(from env.Sender, request *urgentFetchRequest, respond func(*urgentFetchReply)) {
	s.serveFetch(from, (*fetchRequest)(request), func(reply *fetchReply) { respond(&urgentFetchReply{reply.chunkList}) })
}

func (s *Service) serveFetch(_ env.Sender, request *fetchRequest, respond func(*fetchReply)) {
	source := request.Source
	sendChunks := func(chunks []protocol.Chunk, _ error) {
		respond(&fetchReply{chunkList{sliceChunks(chunks, source.From, source.End)}})
	}
	if !request.IsForRelay {
		s.readLocalCopy(source, sendChunks)
		return
	}
	runRequest(s, source.Stream, sendChunks, func(st *stream, done func([]protocol.Chunk, error)) {
		if chunks := st.findCachedChunks(source.From, source.End); len(chunks) > 0 || !st.canRelay(source) {
			done(chunks, nil)
			return
		}
		st.loadChunks(source, false, done)
	})
}

// canRelay reports that a fetch of source would not wait for a slot. The requesting node holds one of
// its own, so busy nodes that queued each other's requests would deadlock.
func (st *stream) canRelay(source SegmentRange) bool {
	slots := st.service.getLimiter(st.isUrgent(source))
	return len(slots.queue) == 0 && (slots.hasFreeSlot() || len(st.fetches[source.From]) > 0)
}

func (s *Service) readLocalCopy(source SegmentRange, done func([]protocol.Chunk, error)) {
	s.dependencies.Chunks.Read(source.GetKey(), source.From, source.limitLength().End, maxReadBytes, func(chunks []protocol.Chunk, err error) {
		s.reportDamage(source, err)
		// The clone keeps a cache from retaining the chunks that are cut off.
		done(slices.Clone(sliceChunks(chunks, source.From, source.End)), err)
	})
}

// reportDamage notifies the observers if err shows that the local copy needs repair.
// The copy of an open segment may lag without being damaged.
func (s *Service) reportDamage(source SegmentRange, err error) {
	isShort := errors.Is(err, env.ErrNotStored) && source.Segment.End != 0
	if !isShort && !errors.Is(err, env.ErrCorrupt) {
		return
	}
	s.env.Metrics.Add(damagedCopiesCounter, 1)
	for _, observer := range s.damageObservers {
		observer(source.Stream, source.Segment)
	}
}
