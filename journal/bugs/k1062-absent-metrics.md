# K1062: five documented metrics were absent until their first event

**Found by** an independent tester (a model), on an idle node. `increase` also misses the first event of a series that does not start at 0.

**Cause.** Only counters and gauges without labels were exported at the start.

**Fix.** The three latency histograms are registered at the start. `baton_publish_refusals_total` starts at 0 for the codes of a
publisher, and `baton_direct_closed_connections_total` for `ok`.

**Test.** `TestNodeExportsEveryMetricOfTheAlertsAndDocs` now checks before any event too, and that events raise these metrics. **Cost:** about 90 series on an idle node.
