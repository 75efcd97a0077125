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

The tests in `internal/core/read` run five sites, all 120 ms apart. The figures are the lag of the first reader that missed its limit; all cases now meet theirs.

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

About 0.9 s of the last three is the resolution of an unconfirmed record whose owner had just crashed. That was not changed. The regression test is `egress.TestStaleDescriptorWithAnUnresponsiveReplicaDoesNotDelayARead`.

That fix was too narrow. A later seed waited the same 4 s for a trimmed segment, which has no newer descriptor. A last attempt now reads the record, and ends the fetch if the range is trimmed, deleted, or in a tail that a takeover has moved. `FetchMarks` shares both attempts.

## Many small segments

Two simulator seeds read one tiny segment per round trip and timed out. The simulator calls `egress` without the cursor's read-ahead, but so does a real cursor once the node's 48 parts are taken. Every cursor also stopped for two round trips at each page of 128 descriptors.

A read now also fetches, into the cache, up to 16 following segments that end within its 1 MiB, and lists the next page when 64 descriptors remain. The objection to prefetching above does not apply: a read still brings at most 1 MiB, and nothing is prefetched while half of the fetch slots are in use. A serial read of 400 segments at 120 ms takes 3.0 s.

## Reads under saturation

The audit of a 120-server run slowed from 170 to 12 streams per second ([real-machines.md](real-machines.md)). Dead replicas were not the cause: once heartbeats show them, they are tried last. Two other faults were found in the code and reproduced in simulation. That run was not repeated, so they are its probable causes only.

**Relays deadlocked.** A node holds one of its 32 fetch slots while its site's relay fetches for it, and the relay queued that request for a slot of its own. Every node relays for some streams, so in a busy site all slots waited for each other until their hedges fired, after about 4 s. An audit with a fixed concurrency then gathers its readers on such sites.

| 1,000 small reads through the four nodes of a site | Time | Hedges |
|---|---|---|
| The relay queues | 22.7 s | 669 |
| Separate slots for relayed fetches | 1.08 s | 0 |
| A relay without a free slot refuses (chosen) | 1.08 s | 0 |

Separate slots would double the replies in flight. With refusal, a saturated site may fetch a range more than once.

**A slow link collapsed.** Below about 130 Mbit/s, 32 replies of 1 MiB queue for longer than their hedge delay. The duplicates lengthen the queue until every fetch times out, and the retries keep it full. The slot count now falls by one for each wide-area fetch that took over 1 s while all slots were in use, to at least 2, and rises by one for each faster fetch. The hedge delay grows with the share of the slots in use, to 2 s.

| 400 reads of 1 MB over a link of | 32 slots | Adaptive | Transfer time |
|---|---|---|---|
| 1,000 Mbit/s | 4.0 s | 4.0 s | 3.6 s |
| 200 Mbit/s | 18.4 s | 19.1 s | 18 s |
| 100 Mbit/s | 48 reads in 300 s | 39 s | 36 s |
| 50 Mbit/s | 21 reads in 300 s | 86 s | 72 s |
| 25 Mbit/s | 10 reads in 300 s | 185 s | 144 s |

The steps are equal so that a minority of slow fetches, as from one slow disk, does not lower the limit for all.

With 18 local processes in six sites, the audit of 600 streams after 12,000 reconnects took 8.7, 8.6 and 7.6 s before both changes and 4.8, 6.2 and 6.6 s after, in alternating runs that include the cluster's shutdown. With 900 streams and 5,000 reconnects there was no difference, at 5.7 and 5.6 s.

## Partial partitions

Both were found with `baton bench`; the figures are the maximum `read_lag_ms` of single runs.

| Case | Before | After | Cause and fix |
|---|---|---|---|
| Three sites; the reader's has no route to the owner's | 5.9 s | 1.3 s | Only one of the two reachable acceptors had the record, so only the owner could confirm it (L3). Replicas now forward that probe. |
| The reader's region is isolated | 4.5 s | 2.9 s | Its node failed the read after 3 s. It now does so after 1 s without a chunk, if heartbeats show no majority of the acceptors. In a large cluster heartbeats to most nodes are rarer, and the 3 s still apply. |
