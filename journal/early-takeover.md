# An early Hello instead of a successor segment

**Removed before any release:** [on 30 servers](#on-30-servers) it gained 100 ms at p50 and lost 90 at p99. See "Let a standby start a takeover at an early Hello, behind early_takeover"
and "Remove the early takeover". The padding went with it, since only an early `Hello` preceded the move by enough time for it.

## Problem

In the load model's reference storm the standby lost the owner about 220 ms after the outage, and the `Hello` arrived at 350. The `Prepare` and the
fence ended at 470, and the record was chosen at 600. So the standby waited one round trip to the client, and then spent two of its own.
The first proposal was to remove the second by naming a successor segment in the record.

## Options

Delays are in ms, and are percentiles of the moved streams' worst ack delay. The model's cells are medians of the same eight seeds, at `02b7982a`.

| Option | Model p50 | Model p99 | Worst seed | Decision |
|---|---|---|---|---|
| None | 727 | 931 | 1,014 | |
| Upper bound of a successor segment | 675 | 836 | 1,014 | Not built |
| **Early `Hello`** | 633 | 826 | **1,210** | Built, and later removed |
| Both | 584 | 734 | 2,413 | |

The worst seed of the last two rows is one standby whose uplink stays full for seconds after the handoff. That seed was also worse with the early `Hello` in two
earlier versions of the load policy. In those, the bound gained nothing at p99 beside the early `Hello`.

### The successor segment

The bound was an unsafe prototype: the owner acks one round trip to its nearest replica after the recovery, or as soon as its tail is durable, and ignores the
outcome of its `Accept`. A real successor cannot do better. It must still fence the third replica before it knows the cut, and then put the cut on a second replica.
That replaces a majority's round trip (100 ms) by the nearest region's, which is 40 ms in one neighboring region and 90 in the other. The rest of its gain is
that a tail is written during the proposal.

On packets it gained 10 ms at the median and nothing at p99 beside the early `Hello` (below). It would cost a fence of two replicas in every roll, seal, end and status
request, a second recovery quorum that can block a stream, and changes of L1, L4, S2, S4 and S7. An `Accept` without a `Prepare` does not help either, because the
fence takes as long as the `Prepare`.

### The early Hello

The client puts its next `Hello` into a `Watch` once the owner has been silent for 220 ms. The standby runs the **ordinary** takeover as soon as it has lost the owner too,
which is the condition on which the client would move. The client's real `Hello` then attaches to that `Owner`. No record, peer message or recovery rule changes, so there is no
release gate and no new model: for the acceptors this is a `Hello` that arrived sooner. Any node may start a takeover at any time, and the simulator's seeds with bit 2^49 do so
at random nodes, whatever the state of the owner.

| Variant | Result |
|---|---|
| The standby starts on its own detection | Not built. A cut between it and the owner would fence a healthy owner, and it does not know the session's token. |
| It sends only the `Prepare` and the fence, and waits for the `Hello` | The same gain in the model (one seed: 770 and 1,010 to 681 and 908). It needed a further state in `takeover`, and could not write a tail early. |
| The early `Hello` after 140 ms | 65 more at the median. **Removed.** A standby that is cut off also delays the owner's commits, so the client then hears only heartbeats, up to 200 ms apart. The single-fault runs moved clients of healthy owners to an isolated standby. See "Send an early Hello after 140 ms, and use none while silences are common" and "Send an early Hello only after a silence that exceeds the gap between heartbeats". |
| A standby that misses three heartbeats instead of four | One seed: 712 and 974, against 770 and 1,010 |
| Padding on the standby connections at the early `Hello` | Built; see below |

## On packets

**Wrong guess:** an earlier `Resume` would lower the worst delay. It came 70 ms sooner, and the worst delay stayed. That belongs to the first chunk that the replicas lack, which waits
for [slow start](handoff-resend.md). The early `Hello` precedes the move by about a round trip, so the client now sends one initial window of padding on the further connections
at that moment. The load model cannot show this, because its client starts with about that window. The same traces showed that half of the `Hello`s waited a round trip in a full TLS record.

The runs had 11 nodes with the round trips of the reference storm, 18 moved and 12 other streams of 6 Mbps, and a partition at 10 s. They ran on four cores of a busy host, in random order.
The streams of all runs are pooled. A run is calm if the p99 of its `harness_lag_ms` is at most 6. None had a violation.

| Variant | Calm runs | p50 | p90 | p99 | Last ack to `Resume`, p50 | All runs | p50 | p99 | Median of each run's worst | Worst |
|---|---|---|---|---|---|---|---|---|---|---|
| None | 11 | 685 | 808 | 897 | 634 | 16 | 713 | 1,526 | 874 | 1,558 |
| Early `Hello` | 5 | 689 | 784 | 908 | 566 | 8 | 697 | 974 | 868 | 1,020 |
| **And padding** | 13 | 612 | 725 | 866 | 551 | 16 | 630 | 1,009 | 764 | 1,096 |
| And the successor's bound | 8 | 602 | 722 | 905 | 537 | 8 | 602 | 905 | 740 | 916 |

The gain is 73 at the median and 83 at p90. At p99 it is 31 in the calm runs, which rests on three streams, and so does not show the 50 that the issue asks for.
With 40 moved streams the four cores were saturated, and two runs without padding were 130 to 140 worse at the median than their counterparts.

## On 30 servers

In three alternating pairs of the [reference storm](earlier-figures.md#regional-storm-on-separate-machines), the median fell from 783, 775 and 799 to 684, 656 and 705. The p99 rose from
1,149, 1,231 and 1,172 to 1,252, 1,354 and 1,210. That misses the 50 ms that a default needs. Probably the earlier takeovers and the padding meet the rolls of the new owners' other streams on
the same full uplink; that was not traced. A switch that is off would have kept a safety rule (L8), three protocol fields and about 1,200 lines for a gain at the median alone.

## Cost

The decision falls on older evidence: the client may hear the owner again while the standby's notice is in transit. In the model, this share of an owner's clients moves after one pause:

| Pause in ms | 125 | 150 | 175 | 200 | 225 | 250 |
|---|---|---|---|---|---|---|
| Without | 0 | 0 | 1% | 29% | 62% | 100% |
| With | 0 | 5% | 21% | 75% | 90% | 100% |

Two limits keep that from adding up where silences are common. Each cell is a median of three or five seeds.

| Variant | Other streams moved among hosts with jitter | Handoffs when all links are cut | Of those, after `lease_lost` |
|---|---|---|---|
| None | 0 | 201 to 220 | 0 |
| An early `Hello` counts for 500 ms | 7 | 396 | 49 |
| For 60 ms | 6 | 287 | 12 |
| And not if that owner has just returned from a silence | 5 | 291 | 14 |
| And not if any owner has | 0 | 261 | 2 |
| **For 100 ms, and not if that owner or two others have** | 2 | 226 to 242 | 6 to 8 |

One slow host would disable the feature on all its partners under the fifth row. `packets/false-moves` had no early takeover and no reconnect in one run.

## Remains

- The slowest streams have a keyframe that needs two windows to the standby, and then a link to the replicas that may be cold or full. Only resending the chunks themselves at the early `Hello`
  would save another round trip. That needs two attempts at once in the client.
- A tail is still written before the proposal. In the model that is most of what the successor's bound gains at p99.
