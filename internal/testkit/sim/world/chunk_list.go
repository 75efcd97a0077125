package world

import (
	"iter"
	"slices"
	"sort"

	"github.com/covey-live/baton/protocol"
)

type storedChunk struct {
	protocol.Chunk
	isCorrupt bool
	// isKnownCorrupt is set once this boot has read the payload and found the corruption.
	isKnownCorrupt bool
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

// iterateContiguous yields chunks from the one that contains from, up to end, a gap or a chunk
// known to be corrupt. With verify, it detects the corruption of the chunks that it visits.
func (l chunkList) iterateContiguous(from, end protocol.Offset, verify bool) iter.Seq[protocol.Chunk] {
	return func(yield func(protocol.Chunk) bool) {
		index, _ := l.findChunk(from)
		for next := from; next < end && index < len(l) && l[index].Offset <= next; index++ {
			stored := &l[index]
			stored.isKnownCorrupt = stored.isKnownCorrupt || verify && stored.isCorrupt
			if stored.isKnownCorrupt || !yield(stored.Chunk) {
				return
			}
			next = stored.End()
		}
	}
}
