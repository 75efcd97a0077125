package publish

import "github.com/covey-live/baton/protocol"

const (
	// maxWindowBytes lets a backlog catch up at 35 times 6 Mbps when a commit takes 80 ms.
	maxWindowBytes = 2 << 20
	// At maxNodeBytes each stream may have only one unacked chunk.
	maxNodeBytes = 256 << 20
	// chunkOverheadBytes charges a chunk for its headers and queue entries, so that tiny chunks
	// cannot evade the limits.
	chunkOverheadBytes = 512
)

type unackedChunk struct {
	end   protocol.Offset
	bytes int
}

// window lists the unacked chunks of a connection. It counts sizes, not offsets, because early
// data has offsets that nobody has checked yet.
type window struct {
	chunks []unackedChunk
	bytes  int
}

func (w *window) addChunk(chunk unackedChunk) {
	w.chunks = append(w.chunks, chunk)
	w.bytes += chunk.bytes
}

func (w *window) releaseChunks(committed protocol.Offset) (releasedBytes int) {
	count := 0
	for ; count < len(w.chunks) && w.chunks[count].end <= committed; count++ {
		w.bytes -= w.chunks[count].bytes
		releasedBytes += w.chunks[count].bytes
	}
	w.chunks = append(w.chunks[:0], w.chunks[count:]...)
	return releasedBytes
}

// isFull is false for an empty window, so a blocked writer is always woken by an ack of its own.
func (w *window) isFull(nodeBytes int) bool {
	return w.bytes >= maxWindowBytes || nodeBytes >= maxNodeBytes && w.bytes > 0
}
