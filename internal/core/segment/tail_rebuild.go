package segment

import (
	"slices"

	"github.com/covey-live/baton/protocol"
)

// SetResentChunks lets ReadTail, even a pending one, take payloads from chunks. They must be the early data of a
// session that the record of the segment names (S4). See journal/rebuilt-tails.md.
func (r *Recovery) SetResentChunks(chunks []protocol.Chunk) {
	r.resent = chunks
	r.rebuildTail()
}

// rebuildTail finishes pendingRead if resent has the payloads of all the remaining tail.
func (r *Recovery) rebuildTail() (isRebuilt bool) {
	read := r.pendingRead
	if read == nil || read.isFinished || r.result == nil || len(r.resent) == 0 || r.resent[len(r.resent)-1].End() < r.result.End {
		return false
	}
	page := attachPayloads(r.replies[r.longestIndex].UncommittedHeaders, r.resent, read.from)
	if page == nil {
		r.pendingRead = nil // Later chunks cannot change that.
		return false
	}
	r.env.Metrics.Add(&rebuiltTails, 1)
	r.resendTimer.Stop()
	r.isTailBusy = false
	r.postResult(read, page, nil)
	return true
}

// attachPayloads returns the chunks of the stored headers that start at from, or nil unless resent has all their payloads.
func attachPayloads(stored []protocol.ChunkHeader, resent []protocol.Chunk, from protocol.Offset) (page []protocol.Chunk) {
	storedIndex := slices.IndexFunc(stored, func(header protocol.ChunkHeader) bool { return header.Offset == from })
	resentIndex := slices.IndexFunc(resent, func(chunk protocol.Chunk) bool { return chunk.Offset == from })
	if storedIndex < 0 || resentIndex < 0 || len(resent)-resentIndex < len(stored)-storedIndex {
		return nil
	}
	for index, header := range stored[storedIndex:] {
		chunk := resent[resentIndex+index]
		if chunk.Offset != header.Offset || chunk.Length != header.Length || chunk.CRC != header.CRC { // S4: the same payload
			return nil
		}
		page = append(page, protocol.Chunk{ChunkHeader: header, Payload: chunk.Payload}) // S4: the stored header
	}
	return page
}
