# Lateness that passes, and starved hosts

## Problem

The compound run on 600 nodes had 20,405 advised moves among 40,200 streams, and one node in a storm of small streams moved 2,025 sessions and kept 26.
The clients' traces of a compound run on 150 nodes, with 3,515 advised moves among 10,050 streams, divide them roughly like this:

| Moves | Share | Needed |
|---|---|---|
| Home, from 15 s after the region's return | A third. A longer run would have all 2,010 of the region. | Yes. They are paced at four per node and second. |
| Off hosts that lost over 2.5 of 6 cores for many seconds | A quarter | Mostly |
| Off other hosts, within 5 s of the region's loss or return. Such a node moved 60 to 107 sessions within a second. | A quarter | No |

The scenarios of `performance/compound_faults_test.go` show the same kinds on 60 nodes, a tenth of whose hosts lose 55% of their CPU time in bursts. Their trace gave two causes:

- The estimate of a node's excess has a time constant of 250 ms, and is doubled. One slow tick thus made a node that was 350 ms behind move 36 of its 36 sessions.
- A starved host took as many sessions of the lost region as any other. The mean delay of its pongs was worth 85 ms in the standby's cost, less than a change needs, and nothing between its bursts.

## Design

**Starved hosts.** A node advertises the mean delay of its ticks at its recent worst, less the 5 ms that one pause adds. That fades with a time constant of 15 s. A standby costs 15 times as much more.
A node with twice the delay of most candidates, plus 5 ms, is no target of a move or a redirect, and gets copies after the others. A node of 0.4 ignores the field, and counts as 0.

**Evidence.** The share of sessions that may leave rises with their lateness: the first at 0.5 s, and the last at 1 s. If the first moves stop the lateness from rising, no more follow.
The growth that is expected in the next second counts too, so a node with a third of the capacity that it needs still moves all sessions at 350 ms. For 5 s after other sites fail or return, it does not count.

**Rate.** A node moves 50 sessions per second, and one more for each 256 kbps that it publishes, so only small sessions meet that limit. It doubles each second, except in those 5 s.

## Each change's gain

The storm on those 60 nodes at 600 kbps, in a prototype: means of four seeds, in ms. The seeds differ by a factor of 2, so differences below 15% mean little.

| | Moved p99 | Others' p99 | Advised moves | Streams that landed on starved hosts |
|---|---|---|---|---|
| Before | 1,737 | 1,077 | 50 | 21 |
| No session moves at all | 1,567 | 1,072 | 3 | 21 |
| Starved hosts, with a factor of 5 and no deduction | 1,235 | 1,004 | 26 | 9 |
| With a factor of 10 | 1,072 | 1,037 | 27 | 4.5 |
| And the evidence | 1,072 | 892 | 5.5 | 4.5 |
| The first, fourth and fifth rows after the [event queue](event-queue.md) | 1,527; 1,255; 1,233 | 1,076; 1,198; 1,129 | 51; 21; 11 | |
| **The final code** on six new seeds, before → after | 1,260 → **943** | 1,098 → **785** | 39 → **5** | |

**Moves cause little of the other streams' delay.** Without any, their p99 fell by 0 to 20% in three variants of the model. On 150 real nodes, 77 of the slowest 80 had moved, but most of them off starved hosts, where they would have been late too.
Those that stayed had a p99 of 839 ms.

A node with 500 audio streams and 60% of the CPU time that they need moved 465 in the first second, and now at most 120. After a region's return, 0.9 s at 40% of the need moved 40 of 40 sessions, and now 8 to 15.

The compound faults on those 60 nodes, in three seeds: the moves before the returns home fell from 163 to 88, and all moves from 410 to 290. **The p99 of the streams' worst delay did not change** (1,439 and 1,415), nor did the ejections.

On real processes, in one run each, a storm of 3,900 small streams on four CPUs had 5,647 handoffs before and 3,900 after, which is the minimum. The resumes' p99 fell from 6.7 to 3.3 s. Neither its ramp nor its end moved a session.

**Cost,** in the worst stream of a node that is really too slow, on the same six seeds:

| Scenario | Before | After |
|---|---|---|
| 70% of the CPU time; 30%; two neighbors with 30% | 437; 1,305; 1,454 | 437; 1,318; 1,454 |
| A tenth of the inbound link | 2,858 | 2,858 |
| 30% of the outbound link, while all hosts stall | 1,870 | 1,963 |
| Half the CPU time from the moment of a storm | 2,142 | 2,316 |

The median moved stream takes about 17 ms longer, because more standbys are no replica.

## What failed

| Attempt | Result |
|---|---|
| The peak of the pongs' mean delay, times 10 | 14 streams on starved hosts, for 26 before and 8.5 with the ticks. A pong comes every 400 ms, and includes the delay of the node that asks. |
| Starved nodes last for every copy, ahead of the keys for load | The others' p99 was 1,223, against 1,138. |
| The peak without the deduction, fading in 20 s | One pause of 300 ms replaced standbys, and a host that had recovered got none back within 30 s. |
| Growth counted from a lateness of 60 ms | Where all hosts stall, sessions are rarely below that, so the growth seemed low: 1,970 for 1,783 ms. |
| Sharing a target's room among the late neighbors, and refusing a delayed target while most are on time | No gain, where 6 of 30 nodes fall to 35% of their need at one instant. See below. |

## A second standby

The commit "Try a second standby in the load model" gives each client a watch on the next best node too. The client moves there if that node reports the silence 60 ms before the first. The next commit removes it. Means of five seeds:

| Scenario | Moved p99: one standby; two | Others' p99 |
|---|---|---|
| A standby loses half its CPU time at the moment of the storm (K1211) | 2,731; **1,569**. The worst seed: 4,095; 4,354 | 401; 403 |
| Bursty hosts | 970; 994 | 952; 1,100 |
| Crowded hosts | 1,437; 1,464 | 889; 1,071 |

It gains only where nothing could predict the starvation, and the real hosts were starved for tens of seconds. It costs 80% more handshakes, a connection per stream, and a change of the protocol and of each client.

## What remains

Nodes that turn slow at the same instant do not know of each other, because the reports wait in their own queues for about 0.5 s. With 6 of 30, the fullest target then has 38 to 45 sessions where one sender would stop at 30,
and in two of eight seeds some streams were about 4 s late. In the traced one they had gone to another of the six. A client does not abandon a pending dial for newer advice, so the owner cannot correct that.
