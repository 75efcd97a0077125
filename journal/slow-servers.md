# Getting streams off a slow server

## Problem

On 600 nodes, the slowest 1% of the streams that did not move fell 3.6 to 12 s behind. Each machine had five nodes, and hosts withheld CPU time.
The [load model](load-model.md) shows 2.7 to 6.9 s with two starved neighbors among 20 nodes, and about 4 s with one narrow link while all hosts stall briefly.
That these were the causes on the real machines is a guess: that run has no traces.

| Cause, from a trace every 100 ms | Change |
|---|---|
| The sweep that measures, the tick that judges and the tick that advises were three timers. On a starved CPU each waited up to 400 ms for its turn. | One event does all three. |
| An outlier kept 90% of the sessions that it seemed able to carry. That estimate lags, and the rest caught up slowly or never. | Every session that is 350 ms behind leaves. |
| An outlier needed most neighbors to be on time, and a target had to be. Where all hosts stall for 40 to 130 ms, hardly any is. | A pong carries the lateness, and a delayed neighbor counts as on time if it is far less late. |
| The limit of 48 Mbps of moves per target and second sent clients to nodes that needed a handshake. | Removed. A target's room still limits the moves. |

## Results

The worst stream of the slow nodes in ms, on seeds from 100 on, which were not used for tuning. The p99 of the other streams was at most 598, and without a storm none of them moved.

| Scenario | Before, 2 seeds | After, 3 seeds |
|---|---|---|
| 70% of the needed CPU time, 6 Mbps | 908, 194 | 962, 194, 1,214 |
| 30% | 1,616, 1,470 | **1,675**, 1,109, 1,317 |
| Two neighbors with 30%, 600 kbps | 2,672, 3,213 | 1,480, 1,418, 1,309 |
| The same in stalls of 150 to 450 ms | 595, 1,062 | 595, 1,062, 592 |
| The same steadily, and a region fails 2 s later | 3,485, 5,610 | 1,480, 1,418, 1,309 |
| Two with 50%, and a region fails at that moment | 3,743, 3,518 | **3,343, 3,417, 2,006** |
| 30% of the outbound link, while all hosts stall | 3,900, 3,989 | **2,289, 2,801, 2,241** |
| 10% of the inbound link, 600 kbps | 3,790, 3,733 | **2,337, 3,153, 3,470** |

Alone, on the tuning seeds, keeping no late session gave 1,246 → 995 and 1,432 → 1,318 at half the CPU time. Removing the limit of moves gave 1,249 → 1,031 in one
of twelve runs, and at most 150 ms in the others. The single event was measured only together with other changes. Only the comparison of lateness affects the hosts that all stall.

The bold figures miss the target of 1.5 s:

- No node ejects itself within 3 s of a failure nearby. Streams of the lost region that land on the slow node are about 4 s late too.
- A node whose inbound link is full gets few pongs, and cannot tell that its neighbors are on time. Its standbys could judge instead, which needs a new notice to clients.
- A takeover from a slow link spends 500 to 800 ms reading a tail, from the old owner or from a replica with which it shares no segment.

On real processes, `workloads/isolation/slow-host.yaml` gave the starved node's worst established stream 1,246 and 827 ms, and the bystanders 265 and 543. Nodes of e548b14
gave 748 and 1,169, and 287 and 543; its second run was invalid for harness lag. The first runs had a link of 10 Mbit/s, and the machine was shared. That shows no difference.

A node that stalls once for 300 ms loses its streams, as before: its standbys find it silent after 200 ms.

## What failed

| Attempt | Gain | Why not |
|---|---|---|
| Comparing the lateness of sessions, not of commits | 1.3 to 2.0 s on stalling hosts | A pause of all nodes, or an encoder with slow timestamps, moved clients of healthy nodes. |
| Ejection during a storm, always or from 700 ms | 1.5 to 3.4 s in the simultaneous storm | Still a miss, and slow timestamps alone reach 700 ms. |
| An outlier sends new arrivals on at once | 0.1 to 0.7 s for those streams | In the storm of small streams, 1.19 handoffs per stream for 1.06, and a final backlog of 656 ms for 172. |
| A takeover discards the first fence reply of a late replica | 300 ms at the median, none for the worst | It drops an unacked tail that a direct encoder cannot resend. Applied to any late replica, it cost the reference storm 300 ms. |
| No cap on ejections for the node itself | None measured | An owner whose replicas hang ejected itself, and kept one of them. |

## Ablations

Each of [loops 13 to 19](control-loops.md) was switched off alone, in a draft of this change, on 20 nodes with 24 streams each and the reference storm's margin.
The cells are the p99 in ms of the moved streams and of the others: in a storm, and in a storm 1 s after two nodes fell to a quarter of their capacity.
There was **one seed**, so differences below a factor of 1.5 mean little.

| Off | Storm | With slow nodes |
|---|---|---|
| Nothing | 1,366; 986 | 3,236; 1,465 |
| 13: rolls off a late copy | 1,477; 1,811 | 2,804; 3,268 |
| 14: sort key 3 | 1,315; 1,077 | 3,007; 1,459 |
| 14: sort key 4 | 1,848; 1,687 | 2,844; 1,672 |
| 14: sort key 5 | 1,366; 986 | 3,236; 1,465 |
| 14: sort key 7 | 1,366; 986 | 3,691; 1,089 |
| 14: sort key 8 | 1,532; 1,050 | 3,041; 2,231 |
| 14: sort key 9 | 1,341; 1,164 | 3,886; 1,609 |
| 14: sort key 10 | 1,342; 1,034 | 3,563; 2,209 |
| 14: sort key 11 | 1,817; 1,596 | 2,112; 1,383 |
| 14: sort key 12 | 1,550; 1,432 | 2,375; 1,495 |
| 14: sort key 13 | 1,656; 1,174 | 2,326; 1,369 |
| 14: sort key 14 | 1,483; 904 | 3,959; 1,247 |
| 14: sort key 15 | 1,447; 1,050 | 3,223; 1,105 |
| 14: sort key 16 | 1,634; 1,053 | 2,091; 1,627 |
| 15: a standby's health | 1,728; 1,140 | 3,423; 1,918 |
| 15: a standby's load | 1,580; 1,370 | 2,000; 1,104 |
| 16: `slowRatio` | 1,366; 986 | 3,513; 1,116 |
| 16: session moves | 1,366; 986 | 6,094; 1,639 |
| 17: a late link to an outlier | 1,366; 986 | 2,783; 1,956 |
| 17: a much slower link | 1,848; 1,389 | 3,905; 1,779 |
| 17: a silent link | 1,209; 2,158 | 2,577; 1,853 |
| 17: all ejections | 1,386; 6,456 | 6,251; 6,272 |
| 17: an overloaded link | 1,366; 986 | 3,236; 1,465 |
| 17: the 3 s after a failure, for partners | 1,324; 973 | 3,247; 1,446 |
| 17: the cap, for partners | 1,366; 986 | 4,411; 1,422 |
| 18: the general shortage | 1,366; 986 | 3,236; 1,465 |
| 18: the retry budget | 1,366; 986 | 3,236; 1,465 |
| 19: redirects | 2,792; 1,975 | 3,814; 2,628 |

Session moves, ejection, redirects and rolls are clearly needed. Sort keys 1, 2 and 6 (regions, suspects and the own copy) were not tried.
Nothing in this table was removed. Key 5, the overloaded link and loop 18 changed nothing here, and loop 18 hardly anything in a 3 s CPU starvation of all nodes. They serve
faults that these runs lack, and loop 18 has [gains on packets](lateness.md#what-each-change-gains). Keys 7 and 14 and `slowRatio` are the next candidates, with more seeds.
