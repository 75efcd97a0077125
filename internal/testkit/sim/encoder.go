package sim

import (
	"encoding/binary"
	"sort"
	"time"

	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/protocol"
)

const (
	// minChunkBytes holds a random number, which makes each payload unique.
	minChunkBytes       = 8
	keyframeProbability = 0.2
)

// encoder is the model of one session. It keeps every chunk, so that acks can be checked.
type encoder struct {
	cluster *Cluster
	stream  *oracle.Stream
	// keyGeneration is 0 for an encoder with a token.
	keyGeneration uint64

	// state has no session until the first token arrives.
	state           ingest.ResumeState
	firstTokenEpoch protocol.Epoch
	attempt         uint32

	// hasResumed is set by the first Resume, which determines the offset of the first chunk.
	hasResumed      bool
	chunks          []protocol.Chunk
	acked, produced protocol.Offset
	isEndRequested  bool
	// isInputStopped is set until the next chunk.
	isInputStopped bool
	liveEncoder
}

// produceChunk appends a chunk to the session, which must have resumed.
func (e *encoder) produceChunk(byteCount int) {
	payload := make([]byte, max(byteCount, minChunkBytes))
	binary.BigEndian.PutUint64(payload, e.cluster.Random.Uint64())
	e.appendChunk(protocol.NewChunk(e.produced, payload))
}

func (e *encoder) appendChunk(chunk protocol.Chunk) {
	chunk.Offset, e.isInputStopped = e.produced, false
	// A session has no timestamps, or ones that run at 0.5, 1 or 1.5 times the real speed.
	chunk.Timestamp = e.cluster.Now() * time.Duration(e.state.Session%4) / 2
	chunk.SetWriteClock(e.readClock())
	if e.cluster.DrawBool(keyframeProbability) {
		chunk.Flags = protocol.FlagKeyframe
	}
	e.chunks, e.produced = append(e.chunks, e.recordProduction(chunk)), chunk.End()
}

// readClock returns 0 for half of the sessions, which are thus dated by their arrival.
func (e *encoder) readClock() uint64 {
	return uint64(e.state.Session/4%2) * uint64(1+e.cluster.Now().Milliseconds())
}

// listChunks returns the chunks that start in [from, end).
func (e *encoder) listChunks(from, end protocol.Offset) []protocol.Chunk {
	findIndex := func(offset protocol.Offset) int {
		return sort.Search(len(e.chunks), func(index int) bool { return e.chunks[index].Offset >= offset })
	}
	return e.chunks[findIndex(from):findIndex(max(from, end))]
}
