# Register reads outside events

## Problem

A vote read up to five keys from Pebble while it held the node's mutex. With a long history those reads
reach the disk, and a burst of takeovers stopped every stream of the node for most of a second.

## Options

| Option | Result |
|---|---|
| A callback for every read | Not built: it splits each vote into steps that other votes can overtake, also when all is cached. |
| Warm Pebble's cache on a worker, then read in the event | Always consistent, but the event still pays for the lookups. Kept for repair's local inspections. |
| Load the missing keys on a worker, and handle the request again | Chosen. A vote stays one event. A write cancels the load of its key. A scan that a write overlaps is repeated in the event, on warm blocks. |

## Measurements

`BenchmarkColdStore`: a million registers, bursts of 1,333 requests, the page cache dropped before each.
Three alternating runs, on a machine with a load average near 100 on 32 cores.

| Request | Figure | Before | After |
|---|---|---|---|
| Cold `Prepare` | Mutex held per request, µs | 500, 480, 597 | 57, 46, 46 |
| | p99 event, µs | 4,043, 3,564, 4,906 | 286, 184, 177 |
| | Longest event, ms | 15, 13, 35 | 9, 5, 23 |
| | Burst, ms | 734, 717, 881 | 223, 165, 166 |
| Cold listing | Mutex held per request, µs | 320, 324, 219 | 15, 11, 9 |
| Cached `Prepare` | Mutex held per request, µs | 13.8, 7.8, 13.6 | 13.4, 10.0, 12.1 |
| | Longest event, ms | 20, 3, 12 | 9, 3, 11 |

The longest event mostly measures the scheduler: cached requests, which read nothing, show the same.

`baton_lease_blocking_reads_total` counts what still reads in an event: start-up, shard digests, and the
hints of repair and membership, most of which lie beside keys that were just read.

With a million ended streams on tmpfs (`baton-sim history`), a wiped node was ready after 24 s when they were
archived, and after 42 and 31 s when it also had 600,000 copies to repair, at load averages of 100 to 200.
In the last run, compactions took 26% of its CPU, merging pages 16% and audits 11%. A restart with
a witness was ready 0.2 to 0.3 s after SIGKILL.
