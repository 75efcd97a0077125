# One pacer for a node's uplink

## The limit

In the model's reference storm, 402 streams move to 12 nodes, which then own 100 each. Their uplinks carry 185 streams, and their downlinks 300.

| Link | Two copies need | Three need | It has |
|---|---|---|---|
| A new owner's uplink | 100 | 200 | 185 |
| The busiest downlink, in the region that is nearest to two others | 234 | Up to 334 | 300 |

The backlog of 33 streams after 0.6 s is 20 stream-seconds, and drains in 0.24 s. The worst delay is that of each stream's oldest chunk, and all of those cross the uplink in 20 ms. So bandwidth
should add almost nothing to the p99 on ample links, which is about 0.7 s. It added 0.3 to 0.5 s on average, and up to 2 s.

## Cause

A trace of each link per 100 ms showed uplinks at 35 to 60% while commits waited. At about 0.4 s, the takeovers' backlogs, the third copies that replace dead replicas, and optional copies all found
room in their own windows. One node started 14 MB in one tick, half of it optional, which overflowed the 50 ms queue. The losses held up whole links and shrank their TCP windows.
Windows learn of a queue a round trip later, and their priorities hold only within a link.

## Options

These are the mean p99s in ms of the moved streams and of the others, at the same commit. The second column has 30 streams per node on links that are as full, and loses each region in turn.

| Change | Reference storm, 6 seeds | Any region, 10 seeds | Decision |
|---|---|---|---|
| None | 1,089; 944 | 1,230; 1,205 | |
| A: a silent replica is replaced at once. B: a third copy substitutes only within 300 ms. C: no roll while commits wait for a healthy replica. | 1,176; 813 | 1,250; 1,158 | |
| Those, and optional traffic pauses for 0.7 s after a silence | 1,156; 730 | | It resumes with a burst. |
| Those, and no optional traffic at all | 949; 619 | | Required bursts overflow too. |
| A pacer that is told the link's rate | 835; 678 | | The bound for an estimate |
| A pacer that estimates it | | 922; 646 | **Kept** |
| That, with A | | 948; 616 | No gain |
| With A and B | | 962; 658 | No gain |
| With A, B and C | 913; 650 | 1,076; 812 | C leaves streams on a congested link. |

A second, slower bucket for optional traffic gained nothing with A, B and C (954 → 1,113, or 991 in place of the uplink's ceiling), and doubled the lag of third copies in uneven cities. A standby penalty of
10 ms per stream in place of 4 gained 80 ms in uneven cities, and lost 40 to 100 elsewhere.

The final code, on five seeds that were not used before:

| Scenario | Without | With |
|---|---|---|
| The reference storm, in each region in turn | 1,000; 786 | 911; 657 |
| The lost region has twice the streams of the others | 1,366; 845 | 1,024; 397 |
| Links with ample capacity | 693; 236 | 702; 240 |

The first version slowed a burst of new sessions, whose bitrates are unknown, and closed 92 of 100. Each new session now adds to the rate.

## An uplink that shrinks without loss

On 30 real servers, the slowest 1% were single owners whose uplink fell for some seconds, with no packet loss. In a variant of the model with a queue of 3 s, one uplink fell to 1.15 to 1.5 times
what commits need. Third copies went on for 0.3 s, since the ceiling waits for a second tick with a queue. They now pause at the first.

| The worst stream in ms, mean of 12 seeds | Before | With the pause |
|---|---|---|
| That uplink, with a deep queue | 627 | 447 |
| With a queue of 50 ms | 872 | 776 |
| The p99s of a storm with 50 ms, **a loss** that two seeds cause | 956; 745 | 1,080; 860 |

Streams above 1 s there had probably been moved just before their node caught up. A higher threshold for a slight excess gained 27 ms, and was not kept. Nor was spreading a keyframe's charge in the fair queue, which gained nothing.

## The floor of an owner without its own copy

The floor was 1.6 times the sessions' bitrates, which assumes one required copy on the uplink. An owner with a full or ejected disk sends three. Behind a standing queue that other traffic causes, the
rate decays to the floor. With 60 streams, unlimited links and a queue of 50 ms, the backlog grew to 12.9 s in 40 s, against 112 ms without the pacer. The floor now counts the required copies, and the
worst ack there takes 115 ms (`TestOwnerWithoutItsOwnCopyKeepsUpBehindAStandingQueue`).

## A burst that covers one batch

On 300 nodes, 517 to 798 of 4,020 takeovers wrote a tail, against 11 and 203 at 17ebdf7. That costs 100 to 200 ms each. Nearly all came from owners on hosts that withheld CPU time.
Such a host stretches the commit interval to 40 ms, and optional copies had credit for only 10 ms. The others left the pacer 5 ms later, and then waited for the next flush. So at any instant
the third copy of many streams lacked a chunk that the second had. The model has no flushes, and could not show it. The burst now is the reserve of the higher priorities plus the current interval.

These runs had 134 moved streams of 1 Mbps on packets, on a host that other work saturated. Both programs of a pair ran at the same time. Two more pairs were overloaded before the fault, and had no difference.

| | Before | After |
|---|---|---|
| Times that a link began to wait for the pacer with a third copy, in 5 s | 276; 308 | 2; 18 |
| Tails written; the first pair's host stalled during the fault | 136; 83 | 134; 9 |

It is not the only cause: f9524bbd had 517 tails without a pacer, in one run with more starved hosts. A longer burst at the normal interval gains nothing in the model: with 20 ms for optional copies, the mean of
six storms had 46 to 52 tails against 55, and a p99 of 1,128 to 1,194 ms against 1,050.

## What remains

- The estimate probes 15% above the peak, so trailing third copies still overflow an uplink now and then. One seed of the five had 1,300 and 1,081 ms.
- The clients' resent backlogs overflow a new owner's downlink when its load triples.
- **The model's TCP does not pace, and shrinks its window at a loss. Nodes use BBR, so the gain on real links may be smaller.** It was not measured.
