package history

import (
	"context"
	"fmt"
	"time"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// measureListing lists the broadcasts of one hour, a day before the latest, ListingCount times.
func (b Benchmark) measureListing(ctx context.Context) error {
	config := client.Config{Servers: localcluster.ListURLs(b.Cluster.Nodes[1]), Token: b.Cluster.Token}
	from := b.Streams[0].SealedAt.Add(-24 * time.Hour)
	before, start, broadcastCount := b.sumUsage(), time.Now(), 0
	for range b.ListingCount {
		for _, err := range client.ListBroadcasts(ctx, config, client.BroadcastFilter{From: from, To: from.Add(time.Hour)}) {
			broadcastCount++
			if err != nil {
				return err
			}
		}
	}
	elapsed, cpuTime, entryCount := time.Since(start), b.sumUsage().CPUTime-before.CPUTime, 0
	for _, node := range b.Cluster.Nodes {
		samples, err := node.ReadMetrics(ctx)
		if err != nil {
			return err
		}
		entryCount += int(samples["baton_broadcast_index_entries_read_total"])
	}
	fmt.Fprintf(b.Output, "listing of one hour: broadcasts=%d index_entries_read=%d elapsed_ms=%d cpu_ms=%d\n",
		broadcastCount/b.ListingCount, entryCount/b.ListingCount, int(elapsed.Milliseconds())/b.ListingCount, int(cpuTime.Milliseconds())/b.ListingCount)
	return nil
}
