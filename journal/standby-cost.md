# Standbys chosen by delay and share

## Problem

On [600 nodes](storm-time.md) a node took over 36 streams at the median and 115 at most, and the moved streams' p99 was 5.8 s. The traces show three causes:

- **Nothing measured a standby that was slow but not late.** A machine's mean `Prepare` time *before* the fault predicted the delay of the streams that it took over: the correlation was 0.76 on 600 nodes,
  and 0.65 and 0.23 in two runs on 300. On 600 it was 0.46 for their number, and 0.36 for the CPU time that the host withheld. Three machines whose `Prepare` took 178 to 242 ms, against 100, got 222 to 358 streams.
- **The penalty for load was 4 ms per 6 Mbps.** At 1 Mbps it let one standby take 47 of an owner's 67 streams. On 30 servers at 6 Mbps, the most was 17.
- **Only the two other replicas were eligible, and no choice was revised.** Each of the 3,352 ejections could push sessions to the other replica, and nothing brought them back.

**Wrong guess:** 100,000 TCP segments per second on a machine meant chatty nodes. The count follows bytes: it was as high with 67 streams of 6 Mbps, and a load machine sent one per 1,183 bytes at an MTU
of 60,000. So it almost certainly includes the segments of the network's tunnel; no packets were captured. A node sent 90,700 messages in a run on 30 nodes, and 88,200 on both 300 and 600. That is 4.4 per chunk.

## The model

The tunnel's process never used over 0.95 cores, and was near that on the slowest machines, which had idle cores. The model therefore gives each host one queue for both directions. A fit to two runs
gave 1.7 ns per byte and 21 µs per packet; their packet counts are estimates. The hosts stall that queue for 2% to 50% of the time. This is the scenario "storm on crowded hosts".

A variant in which capacities change at random each second was closer to the real tail, with a p99 of 0.9 to 5.9 s on 60 nodes. Nothing predicts that noise, and the change gains nothing there (1,939 → 2,231, which is within the seeds' spread).

## Choice

Among the healthy replicas and replica candidates of other regions, a session takes the node of the lowest **cost**: the round trip, five times the mean delay of its pongs, 100 ms if it is no replica, and up to 270 ms for its share of the
owner's sessions. At 67 streams of 6 Mbps the last term is the earlier one. A session compares again every 2 s, and changes for a gain of 50 ms. A node makes five such changes per second at most. It needs no new peer connection or message.

These are geometric means of 12 seeds in ms, on 30 nodes, for a prototype with 60 ms for both the copy and the gain. The seeds' p99s vary by a factor of 1.4 to 3, so differences below 10% mean nothing.

| Variant | Moved p50 | p90 | p99 | Worst seed's p99 | Others' p99 |
|---|---|---|---|---|---|
| Before | 1,051 | 1,527 | 1,964 | 3,523 | 1,370 |
| The share alone | 1,031 | 1,533 | 1,909 | 3,827 | 1,364 |
| **All** | 985 | 1,260 | **1,503** | 1,759 | 1,149 |
| All but the share | 1,034 | 1,367 | 1,786 | 3,568 | 1,117 |
| All, but only replicas | 1,018 | 1,444 | 1,795 | 3,188 | 1,326 |
| All but the revision | 1,000 | 1,455 | 1,890 | 3,629 | 1,191 |
| Twice the pongs' delay, in place of five times | 1,004 | 1,382 | 1,679 | 2,277 | 1,165 |
| Ten times, and a gain of 100 ms | 967 | 1,274 | 1,522 | 1,763 | 1,071 |
| No change but a target queue of 300 ms for required copies, in place of 120 | 1,043 | 1,498 | 1,810 | 2,497 | 1,169 |

So each part is needed, and **evenness alone gains nothing**: the busiest node now takes 56 streams instead of 44, but is a faster one. The last row tested whether windows starve behind the clients' queue. That explains little, and was not kept.

The final code, with the p99 of the moved streams and of the others:

| Scenario | Seeds | Before | After |
|---|---|---|---|
| Crowded hosts | 12 | 1,881; 1,230 | 1,510; 904 |
| The same, with four nodes per host | 6 | 1,741; 1,203 | 1,481; 1,032 |
| Reference storm | 6 | 1,027; 845 | 1,073; 799 |
| Storm with slow nodes | 6 | 1,289; 826 | 1,175; 829 |
| Storm on noisy hosts | 6 | 1,970; 1,676 | 2,058; 1,731 |
| Starved host in a storm (K1211) | 6 | 2,199; 378 | 2,220; 338 |

**Cost:** in the 10 s after the hosts turn slow, a node accepts 31 handshakes instead of 20. During a storm it accepts fewer (52 against 67, and 49 against 59 in the reference storm), because a roll no longer replaces
a standby at once. A client has no standby during its handshake. **The change has not run on separate machines.**

On one machine, 15 real nodes with 85 streams made no such change without a slow node. With a neighbor under `slow_cpu`, three alternating pairs showed **no clear gain**: its stalls of under 100 ms are near the 50 ms threshold.

| Slowdown factor | Worst of 45 moved streams: before; after | Streams that the slow node took: before; after |
|---|---|---|
| 4 | 1,069, 888, 915; 811, 874, 920 | 12, 13, 13; 9, 11, 5 |
| 12 | 888, 1,121, 1,039; 821, 1,105, 977 | 0, 0, 0; 0, 2, 5 |

## Placement

Two changes of the replicas' placement were tried on top, and not kept. The p99s on crowded hosts were 1,549 and 956 without them.

| Change | Moved; others |
|---|---|
| Prefer a replica whose mean pong delay is lower, in steps of 25 ms | 1,519; 911 |
| The tolerance for uneven copies is four of the node's own streams, and not four of 6 Mbps | 1,452; 1,050 |

**Endless revision.** At first a session's load counted only against its current standby. One stream of 48 Mbps among 60 audio streams then found every other node cheaper, and the small ones moved away from it:
100 changes in 20 s on an idle cluster, which is the limit. It now counts there with at most the mean load, and none changes. Omitting its load entirely also raised the threshold of equal sessions by 4 ms,
which left too many on a delayed replica in `TestStandbysLeaveADelayedReplicaUntilItRecovers`.

A client of 0.3 dials a new standby only after 1 to 2 s, or once its owner has been silent for 300 ms. An outage within that time after a change costs it that handshake.

## Why takeovers write a tail

The cut is the second highest length or the watermark. If the third copy trails, the owner's death therefore leaves the second copy's last chunks on one disk. On crowded hosts most third copies trail. The tail is
then one more round trip through the new owner's full queue, and the slowest streams in the model nearly all have one.
