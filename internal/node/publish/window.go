package publish

import (
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// maxWindowBytes lets a backlog catch up at 35 times 6 Mbps when a commit takes 80 ms.
	maxWindowBytes = 2 << 20
	// Whatever the load, an established session may have reservedTicks of its mean bitrate unacked,
	// so only a backlog needs the shared window. The mean is over rateTicks without contention.
	reservedTicks = 7
	rateTicks     = 20
	// minReservedBytes carries 6 Mbps at a commit latency of 350 ms, until the bitrate is known.
	minReservedBytes = 256 << 10
	// probationReservedBytes is 1 s of 200 kbps, and 40 ms of 6 Mbps. Holding back a stream that
	// needs less would free no bandwidth.
	probationReservedBytes = 32 << 10
	// At maxNodeBytes each stream may have only one unacked chunk.
	maxNodeBytes = 256 << 20
	// chunkOverheadBytes charges a chunk for its headers and queue entries, so that tiny chunks
	// cannot evade the limits.
	chunkOverheadBytes = 512
)

type unackedChunk struct {
	end       protocol.Offset
	bytes     int
	writtenAt time.Time
	// isShared says that the chunk is also charged to the node's sharedWindow.
	isShared bool
}

// window lists the unacked chunks of a connection. It counts sizes, not offsets, because early
// data has offsets that nobody has checked yet.
type window struct {
	chunks []unackedChunk
	bytes  int
	// tickBytes counts the bytes released since the last tick.
	tickBytes, meanTickBytes int
}

func (w *window) addChunk(chunk unackedChunk) {
	w.chunks = append(w.chunks, chunk)
	w.bytes += chunk.bytes
}

func (w *window) releaseChunks(committed protocol.Offset, onRelease func(unackedChunk)) {
	count := 0
	for ; count < len(w.chunks) && w.chunks[count].end <= committed; count++ {
		w.bytes -= w.chunks[count].bytes
		w.tickBytes += w.chunks[count].bytes
		onRelease(w.chunks[count])
	}
	w.chunks = append(w.chunks[:0], w.chunks[count:]...)
}

func (w *window) recordTick(isContended bool) {
	if !isContended {
		w.meanTickBytes += (w.tickBytes - w.meanTickBytes) / rateTicks
	}
	w.tickBytes = 0
}

func (w *window) hasReservation(chunkBytes int, isOnProbation bool) bool {
	if isOnProbation {
		return w.bytes+chunkBytes <= probationReservedBytes
	}
	return w.bytes < max(minReservedBytes, reservedTicks*w.meanTickBytes)
}

// isFull is false for an empty window, so a blocked writer is always woken by an ack of its own.
func (w *window) isFull(nodeBytes int) bool {
	return w.bytes >= maxWindowBytes || nodeBytes >= maxNodeBytes && w.bytes > 0
}
