# History: scans, the copy count and time

## The problem

Every restart made each acceptor report each stored stream, and each report cost a quorum inspection.
With 200,000 ended streams that was 772 CPU seconds, and deletions waited behind it. The count of
under-replicated segments summed the finished inspections, so it was 0 while they were pending.
Retention subtracted one node's clock from another's.

All runs below are `baton-sim history` on five nodes, 20 to 120 ms apart, on tmpfs. Other work kept
the 32 threads at a load average of 35 to 220.

## What is counted, and by whom

| Option | Verdict |
|---|---|
| Keep a coordinator per stream, and report "unknown" while any inspection is pending | Not built. A busy cluster always has some, and nobody knows of reports that were never sent. |
| Each replica pulls the descriptors that list it, and counts what it lacks | Not built. A dead node needs a second mechanism, and no replica knows which segment has one copy. |
| Digests of the copies that a node should hold and does hold | Not built. Registers sort by shard and chunks by name, so one side must read everything anyway. |
| One coordinator per shard scans its own registers (chosen) | A result is valid for one set of node conditions, so "not yet known" is a comparison. |

[repair.md](repair.md) had rejected the last, because an acceptor can miss a value for good. The scan
now starts with the digest merge of catch-up. Its first version merged promises too. In 1 of 6,000
seeds that carried a failed takeover's promise from a minority to a majority, and preempted a live
owner. It merges only values now.

Two stored facts keep a scan from asking replicas. A descriptor says whether its copies were ever
audited, and a node says whether it still has all that it reported. For the second, a clean-shutdown
marker would not cover SIGKILL, and a snapshot restores it. A node instead syncs a version before each
audit reply, and its peers remember that. A daily full audit covers the case in which all who heard
the last version are gone.

A restart is thus not free: the node scans its fifth of the shards, about 2.3 s of CPU for 400,000
registers. Storing the coordinator's tasks would remove that, for a synced write per report. It was not built.

## Time

| Option | Verdict |
|---|---|
| Correct `SealedAt` by the sealing node's current offset | Unsound once that clock is fixed. |
| Seal with a time extrapolated from heartbeats | Not built. It trusts one monotonic clock, and an older node that drops the new field gives version 0 two values. |
| Store a median of fresh readings by compare-and-swap (chosen) | One more swap per segment. It also records the audit, and is the archive's own swap where there is one. |

A descriptor of 42c205a has no second source of its time, so its age starts at the upgrade.

## What each change gained

One run each, unless there are several figures.

| Change | Measure | Before | After |
|---|---|---|---|
| Scans in place of inspections | 100,000 streams: CPU seconds in the 20 s after a restart | 40, 62, and not finished | 8.6, 10.1, 10.4 |
| Sweeps ask coordinators in batches | The same | 8.6 to 10.4 | 3.1, 3.1, 3.2 |
| | The same 20 s without a restart | 8.0 to 9.5 | 2.2 to 2.5 |
| Sweeps hold one page of keys | 1,000,000: peak RSS before the wipe | 368 MiB | 205 MiB |
| One store call per audit batch | 1,000,000: copies audited 12 s after a wipe | 14,000 and 80,000 | 460,000 |
| Four pages in flight per peer | Registers per second in catch-up | 17,000 | 46,000 and 65,000 |
| Empty shards are copied in key order | The same | 46,000 and 65,000 | 96,000 and 121,000 |

The last three were not fully separated: the audit and the key order arrived in one run.

Wrong guesses:

- The restart seemed to cost 8 CPU seconds. Most of that was the sweep and the scrubber, which start
  30 to 60 s after a boot and read a quorum per copy.
- The first bulk copy rarely started. A page ended inside a shard's list of buckets, the tree walk
  stored a few of its registers, and the shard was no longer empty.
- Audits looked up one copy per event, so that no fence would wait. During catch-up each of those events
  waited behind 16 merges.
- A node without copies was audited after every restart, in case it had lost its chunk files. With
  everything archived that is every node: 10.4 CPU seconds per restart. It now records that it has none.

## Repair over wide-area delay

[real-machines.md](real-machines.md) found 30% of the link, with a slow first 12 s and last 25 s. The
start was the audit delay, which a wiped node no longer waits for. The end was one fetch of 1 MiB in
flight per segment: at least 128 round trips for each of the last segments, whatever the window. A
segment is now fetched in stripes of 8 MiB at once.

With 6.4 GB and a link of 250 MB/s, the new code reached 140, 145, 194 and 214 MB/s, and 42c205a 70, 158
and 170, in runs that lacked CPU: the window takes scheduling delay for congestion. These runs flatter
42c205a, whose audit after the cold start was already due at the wipe. They do not separate the versions.
With 4.6 GB at a lower load the figures were 236 and 129. One run of 6.4 GB with CPU priority reached 220.
All of these predate the flow controller, with which two runs reached 156 and 219. Nothing was rerun on
separate machines, so the two causes come from reading the code against that run's timeline.

Segments of 1,000 bytes are bound by index lookups and not by the link: 5,400 to 6,100 per second with
100,000 streams, and 1,900 to 3,300 with 1,000,000, where the index outgrows its 16 MiB cache.
