# Acceptor catch-up

## Problem

Any start may be on an old or empty disk, so an acceptor runs L5 in every one of its groups at every
start. In a cluster of five nodes that is all 256 groups. Descriptor registers accumulate for as long
as video is retained, so a restart must not cost time or memory in proportion to them.

## Messages: per group or per peer

L5 has three phases. Run per group, that is 256 × 4 × 3 = 3,072 requests per node. One state machine
for the whole node would batch them, but one blocked group would then block all others.

Chosen: state per group, messages per peer. Each group has a `transfer` that says what it needs from
each member, and one function collects those needs into one request per peer. A cold start of five
nodes sends 12 requests per node. The handover and the prefetch of a shard move are transfers too.

## Finding what differs

| Option | Verdict |
|---|---|
| Hash the registers at start-up | Not built: start-up grows with the store. |
| A change log per acceptor, with a cursor per peer | Not built: a rolled-back disk invalidates the cursors without notice. |
| Stored digests for a fixed number of buckets | Not built: every live stream changes its bucket within one segment, so a restart would fetch their whole histories. |
| A stored hash tree: shard, bucket, 4 GiB block of one stream | Chosen. Digests are XORs, so a write updates its three ancestors in the same atomic batch. |

The peer only scans key ranges; the node that catches up compares digests and descends. It needs no
snapshot, because registers only rise in the merge order. Deletion is the exception: a descriptor can
be trimmed between the digest and the page, and the node would get neither the descriptor nor the
trim offset. Every page of descriptors therefore carries its stream's trim offset.

## Measurements

Simulated time, five acceptors, 256 shards, 120 ms round trips, 4,000 streams.

| Start | Registers stored | First version: time, registers fetched | Shuffled |
|---|---|---|---|
| Cold, whole cluster | 0 | 312 ms, 0 | no fetch |
| Intact disk | 60,000 | 362 ms, 0 | 362 ms, 0 |
| Missed 100 records | 60,000 | 726 ms, 400 | 604 ms, 308 |
| Empty disk | 16,000 | 3.65 s, 64,000 | 1.82 s, 19,624 |
| Empty disk | 60,000 | 8.90 s, 240,000 | 2.92 s, 66,042 |

Wrong guess: that the four concurrent fetches of an empty node would skip each other's results. They
ran in lockstep and each fetched everything. Each now visits subtrees in a random order and compares
digests again before every page. An empty node is still bound by one page of 1,024 entries per round
trip and peer, about 20,000 registers per second here; pipelining pages would be the next step.

The tree makes each vote read four keys. `BenchmarkRegisterUpdate` on the real store, three
alternating runs on a loaded machine, in µs per vote:

| Active streams on the acceptor | No cache | Write-through cache of 16,384 keys |
|---|---|---|
| 1,500 | 17.0, 19.5, 18.7 | 8.3, 8.2, 8.7 |
| 50,000 | 24.4, 28.6, 27.7 | 23.4, 24.9, 25.2 |

## Retransmitted Prepares

L1 is strict, so a retransmitted `Prepare` would be declined by its own promise. The promise now
stores the ID of the round that got it. The first idea was to trust that ID within one boot. That is
unsafe in a shard move: the loser of an epoch in the old group can hold a majority of the new one.
The ID is part of the merged state instead, and two different IDs for one epoch merge to none.

## Evidence

Each of 32 rule conditions was removed in turn; the package's scripted tests caught 31. The survivor
was "an old member hands over only once caught up": its test wiped the disk, which also reset the
incarnation, so L6 discarded the report anyway. The test now restores an old disk.
