# K1540: clocks that were ahead in most sites deleted recordings

**Found by** a tester (a model), on real processes. With `max_age: 20m` and a step of 25 minutes in two of three sites, up to 10 of 10 recordings
were deleted within a minute of their end. Clocks that were behind at the seal, and then corrected, had the same effect.

**Cause.** Age was the difference of two medians of wall clocks. One bad time source moves them all.

**Fix.** One register counts the cluster's uptime. Its coordinator waits one step on its monotonic clock, and adds that step by compare-and-swap.
A confirmation records an upper bound of the count, and a segment expires only once `max_age` has passed on both the counter and the calendar.
The counter starts at the calendar time, so earlier segments need no new version. It waits for the minimum release 5.

| Other option | Why not |
|---|---|
| Each coordinator waits `max_age` after it first sees a segment | A restart, a wiped disk or the upgrade would start every age again. |
| A history of clock steps on each node | It does not cover clocks that were behind at the seal, unless times never decrease. One step of ten years would then date all later segments. |
| Nodes exchange uptimes, and take the largest | A node that ran alone would advance every age when it returns. |
| Only the counter | A fast monotonic clock would delete early. |

**Tests.** `TestNoWallClockAdvancesAnExpiry`, `TestFastMonotonicClocksAdvanceNoExpiry`, `TestStoppedClusterDelaysOnlyTheExpiriesThatPrecedeTheStop`, `TestRestoredAgeLimitAppliesWithinOneAge`.
The simulator's oracle no longer suspends its check at the second wrong clock. It then only allows for the jumps of monotonic clocks.

**Cost.** With `max_age`: one swap per step, which is 1/512 of it and between 0.5 s and a minute, and one quorum read per batch of confirmations.
An expiry is up to four steps late, plus one for each change of coordinator and the time for which the counter's shard had no quorum.
A cluster that was off therefore deletes its earlier segments at most `max_age` after its start.

**Limit.** The calendar at the counter's creation is trusted once, for the segments that exist then.
