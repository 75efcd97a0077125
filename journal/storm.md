# The regional storm

## Problem

At the baseline, `feb78c7`, `regional-storm.yaml` collapsed on an idle 32-thread machine. Six runs gave a
`max_ack_delay_ms` p99 of 12.0, 13.8, 14.9, 14.9, 15.1 and 38.2 s, all invalid for harness lag, with no
violation. Streams in regions that lost nothing were delayed by 6 to 11 s too, so the cause was shared: the
60 nodes used 770 CPU seconds and the load generator 640, in 55 s.

The protocol needs about 480 ms: the chunk in flight at the kill (100), a connection and `Hello` (160), and two
lease rounds (220). Everything above that was CPU queueing. One unbatched peer message costs about 100 µs
here, over half of it in the kernel and the Go scheduler.

## What was wrong

1. **The storm funnelled.** The region's 12 nodes die over 10 s. Each client moves to the nearest node, which
   is the next to die, so the last survivor holds all 8,000 streams and loses them in one instant.
2. **Dials multiplied.** Each spare dial had its own timer, and all of them fired before a busy client saw
   that the first had connected: about 22 connections per reconnect.
3. **Small batches.** Placement spread a node's streams over up to nine partners, each flushed every 5 ms.
4. **Go's monitor thread** took 10% of node CPU, in 20 µs sleeps after system calls.
5. **Bookkeeping ran inside the storm.** A descriptor move costs 10 messages and 5 syncs, and the first repair
   audit cost 86 messages, against 26 for the takeover itself.

## Steps

`max_ack_delay_ms` p99 of the 8,000 moved streams. Rows are cumulative. Rows marked * ran alternately on an
idle machine. The rest are single runs on a machine that was 40 to 100% idle, and some steps bundle changes
that were not measured apart.

| Step | p99, ms |
|---|---|
| Baseline * | 12,007 to 38,266 |
| Redirect the streams of a failed neighbor; 10 ms commit interval; fewer partners; timer slack; later descriptor moves | 13,665 |
| Stretch intervals when timers run late; wider dial spacing; heartbeats every 400 ms * | 2,074; 2,750; 30,283 |
| Stretch by host utilization instead * | 1,873; 2,324; 2,527 |
| One dial per event; redirect without an upgrade; batch lease messages and register syncs when busy; 40 ms handshake margin; cheaper audits | 1,584 |
| A refused dial releases the next at once | 1,039 |
| The same code, with the kill at 11 s, on a nearly idle machine | 732; 797 |
| Stretch from 50% utilization and to 4 times, not from 40% and to 6; 1 ms timer slack | 706; 752 |
| Three threads per node, not two | 667 |

The redirect looked useless at first: the machine was saturated either way. It is what bounds the largest
burst to one node's streams, and the later steps depend on that.

The largest burst, 1,600 streams from one node, was also measured alone, with a trace of each client:

| Step | p99, ms | Connections accepted, of which about 23,000 precede the burst or belong to the audit |
|---|---|---|
| Before | 3,402 | 48,122 |
| One dial per event; HTTP 503 redirect; lease batching | 1,035; 1,066 | 32,267; 33,398 |
| Redirect a burst before the failure is known | 814; 1,027 | 32,128; 37,280 |
| Handshake margin 40 ms, not 100 | 759; 785 | 35,140; 35,748 |
| Rejected: lease batches of at most 6 ms, not 15 | 915; 998 | 35,487; 35,565 |

The trace showed that the clients of a killed node reach its sibling before the sibling has handled the closed
peer connection, so a rule that waited for "unreachable" let 900 of them in.

With all 8,000 in 1 s, releasing two dials per refusal gave a resume p99 of 2,350 and 3,258 ms and 73,247
connections. Keeping only two dials pending gave 1,685 and 1,791 ms, and 48,000.

## A trace of every resume

At a p99 of 780 ms, resumes took 820 to 858 against a target of 610. The guess was CPU queueing. Timestamps from
clients and nodes gave these means for the slowest 3%, in ms:

| Redirect | Dial | `Hello` | Prepare and fence | Accept | `Resume` | First ack |
|---|---|---|---|---|---|---|
| 155 | 89 | 46 | 124 | 110 | 44 | 219 |

- **The last column was a reporting fault.** Early data was already durable when the record was chosen, and the node
  folded it into the offset of `Resume`. The first ack past that offset was then the next chunk's. `Resume` now
  carries the takeover's own offset: resume p99 fell from 794 and 813 to 575. No byte is acked sooner.
- **The redirect and the dial were serial.** `Resume` now names a failover node, and the client dials it beside
  its first attempts. The first version let a stalled neighbor start probes, which were redirected again. The
  second waited 5 s for a failover dial that a silent drop had lost; the soak found that.
- **A new stream's first chunk** set the worst delay of streams that never moved. Creating the session now wins
  epoch 1 too, at the cost of a stored promise if no `Hello` follows.

Alternating runs of the storm shortened to 25 s, in the round without CPU steal. The CPU changes of
[cpu.md](cpu.md) had partly landed, but streams per core moved only from 3.4 to 3.6.

| p99, ms | Offset fixed | Also failover and epoch 1 | Due to |
|---|---|---|---|
| `max_ack_delay_ms`, moved | 749 | 602 | Failover |
| `resume_ms` | 606 | 510 | Failover |
| `start_ms` | 455 | 347 | Epoch 1 |

In the other two rounds the host withheld CPU, and the moved streams had 1,636 and 4,365 before, and 617 and 37,960
after. The last exposed false shedding in the new admission control ([overload.md](overload.md)).

Lease batches of at most 3 or 4 ms, not 12, gave 687, 571, 615 and 571 against 617, 602, 653 and 579, and no gain
in the 1 s storm. That is within the noise, so 12 stayed.

## Slow disks on a majority

With syncs of 600 ms on every node, no takeover ever finished: each round timed out after 1 s, and its retry waited
for a new sync. Longer timeouts would break the refusal within 2 s, and heartbeats are too sparse in a large
cluster to tell slow from cut off. An acceptor therefore answers a retransmission with a notice that it is syncing,
which extends the round. The same workload now resumes in at most 4.0 s.

## Wrong guesses

- **Timer lateness as the load signal** (added in `ad0cb22`, replaced in `7bb6db7`). The kernel wakes a lightly
  loaded process promptly even on a saturated host, so only the starved nodes batched more. It did keep steady
  ack p99 lower, 119 against 165 ms, because it rarely engaged.
- **More threads for the hot nodes.** Four per node gave 9,328 ms while the machine was still saturated. Three
  helped once there was CPU to spare.
- **Dialing a sparser sample of addresses.** It broke the resolver's order, which a test caught.

## Not built

- Going straight to the failover node, without trying the neighbors. Clients are meant to start their attempts in
  the resolver's order, and after a single node's failure a neighbor is the better choice.
- A takeover in one round trip needs the next epoch promised in advance, which would stop the owner from rolling.

## Costs

A redirected stream stays 80 ms from its node until its next reconnect, and so does one whose nearest node was
merely 40 ms late in a handshake. Every reconnect opens one spare TCP connection. On a host above 50% utilization, for
whatever reason, acks take up to 45 ms longer and a takeover up to 72 ms.

## Silent loss

Stretching the dial spacing by the client's lag broke `silent-region-loss.yaml`, where no refusal releases the
next dial: 4,789 ms. Without the stretch after a timeout it was 3,222, with six live connections per client.
Cancelling later dials at the first connection, and not stretching the wait for earlier ones, gave 2,381.
These are single runs.
