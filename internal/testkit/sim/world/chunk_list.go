package world

import (
	"iter"
	"slices"
	"sort"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

type storedChunk struct {
	protocol.Chunk
	isCorrupt bool
	// isKnownCorrupt is set once this boot has read the payload and found the corruption.
	isKnownCorrupt bool
	// hasFailedRead is set once a read has met Disk.HasReadErrors. The chunk is unreadable while both hold.
	hasFailedRead bool
	// sequence orders the chunk among all that its disk has written.
	sequence uint32
}

// chunkList is sorted by offset. It may have gaps, but no overlaps.
type chunkList []storedChunk

// findChunk returns the index of the first chunk that ends above offset, and whether that chunk
// contains offset.
func (l chunkList) findChunk(offset protocol.Offset) (int, bool) {
	index := sort.Search(len(l), func(index int) bool { return l[index].End() > offset })
	return index, index < len(l) && l[index].Offset <= offset
}

// insertChunk replaces the chunks that overlap chunk, and reports whether there were any.
func (l chunkList) insertChunk(chunk storedChunk) (chunkList, bool) {
	first, _ := l.findChunk(chunk.Offset)
	last := first
	for last < len(l) && l[last].Offset < chunk.End() {
		last++
	}
	return slices.Replace(l, first, last, chunk), last > first
}

// readDepth says how much of a chunk a request reads.
type readDepth int

const (
	readsIndex readDepth = iota
	readsCache
	readsDevice
)

// iterateContiguous yields the chunks of key from the one that contains from, up to end, a gap or a chunk
// known to be corrupt or unreadable. A read of the device detects that for the chunks that it visits.
func (d *Disk) iterateContiguous(key record.SegmentKey, from, end protocol.Offset, depth readDepth) iter.Seq[protocol.Chunk] {
	chunks, isDeviceRead := d.image.segments[key], depth == readsDevice || depth == readsCache && !d.CachesAllChunks
	return func(yield func(protocol.Chunk) bool) {
		index, _ := chunks.findChunk(from)
		for next := from; next < end && index < len(chunks) && chunks[index].Offset <= next; index++ {
			stored := &chunks[index]
			stored.hasFailedRead = d.HasReadErrors && (stored.hasFailedRead || isDeviceRead)
			stored.isKnownCorrupt = stored.isKnownCorrupt || isDeviceRead && stored.isCorrupt && !stored.hasFailedRead
			if stored.isKnownCorrupt || stored.hasFailedRead || !yield(stored.Chunk) {
				return
			}
			next = stored.End()
		}
	}
}

func (d *Disk) isUnreadable(key record.SegmentKey, offset protocol.Offset) bool {
	index, found := d.image.segments[key].findChunk(offset)
	return found && d.HasReadErrors && d.image.segments[key][index].hasFailedRead
}
