# Uplink: several connections per session

## Problem

On packets, with CUBIC, one connection delivered 34% of a 6 Mbps stream over 12 Mbit/s, 80 ms and 1% loss. A second
modem was unused, and every drop cost a takeover. libsrt lost nothing on that link.
Current figures are in [docs/benchmarks.md](../docs/benchmarks.md#uplinks).

## Options

| Option | Result |
|---|---|
| A UDP transport with its own rate control: libsrt 1.5.1 without packet drop | Faster under loss, and its receiver needs 3% of a core per stream, against 2% for nginx-rtmp. That alone is over twice Baton's budget of 1.25%. It does not yield to other flows, collapses on a link below the bitrate, and no browser can send it. |
| quic-go | Not measured. Its NewReno has the same limit per connection. |
| Pieces over several TCP connections, by `TCP_INFO` | Not built. It needs code for each system, two of which could not be tested, and excludes browsers. |
| **Pieces over several TCP connections, by receipts** | Chosen. One I/O-free scheduler serves every system, and runs against a seeded Reno model (`internal/core/uplink`). |

## What each change gained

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

## Wrong guesses

- **Pacing would help a shallow queue.** At 1.5 times the measured rate, p99 behind a 10 ms queue was 2.3 s
  against 1.9 s without it in the model, and 13 s against 6 s on packets. It also hid the queue from the probe, so a clean link grew to
  24 connections. It was about 15 lines, and was dropped uncommitted. Pacing only a lasting backlog [did help](bugs/k16-lossy-links.md).
- **Small pieces and a few more receipts are free.** They are on loopback. Real servers were bound by packets per second, and
  the reference storm collapsed at 34 streams per core.
- **One long wait at the node means that the node is the bottleneck.** With that rule the agent stayed far behind on a lossy link in three of
  six runs, once losing 98%. It did not recur under tracing, so the cause is inferred. The node now reports throttling when it
  blocks for over half of the time.
- **Stalled bytes have left the network, so they need no window.** That holds after a loss, but not for bytes in a socket buffer.

## What many connections take from another flow

Connections are added only while a probe finds no queue, and a bulk upload keeps one. So on a shared link without random loss Baton behaves as
one TCP flow, and like RTMP it then falls behind, while libsrt takes its bitrate from the other flow. On a lossy link
the other flow is limited by loss, and 24 connections take nothing from it. Winning a shared queue with more connections would
work, and is a policy that was not chosen.

## Server CPU

With 60 clean streams for 60 s on a busy machine, one run each, clients that offered only `baton.v1` gave 97 streams per core, and those with `baton.v2` 89.
That includes the standby, and eight more handshakes per stream. The profile puts about 3% in the connection handlers.

## Known limits

- A stream's first seconds on a lossy link are 1 to 3 s late, because growth takes two rounds of handshakes.
- A 10 ms queue loses whole pieces in bursts, which TCP repairs only by timeout. The stream is complete, but 3 s late at 6df2b33, and 14 to 18 s at c9ecac0 on a busy host.
- A new attempt starts without the previous one's connection count.
- A host or network that stalls single connections at random looks like loss, and gets more connections.
- Delay jitter above a quarter of the round trip plus 20 ms looks like a queue, and stops growth. The emulator has no jitter. On a machine
  at seven times its CPUs, one of three agent runs at 3% loss fell 18 s behind after 310cc92; it was not traced, and this is the likely cause.
  Beside a bulk upload on 16 Mbit/s, the same runs had a p99 of 5 to 9 s, against 21 s before b7a6ca2.
