# K890: a peer link slowed down on a longer route

**Found by:** an independent tester (a model), in the unreleased fix of [K18](k18-backlog-after-a-shortage.md).

**Symptom:** The round trip of an unlimited link rose from 80 to 110 ms, with 1 to 1.5% random loss. It carried 10 to 18 of
60 Mbit/s, and streams fell 7 to 10 s behind, against 0.3 s before that fix. A cut of 0.5 s instead of the loss had a like effect.

**Cause:** The base round trip follows a longer route by only 1 ms per second. Until then the route counts as a queue, so any loss
counted as an overflow, and the link's window shrank or grew slowly.

**Fix:** The window ends if the round trip stays constant while the bytes in flight vary by a quarter, unless the loss is 8% or more.
Streams then fell 0.5 to 2.1 s behind. K18's workload still drained in four of four runs.

**Other options:** Higher loss thresholds did not help after a cut with random loss, and with them K18's backlog stayed in three of five runs.

**Jitter:** Five samples within 3 ms count as constant, and so do twenty within 10 ms. With 8 ms of jitter the model's link sends 96% of its offer, and 45%
without the second criterion. The emulated links have no jitter, so that ran only in the model. K18's workload drained in time in 15 of 36 runs with it, and in 8 of 18 without.

**Tests:** `TestLongerRouteLimitsNoLink`, `TestLongerRouteWithJitterLimitsNoLink`.

**Remains:** With 5% loss, streams fell up to 5 s behind. A longer route whose round trip varies by more than 10 ms still counts as a queue.
`TestKnownIssueLongerRouteWithHighJitterLimitsNoLink` shows the latter.

**Cost:** A queue that stays full has a constant round trip too, so a window can end at a real bottleneck. In a model without TCP's own
limits, the share of packets that arrive fell by at most 2 points with up to 4 backlogged links, and from 85% to 58% with 8 links and a
queue of 20 ms. That was not measured on real links.
