# K16: a lossy link once lost 98%, and a shallow queue leaves a stream late

The shallow queue is [closed by QUIC](../quic-selection.md), except where UDP is blocked.

**Found by:** the developers (models), in [benchmarks](../uplink.md).

**The loss** did not recur: on packets with 3% loss, six streams with CUBIC were at most 2.6 s late, and three with BBR
8.7 s. Its cause is still inferred. The rule that answered it now has a test,
`TestOccasionalLongWaitIsNoLastingThrottling`. Lateness also no longer loses input before 4 GiB are
[buffered](k01-agent-buffer.md).

**The shallow queue.** One Receipt opens the windows of many connections. Their pieces left together and overflowed the queue, and TCP
repaired the losses by timeout. A path with more than five connections and a lasting backlog now spaces its pieces at 1.1 times the
measured rate. The scheduler's timer follows that spacing instead of its 10 ms poll, and a late timer keeps its credit.

Ack latency in seconds, p50 and p99, of 6 Mbps on packets with CUBIC; single runs of 50 s on a busy host:

| Link | Unpaced | 1.25 | 1.1 | 1.0 |
|---|---|---|---|---|
| 9 Mbit/s, 80 ms, queue of 10 ms | 4.2, 8.9 | 0.9, 1.6 | 0.9, 1.6 | 0.8, 1.6 |
| 8 Mbit/s, 80 ms, queue of 10 ms | 8.5, 15.4 | 2.1, 4.8 | 2.0, 3.9 | 1.7, 3.0 |
| 9 Mbit/s, 40 ms, queue of 5 ms | 10.4, 19.7 | 4.7, 10.7 | 3.8, 8.7 | 2.5, 7.8 |
| 8 Mbit/s, 80 ms, 3% loss | 0.6, 1.7 | 0.6, 1.9 | 0.6, 1.6 | 0.6, 1.7 |
| 30 Mbit/s, 100 ms, 6% loss | 7.0, 13.8 | 4.3, 8.8 | 4.1, 7.9 | 4.8, 8.8 |

A factor of 1.0 was rejected, because the rate could then rise only by measurement error. With BBR, pacing changed little. The seeded Reno model
disagrees: there the median on the first link rose from 1.5 to 3.8 s. That was not traced.

The factor now [grows with the round trip](k560-pacing-on-a-long-round-trip.md) above 40 ms.

Pacing [now also requires loss](k600-pacing-after-a-drop.md), because it delayed the backlog of a clean link.

**Still open:** a queue of 5 ms holds little more than one piece, and the stream still falls behind. No byte is lost.

**Tests:** `TestBacklogOnManyConnectionsIsPacedAtTheMeasuredRate`. `TestKnownIssueShallowQueueLeavesAStreamLate` now has the 5 ms queue.
