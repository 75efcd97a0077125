package publish

import "github.com/covey-live/baton/protocol"

const (
	// maxWindowBytes lets a backlog catch up at 35 times 6 Mbps when a commit takes 80 ms, and
	// puts at most 17 ms of a 1 Gbps link ahead of the live streams.
	maxWindowBytes = 2 << 20
	// Once the node holds burstNodeBytes, as with many backlogs at once, every window shrinks to
	// minWindowBytes. That is 0.7 s of a 6 Mbps stream, so it does not slow a live one.
	burstNodeBytes = 32 << 20
	minWindowBytes = 512 << 10
	// At maxNodeBytes each stream may have only one unacked chunk.
	maxNodeBytes = 256 << 20
	// chunkOverheadBytes charges a chunk for its headers and queue entries, so that tiny chunks
	// cannot evade the limits.
	chunkOverheadBytes = 512
)

type unackedChunk struct {
	end       protocol.Offset
	bytes     int
	writtenAt tick
}

// window lists the unacked chunks of a connection. It counts sizes, not offsets, because early
// data has offsets that nobody has checked yet.
type window struct {
	chunks []unackedChunk
	bytes  int
}

func (w *window) addChunk(header protocol.ChunkHeader, now tick) (addedBytes int) {
	addedBytes = int(header.Length) + chunkOverheadBytes
	w.chunks = append(w.chunks, unackedChunk{header.End(), addedBytes, now})
	w.bytes += addedBytes
	return addedBytes
}

func (w *window) releaseChunks(committed protocol.Offset) (releasedBytes int) {
	count := 0
	for ; count < len(w.chunks) && w.chunks[count].end <= committed; count++ {
		releasedBytes += w.chunks[count].bytes
	}
	w.chunks = append(w.chunks[:0], w.chunks[count:]...)
	w.bytes -= releasedBytes
	return releasedBytes
}

// isFull is false for an empty window, so a blocked writer is always woken by an ack of its own.
func (w *window) isFull(nodeBytes int) bool {
	switch {
	case nodeBytes >= maxNodeBytes:
		return w.bytes > 0
	case nodeBytes >= burstNodeBytes:
		return w.bytes >= minWindowBytes
	default:
		return w.bytes >= maxWindowBytes
	}
}
