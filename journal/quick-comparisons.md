# Earlier quick comparisons

[The record of that time](earlier-figures.md#quick-comparison) has the latest one.

## Before the load policy, against 0.3

`scripts/bench-quick --node-executable FILE` ran on an otherwise idle virtual machine with 32 cores of AMD EPYC, alternately with the nodes
of each commit, and always with the clients of `f0b8339`. Delays are the p99 of each stream's worst one. Every run was valid, without a violation.

| Workload | Figure | `3028b0d` | `f0b8339` |
|---|---|---|---|
| `region-loss` | Acks of moved streams | 848, 889, 892 | 832, 865, 905 |
| | CPU seconds | 110, 92, 96 | 92, 97, 94 |
| `small-streams` | Acks of moved streams | 488, 402, 408 | 414, 415, 408 |
| | CPU seconds | 196, 169, 179 | 173, 181, 175 |
| `narrow-uplinks` | Acks after a reset | 3,782; 3,949; 4,061 | 3,882; 3,884; 3,994 |
| `slow-servers` | Acks of moved streams | **1,119**; 958; 813 | **1,554; 1,788; 1,617** |
| | Acks in the slow servers' cities | **4,007; 2,240**; 1,271 | **7,004; 1,513; 1,706** |
| | Reads | **12,481; 13,875; 12,789** | **12,494; 15,529; 14,728** |

`slow-servers` varies widely. With three copies of it at once, the moved streams' figure was 874 to 3,987 in nine valid runs of `3028b0d`
(median 1,742), and 853 to 10,096 in twelve of `f0b8339` (median 2,444). A regression there is possible, and not established.

## The fixes of lost video, crashes and leaks, against 0.4

`scripts/bench-quick` of each commit ran three times, alternately, on an otherwise idle virtual machine with 32 cores of AMD EPYC. Its host withheld up to 17% of the CPU time in one run.
Delays are p99s in ms. Every run was valid, without a violation. The ranges overlap, except that the moved streams of `slow-servers` are faster, for a reason that was not traced.

| Workload | Figure | `21b13ca5` | `8b400512` |
|---|---|---|---|
| `region-loss` | Acks of moved streams | 817, 980, 881 | 923, 911, 882 |
| | CPU seconds | 114, 126, 88 | 100, 112, 92 |
| `slow-servers` | Acks of moved streams | 948, 943, 968 | 777, 792, 824 |
| | Acks in slow cities | 1,169, 1,104, 908 | 950, 1,378, 1,028 |
| `small-streams` | Acks of moved streams | 461, 423, 424 | 476, 438, 432 |
| | CPU seconds | 179, 160, 145 | 186, 151, 163 |
| `narrow-uplinks` | Acks after a reset | 1,730, 1,734, 1,735 | 1,733, 1,759, 1,759 |

## The fixes of frames, preemption and the uplink

`scripts/bench-quick` of each commit ran three times, alternately, on an otherwise idle virtual machine with 32 cores of AMD EPYC. Its host withheld CPU time in the last pair.
Delays are p99s in ms. Every run was valid, without a violation. The ranges overlap.

| Workload | Figure | `dd3d0a10` | `8ce05866` |
|---|---|---|---|
| `region-loss` | Acks of moved streams | 776, 832, 720 | 817, 823, 753 |
| | CPU seconds | 97, 85, 93 | 84, 89, 96 |
| `slow-servers` | Acks of moved streams | 861, 1,541, 868 | 808, 897, 796 |
| | Acks in slow cities | 997, 1,303, 1,125 | 977, 869, 1,498 |
| `small-streams` | Acks of moved streams | 417, 409, 426 | 407, 410, 429 |
| | CPU seconds | 147, 144, 161 | 146, 155, 162 |
| `narrow-uplinks` | Acks after a reset | 1,734, 1,756, 1,746 | 1,764, 1,733, 1,765 |
| | Acks after a return to the same node | 2,551, 2,564, 2,575 | 2,570, 2,611, 2,620 |
