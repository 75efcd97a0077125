package read_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestTimeLookupContinuesOnAnotherReplicaAfterAMissingHeader(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.recordFor(4*time.Second, 1)
	r.publisher.endStream()
	r.findEnd(r.chunks[0].recordedAt.Add(chunkInterval/2), false) // The node caches the marks before the damage.
	for index, node := range r.Nodes {
		r.engines[node.ID].Reads.HideHeader(protocol.Offset(3+index) * chunkBytes)
	}
	for index, chunk := range r.chunks {
		require.Equal(t, index+1, int(r.findEnd(chunk.recordedAt.Add(chunkInterval/2), false).Offset/chunkBytes))
	}
}
