# Read path

## Problem

Readers need committed bytes within 300 ms of the ack, through any node and across handoffs, at one wide-area copy per site and at no cost to the publisher. Any replica may be paused, wiped or short, and heartbeats take a second or more to show it.

## Decision

A fetch is the only path that correctness rests on: it names a segment and a range that is known to be committed in that segment, and hedges across the replicas. Pushes only fill a cache ahead of it. A lost or reordered push thus needs no retransmission protocol, and a reader needs no queue and no state on the node.

Considered and not built:

- Long polling between nodes. It adds up to one round trip, 120 of the 300 ms.
- A queue per reader. It takes the event loop's lock once per reader and chunk, and needs an overflow policy. Cursors at one position share one read instead, and the first to wake wakes the others outside the loop.
- Ending a read without `follow` at a replica's watermark. That can be behind an ack, so the owner is asked, at the cost of a round trip.

## What the simulation showed

The tests in `internal/egress` run five sites, all 120 ms apart. The figures are the lag of the first reader that missed its limit; all cases now meet theirs.

| Case | First version | Limit | Cause and fix |
|---|---|---|---|
| Last chunk before the encoder goes idle | 616 ms | 300 ms | The watermark waited for a next chunk to carry it. Replicas with readers now get it at once, and sites without a replica follow the owner and not the nearest replica. |
| Seven handoffs | 318 ms | 300 ms | The same. |
| Paused old owner | 1,114 ms | 300 ms | Wrong guess: the gap fetch waited on the paused owner. Shorter hedges left the figure unchanged. A trace showed that the old owner had become its site's relay. A relay must now answer a new subscription within 80 ms. |
| Dead relay | 2,119 ms | 2 s | The gap fetch went through the dead relay with a hedge delay meant for bulk replies. Small fetches now hedge after one round trip plus 40 ms. |
| Owner dies after an ack whose watermark no replica received | 3,931 ms | 3 s | The query for the committed offset ran through all its timeouts before the record was resolved again. Rounds now overlap. |

Excluding a former owner from the relay choice looked simpler than the 80 ms timeout. It was rejected because that node would have to use a relay with a lower score, which allows cycles.

## Fan-out

`workloads/reader-fan-out.yaml`, one run on a shared machine: 1,000 readers of one stream had a lag p99 of 50 ms (maximum 315 ms) and needed no fetch. Its ack p99 was 46 ms, against 54 ms for unread streams in the same city. Socket writes took 51% of the nodes' CPU. Dropping chunked transfer encoding would save some of those writes, but a truncated reply would then look complete to an HTTP client.

## Hedging amplified bulk reads

A benchmark's final audit raised one node from 115 to 606 MiB. A heap profile of 60 concurrent reads of 28 MB showed replies queued on the replicas, and the counters showed why: replies that were only waiting behind each other were taken for slow replicas.

| | Hedges per fetch | Peak RSS of five nodes | Time | Load average |
|---|---|---|---|---|
| 2 MiB fetches, fixed hedge delay | 0.24 | 273 to 424 MiB | 3.7 s | 125 |
| 1 MiB fetches, 50 ms more delay per running fetch | 0 | 224 to 333 MiB | 5.0 s | 239 |

These are single runs on an overloaded machine, so the times are not comparable, and the two changes were not measured apart. Publishing alone had already reached 310 MiB. The price is the rate of a single reader: 1 MiB per round trip to the nearest replica.

## Read-ahead

At 1 MiB per round trip, and at least one round trip per segment, a recording took minutes to download. A cursor now queues up to 32 parts, each at most 1 MiB of one segment, out of 48 for the node. A cursor that gets none reads on demand, as before.

Five local nodes; the reader's node has no copy and is 81 ms from the nearest. Three alternating runs each, on a shared machine (load average 10 to 14, but 36 in the last run after the change). Bytes were compared with the source, except for HLS.

| Case | Before | After |
|---|---|---|
| `baton read`, 5 MiB | 0.77, 0.74, 0.74 s | 0.50, 0.47, 0.49 s |
| `baton read`, 200 MiB | 19.0, 18.9, 17.9 s | 1.11, 0.97, 2.53 s |
| `baton read`, 60 segments of 100 KiB | 7.47, 5.29, 5.44 s | 0.64, 0.62, 0.65 s |
| `/data`, 100 MiB | 9.29, 8.80, 8.88 s | 0.65, 0.62, 0.83 s |
| HLS segment of 1.5 MB, median of 20 | 190, 184, 177 ms | 88, 86, 93 ms |
| 60 concurrent reads of 25 MB at different offsets | 8.48, 8.47, 8.83 s | 3.78, 3.69, 5.78 s |
| Highest peak RSS of a node, over all cases | 324, 334, 319 MiB | 311, 323, 322 MiB |

The window allows 395 MiB/s here, or 0.5 s for 200 MiB. The record, the descriptors, the first fetch and the growth of the window add about six round trips. The limit on a node's running fetches rose from 16 to 32 in the same change, which probably explains the row with 60 readers; it was not measured apart.

- Prefetching into the node's cache was not built. The cache evicts in insertion order, so many readers would evict each other's unread parts, and nothing would tell a slow client from a fast one. A cursor halves its window when a part is 1 s old at its use.
- Parts end at multiples of 1 MiB, because chunk boundaries are unknown before the fetch. The chunk on a boundary is transferred twice: by calculation 2.5% more bytes for 6 Mbps video, and up to 25% for chunks of 256 KiB.
- The first version left HLS segments at 176 ms. The search for tables had started both parts, but the reply then found the boundary chunk cached and fetched the rest again from a new offset. A read now joins a running fetch in preference to a cached prefix.
- One earlier run peaked at 903 MiB, and no later one above 335 MiB. The probable cause is the [GOGC adjustment](garbage-collection.md): an idle node has GOGC=6300, and in 7 of 12 cold starts its heap goal was 3.5 to 4.7 GiB between the first collection and the next adjustment.

`baton publish` took 6.9 s for a file of 400 MiB and 3.5 s for 200 MiB from a pipe, once each. That is one 2 MiB window per 34 ms: the round trip of 21 ms, the commit interval of 10 ms and a sync.

## A stale descriptor and a dead replica

Four of 1,002,000 simulator seeds at bab7889 exceeded the 3 s read lag, all for one reason. A segment had just been archived and its copies deleted, but the reader's node still had the descriptor that listed them. Two replicas replied "not stored" at once. The third had just crashed, so the fetch could fail, and the descriptor be read again, only after the 4 s fetch timeout.

A reader's fetch now has one more hedged attempt, after the listed copies: it reads the descriptor register and fetches from any copy that is new. It costs one quorum read, and only when every listed copy has failed or is slow. A shorter timeout was not built, because it would fail slow bulk transfers. Skipping unreachable replicas would not help before heartbeats show the crash, and one of these fetches began 0.16 s after it.

The seeds were replayed at bab7889 with the fix enabled from the last phase on, which keeps their interleaving up to there. All pass.

| Seed | Duration of the read that had stalled |
|---|---|
| 578220638208 | 0.11 s |
| 84010023582 | 1.04 s |
| 84010037850 | 1.08 s |
| 578220662351 | 1.16 s |

About 0.9 s of the last three is the resolution of an unconfirmed record whose owner had just crashed. That was not changed. `FetchMarks` has no such attempt, so an HLS playlist request that races with archiving can still wait 4 s for a dead replica and fail. The regression test is `egress.TestStaleDescriptorWithAnUnresponsiveReplicaDoesNotDelayARead`.
