# A model that fails as the machines do

## Problem

One binary gave 1.6 to 3.1 s in the reference storm, so machines could not decide between designs. The earlier model had no
CPU cost, loss or connections, and asserted no limit. `internal/testkit/sim/loadmodel` runs the engine and `handoff.Detector` with
a CPU queue, finite link queues in each direction, handshakes and slow start. Its CPU costs come from profiles of `cpu.yaml` and `regional-storm.yaml`.

## Before and after

Worst ack delays in ms. The scenarios of the first column were drafts of today's tests, with partly other sizes, so only large differences count.

| Case | `39bfb1f` | `60f4223` |
|---|---|---|
| Reference storm, moved p99 | Up to 2,504 | 958, 1,044, 1,072 |
| With three nodes at a third of their capacity | 3,200 to 10,000 | 1,192; 2,222; 2,497 |
| 180 nodes | 6,900 to 15,500, with 20 streams each | 744 with 10 each, against 723 on 30 nodes; CPU 1.04 times, dials 1.00 times |
| A slow owner's worst stream | 9,800; 19,700 | 1,132 (disk), 1,557 to 1,818 (links), 1,894 (CPU) |
| 5 s of CPU starvation, a pause of all nodes, or a link cut | Never clears | Over twice the live rate in the third second; only the cut moves sessions (120 of 300) and closes some (5) |
| A cluster that is full everywhere | | 0 or 1 of 300 streams move |
| 1.2 times the capacity, established p99 | | 372 to 577 |
| 8 times | | 696 (disk), 1,992 (link), 2,348 (CPU) |

The limits of the tests guard these figures, and are above the targets where those are missed. Two first guesses failed and were set from
the measurement: 2 s and 700 ms at 8 times the capacity, and an empty backlog 6 s after the storm of small streams.

## What it missed

- A real node has one event loop for all its timers, and a stalled one makes its disk look slow. On packets a pause of all nodes still caused 166 to 242 rolls after the model was clean.
- The slow-server test first had 20 streams per node. With 67, a slow inbound link took 7.7 s and closed 16 sessions.
- Clients cost no CPU time here, so the model does not show [the collapse on too few cores](cpu.md#the-storm-on-too-few-cores), where they share the nodes' cores.
