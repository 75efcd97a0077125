# Buffered or direct I/O

Every acked byte is written on three nodes, so the CPU cost of a write counts three times in streams
per core. The question was which way of writing a synced batch costs least.

## Measurements

`BenchmarkWriteVariants` (added in 29de118, removed in 1fde8d1) ran the whole chunk store: 200 streams,
75 KB chunks, a 5 ms commit interval, 450 MB per run. Paced is 150 MB/s; saturated keeps 64 MiB
pending. Ranges cover three alternating runs on a 32-core VM with one virtio disk and ext4 without a
journal. Other work kept the load average above 100, so small differences mean nothing. CPU is the
whole process, load generator included.

| Variant | Paced CPU s/GB | Paced p50 ms | Paced p99 ms | Saturated MB/s | Saturated CPU s/GB |
|---|---|---|---|---|---|
| Direct, preallocated, `fdatasync`, 3 writers | 1.30-1.58 | 4.3-5.1 | 9-51 | 672-778 | 0.58-0.67 |
| Buffered instead | 1.46-1.71 | 3.7-5.0 | 8-10 | 279-329 | 3.7-4.1 |
| Append instead | 1.27-1.54 | 4.3-5.4 | 12-30 | 694-739 | 0.52-0.61 |
| `O_DSYNC` instead | 1.41-1.82 | 4.9-5.6 | 11-130 | 585-716 | 0.53-0.67 |
| 1 writer instead | 1.36-1.58 | 5.9-6.0 | 12-68 | 398-553 | 0.47-0.60 |

One earlier run of `BenchmarkAppend` gave 0.98 (direct) and 1.02 (buffered) CPU s/GB paced, and 835 and
326 MB/s saturated.

On a whole cluster below the disk's limit, in the rounds of [commit-interval.md](commit-interval.md),
the difference is within the noise: 80.6 / 73.1 / 77.6 streams per core with direct I/O, and
70.6 / 73.9 / 84.1 with `storage.buffered_io`. Ack p99 was 99 ms and 97 to 98 ms.

One result disagrees with the saturated columns. On a quieter machine, `peerbench/roofline` wrote
1.74 to 2.22 GB/s buffered and 0.90 to 1.33 GB/s direct, in 1 MiB appends, at 0.58 to 0.74 and 0.41 to
0.62 CPU s/GB. The saturated store was not measured again.

## Decision

- Direct I/O is the default: twice the throughput under backlog, at a sixth of the CPU. Buffered I/O
  stays as `storage.buffered_io`, for filesystems without `O_DIRECT`.
- Three concurrent writes add about half to the throughput of one.
- Preallocation gains no speed here. It stays because it reports a full disk before the write, where
  the error is recoverable; a failed write is fatal (S7).
- `O_DSYNC` saves a system call and gained nothing, so all syncs keep one code path.

## Wrong guesses and misses

Direct I/O was expected to be several times cheaper at 150 MB/s too. It was 4 to 16% cheaper, and
buffered I/O had the steadier p99.

The store is not at the roofline of a bare direct write. A profile of a paced run (1.12 s of samples
without setup) has 0.31 s in `pwrite`, 0.24 s in copying, mainly of payloads that are not in the
processor's cache, 0.13 s in the Go scheduler, 0.09 s in `fdatasync` and 0.08 s in the index. Avoiding
the copy needs payloads that are received into aligned memory and padded to whole blocks, which costs
2.7% more disk at 75 KB; it was not built. Most of the rest is paid per batch.
