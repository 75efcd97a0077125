# What held the slowest handoffs

With the [standby](standby.md), `regional-storm` saturated its machine, and readers and reconnects missed their targets.
A temporary log of each client's dials, notices, acks and chunks showed the causes. Times are in ms. Traces come
from reduced workloads on a busy host; [the record of that time](earlier-figures.md#handoffs) has the final figures.
A cost below is that of the traced instance. Only the gains that say so were measured alone.

## Small streams

800 streams of 32 kbps cost the nodes 23.3 CPU seconds against 18.1 before the flow controller, and the clients 10.4 against 6.5.
Wrong guess: they keep four standby connections. They already had one. No single function explains the rest.

| Cause | Share of the profile | Change |
|---|---|---|
| The standby's tick updated every session 20 times a second | 2% of a node | Every 400 ms while the node commits and no peer changes |
| A JSON `Report` each second | About 2% of each side | Every 5 s for a sparse stream without a backlog |
| The index decoded a voted record again | Under 1% of a node | It decodes that one first |
| A wake-up of the scheduler for each chunk | Up to 10% of a client | The writer schedules it |
| A late chunk opened a probe connection | Dials took 21% of a saturated client | Not for a sparse stream, or within the initial window |

The last is a positive feedback: a busy node made chunks late. At full scale the nodes now take 603 and 606 CPU seconds,
against 549 for the first release. The machine is about 80% busy, and the slowest seconds of one run were those in which the
last streams started. Another run delayed all groups by 1 s and had 101 `lease_lost` errors, which was not traced.

Three runs on a contended host are not in the manual's table. With 98 CPU seconds withheld, the moved streams' p99 was 989. With 171,
the run was invalid, at 11 s. With 251, `packets/reference-storm` stopped acking before its fault, with 1,218 `no_quorum`
errors, and never recovered. That was not explained, and three later runs did not repeat it.

`resume_ms` starts when the old connection is given up. It omits a standby's handshakes and the dials during a silence, which
the first release counted. Only `max_ack_delay_ms` compares the two.

## Publishers

| Trace | Cost | Change |
|---|---|---|
| The standby's `silent` crossed the client's probe, and its sequence number was too old | 110 to 120 | It counts within 200 ms of the probe. |
| A reconnect with early data sent its backlog on one connection | 1 s until the next ones | They open at once. On links without slow start, the median resume seems to lose 100. |
| After a move, a drop led to the failed node again, or to the new node's standby | 130 to 230 | The previous node comes first while the nearest counts as failed. |
| An owner that answered no SYN, or refused it, got the full grace period | 500 to 600 | 200 ms and a round trip, or none |

Drops in a row still add up: each costs three round trips, a takeover and slow start, and the next comes before the backlog is gone.

A start at a round trip of 40 spends 130 on handshakes, 225 on the two lease rounds, and 280 to 330 on its keyframe. It was not
changed. Sending the keyframe before `Resume` would save about 120, but needs offsets relative to the session.

## Readers

| Trace | Cost | Change |
|---|---|---|
| A read that opened during a takeover probed the failed owner | Up to 1,200 | After 150 ms it also watches for the next chosen record. |
| Slow start on the standby's connection | About 280 to the first chunk | Padding opens the window, which BBR keeps. Other algorithms lose it. |
| A backlog was one push, and the subscription began after the fetch | Not measured | Pushes of 48 KiB, and both at once |
| A read waited for its fetch, whose reply was queued behind pushes of the same chunks | About 400 | A push completes the fetch. The worst delay fell from 1,687 to 1,192, but the host was also less busy. |

What remains fits slow start on a read lane between two nodes that has carried nothing. Not built: warm read lanes.

## Too many small streams

`BenchmarkSmallStreamOverload` has 600 established streams and 1,600 new ones on one CPU.

| Mechanisms | Established ack p99 in the burst; afterwards | Established streams served in the burst |
|---|---|---|
| Admission by projected utilization, and exponential backoff of refused clients | 6,054; 14,392 | 325 |
| Also a fifth of the handshake share above 90% utilization, and backoff after queued handshakes | 512 to 655; 731 to 1,168 | 593 to 596 |

New connections took over half of the CPU, about three times the key exchange that the budget counts. A refusal needs such a
connection, so the node can protect its streams or refuse within 1 s, but not both. The median answer takes 3.5 s.
A resuming client without a standby waits in the same queue.

`BenchmarkPauseRecovery` clears its backlog in 6 s at 56% and 68% load. With 950 streams, at 88 to 95%, it did not within 40 s;
in two of three runs some streams were 10 s behind before the pause.

## Stalled owners

Four runs of `packets/stalled-owners` on a shared host had worst ack delays of 1,232, 2,787, 1,161 and 2,202. In the second the host was
busy, and every group was slow.

| Trace | Cost |
|---|---|
| A partitioned standby reported its last watched owner as `silent`, during a drop of the client's link, and the client moved to it | 1,300 |
| A partitioned owner named another standby 165 ms before its advice of a stall | 340 |
| The link dropped before `Resume`. The rejoin opened, but a `Join` gets no `Resume`, so the attempt failed | A second takeover, 490 |

## A cut of all links

In `shortage/link-cut` no node commits for most of the 5 s. With the rules for a general shortage, sessions still closed for four reasons:

1. No majority of pongs arrived within 400 ms, so the owner sent its clients to a standby that was as stalled.
2. Appends were over 1.4 s apart, and a takeover without an encoder fenced a live owner, probably after a reader's probe.
3. Pongs were over 1 s late, so a majority counted as unreachable.
4. A roll's lease round took over 1 s.

| Design | `no_quorum` errors per run |
|---|---|
| Before the rules for a general shortage | 62 |
| With them | 4 |
| Also: a pong from any other region means no stall (rejected), and a probe awaits a reachable owner. Three runs at once | 16, 6, 10 |
| Also: a stalled standby says `unknown`, any message restarts the pong timeout, and a reachable replica fails after 7 s. Two at once | 6, 0, 0, 7 |

In the last row the backlog was gone about 10 s after the cut in one run, and after 17 s to over 30 s in the others.

The code has that row without the rejected rule. An owner that still hears a late node of another region also keeps its sessions and repeats its
lease rounds. Only the simulator has tested those two.

Not kept: a standby that says `unknown` while most of its partners' pongs are overdue, for the first trace of the stalled owners. With it, the
model's server with slow links held its streams for 1,843 ms against 1,162.
