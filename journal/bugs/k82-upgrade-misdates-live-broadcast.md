# K82: an upgrade misdates every live broadcast

**Found by** an independent tester (a model): `started_at` was the record's last change before the upgrade.

**Cause.** Only the coordinator read the first descriptor, only for ended streams, and the next broadcast cleared its marker.

**Fix.** The takeover that creates the history reads that descriptor (B5). The coordinator now only starts such a takeover.

**Test.** `TestTakeoverDatesAnOpenBroadcastWithoutAHistory`. **Cost.** See [K14](k14-dropped-history.md).
