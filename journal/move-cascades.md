# Moves that caused further moves

## Problem

On 600 nodes on shared hosts, the slowest 1% of the moved streams had their worst ack 5 to 18 s after the outage, at 4.2 s and more. Their takeovers had been typical.
The clients' traces showed 12,582 handoffs that the outage did not force:

- 80% belonged to bursts in which a node lost over 30% of its sessions within 2 s. One node carried 98 streams, got 33 more in the storm, and ended with none.
- One target went from 112 to 240 sessions, and passed them on 8 s later. At the end, the nodes had 2 sessions at the 5th percentile and 180 at the 95th.
- 1,466 sessions were closed as `overloaded`, while the machines were 45% busy.

| Cause | Change | Its test, before → after |
|---|---|---|
| A target had room up to 1.1 times the mean **of the eligible targets**. A single one was its own mean. Each heartbeat also erased the sessions that were on their way. | The limit is a quarter above the median of all partners, and sent sessions count for 1.5 s. | The only healthy partner, with 100 sessions, accepts any number → 25 |
| Fair queueing makes all sessions late together, and every late one left. | Twice the estimated excess leaves. | With 80% of the CPU time that 40 sessions need, 40 leave → at most 20 |
| A late node closed its new sessions, which then needed admission elsewhere. | It closes none while they can move, and redirects a session that it would refuse. | On a narrow uplink, 7 of 40 are closed → none |
| A starved node sent clients to a region that had just failed. | A target must have answered since the node became delayed. | |
| A starved node was late for 1 to 2 s before it counted as an outlier, and then lost everything. Its commits were not much later than its neighbors', since the chunks wait in front of it. | The sessions' lateness counts as its own up to the lag of its timers. That also overrides the cap on ejections and the 3 s after a failure. | Its worst stream in a storm: 2,276 → 1,508 ms, mean of five seeds |

The fourth change exposed a bug. An owner that had lost both other replicas advised a move, where only a roll helps. Its test had passed because the target was one of those replicas.
A session now stays until enough replicas of its chosen segment answer, or for 1.2 s. Without that limit, streams behind a full inbound link were 4.7 s late, not 3.2.

The third and fifth changes do not apply to a node whose mean bitrate is below 256 kbps, where a move costs as much CPU time as several seconds of a session. With them, `regional-storm.yaml` on 20 saturated cores had up to 6,602
advised moves and a p99 of 5.1 to 14.8 s, against 1,739 and 3.4 to 3.9 s. Other commits lay between those two builds. **The exception rests on that reasoning, not on a measured gain.** At 40% of that size on 8 cores, two runs without it had 23.9 and 1.5 s, one with it 8.2 s, and one at 17ebdf7 2.0 s. All were invalid.

## The model shows less than the machines

The scenario "storm on noisy hosts" has 60 nodes whose CPU capacity varies. It has about as many further handoffs per stream as the real run, but no cascade: a node there tolerates
twice its sessions, since placement takes copies off it. These are means of five seeds, whose p99s vary by about 25%.

| | p99 of moved streams; of others, ms | Most sessions on a node | Further handoffs |
|---|---|---|---|
| Before | 2,080; 1,565 | 86 | 293 |
| The first four changes | 2,201; 2,160 | 78 | 361 |
| With the lag of timers | 1,854; 1,853 | 76 | 372 |
| With probes of the neighbors, and a margin of 200 ms or the report's age, not their sum (**chosen**) | 1,939; 1,673 | 73 | 329 |

So the model's delays did not improve; it shows only that the concentration is bounded at no clear cost. Its slowest 1% are on nodes that suddenly lose half their capacity, and a move
alone makes those 1.2 to 1.5 s late. **Cost:** the worst stream of two steadily starved neighbors rose from 1,327 to 1,474 ms, because more clients need a handshake.

## Needless rolls

The real run had 1.8 rolls per stream, where the outage explains about 0.5.

| Cause | Change | Gain |
|---|---|---|
| A third copy left an ejected node once it lagged by 200 to 400 ms, although no commit waited. These were two thirds of the rolls in the storm of small streams. | It gets seven times as long while commits are on time. | Rolls there: 1,557 → 1,066. On noisy hosts: 2,010 → 1,195. Delays did not change. |
| An owner with a full uplink voted all its receivers late. Those without another sender became outliers, and each roll off them resent a window. | The vote of a late sender needs a queue at the receiver's disk. | With 10% to spare on the uplink, 4 of 8 seeds were 8 to 10 s behind after two minutes. Now none is over 0.3 s. |

A factor of 10 halved the rolls, but third copies behind slow links still caught up 25 s later, and an owner kept its own slow disk too long. Ignoring late senders always failed the test of commits
with full disks everywhere, by 0.4%. Ignoring them only for ejections left 2 of the 8 seeds behind. The other streams' p99 in the storm of small streams stays near 1.2 s, so rolls were not its cause: their nodes are busy with takeovers.

## What failed

| Attempt | Result |
|---|---|
| Keep 80% of the sessions that the node seems able to carry | The estimate lags: 1,378 → 2,092 ms on starved neighbors. |
| The least loaded partner as the target, not the nearest replica | About 100 ms worse there. The limit spreads the sessions enough. |
| Former outliers as targets while they are half empty | No gain. |
| 0.7 s in place of 3 s without ejections after a failure | An owner with ample CPU ejected itself because of a starved replica, and the storm on full links got worse. |
| Frequent stalls of all hosts, as the model's noise | Nobody was an outlier, and 20 moves were advised. The real noise comes in episodes. |

## Encoders that do not move

The protocol lets an encoder ignore advice. While a partner had room, a late node closed none of their sessions either. With a burst of 80 on an uplink for 60 streams, all stayed, and the backlog
grew to 48 s in 80 s. A new session that does not fit is now closed once it is 2 s behind (`TestOverloadClosesNewSessionsThatDoNotMove`).

## A second wave of moves

A node with 80% of the CPU time that its 40 sessions need should shed about 20. It did so in only 3 of 16 seeds, and in 2 with [the new standbys](standby-cost.md). A first wave of 16 cost it their seals and takeovers, the
others' lateness grew for another half second, and that counted as a new excess. Sessions that left within 1 s now count against the excess.

With that, 6 of 16 seeds stay within 20, and the mean falls from 28.5 to 26.5. No delay changed in eight scenarios with slow hosts. **That is a small gain**: of five other seeds that were traced, three had a later wave, and in two the first estimate was
too high. `TestSlightlyOverloadedNodeKeepsHalfOfItsSessions` thus holds for its seed, and not in general.
