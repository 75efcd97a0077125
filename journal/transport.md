# Peer transport

Figures are from one 32-vCPU AMD EPYC VM that ran other jobs too. CPU is user plus system time of
sender and receiver together. A figure without a range is one run.

## Problem

- crypto/tls makes one system call per 16 KiB record, and system calls and wake-ups dominate CPU.
- A takeover cannot wait two round trips for a dial, but a mesh of 600 nodes has 179,700 connections.
- One TCP connection carries about 180 Mbit/s at 100 ms, and a node must send 800.

## Batching below TLS

A socket wrapper collects the records of a batch for one write, and reads into a pooled buffer that
it takes only when input is ready. Just before it would block, it delivers all decoded frames in one
event. `BenchmarkPacedMedia` and `BenchmarkPacedControl` compare it with a bare `tls.Conn` that gets
one `Write` per batch and does no framing, decoding or allocation:

| Load | Bare TLS | Transport | With injected delay |
|---|---|---|---|
| 75 KB messages, 60 Mbit/s, CPU s/GB | 11.4 | 11.0 | 12.8 |
| 420 Mbit/s | 4.6 | 3.0 | 3.9 |
| 420 Mbit/s, three later alternating runs, machine busy | 2.5-2.6 | 2.5-3.1 | 2.8-3.6 |
| 840 Mbit/s | 3.4 | 2.8 | 3.2 |
| 200 B message alone, CPU µs | 217 | 246 | 360 |
| 200 B message in a batch of 100 | 3.5 | 5.9 | 6.6 |

Cost follows the number of batches more than the bytes, so the commit interval and the number of
partners matter most. At 420 Mbit/s the profile is 46% system calls, 23% AES-GCM, 9% zeroing and 7%
copying. The gain over bare TLS in the first run did not repeat in the later three, so the supported
claim is only that the transport is within 20% of bare TLS. Read and write batching were not measured separately.

TLS for clients too (`baton bench --client-tls`, in the rounds of [commit-interval.md](commit-interval.md))
gave 75.6 / 69.7 / 78.5 streams per core against 80.6 / 73.1 / 77.6. That is 3% less on average, which is
within the noise. Ack p99 was 99 to 100 ms.

## Control mesh

One process per node, transport only, all started at the same instant, at low scheduling priority:

| Nodes | Dial policy | Connected by | Handshakes per pair | CPU s | Private RSS per node |
|---|---|---|---|---|---|
| 200 | 64 slots, each released after 1 s | 9.9 s | 1.93 | 216 | 32 MB |
| 200 | adaptive slot timeout, preferred dialer first | 7.2 s | 1.50 | 115 | 27 MB |
| 200 | the same, GOMAXPROCS=2 | 6.4 s | 1.50 | 95 | 16 MB |
| 600 | the same, GOMAXPROCS=2 | 33 s | 1.25 | 472 | 33 MB |
| 600 | `DialControlOnDemand`, no traffic | | 0 | 7 | 3 MB |

The fixed 1 s slot timeout was a wrong guess. It keeps dead peers from holding slots, but under CPU
overload every dial exceeds it, the bound disappears and nearly every pair connects twice. The two
fixes were measured only together. During the 600-node start 11 disconnects were reported, and all
reconnected. Afterwards the 600 processes used 0.2 CPU s in 3 s, with or without the mesh. An idle
connection holds 21.5 KB of heap and stack.

`BenchmarkFirstControlRequest` (592fbe0) timed the first request and reply at 80 ms, in three
alternating runs: 81.6 to 81.8 ms with the mesh, and 245.5 to 246.8 ms with a dial. A takeover would
pay those two round trips in each step that must wait for a new peer; a whole cold takeover was not measured.

Dialing on demand was first kept as `peer.dial_on_demand`, to save the 30 MB. That was a wrong guess
from a benchmark of the transport alone: a real node sends heartbeats to every other, which opens the
mesh anyway. After 5 s, the largest of 30 nodes had 87 descriptors, 75 goroutines and 47 MB RSS with
either setting. The switch is last present in 592fbe0, and was removed with the benchmark in 0156690.

## Striping

[peer-links.md](peer-links.md) describes what replaced this.

Frames carry a per-link sequence number. When a queue's delay exceeds 50 ms the link opens seven
more connections; the receiver stops reading one that is ahead. `BenchmarkStriping` limits each
connection to 180 Mbit/s with a proxy. Latency p50 / p99 in ms, after ramp-up:

| Offered Mbit/s | Connections | First idle connection | Least recently used (chosen) |
|---|---|---|---|
| 120 | 1 | 1.6 / 2.1 | 1.6 / 6.9 |
| 420 | 8 | 30 / 45 | 11 / 28 |
| 840 | 8 | 36 / 48 | 32 / 52 |
| 1,200 | 8 | 40 / 54 | 38 / 56 |

The proxy needs 23 ms for one full batch. The maximum, during ramp-up, was 105 ms. The kernel had no
netem, so slow start, loss and real congestion windows are **not measured** here. On real links, to stop reading was a
mistake; see [real-machines.md](real-machines.md).

## Dead connections

`TCP_USER_TIMEOUT` is 3 s on control connections. Across a veth pair with silent partitions of 5, 7.3
and 15 s, the disconnect was reported after 3.2 to 4.6 s, and traffic resumed 0.46 to 0.85 s after
the partition ended. Partitions of 1 and 2 s kept the connection, which resumed after 0.03 and 1.1 s.

Two mistakes appeared when six race-enabled test processes shared two cores, and messages between
live nodes were lost:

- The same 3 s timeout applied to data lanes. Linux also applies it to a closed receive window, which
  is normal for a slow receiver or a stripe that is ahead. Data lanes now have 20 s, and are redialed
  when the control connection breaks.
- Queued messages expired after 3 s during a dial that was only slow. They now expire only once a
  dial has failed.

After both fixes, that stress test passed with two iterations per process. With six iterations, two
to five tests in every process timed out waiting for a message, all about 70 s after they started.
That suggests one stall of the shared machine beyond the timeouts, but the cause is not established.

## Injected delay

The receiver decodes at once and postpones only the delivery, so there is no extra copy and no idle
goroutine. Handshakes sleep for their transits instead. A 20 ms one-way delay measured 20.6 ms at p50
and 21.3 ms at p99. The first version counted backpressure from a blocked queue as lateness; the due
time is now computed after it.
