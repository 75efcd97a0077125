package livefirst

import (
	"sort"
	"time"

	"github.com/covey-live/baton/protocol"
)

// maxRecentBytes holds 44 s of 6 Mbps. If the live log falls further behind, it waits for the next keyframe.
const maxRecentBytes = 32 << 20

// input holds the newest chunks. They would otherwise be read from a spool, in turns with the oldest.
type input struct {
	// recent is contiguous, and ends at end. Offsets are positions.
	recent    []protocol.Chunk
	end       protocol.Offset
	writtenAt time.Duration
	// keyframe is the latest. Its Length is 0 before the first.
	keyframe protocol.ChunkHeader
	rate     rateMeter
}

func getWriteTime(header protocol.ChunkHeader) time.Duration {
	return time.Duration(header.Time) * time.Millisecond
}

func (in *input) addChunk(chunk protocol.Chunk) {
	in.recent, in.end, in.writtenAt = append(in.recent, chunk), chunk.End(), getWriteTime(chunk.ChunkHeader)
	in.rate.recordTotal(in.writtenAt, int64(in.end), inputHorizon)
	if chunk.Flags&protocol.FlagKeyframe != 0 {
		in.keyframe = chunk.ChunkHeader
	}
}

func (in *input) dropChunksBelow(position protocol.Offset) {
	for len(in.recent) > 0 && (in.recent[0].Offset < position || len(in.recent) > 1 && in.end-in.recent[0].Offset > maxRecentBytes) {
		in.recent[0] = protocol.Chunk{}
		in.recent = in.recent[1:]
	}
}

func (in *input) findChunk(position protocol.Offset) (chunk protocol.Chunk, found bool) {
	index := sort.Search(len(in.recent), func(index int) bool { return in.recent[index].Offset >= position })
	if index == len(in.recent) || in.recent[index].Offset != position {
		return protocol.Chunk{}, false
	}
	return in.recent[index], true
}
