package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

type stoppedTimer struct{ env.Timer }

func (stoppedTimer) Stop() {}

func TestRebuiltTailHasOnlyTheStoredPayloads(t *testing.T) {
	stored := []protocol.Chunk{protocol.NewChunk(0, []byte("one")), protocol.NewChunk(3, []byte("two")), protocol.NewChunk(6, []byte("end"))}
	reply := &FenceReply{}
	for index := range stored {
		stored[index].Epoch = 7
		reply.UncommittedHeaders = append(reply.UncommittedHeaders, stored[index].ChunkHeader)
	}
	recovery := &Recovery{result: &Recovered{End: 9}, replies: []*FenceReply{reply}, resendTimer: stoppedTimer{}}
	first, last := protocol.NewChunk(0, []byte("one")), protocol.NewChunk(6, []byte("end"))

	require.Equal(t, stored, recovery.RebuildTail(0, []protocol.Chunk{first, protocol.NewChunk(3, []byte("two")), last}))
	require.Equal(t, stored[:1], recovery.RebuildTail(0, []protocol.Chunk{first, protocol.NewChunk(3, []byte("TWO")), last}))
	require.Equal(t, stored[:1], recovery.RebuildTail(0, []protocol.Chunk{first, last}))
	require.Empty(t, recovery.RebuildTail(3, []protocol.Chunk{first, last}))
}
