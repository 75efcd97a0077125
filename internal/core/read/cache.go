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
	// chunkOverheadBytes accounts for the header and bookkeeping of a cached chunk.
	chunkOverheadBytes = 256
)

// chunkCache holds committed chunks, and evicts the oldest insertion first.
type chunkCache struct {
	maxBytes  int
	lifetime  time.Duration
	usedBytes int
	// runs holds the runs of each stream. They may overlap, but both their starts and their ends
	// strictly ascend.
	runs           map[string][]*cachedRun
	insertionOrder list.List
}

// cachedRun is a non-empty sequence of contiguous chunks.
type cachedRun struct {
	stream     string
	chunks     []protocol.Chunk
	start, end protocol.Offset
	expiresAt  time.Duration
	element    *list.Element
}

func newChunkCache(maxBytes int, lifetime time.Duration) *chunkCache {
	return &chunkCache{maxBytes: maxBytes, lifetime: lifetime, runs: map[string][]*cachedRun{}}
}

func (r *cachedRun) countBytes() int { return int(r.end-r.start) + len(r.chunks)*chunkOverheadBytes }

// insertChunks retains chunks, which must be contiguous and not empty.
func (c *chunkCache) insertChunks(stream string, chunks []protocol.Chunk, now time.Duration) {
	run := &cachedRun{stream: stream, chunks: chunks, start: chunks[0].Offset, end: getEnd(chunks), expiresAt: now + c.lifetime}
	if covering := c.findRun(stream, run.start); covering != nil && covering.end >= run.end {
		return
	}
	index := c.countRunsBelow(stream, run.start)
	for index < len(c.runs[stream]) && c.runs[stream][index].end <= run.end {
		c.removeRun(c.runs[stream][index])
	}
	c.runs[stream] = slices.Insert(c.runs[stream], index, run)
	run.element = c.insertionOrder.PushBack(run)
	c.usedBytes += run.countBytes()
	c.evictRuns(now)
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
	return chunks
}

func (c *chunkCache) evictRuns(now time.Duration) {
	for c.insertionOrder.Len() > 0 {
		oldest := c.insertionOrder.Front().Value.(*cachedRun)
		if c.usedBytes <= c.maxBytes && now < oldest.expiresAt {
			return
		}
		c.removeRun(oldest)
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
	c.insertionOrder.Remove(run.element)
	c.usedBytes -= run.countBytes()
}

// sliceChunks returns the first maxBatchChunks chunks that overlap [from, end).
func sliceChunks(chunks []protocol.Chunk, from, end protocol.Offset) []protocol.Chunk {
	chunks = chunks[:sort.Search(len(chunks), func(index int) bool { return chunks[index].Offset >= end })]
	chunks = chunks[sort.Search(len(chunks), func(index int) bool { return chunks[index].End() > from }):]
	return chunks[:min(len(chunks), maxBatchChunks)]
}

func getEnd(chunks []protocol.Chunk) protocol.Offset { return chunks[len(chunks)-1].End() }
