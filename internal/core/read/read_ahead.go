package read

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// initialReadAheadBytes covers an HLS segment of 2 s at 6 Mbps, with room for its keyframe.
	initialReadAheadBytes = 3 << 20
	// maxReadAheadBytes lets one reader reach 2.2 Gbit/s at a round trip of 120 ms.
	maxReadAheadBytes = maxBulkWindowBytes
	// nodeReadAheadBytes is divided among the readers of a node. It leaves room in the cache for the
	// overhead of chunks, and for what readers fetched before their share fell.
	nodeReadAheadBytes = maxUnreadBytes * 3 / 4
	// A window is readAheadGrowth times the bytes read in the last readAheadPeriod. It thus
	// triples in each round trip, and settles at what its reader takes in 1 s.
	readAheadGrowth = 3
	readAheadPeriod = time.Second / readAheadGrowth
	// readAheadLifetime is how long a window outlives its last read.
	readAheadLifetime = fetchedChunkLifetime / 2
	// maxReadAheadRanges bounds the ranges that one read examines. A range is a fetch or a gap.
	maxReadAheadRanges = maxReadAheadBytes / maxFetchBytes
	// descriptorPrefetchDistance is the number of small segments that a reader passes during the two
	// round trips that list a page, and that it then reads ahead.
	descriptorPrefetchDistance = 3 * maxReadAheadRanges
)

// CloseRead releases the read-ahead of a reader whose next Read would have started at from. The
// nearest fetches continue, because an HLS reply inspects its range and then reads it again.
func (s *Service) CloseRead(name string, from protocol.Offset) {
	st := s.streamsByName[name]
	if st == nil {
		return
	}
	end := from + protocol.Offset(st.takeWindow(from).value)
	for _, f := range slices.Clone(st.fetches) {
		if len(f.waiters) == 0 && from+initialReadAheadBytes <= f.next && f.next < end {
			f.stop()
		}
	}
}

// HasBacklog reports that from is too far behind the live end of a stream for pushes to deliver it.
func (s *Service) HasBacklog(name string, from protocol.Offset) bool {
	st := s.streamsByName[name]
	return st != nil && st.hasBacklog(from)
}

func (st *stream) hasBacklog(from protocol.Offset) bool {
	return st.watermark-min(from, st.watermark) > maxUrgentBytes
}

// getReadAheadEnd excludes the live end of the stream for a following reader.
func (st *stream) getReadAheadEnd(from, end protocol.Offset) protocol.Offset {
	if end == NoEnd && !st.hasBacklog(from) {
		return st.record.SealedEnd
	}
	return min(end, st.watermark)
}

func (st *stream) takeWindow(from protocol.Offset) decayingSum {
	window, found := st.windows[from]
	if !found {
		return decayingSum{initialReadAheadBytes, st.env.Now()}
	}
	delete(st.windows, from)
	st.service.readAheadBytes -= window.value
	st.service.readAheadCount--
	return window
}

// moveWindow moves the window at from to next, for a read that stops at end, and
// returns its length.
func (st *stream) moveWindow(from, next, end protocol.Offset) (byteCount int) {
	s, now, window := st.service, st.env.Now(), st.takeWindow(from)
	end = st.getReadAheadEnd(next, end)
	if next >= end {
		return maxFetchBytes
	}
	byteCount = window.getValue(now, readAheadPeriod) + readAheadGrowth*int(next-from)
	if _, found := st.windows[next]; found {
		byteCount = max(byteCount, st.takeWindow(next).value)
	}
	shareBytes := max(nodeReadAheadBytes/(s.readAheadCount+1), nodeReadAheadBytes-s.readAheadBytes)
	byteCount = max(minFetchBytes, min(byteCount, shareBytes, int(min(maxReadAheadBytes, end-next))))
	st.windows[next] = decayingSum{byteCount, now}
	s.readAheadBytes += byteCount
	s.readAheadCount++
	return byteCount
}

func (st *stream) expireWindows(now time.Duration) {
	for from, window := range st.windows {
		if now-window.updatedAt >= readAheadLifetime {
			st.takeWindow(from)
		}
	}
}

// readAhead fetches what is neither cached nor requested of the windowBytes at from, below end.
func (st *stream) readAhead(from, end protocol.Offset, windowBytes int) {
	end = st.getReadAheadEnd(from, end)
	windowEnd, s := min(end, from+protocol.Offset(windowBytes)), st.service
	st.prefetchDescriptors(from)
	for range maxReadAheadRanges {
		from = s.fetchedChunks.findGap(st.cacheKey, from, windowEnd)
		if from >= windowEnd {
			return
		}
		if index := slices.IndexFunc(st.fetches, func(f *fetch) bool { return f.next <= from && from < f.source.End }); index >= 0 {
			from = st.fetches[index].source.End
			continue
		}
		source, found := st.findRange(from, end)
		// Waiting until the whole range is in the window avoids a short fetch after each read.
		source = source.shortenFetch(min(maxFetchBytes, max(windowBytes/2, minFetchBytes)))
		if !found || source.End > windowEnd || s.getLimiter(source, false).isWindowFull(s.env.Now()) {
			return
		}
		from = st.addFetch(source, true, true).source.End
	}
}

// prefetchDescriptors lists the next page once a read at from nears the end of st.descriptors.
func (st *stream) prefetchDescriptors(from protocol.Offset) {
	last := st.descriptors[max(0, len(st.descriptors)-descriptorPrefetchDistance):]
	if st.isPrefetchingDescriptors || len(last) == 0 {
		return
	}
	end := last[len(last)-1].End
	if from < last[0].Start || from >= end || end >= st.record.SealedEnd {
		return
	}
	if _, isInRecord := st.findRange(end, NoEnd); isInRecord {
		return
	}
	st.isPrefetchingDescriptors = true
	st.service.dependencies.Lease.ListDescriptors(st.name, end, descriptorPageSize, func(page []record.Descriptor, err error) {
		st.isPrefetchingDescriptors = false
		// Another read may have replaced the descriptors meanwhile.
		if count := len(st.descriptors); err == nil && count > 0 && st.descriptors[count-1].End == end {
			st.descriptors = slices.Concat(st.descriptors[max(0, count-descriptorPageSize):], page)
		}
	})
}
