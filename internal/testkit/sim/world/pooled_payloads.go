package world

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/covey-live/baton/internal/bufferpool"
	"github.com/covey-live/baton/protocol"
)

// CopyToPool returns chunk as a node receives it: in a buffer that is poisoned once its references are released.
func CopyToPool(chunk protocol.Chunk) protocol.Chunk {
	pooled := protocol.AllocateChunk(chunk.ChunkHeader)
	copy(pooled.Payload, chunk.Payload)
	return pooled
}

// copyPooledPayloads returns chunks that a disk may keep. A real disk may read a payload at any time before
// done, so checkedDone panics if one has changed.
func copyPooledPayloads(chunks []protocol.Chunk, done func(error)) (copies []protocol.Chunk, checkedDone func(error)) {
	copies = slices.Clone(chunks)
	if !slices.ContainsFunc(chunks, func(chunk protocol.Chunk) bool { return chunk.Buffer != bufferpool.Reference{} }) {
		return copies, done
	}
	originals := slices.Clone(chunks)
	for index, chunk := range chunks {
		copies[index] = protocol.Chunk{ChunkHeader: chunk.ChunkHeader, Payload: bytes.Clone(chunk.Payload)}
	}
	return copies, func(err error) {
		for index, original := range originals {
			if !bytes.Equal(original.Payload, copies[index].Payload) {
				panic(fmt.Sprintf("the payload at offset=%d was recycled during its disk write", original.Offset))
			}
		}
		done(err)
	}
}
