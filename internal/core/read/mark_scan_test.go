package read_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestKeyframeJoinsShareOneScan(t *testing.T) {
	r := &recorder{cluster: startCluster(t, 1)}
	r.connectTo("a/1")
	r.recordFor(10*time.Second, 1)
	node := r.findSiteWithoutReplica(r.resolveSnapshot("a/1").Record.Open)[0]
	requestCount, pendingCount := 0, 0
	r.Network.Filter = func(packet world.Packet) world.Action {
		if strings.HasSuffix(fmt.Sprintf("%T", packet.Message), ".marksRequest") {
			requestCount++
		}
		return world.Deliver
	}
	const roundCount, groupBytes = 30, keyframeChunkCount * chunkBytes
	for range roundCount {
		lastKeyframe := (r.publisher.acked - 1) / groupBytes * groupBytes
		r.GetNode(node).Run(func() {
			for range 100 {
				pendingCount++
				r.engines[node].Reads.FindLatestKeyframe(streamName, func(position read.Position, err error) {
					pendingCount--
					require.NoError(t, err)
					require.GreaterOrEqual(t, position.Offset, lastKeyframe)
					require.Zero(t, position.Offset%groupBytes)
				})
			}
		})
		r.recordFor(chunkInterval, 1)
	}
	require.True(t, r.RunUntil(2*time.Second, func() bool { return pendingCount == 0 }))
	require.Positive(t, requestCount)
	require.LessOrEqual(t, requestCount, roundCount)
}
