# Peer links under loss

Unless stated, a figure is one run on a 32-thread machine with a load average of 40 to 230. Times are in ms.

## Problem

One loss-based connection carries 1.22 × MSS / (RTT × √loss): 5.6 Mbit/s at 80 ms and 0.1%, less than one
stream. A link opened eight connections once its queue was 50 ms old, and each took whole messages of up
to 512 KiB whatever its window. On separate machines with CUBIC, readers lagged by 17 s.

## Options

`packets/backbone-loss.yaml` with CUBIC as the default, p99:

| Variant | Read lag | Steady ack |
|---|---|---|
| BBR, eight connections as before (7bb5b67) | 769 | 744 |
| BBR, frames by free window | 111, 119 | 258, 194 |
| CUBIC, frames by free window | 528, 138, 247 | 1,918, 218, 308 |

The first CUBIC run was slow only in its first 7 s, in which client handshakes timed out too. The cause
is not established. That BBR alone would do was a wrong guess.

The chosen design (1da608d) reads `TCP_INFO` before each write, and cuts messages to the free window. It
fills the first connections exactly, because Linux enlarges only a full window, and a packet beyond the window
waits a round trip. `TCP_NOTSENT_LOWAT` would avoid polling, but reports only that a socket has run
empty; it was not tried.

`BenchmarkFailover` moves 30 streams, each with 400 ms of backlog, onto an idle link of 80 ms with 0.1% loss:

| Variant | Worst delay in the first 7 s | p99 afterwards |
|---|---|---|
| Eight connections, CUBIC | 3,639, and 693 messages dropped | 19,626 |
| Eight connections, BBR | 831 | 344 |
| By free window, 16 kept open, CUBIC | 551 | 178 |
| The same with BBR | 600 | 151 |
| 32 kept open, CUBIC and BBR, at twice the machine load | 695, 634 | 154, 164 |

With 100 streams the third and fourth rows were 764 / 389 and 727 / 256, and at 0.5% loss 946 / 392 and 954 / 364.

## Too many connections

The first version kept 32 connections per media link, and assumed packets of 1,400 bytes. On separate
machines with BBR and an MTU of 60,000, a server had 650 connections, most of them unused, and cut every chunk
into 12 KiB. Since 09004f7, counts and fragments follow the packet size and the window, and a BBR link dials only
for a backlog above its whole window.

## A full path

`BenchmarkBottleneck` offers 54 Mbit/s to a link of 50 with a queue of 50 ms. Retransmitted packets, in percent:

| Variant | BBR | CUBIC |
|---|---|---|
| A stalled connection is replaced at once | 25, with 11 MB resent | 1.1 |
| It counts against the limit | 31, with 0.6 MB resent | 1.0 |
| A congested link keeps its sockets backlogged | 14 | 0.8 |

A socket that never holds more than it can send is application-limited, and BBR then never leaves its startup
phase. In the last row the link used one to three connections, and one BBR connection alone also lost over 30% in some
round trips. With a queue of 5 ms, BBR still delivers less than it did on eight connections: 42 Mbit/s
left a delay of 1.8 s against 0.3 s. In a node, the flow controller keeps the offered load below this.

## The flow controller

It takes the least latency of a tick for the standing queue. On an ordered link at 480 Mbit/s and 0.1% loss, nearly every
message waits for some retransmission, and BBR paces each chunk. The transport therefore reports that delay, as
long as TCP's own round trip is not inflated. A lone reader's 600 MB took 13.6 s without this and 6.5 s with it.

## Sparse traffic

`BenchmarkSparseLoss`, 5% loss at 40 ms: p99 is 98 on the control lane, with `TCP_RTO_MIN_US` at 25 ms, and 227 on
a data lane without it. Data lanes keep the default, since Linux also restarts slow start after one idle timeout.
It gained nothing in `BenchmarkBottleneck`. A second control connection would work on kernels before 6.15, and double the mesh.

## Misses

On an idle machine at 0a494a6, `isolation/slow-links.yaml` on packets left bystanders at 6 to 9 s, with 5% of the packets
retransmitted and 3,100 dials by 15 nodes. With five nodes, one of them slow and none killed, the figure was 342, against 415 before.
The cause in the larger workload is not established. Neither is that of a read lag of 10.6 s, in one of three runs with
CUBIC, 100 streams and 0.5% loss.

## A fixed number of connections

With the controller above, a node of a 120-server cluster had 1,970 connections, and they never closed. Its resends
were triggered by age, so a slow receiver got bytes twice. The controller is gone: a link has six connections,
and resends only after two retransmission timeouts of the kernel. If no window is free, every socket gets a backlog of a quarter of its
window, which replaces the detection of a congested path.

Three alternating runs on an idle machine; the benchmarks' p99 is that of the second half:

| Case | Controller: connections | p99 | Fixed: connections | p99 |
|---|---|---|---|---|
| `backbone-loss`, BBR, steady ack | | 170, 162, 165 | | 164, 164, 167 |
| The same, CUBIC | | 174, 169, 168 | | 195, 201, 206 |
| `BenchmarkFailover`, 30 streams, 0.1%, BBR | 76 | 217, 125, 125 | 6 | 215, 218, 125 |
| The same, CUBIC | 48 to 96 | 144, 148, 143 | 24 to 36 | 151, 219, 170 |
| `BenchmarkBottleneck`, 42 of 50 Mbit/s, queue of 5 ms, BBR | 25 | 1,508; 1,432; 1,792 | 6 | 86, 126, 126 |
| The same, CUBIC | 48 | 5,009; 3,855; 3,746 | 48 | 1,259; 1,308; 1,054 |
| A queue of 50 ms, BBR | 29 to 33 | 595; 510; 1,118 | 6 | 83, 84, 83 |
| The same, CUBIC | 48 | 349, 274, 341 | 18 | 83, 83, 110 |

The worst delay of a failover rose with CUBIC, from 555 to 615 to 706 to 726, because a link starts with 6 connections and not 16.

**Sixteen fixed connections without BBR failed**: `BenchmarkFailover` fell 8.1 s behind (one run, busy machine), since 16 × 5.6 Mbit/s is half of the
load. A fixed 48 to each of 12 partners would exceed the node's limit. So without BBR a backlog adds six at a time, and those close after 30 s without use.

An additional connection joins its link only when the peer's hello arrives. A dialer finishes TLS one step before the acceptor,
and frames that were written meanwhile stopped the link while the acceptor waited for its handshake share.

## The link window stays

The fixed count was designed before the link window of [K18](bugs/k18-backlog-after-a-shortage.md), and six connections might have made that unnecessary.
They do not. Ten streams run on five links of 40 Mbit/s, which are nearly closed for 5 s. Both variants ran at the same time, four times:

| Unacked MB 30 s after the cut | | | | |
|---|---|---|---|---|
| With the window | 1.9 | 2.3 | 1.6 | 2.4 |
| Without | 83 | 2.6 | 28 | 2.1 |

In one further pair, the window left 4.0 and 3028b0d 16. Each run needs 1.6 cores. With four or six runs on four cores, every variant fell
behind, with six even before the cut. So the measurements of round trip and loss remain (`path_monitor.go`), and only the count's controller is gone.

## Idle lanes and release 3

Release 3 already takes the end of a data connection for a surplus stripe, and a higher generation for a new link, so closing needs no new message.
Its transport package was linked against this one, on packets with 0.5% loss and an idle timeout of 0.5 s. Three cycles of transfer, close and
reopening on each lane, with one stalled connection, lost and reordered nothing, and caused no disconnect. A cluster of three binaries of 3028b0d and
four of this build had no violation, dropped message or silent owner, with 40 s between two groups of streams.

That test found one fault: a link counted as idle while a stalled connection held its frames, and closed before it resent them. With the real
timeouts, TCP's user timeout of 20 s ends such a link first.

A node of release 3 never closes its six connections per lane, and they count against the 400 of an upgraded node. A link at that limit has one connection.

## Connections in a storm

`packets/reference-storm.yaml` with 36 streams of 600 kbps, for 58 s, with the region lost at 16 s. The figures are the mean and the maximum of the 24 surviving
nodes, and include the control mesh. Each row is one run on four busy cores. All are invalid for a harness lag of 0.7 to 0.8 s, so only the counts mean anything.

| Version | Connections at 12 s | At 24 s | At 54 s | Dials until 12 s | From 12 to 24 s | From 24 to 54 s | Dials of all 30 nodes |
|---|---|---|---|---|---|---|---|
| 3028b0d | 426, 561 | 470, 583 | 461, 575 | 363 | 57 | 114 | 18,391 |
| e548b14 | 318, 341 | 299, 329 | 277, 292 | 186 | 30 | 94 | 12,438 |
| The port | 295, 365 | 289, 348 | 269, 287 | 243 | 35 | 96 | 14,388 |
| With the redial budget | 307, 377 | 310, 378 | 275, 300 | 241 | 30 | 95 | 13,121 |

The port dials 30% more than e548b14 during the start; the cause is not established. The load model has 240 sockets per node before its storm and 282 after it,
without the mesh of 29, and 23 accepted handshakes. It has no redials.

## Redials share one budget

A node dialed each failed peer twice a second, which is 51 dials per second on 120 nodes that lose a region. The longest backoff is now 100 ms times
the number of failed queues, at least 0.5 s, which allows 13 per second. With six failed peers that changes nothing, as the table shows; the cut-off nodes have 24, and dial less.

A longer backoff delays the end of a partition. So when any failed peer connects, every other failed queue gets one redial at once. Limiting that to the
peer's site would leave each site waiting for its own first dial. **Cost:** while 120 peers stay down, one other route that returns after a long outage is noticed up to 12 s later.
A restarted node dials by itself. The time to heal was tested only in `TestRedialsShareOneBudgetUntilAPeerRecovers`, and not on a large cluster.
