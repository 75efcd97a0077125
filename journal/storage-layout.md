# Storage layout

A node stores about 200 streams and must sync each chunk before it is acked. A file per stream needs a
sync per stream. A journal in front of such files, or a log-structured merge tree that holds the
payloads, writes every byte at least twice, and the budget is 1.03. Those were rejected by arithmetic
and not built.

## Decision

All streams share append-only files of self-describing records. A Pebble index maps (segment, offset)
to a record.

- **The index has no log.** Each update includes a checkpoint, and recovery scans from there. A batch
  costs one write and one sync, and the same scan rebuilds a corrupt index.
- **The location is part of the index key.** With it in the value, replacing a chunk needs a read on
  the append path to account for the old copy, and a lock against compaction. Now the writer only
  adds keys and the reclaimer only removes them. A replaced copy keeps its space until its segment
  is deleted.
- **Holes, then compaction.** Holes free over 90% of interleaved 75 KB chunks without needing space,
  and nothing of 200-byte chunks. Compaction covers those.
- **Reads are buffered, without readahead**, because small chunks of many streams share a block.
- **Registers have their own Pebble database** and syncs. Writes wait in a map that reads consult,
  because even an unsynced Pebble commit waits for syncs when the log rotates.

## Measurements

Single runs of the package's benchmarks on a busy 32-core VM, with a 5 ms commit interval.
buffered-or-direct-io.md has repeated runs of the first row.

| Case | Result |
|---|---|
| 200 streams, 75 KB chunks | 1.005 disk bytes per payload byte; 0.15 cores; p50 3.6 ms, p99 7.7 ms |
| The same beside uncached verification at 500 MB/s | p50 4.7 ms, p99 10.0 ms |
| 25,000 appends/s of 200 bytes | 1.70 disk bytes per byte; 0.18 cores; p99 7.9 ms |
| One register write | p50 0.32 ms, p99 1.4 ms |
| A burst of 8,000 register reads and writes | all synced in 128 ms (p50), 164 ms (p99) |
| Idle store with 1, 100,000 or 1,000,000 segments | 2.1 MB of heap, 7 goroutines, 21 descriptors; 0.3 MB of disk with 1 |
| Clean restart with 1, 100,000, 1,000,000 segments | 31, 23 and 79-111 ms |

The runs last 4 s, so they leave out most index compaction. The slower restart at a million segments
is unexplained: it used about 11 ms of CPU, mostly in opening and creating files. Start-up also lists
the chunk directory, which has one name per 128 MiB.

## What Pebble does on a bad disk

| Behavior | Remedy |
|---|---|
| It panics or exits when its log or manifest cannot be written, and retries a failed flush forever. | `failStopFS` records the first failure, hides it, and discards all later writes. |
| It takes a corrupt manifest record for the end of the manifest. The index may then refer to files that compaction removed. | A counter in a file name detects that the index reverted. |
| In the same case, it replays the newest log over older tables, so commits from the middle are missing. | Each commit stores its number and adds 1 to a sum; the two must agree. |
| It creates a manifest and the marker that names it, then syncs the directory once. | The directory is synced between the two. |

The first three came from reading the source. The last was not expected: 1 of 500 seeds of the model
test lost synced registers. A test that crashes before every sync then showed a marker surviving
without its manifest, which looked like corruption and emptied the store.

## Wrong guess

The first version rebuilt a corrupt index only at the next start. But Pebble checks a block only when
it reads it, so a node could start, find the damage later, and be unusable until someone restarted
it. The rebuild now runs online. Queries are refused meanwhile, because a partial index would report
stored chunks as absent.
