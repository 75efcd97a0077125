# The encoder's reconnect path

[standby.md](standby.md) has the design that replaced the dial race, the redirect and the flags named here.

## Problem

When a region dies, a broadcaster waits for detection, a connection, the takeover and one commit. With an
80 ms round trip, a plain client pays four of them (TCP, upgrade, `Hello`, first chunk), plus one for each
dead address. A DNS answer can list 24 dead addresses first.

All figures are from `baton bench` on one 32-core machine that other jobs loaded too (load average 23 to 160
unless stated), with variants alternated. Unless stated, 300 broadcasters at 100 kbps with a 60 ms access
round trip lose their region of 6 sites at once, DNS keeps listing it, and four other nodes survive. Cells are
`max_ack_delay_ms` p99, one per run.

## Round trips

| One node per dead site | Runs | Gain of the feature alone |
|---|---|---|
| Both on (default) | 424, 425, 433 | |
| `--disable-hello-pipelining` | 478, 489, 474 | about 55 ms |
| `--disable-early-data` | 490, 563, 491 | about 65 ms |

Early data follows the upgrade response, as RFC 6455 requires. Sending it behind the request was not built:
the chunks would only wait for the takeover, which takes two wide-area round trips.

## Passing dead addresses

The client races TCP connections, and sends `Hello` on one. After a lost connection it dials the first
address, and 5 ms later the next 7 and every fourth up to index 32.

| Four nodes per dead site | Runs |
|---|---|
| Second wave after 5 ms (default) | 487, 490, 542 |
| Second wave after the first refusal (`--dial-stagger 250ms`) | 547, 535, 588 |

These predate the 2 ms spacing below, which delays the dial of index 24 by a further 22 ms.

## What failed: the race amplified storms

The first race dialed a whole wave at once, added 16 addresses per timeout, and started 5 handshakes for each
stalled one. The guess was that spare TCP connections cost almost nothing. On a saturated machine each delay
caused more dials, which caused more delay: `regional-storm-1s.yaml` accepted 505,000 connections and never
recovered.

The table is for 60 nodes and 1,000 broadcasters that move in 1 s. Connections are all that the kernel
accepted, the peer mesh included. Only the last run was valid; the others exceeded the harness lag limit.

| Race | Connections | p99 |
|---|---|---|
| First version | 46,226; 36,270; 29,894; 39,600 | 2,960; 2,292; 5,126; 2,666 |
| Cancel later dials when one connects; space only the sparse ones | 40,750; 39,925; 77,399 (load 320) | 2,819; 3,650; missing |
| Also: space all dials by 2 ms, small timed waves, 2 handshakes per stall, deadlines extended by the client's own lag | 13,080 | 1,390 |

The four changes of the last row were not measured one by one, and its build includes unrelated node changes.
With them `regional-storm.yaml` still collapsed on the loaded machine: p99 18.9 s for the moved streams,
231,000 connections, harness lag p99 1.6 s, no violation.

A trace showed dials of 80 ms taking up to 270 ms. One likely cause: Linux waits for an RCU grace period at
each doubling of a multi-threaded process's descriptor table. A loop of `dup` calls stalled for 27 to 35 ms at
each power of two from 256 to 8,192. Nodes and the load generator now grow the table at start; the effect on a
storm is not measured.

## Silent and paused regions

A partitioned region gave 1,653 in one run. A paused one, which completes TCP, gave 2,899, 3,242 and 3,076
with handshakes widening as 1, 6, 36, and 2,871, 3,026 and 2,803 when a timeout made the client probe every
connected node at once. A trace explained the small gain. The wide probe required the silent node to be listed
first, which shuffled ties make rare, and the sample of a 28-address answer could miss all four live nodes. Now
any first address is suspect after a timeout, and the sample includes the last address. The workload was not rerun; on
virtual time, `TestReconnectPassesAFailedRegion` passes 24 paused nodes within 367 ms of detection.

## Not built

A standby connection to another region would save at most the TCP round trip and the stagger. It would double
the connections of every node, and it dies with the access link in the far more common cellular drop.
[storm.md](storm.md) describes the failover node, which is dialed only after a loss.

## Cellular churn against the first release

[docs/benchmarks.md](../docs/benchmarks.md#handoffs) has the figures. None of 12 runs on an idle host, with data on tmpfs, repeated the earlier stall of 7 to 10 s.

- A traced reset on TCP took 246 ms from the link's return to `Resume`, which is 3A + 2R and 25 ms.
- With TLS on TCP, the steady ack latency was 139 ms against the first release's 117, in one pair of runs on a shared host. Without TLS it was 114. The cause is not known.
- On TCP, a drop during a rejoin's handshake suspends dials until that handshake times out.
- The emulated link counts the headers of UDP, but not those of TCP. About 5% of a backlog of 12 s would explain QUIC's delay on narrow links. No control confirms it.
