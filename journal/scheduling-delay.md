# CPU delay is no queue

## Problem

On hosts that withhold CPU time, third copies of small streams lagged by 5 to 10 s on idle links ([K1800](bugs/k1800-third-copies-behind-cpu-delay.md)). A link's queue is the least
latency of a tick beyond the round trip, so a stall of either end, or a batch interval that a busy host has stretched, counts as one. Each such tick cut the window and both ceilings,
which need a second to recover, and the next stall came sooner. Takeovers then wrote tails, and a stream whose second replica failed first had to send its backlog to the third.

## Choice

Each node keeps the highest recent delay of its own tick, plus the stretch of its interval, and sends that with each ack. The windows and ceilings of a link ignore the sum of both ends, up to 200 ms,
and up to the time in which the node's sessions publish 1 MiB. A receiver that is late still stops third copies. Release 0.4 ignores the field, and counts as 0.

## Options

The model has 30 nodes with 67 streams of 600 kbps on 15 hosts, which stall their CPUs and their tunnel for 2% to 50% of the time. Without a change it gives what 600 nodes gave: 0.9 and 1.5 s for the moved streams' p50 and p99, and
1.3 to 1.8 s for the others' p99. Figures are geometric means of 10 seeds in ms, 4 s after the stalls begin. The share above 700 ms is the mean.

| Variant | Lag before; after the storm | Tails of 402 | Handoffs per moved stream | Moved p99 | Others' p99 | Others above 700 ms |
|---|---|---|---|---|---|---|
| Before | 1,048; 1,678 | 214 | 1.17 | 1,730 | 1,413 | 7.6% |
| Only the optional window and the ceilings ignore the delay | 291; 647 | 45 | 1.07 | 1,676 | 954 | 4.5% |
| **The required windows and the receiver's lateness too (kept)** | 84; 298 | 13 | 1.05 | 1,646 | 866 | 3.8% |
| That, but only the part above the least queue of 6 ticks | 296; 581 | 76 | 1.15 | 1,754 | 1,264 | 5.3% |
| Bound: required windows that never shrink | 84; 291 | 14 | 1.04 | 1,640 | 828 | 3.4% |

**The moved streams gain little here,** although they write no tail: the model's slowest wait for round trips on the worst hosts. That was the wrong guess.

A rule that third copies ignore nothing while the node's sessions have a backlog came with the fix of K1801, and left in the next change of this file. It let a node with 80% of its CPU time keep more
sessions, but the later rules for moves do that too. On stalling hosts it raised the others' p99 from 863 to 1,003 ms, and the handoffs from 1.04 to 1.10.

A node whose own work fills its CPU has late ticks too, and the ignored delay then fed itself: 25 s after "CPU starvation" the worst backlog was 228 ms instead of 133, and after the storm of small streams 363 instead of 172.
A node therefore reports only its stretch once all ticks of a second were late, or found its sessions 200 ms behind. That gives 133 and 171. Counting ten ticks instead gave 186, since a starved node has few.
The windows of its own required copies still ignore the whole delay. When they shrank too, the storm of small streams had p99s of 2,129 ms for the moved streams and 1,441 for the others, against 2,003 and 1,158.

On 600 nodes, hosts that lost little time still reported 76 ms at the median, and their tunnels were full. Third copies thus tolerated a real queue of over 100 ms, which lease rounds meet too. They now ignore nothing
while TCP's own round trip is 40 ms above its base. **That rule is reasoned, not measured:** the model has no such signal, so the figures above are without it, and a stalling tunnel may lose part of their gain.

The limit in bytes is for links that are really full. These are 5 seeds of 15 such hosts with 67 streams of 6 Mbps, and uplinks of 1.2 times their need:

| Variant | Steady p99 | Moved streams above 1 s |
|---|---|---|
| Before, after 4 s | 746 | 54% |
| No limit | 961 | 69% |
| No limit, but only the part above the least queue | 1,024 | 59% |
| Before, after 12 s | 958 | 55% |
| **1 MiB (kept)** | 1,041 | 55% |
| 1 MiB, and no limit once the copies lag by 3 s | 1,062 | 65% |

With unlimited links, the lag of those streams falls from 231 to 100 ms.

Eight real nodes on packets had 50 streams of 300 kbps each, stretched intervals, and two nodes at a sixth of their CPU time. The variants ran once, at the same time on the same cores, and the second also polled its peers, which was [removed](ticks.md#polling-at-a-stretched-interval-removed).

| | Third copies' p99, as a bucket's bound | Established streams' worst ack, p99 | Advised moves | Tails |
|---|---|---|---|---|
| Before | Over 10 s | 3,250 | 10 | 25 |
| After | 3 s | 1,036 | 0 | 0 |

## Appends without chunks

A trailing replica got one at each commit, because only an ack says that it has readers, and it may have nothing to acknowledge. It now gets one every 400 ms, and answers if it has gained or lost its readers.
On the full links above, they fell from 124,000 to 25,000 of 347,000 appends, at a fifth less lag. A new reader of such a replica can be 400 ms later at its start, and stays so on a node of release 0.4.

Yielding thus saves more CPU time. A node with 80% of its need now just carries its sessions without third copies, as one with 85% did, so `TestSlightlyOverloadedNodeKeepsHalfOfItsSessions` leaves it 75%.
Five seeds move 13 to 18 of 40 sessions there, against 8 to 40. At 70% they move 20 to 30, against 15 to 19, since third copies yield up to a second later.
