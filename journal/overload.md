# Overload and congestion

[flow.md](flow.md) has the design that replaced this one.

Times are in ms. Unless a cell lists several, each figure is one run on a machine that had other work.
Runs of one version differ by up to 30% on `burst` and by more on `slow-links`, so smaller steps prove
nothing. Runs that the harness marked invalid are left out, unless the text says otherwise. No run had
a violation.

## Problems

1. `large/overload.yaml` admits 300 streams of 6 Mbps and then offers 900 more. Admission reacted once
   most commits took 600 ms, and everything admitted until then competed with the 300. Replicas failed
   for lag, and each roll resent a window into the same queue. With refusals alone, 289 established
   streams never caught up. Shedding the latest sessions left delays of 4,850, 4,900 rolls and 932 MiB.
2. On 30 machines that could receive 0.7 to 2.4 Gbit/s each, steady ack p99 was 4,786
   ([real-machines.md](real-machines.md)). A slow node lost its segments only after 3 s of lag, lost all
   of them, and got them back 5 s later.

Injected bandwidth limits reproduce both on four cores (`workloads/isolation/`, run with data in tmpfs).
`BenchmarkUnevenLinks` in `internal/core/flow` models the 30 machines deterministically.

## Who gets the bandwidth

An established session may always have 0.7 s of its bitrate unacked. Everything else, which is backlogs
and sessions in their first 4 s, shares one congestion window per node. The window follows the queueing
delay of all commits, with a target of 100 ms. It needs no knowledge of the capacity or of where the
bottleneck is, and acts before admission does, so admission can afford to be slow and sure. A node
refuses new sessions after those in the window have starved for 0.5 s, and sheds them after 3 s. A shed
session's token loses its admission time, or it would return as a resuming one.

A fixed limit per node was rejected as the default, because it depends on the disk, the links and the
partners. `max_streams` remains, and is the only limit for streams below about 200 kbps.

Bystanders' `max_ack_delay_ms` p50 / p99. Each row adds to the one above; rows marked * change placement.

| Version | `burst` | `backlog` |
|---|---|---|
| Before (`burst`: 7,781 rolls, 931 MiB, 19.5 bytes between sites, all bystanders reconnected) | 15,769 / 17,542 | 2,256 / 3,157 |
| A window of 2 MiB plus its own throughput × target latency | 1,469 / 1,756 | 938 / 1,086 |
| The 2 MiB shrinks too; reservation by bitrate; * paced moves and drops (measured together) | 804 / 1,309 | 806 / 1,144 |
| * Advertised segment limits | 918 / 1,212 | not run |
| The window follows the delay of all commits | 698 / 1,143 | 602 / 818 |
| * A slow disk lowers its limit, and does not lose all segments (the host stalled in this run) | 615 / 1,836 | 717 / 1,512 |
| Starvation is a share below 7 Mbps, not 12 | 525 / 738 | 493 / 713 |
| A token bucket as the reservation (d7a6ad5, removed in a64a408) | 742 / 886 | 475 / 780 |
| Without it; * relief stops once a queue drains | 517 / 701 | 616 / 841 |
| * Third copies are dropped at 300 ms of lag | 397 / 613 | 568 / 837 |
| **No false shedding (below)** | 538 / 771; 491 / 994 | 554 / 833; 595 / 950; 577 / 894 |

`large/overload.yaml`, shortened from 20 s to 16 s, on the real disk:

| | Disk writes in the overload, MB/s | Admitted p99 | Reconnects | Rolls | Dropped copies | Peak RSS MiB |
|---|---|---|---|---|---|---|
| Before | | 4,850 | 0 | 4,900 | | 932 |
| Second-last version | 560 to 890 | 909 | 0 | 106 | 343 | 374 |
| **Last version** | 820 to 1,780 | 646 | 0 | 566 | 69 | 559, with 502 sessions on one node |

### Delay is not always a queue

The first version that landed took any delay for a lack of bandwidth. It failed in four ways:

| Case | Failure | Fix |
|---|---|---|
| A node without quorum | Answered `overloaded` | Only acks count as evidence |
| A storm on a host that stole a third of the CPU | Shed streams of 32 kbps for 8 to 35 s | 32 KiB are reserved even on probation; the starving must exceed 1/16 of a node's streams; readmission doubles in 400 ms |
| Six streams of 200 kbps on a slow disk | Delays of 8 to 9 s | The same reservation; a node with under 2 MiB unacked ignores the window |
| All syncs become 200 ms slower during a ramp | 47 reconnects of 60 streams, delay 7,330 | After 1 s the latency becomes the base, and a commit may wait for two syncs |

Afterwards the longest delays, against the code before any of this work, were 1,949 against 1,818 for the
six streams, 1,690 against 1,833 for the slower syncs (5 refusals), and 3,342 against 3,579 with all nodes
paused for 2 s in a ramp. `regional-storm` on 20 cores had no refusal. One invalid run, in which the disk
stalled for 10 s, had already shown that a stall shed every new session.

## Where the copies go

An owner reports a replica that has queued for 400 ms. That node advertises a segment limit just below its
count, which grows again with time. Owners move at most 20 segments a second off it, fewer if a roll resends
much. If commits are late or no node has room, they stop sending the third copy, which resends nothing. A
roll restores it after 10 to 20 s, and repair completes the short copy.

Ack delay p99 in the model, as the mean of 2 seeds, or 3 where marked †. Three copies need 78% of the links,
and 97% after the kill.

| Version | Steady | First 10 s after the kill | Next 10 s | Copies sent then | Rolls |
|---|---|---|---|---|---|
| Before | 3,889 | 5,877 | 9,956 | 2.25 | 8,684 |
| A: limits, paced moves, drops at 1 s of lag | 373 | 1,456 | 1,343 | 1.63 | 5,845 |
| A, but relief continues while a queue drains | 537 | 1,886 | 1,530 | 1.66 | 7,605 |
| A with 10 or 40 reliefs a second | 427; 158 | 1,892; 2,509 | 3,059; 1,038 | 1.66; 1.53 | 4,130; 9,502 |
| A with limits that grow five times slower | 260 | 1,806 | 1,986 | 1.57 | 4,052 |
| A with partners in all regions | 263 | 2,314 | 1,526 | 1.56 | 5,406 |
| A with third copies on the node with most room | 354 | 1,946 | 2,074 | 1.62 | 5,480 |
| A, moving only to sets with no node at its limit | 373 | 1,388 | 743 | 1.62 | 5,686 |
| A with detection in 400 ms, not 600 | 145 | 2,112 | 2,248 | 1.67 | 5,325 |
| A, not counting dropped copies as load † | 243 | 1,994 | 2,049 | 1.64 | 5,975 |
| The last two, drops at 300 ms, moves always first † | 126 | 1,253 | 328 | 1.58 | 5,048 |
| **The same, but late commits drop first, and a roll is charged for its resends** | 232 | 1,814 | 243 | 1.57 | 4,510 |

The second-last row is the best here, but collapsed when the owner's own uplink was the bottleneck: every
unused partner looks free, and each move adds a resend. Its p99 there was 5,270, against under 1,000 for
the last row. At five times an uplink's capacity, fixed timeouts still failed every replica and closed the
streams. They now stretch to twice the commit latency.

Other options that failed:

- **Each owner avoids a congested node for 10 s.** Every owner had to find it, and then preferred it for its
  low load. Bystanders' p99 on `slow-links` was 4,705, against 4,623 before and 3,193 with limits. The last
  version has 1,290 and 851, and its moved streams resume in 518 and 540, against 7,499 before.
- **Rolling to the least overloaded nodes once a commit is 800 ms old** gained nothing (1,794 against 1,814),
  and made a takeover on very slow disks fail.

On 30 real machines with 67 streams each, one run each and not on the same machines:

| | Steady ack p50 / p99 | `resume_ms` p99 / max | Bytes between sites | Largest RSS before / after the kill, MiB |
|---|---|---|---|---|
| bab7889 | 104 / 4,786 | 4,669 / 5,227 | 2.07 | 554 / 696 |
| 867a94a | 99 / 1,065 | 1,477 / 1,823 | 1.65 | 505 / 689 |

Ack p99 was 2.4 s at the end of the ramp, 150 from second 11, 2.1 s after the kill and 260 seven seconds
later. There were 87 refusals and 2,197 dropped copies. Two of 24 nodes exceeded 512 MiB.

## The other isolation cases

These needed no change. The longest delays are those of the streams' starts.

| Workload | Bystanders' `max_ack_delay_ms` p99 | Highest ack p99 of a second after the ramp | `read_lag_ms` p99 / max |
|---|---|---|---|
| `slow-disk` | 260 | 102 | 47 / 308 |
| `failed-route` | 261 | 93 | 95 / 1,178 |
| `slow-readers` | 254 | 95 | 46 / 158, for the other readers |

## One machine near its disk limit

`disk-limit.yaml` was resized to 78% of what parallel `dd` with `oflag=direct bs=4M` wrote right before it
(4 GiB). No run had a refusal, a roll or a dropped copy.

| `dd` | MB/s | Streams | Steady ack p99 |
|---|---|---|---|
| 4 growing files | 785 | 269 | 100 |
| 4 growing files | 843 | 289 | 99 |
| 8 preallocated files | 855 | 293 | 100 |

That is a weak bound: within a minute of the first row, Baton itself wrote 1,780 MB/s to this disk.

## Left

- Bystanders still see up to 1 s once in a burst or beside backlogs. The window sees only commits, so its
  queue can hide at a third replica that is on another owner's commit path. Priority for commit-path
  appends in the disk queue would address that.
- A burst that is admitted in its first second learns only after 3 s or more that it is shed.
- Publishers are not moved away from a node with a slow link.
