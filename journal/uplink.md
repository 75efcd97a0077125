# Uplink: QUIC, with several TCP connections as the fallback

Current figures are in [docs/benchmarks.md](../docs/benchmarks.md#uplinks). Times here are p99 frame delays in ms for 6 Mbps. "Model" is the
seeded link model of `core/uplink/ratecontrol`, on other links than the benchmark's. Other figures are single runs on packets, on a busy host.

## Problem

[Striping](#striping-over-tcp) rescued links with 1% loss, but ran 3 to 4 s late behind a 10 ms queue, at a round trip of 300 ms, and beside a bulk upload.
A stream's first seconds were late on every lossy link. One captive portal stopped a bond, because the first TCP handshake chose the path.

## QUIC against striping

| | Striping | One QUIC connection with its own rate controller |
|---|---|---|
| 3% loss, first 3 s included | 1,328 to 2,323 | About 460 |
| Handshakes for a lossy link and its standby | Up to 28 | 2 |
| A drop, or a new address | A new connection: 0.3 to 1.6 s | The same connection: 0.2 to 0.3 s |
| A node's CPU time | 1; loss doubles it | 1.12 to 1.16, with or without loss |
| Heavy reordering | Tolerated | Not tolerated by the library |
| Dependencies | None | A fork of quic-go in the client |

QUIC is the default. WebSocket over a QUIC stream would have needed no new frames, but costs a round trip before early data.

## The rate controller

| Change | Before | After |
|---|---|---|
| Loss that persists at the rate limit counts as random | 10% loss: 1.2 to 4.4 s; 15%: collapse (model) | 426 to 730; 736 to 810 |
| 1.5 times the media rate behind another flow's queue, then 2.75 | 880, against libsrt's 550 | 621 to 637. Bursts make CUBIC keep a shorter queue. |
| That higher rate only behind a queue that has stood for a second | On a changing link, any queue triggered it | Within 15% of an unlimited queue (model) |
| A sender that is behind keeps 1.35 times the media rate while the link gives it that | One late keyframe beside an upload left it 8 to 12 s behind for good (model) | 720 |
| The scheduler reports the backlog, in place of gaps between packets | On a busy host a full link looked idle, and TCP kept 5 to 13% | 16 to 19% |
| A sender that is behind competes like one TCP flow, not two | 16 to 19% | About 25% |
| No slowing down for a queue below 50 ms | Jitter of 40 ms: 420 | 349 |
| A retransmission is sent twice on a link with room (d8e989f; not measured apart from the commits beside it) | 3% loss: 471 to 528 | 455 to 473 |

What failed: backing off above a queue of 600 ms left 0.2 of 5 Mbit/s beside TCP in a queue of 1 s. Backing off when the other flow's queue
shrinks, and a window that grows with time, changed nothing, and were dropped uncommitted. Packets have a fixed size for an MTU of 1,280,
because quic-go does not notice when a discovered size stops working.

## Recovery

quic-go acks at a client's old address until it has validated the new one, which makes recovery 3A + R. A new connection would take 2A + R, but
costs a handshake and resends whole chunks. The node's socket instead copies its packets to the new address, within the bytes received from there.
That made a new address faster than the same one: 267 to 274 at worst, against 302 to 333. The node resends its lost receipts only after the ack of a
later packet. The client now sends a datagram every 25 ms during an outage, and the node echoes it, which gives 242 to 263. A probe has 100 bytes, because
an empty one earns a new address too few bytes for an ack. A dial that times out no longer ends the owner's grace period, since the access link may be what is down.
With that and 5132c3a, the worst recovery from a drop of 20 s fell from between 418 and 476 to between 320 and 410.

In two of four runs, the worst of 24 new addresses still took a round trip more. The socket recognizes a move by the connection ID, which quic-go replaces
about every 20 s, so a replacement during the outage would cause this at about that rate. It was not traced.
Changing the client's port after every outage would too, but would break a connection through a load balancer.

## A node's CPU time

60 streams, as a multiple of TCP in a run beside it.

| Change | Ratio |
|---|---|
| Read the socket every 10 ms, grouped by connection | 1.37 |
| Also hold a connection's packets while its frame is incomplete | 1.37 to 1.46 |
| Keep the socket out of Go's poller, without holding | 1.33 |
| Both | 1.21 |

Wrong guess: that the cost was per wake-up of a connection alone. Go's poller woke a thread for every packet, although nobody waited for it.

With prepared system calls (e9eb701), holding was measured again by itself, with `maxHoldDuration` at 15 ms and at 0, in three alternating runs on an idle host.

| | Holding | No holding |
|---|---|---|
| CPU time over TCP's | 1.15, 1.15, 1.15 | 1.27, 1.27, 1.22 |
| A clean link | 307 to 312 | 293 to 295 |
| 1% loss | 413 to 417 | 388 to 425 |
| A 10 ms queue | 569 to 577 | 489 to 510 |
| A round trip of 300 ms | 682 to 711 | 638 to 667 |
| Beside an upload, nine runs | 609 to 705 | 630 to 694 |

Holding is thus about 15 ms of the distance to libsrt on a clean link, and 40 ms on a long one. It stays, because the CPU target needs it.

## What the fallback keeps of its pool

The pool stays for loss-based TCP on a lossy link, where one connection delivers a third of the stream. Two uses went.

| Case | With the pool | With one connection |
|---|---|---|
| BBR at 3% loss | 6.2 to 6.9 s | 585 to 915 |
| The backlog of an outage, on a link that queues each connection by itself (`cellular-churn`, group `reset`, worst ack delay) | 1,565 to 1,790 | 620 to 670 |

In the second case the probe found no queue, so the pool grew, and later pieces took the link from the oldest. That, and not the missing
standby, was why the second release recovered more slowly than the first. The pool now grows only if the lag falls by less than a quarter of the time that passes.

A trial of TCP, when QUIC falls behind, has at most five connections: most trials only find that the link is slow. Limited UDP costs 2.8 s once.
Jitter of 40 ms that reorders makes quic-go resend most packets. The path then changes to TCP, which cost 1.9 to 2.4 s at the stream's start.
Detecting it from quic-go's reports of spurious losses (d8e989f) leaves 640 to 700 ms. Staying on QUIC would need loss thresholds that adapt, and quic-go's are constants.

## Bad paths

Twenty further faults were tried with a live stream of 4 Mbps. A bond's nearer modem collapsed to 0.2 Mbit/s, flapped, lost 35%, or lost one direction: the worst
frame took under 500 ms. An only link was replaced, lost its address family, corrupted packets, or had UDP prohibited: under 1.7 s. Two kinds failed on an only link.

| Fault | Before | Cause | After, worst delay |
|---|---|---|---|
| A firewall passes the first 12 or 300 packets of each UDP flow | No frame in 30 s; a delay that grows without bound | Each new QUIC handshake succeeded, so TCP was never tried. | 1.9 s; 0.7 s. Two connections that stay silent while the node answers a dial select TCP. |
| Packets above 576 or 1,100 bytes are dropped without ICMP | No frame in 30 s | The only reduced segment size was 1,220. | 22 to 27 s with a second step to 536. 11.5 s once a handshake that the node's kernel has not acked no longer counts as overload. |

A flow that is blocked right after its handshake, at 2 to 5 packets, still costs up to 12 s once. Counting stalled joins as blocked would shorten that, but
could send the clients of an overloaded node to TCP, so it was not built.

## Reconnects

The first release's wave of SYNs is back, but only for a client whose node has named no standby, so a storm does not use it. With dials from 700 ms of silence,
it meets that release's limits in `TestReconnectPassesAFailedRegion`. Probes are SYNs even for QUIC: several QUIC handshakes would reach the nodes when a link
returns, and repeating one Initial packet would spoil the first round-trip sample. That costs a round trip after a drop of over 10 s.

## Known limits

- Behind a 10 ms queue, a host at about four times its CPUs gave 959 and 1,363 in place of 580.
- Below the bitrate and beside TCP, the shares vary with the queue: in the model, TCP keeps 14 to 48% of a 60 ms queue, and Baton under 10% of a 1 s queue.
- Two unequal modems (5.5 and 3 Mbit/s, the slower at 200 ms with loss) gave 843, against 660 to 850 with striping.
- A small stream still costs more CPU time than in the first release. It has a second connection, and a scheduler.

## Striping over TCP

This was the second release's design, and is now the fallback.

### Problem

On packets, with CUBIC, one connection delivered 34% of a 6 Mbps stream over 12 Mbit/s, 80 ms and 1% loss. A second
modem was unused, and every drop cost a takeover. libsrt lost nothing on that link.

### Options

| Option | Result |
|---|---|
| A UDP transport with its own rate control: libsrt 1.5.1 without packet drop | Faster under loss, and its receiver needs 3% of a core per stream, against 2% for nginx-rtmp. That alone is over twice Baton's budget of 1.25%. It does not yield to other flows, collapses on a link below the bitrate, and no browser can send it. |
| quic-go | Not measured then. Its NewReno has the same limit per connection. |
| Pieces over several TCP connections, by `TCP_INFO` | Not built. It needs code for each system, two of which could not be tested, and excludes browsers. |
| **Pieces over several TCP connections, by receipts** | Chosen. One I/O-free scheduler serves every system, and runs against a seeded Reno model (`internal/core/uplink`). |

### What each change gained

"Model" is the p99 delay to the node in the seeded model, over three seeds. Other figures are from packets, single
runs on a busy machine.

| Change | Before | After |
|---|---|---|
| First version: a window per path, and a resend of every overtaken piece | 34% delivered | p99 6.5 s at 1%; 90% delivered at 3%. Copies were 74 to 119% of the stream: a congestion collapse. |
| A window per connection, and early resends only on an idle link | Copies 98 to 119% (model, 3%) | 6 to 20%, but p99 0.5 to 10.8 s |
| A link is full only after two inflated probes; close a third at a time | 1.2 to 2.6 s (model, 1%) | 0.39 to 0.41 s |
| The TCP handshake counts as a probe, and windows apply as soon as a chunk is late | 0.5 to 2.2 s (model, 3%) | 0.50 to 0.54 s |
| A connection that was silent counts as heard only once it delivers | 1.96 s beyond an 8 s outage (model) | 0.44 s |
| Redial after one round trip instead of two, and dial the other four at the first TCP handshake | 0.44 s (model) | 0.35 s |
| Five connections for the first keyframe, at A = 40 | Median start 558 to 591 ms | 492 to 522 ms |
| Without loss, wait six round trips before growing past five | A clean start opened 20 connections | 5 |
| Large pieces without loss, receipts on one connection, and an immediate return to one connection (b7a6ca2) | 3.5 connections and 15 receipts per chunk on real servers | 1 connection, and 1.4 packets back per chunk on loopback |
| Return to one only if its window carries the rate (310cc92) | p99 1,055 ms at 1%, a regression of the previous row | 556 ms |

### Wrong guesses

- **Pacing would help a shallow queue.** At 1.5 times the measured rate, p99 behind a 10 ms queue was 2.3 s
  against 1.9 s without it in the model, and 13 s against 6 s on packets. It also hid the queue from the probe, so a clean link grew to
  24 connections. It was about 15 lines, and was dropped uncommitted.
- **Small pieces and a few more receipts are free.** They are on loopback. Real servers were bound by packets per second, and
  the reference storm collapsed at 34 streams per core.
- **One long wait at the node means that the node is the bottleneck.** With that rule the agent stayed far behind on a lossy link in three of
  six runs, once losing 98%. It did not recur under tracing, so the cause is inferred. The node now reports throttling when it
  blocks for over half of the time.
- **Stalled bytes have left the network, so they need no window.** That holds after a loss, but not for bytes in a socket buffer.

### What many connections take from another flow

Connections are added only while a probe finds no queue, and a bulk upload keeps one. So on a shared link without random loss Baton behaves as
one TCP flow, and like RTMP it then falls behind, while libsrt takes its bitrate from the other flow. On a lossy link
the other flow is limited by loss, and 24 connections take nothing from it. Winning a shared queue with more connections would
work, and is a policy that was not chosen.

### Server CPU

With 60 clean streams for 60 s on a busy machine, one run each, clients that offered only `baton.v1` gave 97 streams per core, and those with `baton.v2` 89.
That includes the standby, and eight more handshakes per stream. The profile puts about 3% in the connection handlers.

### Its limits

- A stream's first seconds on a lossy link are 1 to 3 s late, because growth takes two rounds of handshakes.
- A 10 ms queue loses whole pieces in bursts, which TCP repairs only by timeout. The stream is complete, but 3 s late at 6df2b33, and 14 to 18 s at c9ecac0 on a busy host.
- A new attempt starts without the previous one's connection count.
- A host or network that stalls single connections at random looks like loss, and gets more connections.
- Delay jitter above a quarter of the round trip plus 20 ms looks like a queue, and stops growth. The emulator has no jitter. On a machine
  at seven times its CPUs, one of three agent runs at 3% loss fell 18 s behind after 310cc92; it was not traced, and this is the likely cause.
  Beside a bulk upload on 16 Mbit/s, the same runs had a p99 of 5 to 9 s, against 21 s before b7a6ca2.
