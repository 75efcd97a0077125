# CPU per stream

## Problem

`cpu.yaml` gave 119 to 131 streams per core, against a floor of about 320. In a profile, encryption, copies
and checksums were only a quarter of the time. Five nodes made about 20,000 context switches per second
for 2,040 chunks. In Go, one event on an idle process wakes two threads, and usually the monitor thread too.

## Method

`cpu.yaml` cut to 8 s, with all starts in the first 2 s. Cores and context switches are summed over the nodes
from 4 to 8 s. Variants ran alternately, with the stretching of intervals disabled. Other jobs kept 10 to 28
of the 32 threads and often the disk busy, so **only rows of one series are comparable**, and a difference
below 10% in cores is within the noise.

## Each change

| Series | Variant | Cores | Switches per ms |
|---|---|---|---|
| 1 * | Before | 1.92; 2.04; 1.95 | 18.7; 18.2; 18.0 |
| 1 * | Deferred syncs | 1.96; 1.81; 2.05 | 17.9; 17.7; 16.5 |
| 2 * | Deferred syncs | 1.78; 1.87; 1.81 | 16.3; 15.1; 15.2 |
| 2 * | + polled encoder sockets | 1.72; 1.95; 1.83 | 14.5; 15.8; 14.7 |
| 3 | Both | 1.93; 1.83; 1.84 | 15.7; 15.8; 15.2 |
| 3 | + recycled receive buffers | 1.85; 2.00; 1.76 | 15.7; 16.0; 15.9 |
| 3 | + write buffers of huge pages | 1.71; 1.94; 1.81 | 16.3; 16.3; 16.9 |
| 4 | All four | 1.57; 1.79; 1.85 | 17.3; 16.1; 16.7 |
| 4 | + inline peer writes | 1.62; 1.83; 1.79 | 16.2; 15.3; 14.8 |
| 4 | + readers on the timer's goroutine | 1.62; 1.84; 1.77 | 15.3; 15.3; 14.7 |
| 4 | + 15 ms commit interval (rejected) | 1.65; 1.63; 1.61 | 14.1; 13.6; 13.5 |
| 5 | The same | 1.57; 1.71; 1.61 | 13.6; 14.9; 14.3 |
| 5 | + batched acks of the farthest replica (rejected) | 1.74; 1.59; 1.59 | 14.4; 13.8; 14.8 |
| 5 | + 5 ms timer slack for the monitor thread (rejected) | 1.79; 1.40; 1.62 | 9.6; 10.2; 10.5 |
| 6 | 40 streams | 0.71; 0.75; 0.74 | 9.7; 10.2; 10.0 |
| 6 | + socket calls that bypass the scheduler | 0.69; 0.78; 0.63 | 9.2; 8.9; 9.4 |

\* The disk was saturated, which merges syncs in every variant. Series 1 had stretching enabled.
Another job exhausted the machine's memory during series 3.

No kept change shows a gain in cores above the noise by itself. They were kept for their counts and profiles:

- **Deferred syncs.** A commit waits for the nearest other replica. The owner's own append may wait three
  quarters of that round trip, and the farthest one's up to 40 ms. A fence starts the sync at once.
- **Polled sockets.** After its first second, an encoder's socket leaves Go's poller, and is read just before
  the media flush. Its reader is a coroutine, so the WebSocket and TLS code is unchanged.
- **Recycled buffers.** Allocation and page faults for received frames fell from 5.4% of the profile to 0.5%.
- **Huge pages.** Pinning the pages of a direct write was 1.2 to 1.6%, and is now below 0.5%.

## All changes together

| Workload | Before | After | Switches per ms |
|---|---|---|---|
| `cpu`, cores | 1.89; 2.01; 1.95 | 1.45; 1.41; 1.42 | 21 to 14 |
| `cpu`, streams per core with start-up | 91; 88; 88 | 110; 112; 116 | |
| The JetStream comparison's job, cores | 1.47; 1.67; 1.65 | 1.08; 1.33; 1.25 | 13 to 9 |
| 41 streams, `keyframe_ratio: 8` | 1.30; 1.23; 1.27 | 0.99; 0.91; 0.94 | 13 to 10 |
| 10 streams | 0.52; 0.61; 0.62 | 0.46; 0.47; 0.48 | 6.4 to 4.9 |
| 3 streams of 60 Mbps | 0.37; 0.37; 0.37 | 0.30; 0.33; 0.42 | 3.1 to 3.0 |
| 1,500 streams of 1 KB chunks † | 1.86; 1.88 | 1.24; 1.27 | 25 to 15 |
| `steady`, with 100 readers † | 1.55; 1.51; 1.42 | 1.22; 1.40; 1.27 | 19 to 15 |
| `cpu` with `--client-tls` †, the disk saturated before | 2.29; 2.22 | 1.82; 1.65 | 18 to 16 |

† With the 15 ms interval, and without the last change.

Ack p99 in `cpu` was 100 to 102 ms before, and 97 to 98 after.

## Rejected

- **A 15 ms commit interval** (added in 21e9f6d, removed in b0f4d4f) saves about 6%. Even with the data in
  memory, ack p99 was then 26 ms above the round trip in two sites, and the limit is 25.
- **Batching the farthest replica's acks** (added in bd6e5ca, removed in ef29829) changed no count.
- **Timer slack for the monitor thread alone** removes 30% of the switches, but that thread uses only 7% of the
  CPU. Setting it needs `CAP_SYS_NICE`, and delays the release of a processor from a disk call.
- **`max_cpu_count: 1`** gave 1.74 and 1.64 cores against 2.07 and 2.04, but ack p50 rose from 37 and 41 ms to
  45 and 77, and a node could not use more cores in a storm.
- **Huge pages for the whole heap** gave 2.24 and 2.28 cores in the same series.

## Not built

- **Later batches for the farthest replica.** When the owner dies, its two replicas would then often differ, and
  the takeover would need a tail copy.
- **`SO_RCVLOWAT`.** By the system call counts, a batch already takes under two reads that return data.
- **One index entry per run of chunks.** The skiplist is 1% with 75 KB chunks and 4% with 1 KB chunks.
- **Kernel TLS** would save copies. The test machine's kernel lacks it.

## Wrong guesses

- The first poller (a361e11) ran each batch on a worker goroutine with a timeout, and blocked in `epoll_wait` when
  idle. With 10 to 60 streams it made more switches than Go's poller. Now the next batch replaces the timeout.
- The JetStream comparison seemed to cost more than `cpu.yaml`, at 88 streams per core against 127. The two
  figures came from different machines; on one machine its job is the cheaper, as the table shows.

## Costs and the miss

- From the failure of the nearest replica to its detection, acks take up to 40 ms longer.
- A chunk that is still arriving at a poll waits for the next. With three streams of 620 KB chunks, ack p50 rose
  from 29 to 37 ms.
- One comparison at 201 streams, with the 15 ms interval, gave 133 streams per core against JetStream's 31. That is
  4.3 times, and **misses** the target of 5. A profile before the last change had 16% in the scheduler, 12% in
  AES-GCM, 13% in copies, 7% in the monitor thread and 7% in disk calls. Injected delay adds a timer wake-up to each
  peer batch, which counts for Baton and not for JetStream.

## Polling on an idle machine

`cpu.yaml`, streams per core, in three alternating rounds:

| Variant | Runs |
|---|---|
| 42c205a | 140, 144, 154 |
| 0a494a6 | 112, 123, 125 |
| 0a494a6 without polled sockets | 106, 121, 122 |

Polling won each round, by 2 to 6%, which is less than the rounds differ. It stays while the node costs more than 42c205a.

In one pair of profiles on a busy machine, the nodes took 40.9 s against 32.9. Receiving from encoders rose from 3.5 s to 6.2,
over half of it outside the poller, because each piece suspends polling for 1 s. Frames to encoders rose from 0.8 s to 2.3.
Decoding peer messages rose from 0.8 s to 1.7, since it had moved behind the injected delay; it now follows the read again.

## Sampling the CPU

With 30 lightly loaded nodes on a host of 32 CPUs, `cpuload` took 8% of their profile: 4.6% in package procfs, which parses all of `/proc/stat`, and 1.7% for the
rest of `/proc`. It now parses only the CPU lines. In a storm of small streams at e548b14, that lowered their share from 0.8% to 0.2%. The quota is still read with every sample, for 1.7%.

Received batches are pooled, and skip the sequencer's copy. In the same storm that lowered their share from 1.7% to 0.4%.
The GOGC loop gained nothing against a ballast, and is [deleted](garbage-collection.md#the-loop-is-gone).

A client listener starts with a receive buffer of 1 MiB, so the window does not delay the backlog of a handoff. Its gain was not measured alone.

## Small streams

A profile of a fifth of `regional-storm.yaml` after the port of the load policy shows no waste in it. The sweep of all writers, with their lag samples,
takes 2.2% of the nodes' CPU time; standby updates, placement and the outlier check each take under 0.7%. System calls take 19%, and Go's scheduler 13%.
Two changes of e548b14 came back. Their gains are from its profiles, and are too small for runs in turn to show.

| Change | Share before; here and at e548b14 | After, at e548b14 |
|---|---|---|
| A vote's record is decoded once, with a cache of 256 records | 3.1%; 1.9% | 1.1% |
| Disk and delay goroutines grow their stack at once (`stack.Grow`) | 2.8%; 2.1% | 1.5% |
