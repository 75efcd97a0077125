package read

import (
	"container/list"
	"slices"
	"sort"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// Waiting readers get a pushed chunk at once. The cache serves those that are busy writing the
	// previous one: 32 MiB holds 3 s of 15 streams, or 0.2 s of 220 streams, at 6 Mbps.
	maxPushedBytes      = 32 << 20
	pushedChunkLifetime = 3 * time.Second
	// The HLS players of a stream request a segment within a few target durations of each other.
	maxFetchedBytes      = 32 << 20
	fetchedChunkLifetime = 15 * time.Second
	// maxUnreadBytes bounds, in addition, the fetched chunks that their reader has yet to take.
	maxUnreadBytes = 96 << 20
	// chunkOverheadBytes accounts for the header and bookkeeping of a cached chunk.
	chunkOverheadBytes = 256
)

// chunkCache holds committed chunks. Unread ones have a limit of their own, so that a fast reader
// does not evict what was fetched for a slow one.
type chunkCache struct {
	lifetime time.Duration
	// runs holds the runs of each stream. They may overlap, but both their starts and their ends
	// strictly ascend.
	runs         map[string][]*cachedRun
	read, unread evictionQueue
}

// evictionQueue holds runs, oldest first.
type evictionQueue struct {
	runs                list.List
	usedBytes, maxBytes int
}

// cachedRun is a non-empty sequence of contiguous chunks.
type cachedRun struct {
	stream     string
	chunks     []protocol.Chunk
	start, end protocol.Offset
	expiresAt  time.Duration
	queue      *evictionQueue
	element    *list.Element
}

// newChunkCache returns a cache that counts every chunk as read if maxUnreadBytes is 0.
func newChunkCache(maxReadBytes, maxUnreadBytes int, lifetime time.Duration) *chunkCache {
	return &chunkCache{
		lifetime: lifetime, runs: map[string][]*cachedRun{},
		read: evictionQueue{maxBytes: maxReadBytes}, unread: evictionQueue{maxBytes: maxUnreadBytes},
	}
}

func (c *chunkCache) countBytes() int { return c.read.usedBytes + c.unread.usedBytes }

func (q *evictionQueue) addRun(run *cachedRun, expiresAt time.Duration) {
	run.queue, run.element, run.expiresAt = q, q.runs.PushBack(run), expiresAt
	q.usedBytes += run.countBytes()
}

func (q *evictionQueue) removeRun(run *cachedRun) {
	q.runs.Remove(run.element)
	q.usedBytes -= run.countBytes()
}

func (r *cachedRun) countBytes() int { return int(r.end-r.start) + len(r.chunks)*chunkOverheadBytes }

// insertChunks retains chunks, which must be contiguous and not empty.
func (c *chunkCache) insertChunks(stream string, chunks []protocol.Chunk, now time.Duration) {
	run := &cachedRun{stream: stream, chunks: chunks, start: chunks[0].Offset, end: getEnd(chunks)}
	if covering := c.findRun(stream, run.start); covering != nil && covering.end >= run.end {
		return
	}
	index := c.countRunsBelow(stream, run.start)
	for index < len(c.runs[stream]) && c.runs[stream][index].end <= run.end {
		c.removeRun(c.runs[stream][index])
	}
	c.runs[stream] = slices.Insert(c.runs[stream], index, run)
	queue := &c.unread
	if queue.maxBytes == 0 {
		queue = &c.read
	}
	queue.addRun(run, now+c.lifetime)
	c.evictRuns(now)
}

// markRead records that a reader has taken the runs that end within chunks.
func (c *chunkCache) markRead(stream string, chunks []protocol.Chunk, now time.Duration) {
	if len(chunks) == 0 {
		return
	}
	for _, run := range slices.Backward(c.runs[stream][:c.countRunsBelow(stream, getEnd(chunks))]) {
		if run.end <= chunks[0].Offset {
			break
		}
		if run.end <= getEnd(chunks) && run.queue == &c.unread {
			c.unread.removeRun(run)
			c.read.addRun(run, now+c.lifetime)
		}
	}
	c.evictRuns(now)
}

// findGap returns the first offset from from that is not cached, or any that is at least end.
func (c *chunkCache) findGap(stream string, from, end protocol.Offset) protocol.Offset {
	for _, run := range c.runs[stream][max(0, c.countRunsBelow(stream, from+1)-1):] {
		if from >= end || run.start > from {
			break
		}
		from = max(from, run.end)
	}
	return from
}

// findGapEnd returns the start of the first run above from, or end if that is lower.
func (c *chunkCache) findGapEnd(stream string, from, end protocol.Offset) protocol.Offset {
	if index := c.countRunsBelow(stream, from+1); index < len(c.runs[stream]) {
		return min(end, c.runs[stream][index].start)
	}
	return end
}

// findChunks returns contiguous chunks below end, starting with the one that contains from.
// It stops at a missing chunk, or once it has maxFetchBytes or maxBatchChunks.
func (c *chunkCache) findChunks(stream string, from, end protocol.Offset) []protocol.Chunk {
	var chunks []protocol.Chunk
	for end = from + min(end-from, maxFetchBytes); from < end && len(chunks) < maxBatchChunks; from = getEnd(chunks) {
		run := c.findRun(stream, from)
		if run == nil {
			break
		}
		chunks = append(chunks, sliceChunks(run.chunks, from, end)...)
	}
	return sliceChunks(chunks, 0, end)
}

func (c *chunkCache) evictRuns(now time.Duration) {
	for _, queue := range []*evictionQueue{&c.read, &c.unread} {
		for queue.runs.Len() > 0 {
			oldest := queue.runs.Front().Value.(*cachedRun)
			if queue.usedBytes <= queue.maxBytes && now < oldest.expiresAt {
				break
			}
			c.removeRun(oldest)
		}
	}
}

// findRun returns the run that contains offset and extends farthest, or nil.
func (c *chunkCache) findRun(stream string, offset protocol.Offset) *cachedRun {
	if count := c.countRunsBelow(stream, offset+1); count > 0 && offset < c.runs[stream][count-1].end {
		return c.runs[stream][count-1]
	}
	return nil
}

func (c *chunkCache) countRunsBelow(stream string, offset protocol.Offset) int {
	runs := c.runs[stream]
	return sort.Search(len(runs), func(index int) bool { return runs[index].start >= offset })
}

func (c *chunkCache) removeRun(run *cachedRun) {
	index := c.countRunsBelow(run.stream, run.start)
	c.runs[run.stream] = slices.Delete(c.runs[run.stream], index, index+1)
	if len(c.runs[run.stream]) == 0 {
		delete(c.runs, run.stream)
	}
	run.queue.removeRun(run)
}

// sliceChunks returns the first chunks that overlap [from, end), as many as fit in one message.
func sliceChunks(chunks []protocol.Chunk, from, end protocol.Offset) []protocol.Chunk {
	chunks = chunks[:sort.Search(len(chunks), func(index int) bool { return chunks[index].Offset >= end })]
	chunks = chunks[sort.Search(len(chunks), func(index int) bool { return chunks[index].End() > from }):]
	chunks = chunks[:sort.Search(len(chunks), func(index int) bool { return chunks[index].End()-chunks[0].Offset > maxBatchBytes })]
	return chunks[:min(len(chunks), maxBatchChunks)]
}

func getEnd(chunks []protocol.Chunk) protocol.Offset { return chunks[len(chunks)-1].End() }
