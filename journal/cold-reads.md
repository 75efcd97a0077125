# Cold reads

## Problem

`workloads/cold-reads.yaml` reads 750 recordings of 3,750-byte chunks at once, from three disks. Nearly every read waited 20 s for a chunk, and the disks read 2.9 times the data. A replica read each 1 MiB part with 280 serial random reads and sent nothing before the last. Its queue had no deadline, so it soon worked only for requests that had timed out, and their hedges and retries kept it full.

## Decision

- A replica serves transfers in turns, 8 disk reads at a time, and sends each piece at once. A transfer is dropped when canceled or after 2 s in the queue, and a retry replaces its original.
- A requester hedges or times out only when the sender is silent, or is serving later requests.
- When a node's window is full, fetches get shorter instead of queueing.
- The store requests all records of a piece at once.
- Read-ahead moved from `logreader` to `core/read`, where the simulator runs it. [read-path.md](read-path.md) had rejected prefetching into the cache because readers would evict each other's parts. Unread chunks now have their own limit.

Considered and not built: short replies without streaming, which cost a round trip per piece; and grouping a stream's chunks on disk, because a 10 ms batch has at most one chunk per stream.

## Results

The machine was shared, so the load average of its 32 cores is given. The baseline is the read path of 42c205a.

| Version | Load | Audit | Longest wait for a chunk | Streams stalled for 20 s |
|---|---|---|---|---|
| Baseline | 24, 65, 100 | 70, 45, 54 s, with a second pass | 20 s, the timeout | 750, 748, 746 |
| 78d965b, alternating with the baseline | 186, 52, 180 | 26, 13, 12 s | **5.3**, 0.7, 1.9 s | 0 |
| f5c996f | 136, 89, 116 | 16, 17, 35 s | 1.5, 0.8, 1.5 s | 0 |

The first and last run of f5c996f were invalid by `harness_lag_ms`.

Each change alone, in single runs at a load of 26 to 44:

| Variant | Audit | Disk reads |
|---|---|---|
| Turns and streaming, serial disk reads | 39 s | 603,000 |
| Records requested at once | 16 s | 527,000 |
| Small records read with the aligned 32 KiB (chosen) | 9.4 s | 147,000 |
| The same, but a fixed round of 8 MiB | 61 s | 158,000 |

The fixed round was sized for a disk of 3,000 IOPS. Among 2,000 transfers it made every piece one chunk. A round is now what the disk read in the last 0.5 s.

`BenchmarkColdRead` with 250 chunks per stream, in MB/s. Alignment halves the rate of a lone reader, which is still three times the baseline.

| Disk reads | One stream of 250 | All 250 |
|---|---|---|
| Serial | 27, 30, 39 | 247, 250, 251 |
| At once, 4 KiB | 215, 226, 259 | 542, 554, 605 |
| At once, 32 KiB | 97, 135 | 863, 867 |
| At once, 128 KiB | 40, 42, 47 | 787, 789, 858 |

## Cost elsewhere

Alternating runs, in ms. The single reads are at f5c996f, and the lags at 78d965b.

| Case | Baseline | After |
|---|---|---|
| One read of 200 MiB, no copy in the site | 1,106; 1,151; 1,189 | 1,304; 1,233; 1,097 |
| The same on a replica | 165; 237; 259 | 251; 293; 220 |
| One read of 5 MiB, no copy in the site | 258; 257; 283 | 266; 273; 254 |
| `reader-fan-out`, lag p99 | 212; 112; 316 | 91; 92; 59 |
| `steady`, lag p99; the first pair was invalid | 216; 59; 59 | 378; 49; 47 |

The ranges overlap, but the 200 MiB means are 5% and 16% higher. With an initial window of 8 MiB they were 8% and 2% lower. 4 MiB was chosen because it cut the longest wait on 15 Mbit/s links from 6.6 to 4.2 s.

## What the first version got wrong

- **Every read-ahead range inside a 4 MiB chunk returned that chunk.** 7 of 12,123 simulator seeds timed out behind the duplicates. A source now refuses a read-ahead that starts inside a chunk of over half its length.
- **Pieces of canceled fetches were discarded**, so a saturated link looked silent. They now count as progress, and are used.
- **A relay accepted fetches for a full link**, and the requester's hedge duplicated them. Refusing cut a test from 46 to 25 s, of which 23.5 s is transfer time.
- Wrong guess: a 4 s wait on saturated disks came from read-ahead in the queue. Refusing read-ahead there, by wait time or by queue length, left 3.7 and 4.1 s. A trace showed downloads that resent what late pieces had already delivered.

## The audit of 120 servers

That audit ([real-machines.md](real-machines.md)) had 75 KB chunks, so random reads were not its cause. The queue can be. In simulation, 1,024 readers, the audit's concurrency, each read 2.1 MB through 48 nodes from three replicas that deliver 90 MB/s each:

| Bottleneck | Baseline: finished in 100 s; bytes sent per byte needed | Now: time; bytes sent per byte needed; longest wait |
|---|---|---|
| Disk | 0; 12.4 | 21 s; 1.27; 2.4 s |
| The sender's uplink | 159; 19.5 | 25 s; 1.05; **4.7 s** |
| 15 Mbit/s per pair of nodes | 169; 19.5 | 27 s; 1.04; **4.4 s** |

With 100 readers the baseline finished in under 4 s. An audit of fixed concurrency gathers its readers on the slowest replicas, so this fits a collapse after half a minute. The run was not repeated, and the cause is probable, not proven.

The two waits above 3 s are a miss. Pieces enter the transport's queue as fast as the disk reads them, and cannot be reordered or canceled there. Pacing `transfer.sendPiece` by the link should remove that, and `limiter.adjustWindow` with it.
