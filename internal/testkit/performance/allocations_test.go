package performance

import (
	"crypto/rand"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

const (
	// chunkBytes is one of 30 frames per second at 6 Mbps.
	chunkBytes = 25_000
	// A scrape makes some thousand allocations, in any order with its reading of the counter. chunksPerRound dilutes that.
	chunksPerRound, roundCount = 2000, 3
)

// countAllocations publishes one stream through three real nodes with TLS. Each chunk is acked before the next is
// written, so batching does not depend on the machine's speed. Timers still do, so each round subtracts an idle
// interval of its own length. No other test may run meanwhile.
func countAllocations(t *testing.T) runs {
	cluster, err := localcluster.Start(t.Context(), localcluster.Spec{
		Directory: t.TempDir(), Executable: testenv.BuildBaton(t), ClientTLS: true,
		Sites:     []localcluster.Site{{Name: "a", NodeCount: 1}, {Name: "b", NodeCount: 1}, {Name: "c", NodeCount: 1}},
		Configure: func(settings *config.Node) { settings.CommitInterval, settings.Repair.ScrubRate = time.Millisecond, 0 },
	})
	require.NoError(t, err)
	defer cluster.Close()
	publisher, err := client.NewPublisher(client.Config{Servers: []string{cluster.Nodes[0].URL}, Token: cluster.Token, TLS: cluster.TLS}, "stream", client.PublisherOptions{})
	require.NoError(t, err)
	defer publisher.Close()
	payload, start := make([]byte, chunkBytes), time.Now()
	rand.Read(payload)

	var rounds runs
	for range roundCount {
		roundStart := time.Now()
		busy := measureAllocations(t, cluster, func() {
			for range chunksPerRound {
				require.NoError(t, publisher.WriteChunk(t.Context(), payload, time.Since(start), 0))
				require.NoError(t, publisher.Flush(t.Context()))
			}
		})
		idle := measureAllocations(t, cluster, func() { time.Sleep(time.Since(roundStart)) })
		for name := range busy {
			busy[name] = (busy[name] - idle[name]) / chunksPerRound
		}
		rounds = append(rounds, busy)
	}
	return rounds
}

func measureAllocations(t *testing.T, cluster *localcluster.Cluster, action func()) figures {
	result := figures{}
	addNodeTotals := func(sign float64) {
		for _, node := range cluster.Nodes {
			metrics, err := node.ReadMetrics(t.Context())
			require.NoError(t, err)
			require.Positive(t, metrics["go_memstats_mallocs_total"])
			result["node_allocations_per_chunk"] += sign * metrics["go_memstats_mallocs_total"]
			result["node_allocated_bytes_per_byte"] += sign * metrics["go_memstats_alloc_bytes_total"] / chunkBytes
		}
	}
	var before, after runtime.MemStats
	addNodeTotals(-1)
	runtime.ReadMemStats(&before)
	action()
	runtime.ReadMemStats(&after)
	addNodeTotals(1)
	result["client_allocations_per_chunk"] = float64(after.Mallocs - before.Mallocs)
	return result
}
