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
