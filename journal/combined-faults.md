# Two faults at once

## Problem

Two mixed workloads had acks a second later in 0.4 than in 0.3 (K1677). Neither was kept, so they were written again from their descriptions,
in many variants. A run of 600 nodes with several faults also had a read that was 7.5 s late.

## Method

The load model drew the slow site, its latency, the failed route and their order for 200 seeds, and the kind and time of a partition for 100.
The worst seeds were traced tick by tick. On real processes, a temporary build of `baton bench` logged every dial, drop and refusal of each client.

| Bug | Case | Before | After |
|---|---|---|---|
| [K1820](bugs/k1820-silence-beside-slow-syncs.md) | A route fails beside slow syncs; the worst of 200 seeds | 1,742 ms | 702 |
| [K1821](bugs/k1821-return-to-an-isolated-node.md) | A publisher returns to an isolated node; the mean of 100 seeds' worst streams | 1,701 | 1,239 |
| [K1822](bugs/k1822-reader-without-a-response.md) | A site pauses before its response to a read | Over 6,000 | Under 2,000 |
| [K1823](bugs/k1823-readers-of-an-isolated-site.md) | The site of a reader is cut off from the other nodes | Up to 3,600 | Up to 1,800 |

## Real processes

The worst stream or read in ms, on eight CPUs of a shared host, with one figure per run. The workloads are in `workloads/combined/`. No run had a violation.
The runs of 0.4 and of the fixes alternated; the series of three was not completed.

| Workload | 3028b0d | 21b13ca5 | With the fixes |
|---|---|---|---|
| `slow-syncs-and-failed-routes` | 700 | 1,441; 1,453; 1,221 | 709; 604; 659 |
| `drops-and-partitions`: links that are reset | 1,464 | 2,370; 2,380 | 1,403; 1,536 |
| Its `read_lag_ms` | 2,696 | 2,875; 2,680 | 1,812; 1,760 |
| `readers-of-a-pausing-site`: `read_lag_ms` | | 6,468 | 1,507 |
| `slow-site-and-failed-route`: the hot streams; the backlogs | 505; 1,282 | 661; 729 | 609; 645 |

The last workload and seven other variants did not reproduce the first regression. A mix of a pause, a cut region and a killed city on 20 nodes had no late read or resume.
That regression needs the route to fail within seconds of the slow syncs, at an owner with few other links. With only the detection by pongs, `slow-syncs-and-failed-routes` still had 1,086,
and with the change of placement too, 1,244 and 1,293.

## What failed

| Guess | Result |
|---|---|
| Readers delay the acks of the streams that they read. | They do not. The model has the delay without any reader. |
| A third copy must substitute for a silent replica even if its device has a queue (`Writer.getRank`). | The mean of 200 seeds stayed at 296 ms, so the line was reverted. |
| The queue of one receiver's disk must not count as one of the uplink (`Controller.updateUplink`). It starves third copies on other disks, which then cannot substitute. | The mean fell from 296 to 287 ms. But established streams on three full disks rose from under 0.6 to 1.4 s, so it was reverted. |
| Compare a silent node with the last pongs of the others. | When all pongs stop, the first node to be overdue looks like the only one. The others must have answered a later ping. |
| A majority of prompt neighbors suffices. | A node with a narrow link then ejected healthy ones: its worst stream rose from 1.8 to 2.0 s, in the median of 12 seeds. Any queue now counts against it. |

Runs on a host with a load average above 100 showed delays of 6 s for both releases, and were useless.

## Open

A failed route still costs 0.5 to 0.8 s if the third copy trails because its disk has just turned slow: the detection and a roll. Release 0.3 sent that copy at once.
In the model it reaches 1.0 s if a second roll, for that third copy, discards the first one's appends in flight.

A link that drops again between `Hello` and `Resume` costs up to 2.6 s, as in 0.3: a connection that joins gets no `Resume`.
