package read

import (
	"errors"
	"slices"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// OnDamagedCopy registers observer for each read that finds this node's copy of a segment corrupt,
// unreadable or shorter than its sealed end. The reader's descriptor may be open or obsolete.
func (s *Service) OnDamagedCopy(observer func(stream string, segment record.Descriptor)) {
	s.damageObservers = append(s.damageObservers, observer)
}

func (s *Service) serveUrgentFetch(_ env.Sender, request *urgentFetchRequest, respond func(*urgentFetchReply)) {
	sendChunks := func(chunks []protocol.Chunk, _ error) { respond(&urgentFetchReply{chunkList{chunks}}) }
	if request.IsForRelay {
		s.relayChunks(request.Source, false, sendChunks)
	} else {
		s.readLocalCopy(request.Source, sendChunks)
	}
}

// relayChunks gets a prefix of source for another node of this site.
func (s *Service) relayChunks(source SegmentRange, isReadAhead bool, done func([]protocol.Chunk, error)) (cancel func()) {
	wait := &fetchWait{isReadAhead: isReadAhead}
	runRequest(s, source.Stream, done, func(st *stream, done func([]protocol.Chunk, error)) { st.relayChunks(source, wait, done) })
	return wait.cancel
}

func (st *stream) relayChunks(source SegmentRange, wait *fetchWait, done func([]protocol.Chunk, error)) {
	handleChunks := func(chunks []protocol.Chunk, err error) {
		if len(chunks) == 0 && err == nil {
			st.relayChunks(source, wait, done)
			return
		}
		chunks = sliceChunks(chunks, source.From, source.End)
		st.service.fetchedChunks.markRead(st.cacheKey, chunks, st.env.Now())
		done(chunks, err)
	}
	switch chunks := st.findCachedChunks(source.From, source.End); {
	case len(chunks) > 0:
		handleChunks(chunks, nil)
	case st.canRelay(source):
		wait.loadChunks(st, source, false, handleChunks)
	default:
		done(nil, failureOverloaded)
	}
}

// canRelay reports that a fetch of source would not queue here, where busy nodes would wait for each
// other, nor on a full link, where the requester's hedge would duplicate it.
func (st *stream) canRelay(source SegmentRange) bool {
	if st.isUrgent(source) {
		return st.service.urgentFetches.canStart()
	}
	fetches := st.service.getLimiter(source, false)
	return fetches.canStart() && (!fetches.isWindowFull(st.env.Now()) || st.findFetch(source.From) != nil)
}

func (s *Service) readLocalCopy(source SegmentRange, done func([]protocol.Chunk, error)) {
	s.dependencies.Chunks.Read(source.GetKey(), source.From, source.limitLength(maxFetchBytes).End, maxBatchBytes, func(chunks []protocol.Chunk, err error) {
		s.reportDamage(source, err)
		// The clone keeps a cache from retaining the chunks that are cut off.
		done(slices.Clone(sliceChunks(chunks, source.From, source.End)), err)
	})
}

// reportDamage notifies the observers if err shows that the local copy needs repair.
// The copy of an open segment may lag without being damaged.
func (s *Service) reportDamage(source SegmentRange, err error) {
	isLagging := errors.Is(err, env.ErrNotStored) && source.Segment.End == 0
	if err == nil || isLagging || errors.Is(err, env.ErrQueueFull) {
		return
	}
	if !errors.Is(err, env.ErrNotStored) { // The copy may have lagged at the seal, or been archived or trimmed since.
		s.env.Metrics.Add(damagedCopiesCounter, 1)
	}
	for _, observer := range s.damageObservers {
		observer(source.Stream, source.Segment)
	}
}
