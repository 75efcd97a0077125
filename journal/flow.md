# One budget per link

Times are in ms. "Model" is `BenchmarkUnevenLinks` in `internal/core/flow`: the real engine on 30
simulated nodes with 67 streams of 6 Mbps each, whose links receive 0.7 to 2.4 Gbit/s, and which lose a
region. Three copies need 78% of the links, and 97% after the loss. Each figure is one seed.
[overload.md](overload.md) has the design that this one replaced.

## Problem

A shared window, an admission controller, a segment limit, a slow-disk detector, two pacing credits and
the dropping of third copies each reacted to their own signal, half of them outside the simulator. Third
copies were dropped and restored without end: 1,215 to 2,086 times for 2,010 streams. The shared window
saw only commits, so its queue hid at third replicas that were on another owner's commit path.

## Design

Each link has one estimate of its bandwidth and one of its standing queue. A priority that tolerates a
delay d may have bandwidth × (base latency + d) in flight. There is no additive increase: a window-limited
link delivers (base + d) / base times its estimate, and the estimate follows. Receivers return their hold
time in each ack, so the network's queue and the disk's are measured apart.

## What failed on the way

Each row adds to the one above. The figure is the model's ack delay p99 in the 10 s after the loss, and
in the next 10 s.

| Version | After the loss | Next | What was wrong |
|---|---|---|---|
| Live traffic never waits | 3,209 | 7,796 | One slow link held 93 MB. A roll could not take it back, and resent it. |
| A throttled third copy yields to its owner's other links | 3,943 | 7,605 | It fixed a full uplink (below), and nothing here. |
| Late segments move to any node with half the deficit | 2,448 | 2,077 | 12,685 rolls |
| Those moves paced by what they resend | 4,462 | 7,912 | The most delayed segments moved most slowly. |
| **Live traffic has a window too, and waits in the writer** | 1,423 | 533 | |
| Segments move only when delayed; a roll's resends are at most an eighth of commits (together) | 2,191 | 333 | Rolls fell from 7,388 to 4,447. |

Other cases, each found by a test that remains:

- **Roles swapped forever on a full uplink.** TCP gave both links the same share, so the second replica
  always looked slower than the throttled third. Each swap made a backlog urgent, and the delay grew by
  1 s per second. A third copy that does not keep up now substitutes only for a silent replica.
- **The base round trip crept up.** Heartbeats crossed the standing queue, and after 13 s their minimum
  included it. All nodes now let their queues drain at the same calendar time.
- **Slow start after 1 s without a queue** made trailing copies oscillate, with peaks of 550. Only traffic
  that is limited to a bitrate now gets a larger window on an idle link.
- **A full own disk stopped all trailing.** The slowest replica was then the owner's, so all three copies
  were urgent, on every node. Bystanders of `isolation/burst.yaml` had 935 / 1,225 (p50 / p99), and
  365 / 621 after the fix, in one run each.
- **Rolls collapsed a stalled machine**: 3,184 rolls and 3.4 bytes between sites for 150 streams. That led
  to the limit on resends.
- **Shedding by the sum of all waits** closed 40 sessions in one tick after a stall. A session now counts
  only the share that it lost to a queue that is not shrinking, and that no recent silence explains.

## A disk's latency or its queue

Sending less does not make a sync faster, so the two must be told apart.

| Estimate of the latency | Result |
|---|---|
| The lowest of a sliding window | Not built: it absorbs a standing queue, and then doubles with each window |
| The duration of a register write | On a throttled device that write waits for up to 24 MiB of appends, which hid the queue |
| **The same, minus the pending bytes over the highest bandwidth seen** | Chosen |

One ambiguity remains. A disk with slow syncs that also runs above about 75% of the highest bandwidth seen
looks queued, and its node refuses new sessions.

## On separate machines

The reference storm, with 67 streams on each of 30 virtual machines. Plain TCP gave each 1.6 to 2.2 Gbit/s, and hosts
withheld up to 60% of a machine's CPU time. Each row adds to the one above, and each figure is one run. The rows below
"Other machines" are comparable only with each other.

| Version | Moved streams' p99 | What was wrong |
|---|---|---|
| 42c205a | 3,680 | |
| The controller, standby, uplink and striping, first run together | 29,772 | Clients and peers sent several times the packets. 34 streams per core, and 3,204 shed sessions |
| Fewer pieces, receipts and peer connections | 19,375 | Trailing copies kept the network full, so it dropped live packets. |
| Separate tolerances for disk and network; clients coalesce TLS records (together) | 8,775 | 6,185 segments moved, to links in slow start. |
| Six connections per lane, and no moves of segments | 15,076 | Weak nodes kept their copies. |
| Six connections, with moves | 4,400 | |
| Other machines: 42c205a | 4,792 | |
| Closed writers free their memory, and late live traffic lowers the spare capacity | 2,913; 3,211 | Takeovers took 200 without a tail, and up to 1,150 with one. |
| Six connections for tails; replicas connect to standbys in advance (together) | 4,996; 1,792; 4,119 | Streams of the neighboring regions fell 12 to 18 s behind. In a trace they were those of the weakest node. |
| An overloaded owner moves four sessions per second, to any partner with room | [The record of that time](earlier-figures.md#regional-storm-on-separate-machines) | |

Wrong guess: the model predicts the machines. Its links queue but never drop, and a packet costs it no CPU time.

A tail still costs a read and a write over links that have carried little: 100 to 800 in a trace. The client has the same
bytes, and four open connections. Not built: a takeover that takes the tail from the client.

## Size

Counted by file, without tests. The seven mechanisms under "Problem" and the repair throttle had 710 lines. One controller
with six priorities now has 1,070, and 1,656 with its call sites, the CPU sampler and what remains of the window and the pacer.
**The goal of less code is missed.** The transport and the client each also decide their number of connections.
