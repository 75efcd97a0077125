# QUIC: the transport and its rate controller

This is the record of the withdrawn commit e548b14, from which the transport was taken. There QUIC was the default on every path, and the
node held packets. [Both have changed](quic-selection.md). Its steps to smaller TCP segments were not taken.

Times are p99 frame delays in ms for 6 Mbps. "Model" is the seeded link model of `core/uplink/ratecontrol`, on other links than the
benchmark's. Other figures are single runs on packets, on a busy host.

## Problem

[Striping](uplink.md) rescued links with 1% loss, but ran 3 to 4 s late behind a 10 ms queue, at a round trip of 300 ms, and beside a bulk upload.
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
