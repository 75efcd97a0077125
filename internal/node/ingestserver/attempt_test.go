package ingestserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/protocol"
)

func TestSocketsOfAnAttemptShareItsBufferAllowance(t *testing.T) {
	const chunkBytes = 40 << 10 // A new session's allowance holds one such chunk.
	service := publish.New(publish.Config{Loop: host.NewLoop()})
	defer service.Close()
	shared := newAttempt(service.Open(nil), 0)
	for index := range 3 {
		shared.connections = append(shared.connections, &attemptConnection{attempt: shared})
		buffer, err := shared.connections[index].reserveBuffer(protocol.ChunkHeader{Offset: protocol.Offset(index * chunkBytes), Length: chunkBytes})
		require.NoError(t, err)
		require.Equal(t, index > 0, buffer != nil, "whether the chunk of socket %d is charged to the node's budget", index)
		buffer.Release()
	}
}
