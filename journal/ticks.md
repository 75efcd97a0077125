# One tick for reads, flushes and writes

**Problem.** With 67 streams of 6 Mbps per node, a chunk cost 4.9 context switches, and Go's scheduler was 18% of the profile.
Each burst of peer packets, each media flush above 512 KB and each disk batch woke two threads. The node's mutex was
expected to cap a node near 2,000 streams.

**Method.** Three nodes with 67 streams each, on packet links, with fixed intervals. A short blocking call replaced each chunk write.
Two variants ran at the same time on the same four cores of a busy machine, so only the ratio within a pair counts; a pair of
equal programs differs by about 1%. The unit is CPU seconds of all nodes per acked GB.

## Design

One goroutine per commit interval reads the encoders, writes their chunks to the peers, reads the peers' media connections,
writes the disk batch and sends its acks. The next tick has its own timer, so a blocked reader or a slow disk delays only its own.

- **Peer sockets stay in Go's poller.** An `SO_RCVLOWAT` of 1 MiB keeps it from reporting them. A backlog exceeds that, so it gets the
  socket's own goroutine and keeps its receive window open. One `setsockopt` ends the polling, even inside a frame. Moving the
  socket to our epoll instance, as for encoders, would allow neither.
- **Polling needs load.** It starts at two inputs per interval. A node with a few streams has no added delay.
- **The control lane is never polled,** so leases, fences, heartbeats and acks wait for no tick.
- **A takeover's chunks are urgent** until its first commit. The owner flushes them at once, where they used to wait for its tick. The replica
  cannot see them in a polled socket, so a control message suspends the polling of that link for 0.5 s. Rolls are not urgent: by
  their rate, 500 streams would suspend a quarter of all polling.
- **A takeover's lease and fence messages skip the control lane's batch** if their link has been idle for an interval. In a large cluster each is alone in its batch anyway, and
  a busy link makes no further write. In three pairs on 15 nodes above 50% CPU, a start's two rounds took 190, 192 and 191 ms at p50, against 207, 203 and 208. The storm's links were busy, and gained nothing.
  The nodes' CPU time was 57.9, 55.8 and 57.8 s, against 56.3, 55.7 and 56.4.
- **Workers** start only when a stage's progress predicts more than 3 ms. Before, each reader after the first 2 ms got a goroutine.

## Each change

| Change | s/GB before; after | Switches per chunk | Ack p99, ms | Kept |
|---|---|---|---|---|
| The tick, with polled peers and inline flushes and disk writes | 9.03; **7.96** | 4.9; 3.0 | 58; 63 | Yes |
| The same, with the fault injector's delay queue in both | 10.50; 10.06 | 5.2; 3.7 | 70; 72 | |
| Workers in proportion to the work | 8.81; 8.74, and disturbed 8.89; 9.12 | 3.0; 2.8 | 62; 64 | Yes: it bounds the goroutines that queue for the mutex |
| Acks to encoders on the goroutine of the event | 9.58; 9.40, and 8.53; 8.57 | 2.9; 2.7 | 85; 79, and 63; 63 | No: a full client socket would block the control lane |
| Bound: the control lane polled too | 9.19; 8.97, and disturbed 10.01; 9.40 | 2.9; 2.6 | 66; 71 | No: fences would wait |

On loopback with injected delay, the delay follows the read, so a chunk waits for the tick and then for the disk's interval. The ack p99 of such a
run was 72 to 76 ms, against 55 to 58 and 73 to 83 in two runs before.

The parts of the first row were not measured apart. The last two rows were patches of a few lines, and were not committed.

## What remains

A trace of one node has 790 starts of a processor per second: 100 ticks, 220 batches of acks and 60 timers, each of which wakes a
second thread that finds no work. The scheduler and its monitor thread are still 12% of the profile. Avoiding that second thread needs a
goroutine that waits in `epoll_wait` without releasing its processor, and reads the control lane between stages, so fences would wait for
the tick. With 12 partners there are more batches of acks than with two; that case was not measured.

## The mutex

With 1,500 streams of 1 KB chunks on one owner, its events took about 21 µs per chunk: 10.5 for the chunk and its own copy, 5.5 for the
remote acks, 2 for its own ack and 3 for the sweep. That is 42% of the mutex at 2,000 streams. The earlier 50 µs is the sum of three nodes' roles.

| Option | Why it was not built |
|---|---|
| One append and one ack message per peer and tick | The messages to a peer already share one write, and those of one read share one event. The time is in each stream's state, which a merged message would visit too. |
| A sweep of only the overdue writers | It is a seventh of the mutex's time. Every writer gives the sweep a lateness sample, and the load policy takes their median. |
| A partition of the engine by stream | Links, their windows and the lateness are shared by all streams. |

## Dense nodes: both delay goals are missed

`large/dense-owner.yaml` ran on an otherwise idle virtual machine of 32 cores, on loopback with injected delay, client TLS and fixed intervals.
A blocking call replaced each chunk write, so these runs show no durability. "After" includes the urgent chunks, pooled payloads and sealed
records, but not the node's bound on the memory of trailing copies. The goal is an ack p99 below 300 ms and under 2 GiB.

| | Ack p99 of the median second, ms | Peak memory, MiB | s/GB |
|---|---|---|---|
| 3028b0d | 4,006; 179; 3,745 | 1,493; 1,352; 1,554 | 9.9; 10.2; 11.1 |
| After | 3,749; 676; 2,587 | 6,803; 3,040; 2,810 | 12.0; 8.3; 8.5 |

A second series had its memory touched beforehand, and the bound on trailing copies.

| | Ack p99 of the median second, ms | Peak memory, MiB | s/GB |
|---|---|---|---|
| 3028b0d, which refused starts 637 to 778 times | 1,065; 184; 187 | 1,416; 1,173; 1,028 | 10.7; 9.6; 9.7 |
| After, which moved 1,271 to 1,489 sessions | 220; 1,238; 2,378 | 8,892; 3,404; 6,741 | 7.4; 7.9; 8.0 |
| The same without polled peers | 208 | 9,004 | 7.6 |

The owner's state machines took about 60% of the mutex's time. Only 2.56 copies were written, both remote regions were equally busy, the owner's profile
had almost no disk writes, and its memory grew by about the missing bytes. So **its own copy trailed**. A batch has at most 8 MiB, and even a full one waited for
the disk's interval: at most 1.6 GB/s, and 0.4 when stretched. The tick's hold lowered that further, and this workload needs 1.5.
"Start a full disk batch at once" removes both waits. Its own gain was not measured, and copies still trail in the last series below.

Chunks for the owner's own copy cannot be evicted, nor can any on an owner without a copy, so only the segment's size bounded their memory. In a unit test with a slow local disk
and two fast replicas, the writer kept 18 of 20 committed MiB. They now count toward the 512 MiB of trailing copies. While the node exceeds that, a copy above its equal share fails,
the segment rolls, and repair restores the third copy. Failing at the share alone was not built: with 2,000 streams it is 350 ms, so one slow sync would roll them all. Holding back
commits was not built either, since it would delay acks that two healthy replicas can give.

`large/dense-node-loss.yaml` ran on tmpfs with the audit, also before that change, with no violation. Against a goal of 1 s, the moved streams' worst delay was 16.2 s
at 3028b0d, and 3.3 and 5.4 s after. All three runs were overloaded before the fault, when each node must write 1.1 GB/s. In the first series it was 6.7 s, and one run was invalid.
With 100 streams per node and four cores for everything, the worst delay was 451 and 541 ms at 17ebdf7, and 457 and 594 after. Two earlier runs
after the change, without a counterpart at 17ebdf7, gave 643 and 781.

A last series has both changes, unpatched nodes and tmpfs. It alternated with 17ebdf7, whose first run timed out. The host withheld up to 461 CPU seconds per run.
Of the owner's five completed runs, which had no audit, only the last of 17ebdf7 was valid. All five of the node's loss were valid, with no violation.

| | Owner: peak memory, MiB | Owner: p99 of worst delays, s | Node's loss: moved streams' p99, s | CPU seconds withheld |
|---|---|---|---|---|
| 17ebdf7 | 4,316; 7,783 | 13.8; 11.5 | 3.3; 3.2 | 84; 3 |
| After | 1,580; 1,804; 1,743 | 21.3; 5.2; 5.6 | 3.1; 0.66; 2.8 | 253; 26; 87 |

Memory stayed under 2 GiB, with 140 to 1,251 rolls against 9 and 27. Every owner handed off over 1,200 sessions, so none carried 2,000 streams.

With 500 streams on one owner on packet links, the ack p99 rose to between 270 and 375 ms in the eleventh second, with and without polled peers.
The cause was [BBR's probe of the round trip](bbr-probe.md). One of the two runs with polling was overloaded during its start.

## Wrong guesses

- The first pair showed only 4%. With `--packets`, the benchmark still enabled fault injection, whose delay queue put a timer and a goroutine
  between each read and its event, in both variants.
- At first, peers were also polled while a host short of CPU stretched the interval to 40 ms, and urgent chunks were then flushed every 12 ms. The
  first is the whole target queue of third copies, and the second triples a storm's flushes. Both were removed by reasoning, without a measurement of their own.
- A tick that found no input ended the ticks, even while an earlier one was blocked in a reader with the flush and the disk batch held.

## Polling at a stretched interval (removed)

Peers were not polled above 50% host CPU, which is where 600 nodes ran, because owners took the wait for a queue. Once acks [reported the stretch](scheduling-delay.md), faf5c088 polled them there too.
Eight nodes had 67 streams of 300 kbps each, on packets. Each pair ran at the same time on the same cores, with a fixed host utilization.

| Utilization; interval before and after | Cores per node | Switches per second | Ack p50, ms |
|---|---|---|---|
| 60%; 20 and 20 ms | 0.213; 0.168 | 2,735; 1,610 | 95; 98 |
| 90%; 40 and 40 ms | 0.177; 0.146 | 2,215; 1,403 | 111; 123 |
| **60%; 20 and 17 ms** | 0.218; 0.186 | 2,572; 1,688 | 97; 98 |
| **90%; 40 and 30 ms** | 0.180; 0.160 | 2,255; 1,478 | 111; 113 |

That commit also stretched the interval to three times its length instead of four, which returned the latency. The first guess for those 12 ms was a disk batch out of phase with the tick, but starting one at every tick changed nothing.

**Both were removed after a run on 600 nodes,** in which the moved streams' p99 rose from 1.7 to 2.7 s. That run had other hosts and many other changes, so their share is not known. But two costs do not show on emulated links:

- The kernel acknowledges a single segment only when it is read. With an MTU of 60,000, a batch is one segment, so polling adds to TCP's round trip: 21.5 ms against 1.5 on loopback, with reads every 37 ms. A rise of 15 ms counts as a
  queue on the path, which ends the allowance for pacing, and lets a few retransmissions limit the link. With an MTU of 1,500 the round trip did not change.
- Those machines are limited by the packets of their tunnel, not by Baton's CPU time, and the shorter interval sends up to a third more batches.

## One flush for the control messages of an event

On a busy host, the first control message of an event started a batch by itself. The other acks of the same sync waited up to 12 ms for a timer, and needed a second packet. The batch now takes the whole event.

| Utilization | Cores per node | Switches per second | Ack p50, ms |
|---|---|---|---|
| 60% | 0.181; 0.175 | 1,755; 1,629 | 95; 91 |
| 90% | 0.189; 0.183 | 1,528; 1,455 | 116; 109 |

The profile of such a node is flat: 18% reads encoders, 8% acks to them, 14% is Go's scheduler, 5% its monitor thread, 5% the index, and 12% the handlers of all peer messages. Encoding and decoding those messages take about 4%, which
bounds the gain of one append and one ack message per peer and tick. They already share a write and a packet, so that format was not built.

## Against release 0.4

These pairs ran at the same time on the same eight cores of a busy host, with the event queue and all changes above. The cells are 21b13ca5; this release.

| Streams per node | Cores per node | Ack p50, ms | Third copies' p99, ms |
|---|---|---|---|
| 67 of 300 kbps | 0.213; 0.210 | 118; 115 | 3,000; 1,000 |
| 50 of 300 kbps, two nodes at a sixth of their CPU time | 0.215; 0.205 | | 5,000; 200 |
| 40 of 6 Mbps | 0.424; **0.440** | 87; 79 | 500; 150 |
| Again | 0.450; **0.468** | 89; 79 | 2,000; 500 |

**At 6 Mbps a node needs 4% more CPU time.** That was not traced. Three pairs with 67 such streams overloaded the cores, and were invalid.
