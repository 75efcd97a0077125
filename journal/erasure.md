# Erasing deleted bytes

Holes free only whole blocks. The first and last block of a deleted record, and all of a small one, also hold other streams' acked
chunks. All replicas delete at the same moment, so an erasure that can damage those blocks can damage every copy.

## Options

| Option | Why not, or result |
|---|---|
| Write zeros over the deleted part | A torn sector destroys its retained neighbors on all replicas. Built only as the control of the power loss test. |
| Start each record at a block | 2 KiB of padding per chunk is 3 to 8% of all writes, and 20 times the size of an audio chunk. It does nothing for existing files. Not built. |
| Compact the whole file at each deadline | A file whose 200 segments expire at different times is copied up to 200 times. Not built. |
| Move only the two neighbors | Their other blocks then hold stale parts of them, which their own deletion would not find. Not built. |
| Move the run of records that shared blocks connect, into a file whose segments are aligned (chosen) | A run ends with its write at the latest. No record moves twice. |

The delay counts from a file's first deletion, no longer from its last. It is 8 minutes: under `max_age` a file is empty within
5 minutes and an audit, so nothing is copied.

The erasure reads the whole file, although it may move little of it. The sizes of the live records that it finds must add up to the
index's count, and that is the proof that no block which it frees holds a live record.

The format of chunk files is unchanged. 0.4 ignores the deletion log, the key of an incomplete file and the third field of a file's summary.
A node that alternated between both releases, with deletions and index rebuilds under each, lost and repaired nothing.

## Measurements

Disk bytes per acked byte on three nodes, with 10 streams of 0.1 to 6 Mbps and segments of 8 MB. One run of 14 minutes each, all at the same time.

| Retention | 0.4 | Now | Of that, copies |
|---|---|---|---|
| `max_age: 60s` | 3.35 | 3.37 | 0 |
| `max_stream_size: 16MB` | 3.39 | 3.46 | 0.06 |

Erasures ran only in the last 6 minutes, so their steady share is about 0.15. In `TestRetentionCopiesNoRecordTwice`, equal lifetimes copy nothing.
Lifetimes of 0 to 45 minutes, with all ten streams in every write, copy 0.76 of the appended bytes. The bound is 1.

One erasure of a 100 MiB file, in single runs on a busy machine. Each copied 5 to 6 MB.

| Chunks | One index lookup per record | Lookups in key order (chosen) |
|---|---|---|
| 75 KB | 0.39 s | 0.14 s |
| 3,750 bytes | 0.67 s | 0.23 s |
| 200 bytes | 8.2 s | 1.8 s |

## Power loss

Three nodes ran on ext4 over loop devices that logged every write and flush during a deletion and its erasure. They then booted on 16 sets
of images that end inside that log. Each unflushed sector was old or new, and in a block with retained payload it could be garbage.

| Build | Rounds with a lost chunk |
|---|---|
| This one, with up to 700 garbage sectors on each disk | 0 of 16 |
| With zeros written in place | 12 of 16. If all three disks tore, both retained streams were unreadable. |
