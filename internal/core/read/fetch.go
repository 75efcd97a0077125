package read

import (
	"container/list"
	"errors"
	"slices"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// An urgent fetch fills a gap behind the live end of a stream, typically one or two chunks after
	// a handoff. It never queues behind historical reads.
	maxUrgentBytes = 1 << 20
	// initialChunkBytes, a keyframe at 6 Mbps, is the assumed chunk length of a stream not yet read.
	initialChunkBytes = 256 << 10
	// minArchiveFetchBytes keeps the latency of a request from dominating the time of an archive read.
	minArchiveFetchBytes = 512 << 10
)

var errCanceled = protocol.Errorf(protocol.CodeUnavailable, "the read was canceled")

// fetch brings one range into the cache, for all readers of this node.
type fetch struct {
	stream *stream
	source SegmentRange
	// next is the first offset that has not arrived. All waiters wait for it.
	next    protocol.Offset
	waiters []*fetchWait
	addedAt time.Duration

	mode         fetchMode
	mayUseRelay  bool
	chargedBytes int
	// queueElement is not nil while the fetch is in its limiter's queue.
	queueElement *list.Element
	running      runningAttempt
}

// fetchWait lets the owner of a request cancel the fetch that the request waits for.
type fetchWait struct {
	// fetch and done are nil except during a wait.
	fetch      *fetch
	done       func([]protocol.Chunk, error)
	isCanceled bool
	// isReadAhead is set by a relay whose requester accepts failureReadAheadRefused.
	isReadAhead bool
}

// loadChunks calls done as soon as the chunk at source.From has arrived, with the chunks that came
// with it. They may extend past source.End. If done gets no chunk and no error, the fetch has ended
// early, and the caller tries again.
func (w *fetchWait) loadChunks(st *stream, source SegmentRange, mayUseRelay bool, done func([]protocol.Chunk, error)) {
	if w.isCanceled {
		done(nil, errCanceled)
		return
	}
	w.fetch, w.done = st.findFetch(source.From), done
	if w.fetch == nil {
		if !st.isUrgent(source) {
			source = source.shortenFetch(st.service.getLimiter(source, false).getFetchBytes(st.env.Now()))
		}
		w.fetch = st.addFetch(source, w.isReadAhead, mayUseRelay)
	}
	w.fetch.waiters = append(w.fetch.waiters, w)
}

func (w *fetchWait) complete(chunks []protocol.Chunk, err error) {
	done := w.done
	w.fetch, w.done = nil, nil
	if errors.Is(err, failureReadAheadRefused) && !w.isReadAhead {
		err = nil
	}
	done(chunks, err)
}

// cancel fails the current and all later waits, and stops a fetch that has no other waiter.
func (w *fetchWait) cancel() {
	w.isCanceled = true
	f := w.fetch
	if f == nil || !slices.Contains(f.waiters, w) {
		return
	}
	f.waiters = slices.DeleteFunc(f.waiters, func(other *fetchWait) bool { return other == w })
	if len(f.waiters) == 0 {
		f.stop()
	}
	f.stream.env.Post(func() { w.complete(nil, errCanceled) })
}

// shortenFetch returns a prefix of r of about maxBytes.
func (r SegmentRange) shortenFetch(maxBytes int) SegmentRange {
	if len(r.Segment.Replicas) == 0 {
		maxBytes = max(maxBytes, minArchiveFetchBytes)
	}
	return r.limitLength(maxBytes)
}

func (st *stream) findFetch(next protocol.Offset) *fetch {
	if index := slices.IndexFunc(st.fetches, func(f *fetch) bool { return f.next == next }); index >= 0 {
		return st.fetches[index]
	}
	return nil
}

// addFetch fetches source up to the first offset that is cached or that another fetch brings.
func (st *stream) addFetch(source SegmentRange, isReadAhead, mayUseRelay bool) *fetch {
	source.End = st.service.fetchedChunks.findGapEnd(st.cacheKey, source.From, source.End)
	for _, other := range st.fetches {
		if other.next > source.From {
			source.End = min(source.End, other.next)
		}
	}
	f := &fetch{stream: st, source: source.limitLength(maxFetchBytes), next: source.From, mode: streamedFetch, mayUseRelay: mayUseRelay, addedAt: st.env.Now()}
	if st.isUrgent(source) {
		f.mode = urgentFetch
	} else if isReadAhead {
		f.mode = readAheadFetch
	}
	f.chargedBytes = max(int(f.source.End-f.source.From), st.chunkBytes, minFetchBytes)
	st.fetches = append(st.fetches, f)
	st.service.getLimiter(f.source, f.mode == urgentFetch).addFetch(f)
	return f
}

func (st *stream) isUrgent(source SegmentRange) bool {
	return st.follower != nil && max(st.watermark, source.End)-source.From <= maxUrgentBytes
}

func (s *Service) getLimiter(source SegmentRange, isUrgent bool) *limiter {
	switch {
	case len(source.Segment.Replicas) == 0:
		return &s.archiveFetches
	case isUrgent:
		return &s.urgentFetches
	default:
		return &s.bulkFetches
	}
}

func (f *fetch) start() {
	st, s, mode := f.stream, f.stream.service, f.mode
	listAttempts := func(source SegmentRange) []fetchAttempt {
		return s.listFetchAttempts(source, mode, purposeRead, st.isLagging)
	}
	attempts := listAttempts(f.source)
	if f.mayUseRelay {
		attempts = st.prependRelayAttempt(attempts, f.source, mode)
	}
	f.running = runFetch(s, f.source, append(attempts, listRelocationAttempts(st, f.source, listAttempts)...), f.handlePiece)
}

func (f *fetch) handlePiece(received piece, err error) {
	st := f.stream
	// A download that late pieces of another have overtaken would spend its next turns on duplicates.
	isRunning := received.rest != nil && getEnd(received.chunks) >= f.next
	if isRunning {
		f.running, received.rest.onPiece = received.rest, f.handlePiece
	} else {
		f.stop()
	}
	if len(received.chunks) > 0 {
		st.deliverChunks(received.chunks, append(slices.Clone(st.fetches), f))
	}
	if !isRunning {
		f.releaseWaiters(err)
	}
}

func (st *stream) deliverChunks(chunks []protocol.Chunk, fetches []*fetch) {
	start, end := chunks[0].Offset, getEnd(chunks)
	st.chunkBytes = int(end-start) / len(chunks)
	st.service.fetchedChunks.insertChunks(st.cacheKey, chunks, st.env.Now())
	for _, fetches := range []*limiter{&st.service.bulkFetches, &st.service.archiveFetches} {
		fetches.fetchedBytes.add(int(end-start), st.env.Now(), readAheadPeriod)
	}
	advanceFetches(chunks, fetches)
}

// advanceFetches advances each of fetches whose next offset is in chunks. The chunk on the boundary
// of two ranges advances both.
func advanceFetches(chunks []protocol.Chunk, fetches []*fetch) {
	start, end := chunks[0].Offset, getEnd(chunks)
	var waiters []*fetchWait
	for _, f := range fetches {
		if start <= f.next && f.next < end {
			waiters, f.waiters, f.next = append(waiters, f.waiters...), nil, end
			willBeRefused := f.mode == readAheadFetch && f.source.checkReadAhead(chunks[len(chunks)-1].ChunkHeader) != nil
			if end >= f.source.End || willBeRefused {
				f.stop()
			}
		}
	}
	for _, waiter := range waiters {
		waiter.complete(chunks, nil)
	}
}

func (f *fetch) releaseWaiters(err error) {
	waiters := f.waiters
	f.waiters = nil
	for _, waiter := range waiters {
		waiter.complete(nil, err)
	}
}

// stop may be called more than once.
func (f *fetch) stop() {
	st := f.stream
	index := slices.Index(st.fetches, f)
	if index < 0 {
		return
	}
	st.fetches = slices.Delete(st.fetches, index, index+1)
	if f.running != nil {
		f.running.cancel()
	}
	st.service.getLimiter(f.source, f.mode == urgentFetch).removeFetch(f)
}
