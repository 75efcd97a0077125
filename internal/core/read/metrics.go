package read

import "github.com/covey-live/baton/internal/core/env"

var (
	streamsGauge     = &env.Metric{Name: "baton_read_streams", Help: "Streams with a recent reader or subscriber on this node."}
	cachedBytesGauge = &env.Metric{Name: "baton_read_cache_bytes", Help: "Bytes of committed chunks cached for readers."}

	fetchesCounter          = &env.Metric{Name: "baton_read_fetches_total", Help: "Segment ranges requested because no cache held them."}
	failedFetchesCounter    = &env.Metric{Name: "baton_read_failed_fetches_total", Help: "Segment ranges that no replica or archive returned."}
	hedgesCounter           = &env.Metric{Name: "baton_read_hedges_total", Help: "Requests repeated to another node because the first was slow."}
	upstreamTimeoutsCounter = &env.Metric{Name: "baton_read_upstream_timeouts_total", Help: "Live subscriptions abandoned because the replica or relay sent nothing, or trailed."}
	damagedCopiesCounter    = &env.Metric{Name: "baton_read_damaged_copies_total", Help: "Reads that found this node's copy of a segment corrupt or unreadable."}
	droppedTransfersCounter = &env.Metric{Name: "baton_read_dropped_transfers_total", Help: "Bulk fetches that this node stopped serving, because they were canceled or waited 2 s for its disk."}

	counters = []*env.Metric{fetchesCounter, failedFetchesCounter, hedgesCounter, upstreamTimeoutsCounter, damagedCopiesCounter, droppedTransfersCounter}
)
