# Two copies or three

## Problem

An ack needs two synced copies in different sites. The third doubles the traffic between sites, so the
question was what it buys.

## Options

56eb111 sets `record.ReplicaCount` to 2, with the same write quorum; 3cef93c reverts it. The variant
was only benchmarked: the tests and the simulator were not run on it. Cells are three alternating
runs, none with a violation.

Without faults, on the workload and in the rounds of [commit-interval.md](commit-interval.md):

| | Two copies | Three copies (chosen) |
|---|---|---|
| Bytes between sites per acked byte | 1.004 | 2.007 |
| Bytes to disk per acked byte | 2.015 | 3.018 |
| Streams per core | 109.0 / 98.6 / 100.2 | 80.6 / 73.1 / 77.6 |
| Ack p99 ms | 99 / 99 / 99 | 99 / 99 / 99 |

With one of five sites silent, on the workload of [encoder-failure-timeout.md](encoder-failure-timeout.md):

| | Two copies | Three copies (chosen) |
|---|---|---|
| 100 streams of other sites, `max_ack_delay_ms` p50 | 789 / 798 / 788 | 177 / 178 / 175 |
| The same, p99 | 877 / 879 / 873 | 346 / 347 / 345 |
| 200 moved streams, `max_ack_delay_ms` p99 | 1,307 / 1,310 / 1,309 | 1,296 / 1,285 / 1,298 |
| `resume_ms` p99 | 444 / 450 / 446 | 360 / 336 / 367 |

With three copies the other sites' streams do not show the fault: runs without one also have a p99 of
about 350 ms. With two, a stream whose replica is silent commits nothing until its owner has detected
that and rolled.

## Choice

Three. Two copies halve the wide-area traffic and carry about 30% more streams per core, but miss the
600 ms target for streams that only lost a replica. They also leave no slack: after the loss of one
site, each recording that it held has a single copy until repair, and one bad block then loses acked
data. For that reason two copies are not offered as a setting.
