package segment

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestTailIsRebuiltOnlyFromTheSamePayloads(t *testing.T) {
	const chunkBytes = maxInlineTailBytes
	newChunk := func(index int, value byte) protocol.Chunk {
		return protocol.NewChunk(protocol.Offset(index*chunkBytes), bytes.Repeat([]byte{value}, chunkBytes))
	}
	for name, test := range map[string]struct {
		resent    []protocol.Chunk
		isRebuilt bool
	}{
		"same payloads":       {[]protocol.Chunk{newChunk(0, 7), newChunk(1, 7), newChunk(2, 7), newChunk(3, 8)}, true},
		"other payload":       {[]protocol.Chunk{newChunk(1, 7), newChunk(2, 8)}, false},
		"only the start":      {[]protocol.Chunk{newChunk(1, 7)}, false},
		"only the end":        {[]protocol.Chunk{newChunk(2, 7)}, false},
		"gap":                 {[]protocol.Chunk{newChunk(1, 7), newChunk(3, 7)}, false},
		"other chunk lengths": {[]protocol.Chunk{protocol.NewChunk(chunkBytes, bytes.Repeat([]byte{7}, 2*chunkBytes))}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := openChosenSegment()
			s.writeKeyframe(chunkBytes)
			s.GetNode("a/1").Disk.ChunkSyncLatency = time.Hour
			s.writeKeyframe(chunkBytes, "c/1")
			s.writeKeyframe(chunkBytes, "c/1")
			s.Network.Block("d/1", "a/1")
			node, pageCount := s.GetNode("d/1"), 0
			var recovery *Recovery
			var page []protocol.Chunk
			node.Run(func() {
				recovery = StartRecovery(node.Env, testStream, s.descriptor, FenceSender{})
				recovery.Await(func(recovered Recovered, _ error) {
					recovery.ReadTail(recovered.Cut, func(chunks []protocol.Chunk, _ error) { page, pageCount = chunks, pageCount+1 })
					for count := range test.resent {
						recovery.SetResentChunks(test.resent[:count+1])
					}
				})
			})
			s.RunFor(time.Second)
			require.Equal(t, 1, pageCount, "either source finishes the read once")
			require.Equal(t, test.isRebuilt, s.ListCounters()[rebuiltTails.Name] == 1)
			stored, _ := s.replicas["b/1"].segments.Get(recovery.key)
			require.Len(t, page, 2)
			require.Equal(t, stored.uncommitted, page)
		})
	}
}
