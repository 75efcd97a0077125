package read

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

func FuzzDecodeBinaryMessages(f *testing.F) {
	chunks := chunkList{newChunks(3, 2)}
	f.Add((&push{record.SegmentKey{Stream: "news", ID: record.SegmentID{Epoch: 2, Version: 1}}, 50, chunks}).AppendEncoding(nil))
	f.Add((&forwardedPush{"a/1", "b/2", push{record.SegmentKey{Stream: "news"}, 50, chunks}}).AppendEncoding(nil))
	f.Add(chunks.AppendEncoding(nil))
	f.Add((&marksReply{[]protocol.ChunkHeader{chunks.chunks[0].ChunkHeader}}).AppendEncoding(nil))
	f.Add((&fetchPiece{7, failureCorrupt, chunks}).AppendEncoding(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, message := range []env.BinaryMessage{&push{}, &forwardedPush{}, &fetchReply{}, &fetchPiece{}, &marksReply{}} {
			err := message.Decode(data)
			if err == nil {
				require.Equal(t, string(data), string(message.AppendEncoding(nil)))
			}
		}
	})
}

func TestChunkListRefusesAGapAndABadChecksum(t *testing.T) {
	withGap := chunkList{append(newChunks(0, 1), newChunks(2, 1)...)}
	require.ErrorContains(t, new(chunkList).Decode(withGap.AppendEncoding(nil)), "offset 20, expected 10")

	encoded := (&chunkList{newChunks(0, 1)}).AppendEncoding(nil)
	encoded[len(encoded)-1]++
	require.Equal(t, protocol.CodeBadChecksum, protocol.GetCode(new(chunkList).Decode(encoded)))
}
