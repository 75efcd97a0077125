# K48 and K54: without a standby, a client passed a failed region slowly

**Found by:** a review of the project (by a model).

**Symptom:** It needed 2.3 to 3.6 s, against 1.3 s at 42c205a. `TestReconnectPassesAFailedRegion` had been given those
limits.

**Cause:** The standby replaced the race of dials, also for clients that have none. Those dialed one address per
stagger, starting after 1 s of silence, and only then gave the owner its grace period.

**Fix:** Such a client dials after 700 ms, and starts with a fan-out. After a broken connection it sends up to 14 SYNs,
and only the first listed node that accepts gets a handshake. After a silence the next node, site and region compete,
because a paused node accepts too.

**Other options:** A fan-out for every client, or 14 handshakes, would add to a storm.

**Tests:** `TestReconnectPassesAFailedRegion`, with the limits, winners and dial count that it had before e8e6d01.

**Cost:** Up to 13 further SYNs or 3 further TLS handshakes, only for a client to which no node has named a standby.

An independent tester (a model) confirmed the fix on packets, with nodes of 42c205a, which name no standby. Six of eight nodes, one
region, were paused or lost their addresses. A reader's longest gap was 1.0 s with this client, 1.6 s with that of 39bfb1f, and 1.2 s
with that of 42c205a (one run per fault).

**Still open:** the ack delay in `cellular-churn.yaml`. With 30% of its streams, the median of the `reset` streams' worst
delays was 402 ms at 42c205a, 967 at 39bfb1f, and 880 to 942 now. Without the burst of connections it was 892, and without
any second connection 407. So striping a backlog is the cause; those links have no slow start for it to shorten. It stays,
because lossy links need it. Every resume took under 1 s.

A trace shows that the five connections take over 1 MB at once, so the oldest chunks complete with the newest. Medians of single runs of
`TestKnownIssueStripedBacklogDelaysAcksAfterADrop`'s workload, in ms:

| Variant | Worst ack delay | On packets | Resume on packets |
|---|---|---|---|
| Unchanged | 921, 977 | 1,004 | 501 |
| 64 kB per connection instead of 256 KiB | 860 | | |
| Pieces of 16 kB (8 kB on packets) | 724 | 906 | 609 |
| Those, and the path's window from the start | 894 | | |
| One connection | 426 | 761 | 619 |

None but the last comes near 42c205a, and both that ran on real TCP resumed later. Nothing was changed.
