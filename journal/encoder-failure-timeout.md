# The encoder's failure timeout

[standby.md](standby.md) has the design that replaced this one.

## Problem

An encoder should leave a silent node in about 1 s, and must not leave a healthy one on a nearly full uplink.
A node sends a frame every 300 ms, and the first guess was that a full uplink does not affect that direction.
It does: the node's TCP needs acknowledgements, and those queue behind video.

`slow-uplink.yaml` cannot show this, because its emulated directions are independent; it has no reconnect.
A rate limit on the sender's own interface did not show it either: no reconnect even with a fixed 1 s timeout.
It took real TCP through a router in its own network namespace, with an HTB class and a deep FIFO.

## Options

Each run sends 40 s of input to `baton publish`, with a tenfold keyframe every 2 s and one keyframe 8 times
larger still. Cells are false reconnects with Reno / BBR, one run each.

| Uplink, queue in packets, mean input | Fixed 1 s | Past gaps and ack delays | Past gaps and bytes in flight |
|---|---|---|---|
| 300 kbps, 200, 260 kbps | 4 / 1 | 0 / 1 | 0 / 0 |
| 1 Mbps, 500, 900 kbps | 0 / 1 | 0 / 0 | 0 / 0 |
| 1 Mbps, 30, 900 kbps | 0 / 0 | 0 / 0 | 0 / 0 |
| 2 Mbps, 300, 700 kbps | 0 / 0 | 0 / 0 | 0 / 0 |
| 6.4 Mbps, 2,000, 5.8 Mbps | 0 / 0 | 0 / 0 | 0 / 0 |

One more run is excluded. Its build had the gap rule disabled by mistake, and all ten publishers stalled or
timed out while the machine was overloaded.

## Choice

The last column. History does not predict the first large keyframe, but the encoder knows what it has sent. The
timeout is the highest of:

- 1 s;
- 2.5 times the longest recent gap between received bytes, with a half-life of 15 s;
- 600 ms plus the bytes in flight at the last received frame, divided by the measured rate (at most 4 s).

Bytes sent after the last received frame do not count, so a dead node does not extend its own timeout. The cost is
that a node that dies behind a full uplink is left after up to 4.6 s. A queue deeper than that can still cause
a false reconnect, which loses time but no data.

## The lower bound

`baton bench --failure-timeout` sets the first term. One of the five sites of `cpu.yaml` went silent at 5 s of a
9 s run and stayed in DNS. Its 200 streams of 200 kbps (shown) and 5 of 6 Mbps moved. The 110 streams of other sites,
10 of them on a 95% full 1 Mbps uplink, had no reason to. Three alternating runs, on a machine with other work:

| Timeout | `max_ack_delay_ms` p50 | p99 | False reconnects |
|---|---|---|---|
| 500 ms | 1,041 / 1,042 / 1,041 | 1,057 / 1,104 / 1,088 | 0 |
| 1 s (chosen) | 1,242 / 1,242 / 1,239 | 1,302 / 1,297 / 1,292 | 0 |
| 2 s | 2,253 / 2,241 / 2,244 | 2,288 / 2,306 / 2,294 | 0 |

Halving the timeout saves only 200 ms, because frames every 300 ms put the second term at 750 ms. 1 s is well
within the 3 s target and leaves more slack for a TCP retransmission, which the emulated links never need.
